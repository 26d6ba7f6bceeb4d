package client

import (
	"cmp"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control"
	"ecstore/internal/control/catalogdb"
)

// uploadRevocations repeats the unlogged revocations of local that a restore has removed from stored. It then
// returns errStateChanged. Those of a copy with a higher LogSequence accompany its upload.
func (c *Client) uploadRevocations(local, stored *control.State) error {
	if local.Catalog.LogSequence > stored.Catalog.LogSequence {
		return nil
	}
	var operations []clientv3.Op
	for id := range local.UnloggedRevocations {
		if stored.UnloggedRevocations[id] == nil && stored.Catalog.AccessKeys[id] != nil {
			operations = append(operations, clientv3.OpDelete(control.AccessKeyPrefix+id), catalogdb.PutUnloggedRevocation(id))
		}
	}
	if operations == nil {
		return nil
	}
	_, err := c.Commit(c.Lifetime, nil, append(operations, control.TouchCatalog())...)
	return cmp.Or(err, errStateChanged)
}
