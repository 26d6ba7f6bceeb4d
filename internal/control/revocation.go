package control

import (
	"cmp"
	"context"
	"fmt"
	"unicode/utf8"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
)

// A revocation takes effect before the log has it, so that neither a refusal of the log nor the changes that the
// key's holder makes can delay it. It commutes with every other change, because no ID is used twice.

func getUnloggedRevocations() clientv3.Op {
	return clientv3.OpGet(revocationPrefix, clientv3.WithPrefix(), clientv3.WithLimit(catalogBatchSize))
}

func putUnloggedRevocation(id string) clientv3.Op { return clientv3.OpPut(revocationPrefix+id, "{}") }

// putUnloggedRevocations must accompany each upload of the catalog of s, whose LogSequence does not cover them.
func putUnloggedRevocations(s *state) (operations []clientv3.Op) {
	for id := range s.unloggedRevocations {
		operations = append(operations, putUnloggedRevocation(id))
	}
	return operations
}

// uploadRevocations repeats the unlogged revocations of local that a restore has removed from stored. It then
// returns errStateChanged. Those of a copy with a higher LogSequence accompany its upload.
func (c *Client) uploadRevocations(local, stored *state) error {
	if local.catalog.LogSequence > stored.catalog.LogSequence {
		return nil
	}
	var operations []clientv3.Op
	for id := range local.unloggedRevocations {
		if stored.unloggedRevocations[id] == nil && stored.catalog.AccessKeys[id] != nil {
			operations = append(operations, clientv3.OpDelete(accessKeyPrefix+id), putUnloggedRevocation(id))
		}
	}
	if operations == nil {
		return nil
	}
	_, err := c.commit(c.lifetime, nil, append(operations, touchCatalog())...)
	return cmp.Or(err, errStateChanged)
}

// commitRevocation deletes the access key id in etcd. It can be repeated until the log has the revocation. It records
// an unknown id too, because the log may still have that key.
func (d catalogDatabase) commitRevocation(ctx context.Context, id string) error {
	unknownKeyError := fmt.Errorf("%w: %q", catalog.ErrNoSuchAccessKey, id)
	if !utf8.ValidString(id) {
		return unknownKeyError // No entry of the log, which is JSON, could include id.
	}
	response, err := d.commit(ctx, []clientv3.Cmp{hasRevision(restoredSequenceKey, 0)},
		clientv3.OpDelete(accessKeyPrefix+id), clientv3.OpGet(revocationPrefix+id), putUnloggedRevocation(id), touchCatalog())
	switch {
	case err != nil:
		return err
	case !response.Succeeded:
		return errReplayPending
	case response.Responses[0].GetResponseDeleteRange().Deleted+response.Responses[1].GetResponseRange().Count == 0:
		return unknownKeyError
	}
	return nil
}

var emptyEdit = catalogEdit{key: accessKeyPrefix, apply: func(catalog.Contents) error { return nil }}

// newRepeatedRevocation returns the edit that logs the revocation of id again, so that a replay survives the loss of either entry.
func newRepeatedRevocation(id string) catalogEdit {
	if !utf8.ValidString(id) {
		return emptyEdit
	}
	return catalogEdit{key: accessKeyPrefix + id, apply: func(contents catalog.Contents) error {
		contents.AccessKeys[id] = nil
		return nil
	}}
}

// flushChanges returns once log has the outbox and every earlier revocation.
func (d catalogDatabase) flushChanges(ctx context.Context, log *mirror.Log) error {
	if err := d.flushOutbox(ctx, log); err != nil {
		return err
	}
	for {
		if s, err := d.readState(ctx, getUnloggedRevocations()); err != nil || len(s.unloggedRevocations) == 0 {
			return err
		} else if _, err := d.changeCatalog(ctx, log, emptyEdit); err != nil {
			return err
		}
	}
}

// logRevocation returns once log has every earlier revocation, and then one more entry, because Client.lookAhead ignores the last.
func (d catalogDatabase) logRevocation(ctx context.Context, log *mirror.Log, id string) error {
	if err := d.flushChanges(ctx, log); err != nil {
		return err
	}
	_, err := d.changeCatalog(ctx, log, newRepeatedRevocation(id))
	return err
}
