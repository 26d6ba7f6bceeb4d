package client

import (
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control"
	"ecstore/internal/control/catalogdb"
)

// uploadRevocations repeats the unlogged revocations of local that a restore has removed from stored. It then
// returns errStateChanged. Those of a copy with a higher LogSequence accompany its upload.
func (c *Client) uploadRevocations(local, stored *control.State) (changeError error) {
	if local.Catalog.LogSequence > stored.Catalog.LogSequence {
		return nil
	}
	for id := range local.UnloggedRevocations {
		if stored.UnloggedRevocations[id] != nil || stored.Catalog.AccessKeys[id] == nil {
			continue
		}
		// A control plane that knows of the revocation has the key from a later import.
		response, err := c.Commit(c.Lifetime, []clientv3.Cmp{control.HasRevision(control.RevokedKeyPrefix+id, 0)}, catalogdb.RevokeKey(id), control.TouchCatalog())
		if err != nil {
			return err
		} else if response.Succeeded {
			changeError = errStateChanged
		}
	}
	return changeError
}
