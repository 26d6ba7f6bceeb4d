package catalogdb

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
)

// ReplayCatalogLog applies the changes since the backup to a restored catalog, which proxies then adopt.
// It does the same for a catalog that is behind log, and nothing in any other state. Several processes may call it at once.
// It first waits for the end of the upload period. It never skips an entry: only Operator.ReplaceHiddenRecords does.
// With revokesUndecrypted, it revokes the access keys whose secrets it cannot obtain, instead of failing.
func (d DB) ReplayCatalogLog(ctx context.Context, log *mirror.Log, revokesUndecrypted bool) error {
	if _, err := d.CheckLogEnd(ctx, log); err != nil && !errors.Is(err, ErrReplayPending) {
		slog.Debug("cannot compare the catalog with its log", "error", err)
	}
	err := d.ReplayWithReplica(ctx, log, catalog.Contents{})
	for err == ErrUploadPeriod && interruptible.Sleep(ctx, control.MaxReplicaPollInterval) {
		err = d.ReplayWithReplica(ctx, log, catalog.Contents{})
	}
	if ids, isUndecrypted := errors.AsType[UndecryptedKeysError](err); isUndecrypted && revokesUndecrypted {
		return d.revokeUndecryptedKeys(ctx, log, ids)
	}
	return err
}

// UndecryptedKeysError holds the IDs of the access keys that the log has under another cluster secret, and the restored catalog lacks in that state.
type UndecryptedKeysError []string

func (e UndecryptedKeysError) Error() string {
	return fmt.Sprintf("the catalog's log has the access keys %v under another cluster secret: start a proxy that has them, run `ecstore control resume` with a secret file that accepts that secret, or revoke them with `ecstore control resume --force`", []string(e))
}

// revokeUndecryptedKeys completes a replay. The revocations go through log, so that they also reach the proxies that have the secrets.
func (d DB) revokeUndecryptedKeys(ctx context.Context, log *mirror.Log, ids []string) error {
	slog.Warn("revoking access keys whose secrets cannot be decrypted", "access_key_ids", ids)
	for _, id := range ids {
		if _, err := d.Commit(ctx, nil, RevokeKey(id), control.TouchCatalog()); err != nil {
			return err
		}
	}
	if err := d.ReplayWithReplica(ctx, log, catalog.Contents{}); err != nil {
		return err
	}
	return d.LogRevocation(ctx, log, ids[0])
}

// UploadPeriodSeconds is the time in which a running proxy reconnects and uploads its copy. Only tests change it.
var UploadPeriodSeconds int64 = 10

var ErrUploadPeriod = errors.New("the proxies may still upload a newer catalog")

// BeginReplay returns the operations that make the catalog wait for the changes after sequence.
func (d DB) BeginReplay(ctx context.Context, sequence int64) ([]clientv3.Op, error) {
	ctx, cancel := context.WithTimeout(ctx, control.RequestTimeout)
	defer cancel()
	lease, err := d.Etcd.Grant(ctx, UploadPeriodSeconds)
	if err != nil {
		return nil, d.WrapError(err)
	}
	return []clientv3.Op{clientv3.OpPut(control.RestoredSequenceKey, control.EncodeJSON(sequence)), clientv3.OpPut(control.UploadPeriodKey, "", clientv3.WithLease(lease.ID))}, nil
}

// ReplayWithReplica needs no entry of log that replica, a proxy's copy of the catalog, includes. It commits
// uploadOperations if it uploads replica.
func (d DB) ReplayWithReplica(ctx context.Context, log *mirror.Log, replica catalog.Contents, uploadOperations ...clientv3.Op) error {
	for {
		if marker, err := d.ReadKeys(ctx, control.RestoredSequenceKey); err != nil || marker.Count == 0 {
			return err
		}
		if err := CheckLogVersion(log); err != nil {
			return err
		}
		restored, err := d.ReadCatalog(ctx)
		if err != nil || !restored.IsReplayPending {
			return err
		}
		response, err := d.Commit(ctx, nil, clientv3.OpGet(control.UploadPeriodKey), clientv3.OpGet(control.OutboxPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly()))
		if err != nil {
			return err
		}
		// An outbox holds the changes of an outdated control plane, which replica may have in place of the log's.
		uploadPeriods, outbox := response.Responses[0].GetResponseRange().Kvs, response.Responses[1].GetResponseRange().Kvs
		switch {
		case len(outbox) == 0 && canUploadReplica(log, replica, restored.Catalog):
			contents := restored.Catalog.Clone()
			contents.ApplyChange(new(replica.BuildCheckpoint()))
			err = d.replaceContents(ctx, restored, contents, uploadOperations, clientv3.OpPut(control.RestoredSequenceKey, control.EncodeJSON(replica.LogSequence)))
		case len(uploadPeriods) == 0:
			err = d.completeRestore(ctx, log, restored, outbox)
		case IsReplayHeld(uploadPeriods[0]):
			err = ErrReplayHeld
		default:
			err = ErrUploadPeriod
		}
		if err != nil {
			return err
		}
	}
}

// canUploadReplica reports whether replica is a later state of restored, and the two have the secrets of all its access keys.
func canUploadReplica(log *mirror.Log, replica, restored catalog.Contents) bool {
	if replica.LogSequence <= restored.LogSequence {
		return false
	}
	completed := replica.Clone()
	completed.AdoptSecrets(restored)
	return len(completed.ListUndecryptedKeys()) == 0 && log.CheckTerm(replica.LogSequence) == nil
}

// completeRestore turns each entry of outbox into a checkpoint that follows the log. The result is thus newer than every copy with those changes.
func (d DB) completeRestore(ctx context.Context, log *mirror.Log, restored *control.State, outbox []*mvccpb.KeyValue) error {
	contents, err := ReplayOnto(restored, log, func(contents *catalog.Contents) error { return recoverContents(ctx, log, contents) })
	if err != nil {
		return err
	} else if ids := contents.ListUndecryptedKeys(); len(ids) > 0 {
		return UndecryptedKeysError(ids)
	}
	completion := []clientv3.Op{clientv3.OpDelete(control.RestoredSequenceKey)}
	var checkpoints []clientv3.Op
	for _, entry := range outbox {
		checkpoints = append(checkpoints, clientv3.OpPut(string(entry.Key), control.EncodeJSON(catalog.Change{IsCheckpoint: true})))
	}
	contents.LogSequence += int64(len(outbox))
	if contents.LogSequence > 0 {
		completion = append(completion, CreateLogSequence(contents.LogSequence))
	}
	return d.replaceContents(ctx, restored, contents, checkpoints, completion...)
}

// ReplayOnto returns the catalog of restored after ApplyLog, with the secrets and the unlogged revocations of restored.
func ReplayOnto(restored *control.State, log *mirror.Log, applyLog func(*catalog.Contents) error) (catalog.Contents, error) {
	contents := restored.Catalog.Clone()
	if !control.IsCopyTrusted(contents.LogSequence, log.GetClusterVersion(), log.GetClusterVersion()) {
		contents.LogSequence = 0
	}
	if err := applyLog(&contents); err != nil {
		return contents, err
	}
	contents.AdoptSecrets(restored.Catalog)
	revocations := catalog.Contents{AccessKeys: map[string]*catalog.AccessKey{}, LogSequence: contents.LogSequence}
	for id := range restored.UnloggedRevocations {
		revocations.AccessKeys[id] = nil
	}
	contents.ApplyChange(&catalog.Change{Contents: revocations})
	return contents, nil
}

// replaceContents stores contents and extraOperations in batches, and then commits completion. It stops without an error as
// soon as another process has changed the catalog since restored was read.
func (d DB) replaceContents(ctx context.Context, restored *control.State, contents catalog.Contents, extraOperations []clientv3.Op, completion ...clientv3.Op) error {
	m, err := d.ReadMap(ctx)
	if err != nil {
		return err
	}
	for id := range restored.UnloggedRevocations {
		delete(contents.AccessKeys, id)
	}
	keepDifferences(contents.Buckets, restored.Catalog.Buckets)
	keepDifferences(contents.AccessKeys, restored.Catalog.AccessKeys)
	revision := restored.CatalogRevision
	for _, batch := range append(SplitOperations(append(PutEntries(contents, m.ClusterVersion), extraOperations...)), completion) {
		response, err := d.Commit(ctx, []clientv3.Cmp{control.HasRevision(control.CatalogRevisionKey, revision)}, append(batch, control.TouchCatalog())...)
		if err != nil || !response.Succeeded {
			return err
		}
		revision = response.Header.Revision
	}
	return nil
}

// applyWholeLog fails if an entry is unreadable, or missing before a later one.
func applyWholeLog(log *mirror.Log, contents *catalog.Contents) error {
	for laterSequence := int64(0); ; {
		if err := log.UpdateContents(contents); err != nil {
			return fmt.Errorf("%w: start the storage servers, or run `ecstore repair accept-loss` if their disks are lost", err)
		}
		// Only a read that follows the discovery of a later entry shows a gap.
		if contents.LogSequence < laterSequence {
			return fmt.Errorf("entry %d of the catalog's log is lost, and entry %d exists: start a proxy that has a newer copy, restore a newer backup, or run `ecstore repair accept-loss`",
				contents.LogSequence+1, laterSequence)
		}
		laterSequence = log.FindEntryAfterGap(contents.LogSequence + 1)
		if laterSequence == 0 {
			return log.CheckSnapshotLoss(contents.LogSequence)
		}
	}
}

func recoverContents(ctx context.Context, log *mirror.Log, contents *catalog.Contents) error {
	if err := applyWholeLog(log, contents); err != nil {
		return err
	} else if contents.LogSequence > 0 {
		return log.ExtendToContents(ctx, *contents)
	}
	return ApplyVersion1Records(log, contents)
}

// ApplyVersion1Records withdraws the access that a cluster at version 1 had withdrawn since contents. It returns the error of an unreadable record.
func ApplyVersion1Records(log *mirror.Log, contents *catalog.Contents) error {
	for {
		fencedBuckets, err := log.ApplyVersion1Records(contents)
		if len(fencedBuckets) == 0 {
			return err
		}
		// The deletion may have been canceled, or the name may belong to a new bucket by now.
		for _, bucket := range fencedBuckets {
			private := *bucket
			private.Policy, private.PublicRead, private.DeletionToken = "", false, ""
			private.ConfigurationVersion++
			private.DeletionCount++
			contents.Buckets[bucket.Name] = &private
		}
	}
}

// keepDifferences leaves in entries those that differ from base, and nil for those that only base has.
func keepDifferences[T any](entries, base map[string]*T) {
	for name, baseEntry := range base {
		if entry := entries[name]; entry == baseEntry {
			delete(entries, name)
		} else {
			entries[name] = entry
		}
	}
}

var ErrReplayHeld = errors.New("`ecstore repair accept-loss` has begun to skip the lost entries of the catalog's log, and must be repeated if it has stopped")

// IsReplayHeld reports whether uploadPeriod, the entry of UploadPeriodKey, is from HoldReplay.
func IsReplayHeld(uploadPeriod *mvccpb.KeyValue) bool { return uploadPeriod.Lease == 0 }

// DistrustStoredCatalog returns the operations that make the control plane replay the whole log. They must accompany the upload
// of a map of version 4 to members that run on directories from before the upgrade.
func (d DB) DistrustStoredCatalog(ctx context.Context) ([]clientv3.Op, error) {
	operations, err := d.restartReplay(ctx, 0)
	return append(operations, clientv3.OpDelete(control.OutboxPrefix, clientv3.WithPrefix()), clientv3.OpDelete(control.RevocationPrefix, clientv3.WithPrefix())), err
}
