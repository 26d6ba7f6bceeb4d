package catalogdb

import (
	"context"
	"fmt"
	"unicode/utf8"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
)

// A revocation takes effect before the log has it, so that neither a refusal of the log nor the changes that the
// key's holder makes can delay it. It overrides every change of its key until the log has it, so an import flushes it first.

func getUnloggedRevocations() clientv3.Op {
	return clientv3.OpGet(control.RevocationPrefix, clientv3.WithPrefix(), clientv3.WithLimit(CatalogBatchSize))
}

func PutUnloggedRevocation(id string) clientv3.Op {
	return clientv3.OpPut(control.RevocationPrefix+id, "{}")
}

// PutUnloggedRevocations must accompany each upload of the catalog of s, whose LogSequence does not cover them.
func PutUnloggedRevocations(s *control.State) (operations []clientv3.Op) {
	for id := range s.UnloggedRevocations {
		operations = append(operations, PutUnloggedRevocation(id))
	}
	return operations
}

// RevokeKey returns the operation that deletes the access key id ahead of the log.
func RevokeKey(id string) clientv3.Op {
	return clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpDelete(control.AccessKeyPrefix + id), PutUnloggedRevocation(id), clientv3.OpPut(control.RevokedKeyPrefix+id, "")}, nil)
}

// CommitRevocation deletes the access key id in etcd, and commits ifDeleted with that deletion. It can be repeated. It records
// an unknown id too, because the log may still have that key.
func (d DB) CommitRevocation(ctx context.Context, id string, ifDeleted ...clientv3.Op) error {
	unknownKeyError := fmt.Errorf("%w: %q", catalog.ErrNoSuchAccessKey, id)
	if !utf8.ValidString(id) {
		return unknownKeyError // No entry of the log, which is JSON, could include id.
	}
	revocation := clientv3.OpTxn([]clientv3.Cmp{HasKey(control.AccessKeyPrefix + id)}, append(ifDeleted, RevokeKey(id)), []clientv3.Op{PutUnloggedRevocation(id)})
	response, err := d.Commit(ctx, []clientv3.Cmp{control.HasRevision(control.RestoredSequenceKey, 0)},
		clientv3.OpGet(control.RevocationPrefix+id), revocation, clientv3.OpGet(control.RevokedKeyPrefix+id), control.TouchCatalog())
	switch {
	case err != nil:
		return err
	case !response.Succeeded:
		return ErrReplayPending
	case response.Responses[0].GetResponseRange().Count+response.Responses[2].GetResponseRange().Count == 0:
		return unknownKeyError
	}
	return nil
}

// EmptyEdit adds an entry to the log without changing a bucket or an access key.
var EmptyEdit = Edit{Key: control.AccessKeyPrefix, Apply: func(catalog.Contents) error { return nil }}

// newRepeatedRevocation returns the edit that logs the revocation of id again, so that a replay survives the loss of either entry.
func newRepeatedRevocation(id string) Edit {
	if !utf8.ValidString(id) {
		return EmptyEdit
	}
	return Edit{Key: control.AccessKeyPrefix + id, Apply: func(contents catalog.Contents) error {
		contents.AccessKeys[id] = nil
		return nil
	}}
}

// FlushChanges returns once log has the outbox and every earlier revocation.
func (d DB) FlushChanges(ctx context.Context, log *mirror.Log) error {
	if err := d.FlushOutbox(ctx, log); err != nil {
		return err
	}
	for {
		if s, err := d.ReadState(ctx, getUnloggedRevocations()); err != nil || len(s.UnloggedRevocations) == 0 {
			return err
		} else if _, err := d.ChangeCatalog(ctx, log, EmptyEdit); err != nil {
			return err
		}
	}
}

// LogRevocation returns once log has every earlier revocation, and then one more entry, because Client.lookAhead ignores the last.
func (d DB) LogRevocation(ctx context.Context, log *mirror.Log, id string) error {
	if err := d.FlushChanges(ctx, log); err != nil {
		return err
	}
	_, err := d.ChangeCatalog(ctx, log, newRepeatedRevocation(id))
	return err
}
