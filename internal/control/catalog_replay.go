package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
)

// ReplayCatalogLog applies the changes since the backup to a restored catalog, which proxies then adopt.
// It does the same for a catalog that is behind log, and nothing in any other state. Several processes may call it at once.
// It first waits for the end of the upload period. With force, it abandons the changes that it cannot read.
func (d database) ReplayCatalogLog(ctx context.Context, log *mirror.Log, force bool) error {
	if _, err := d.checkLogEnd(ctx, log); err != nil && !errors.Is(err, errReplayPending) {
		slog.Debug("cannot compare the catalog with its log", "error", err)
	}
	for {
		if err := d.replayCatalogLog(ctx, log, catalog.Contents{}, force); err != errUploadPeriod || !sleep(ctx, maxReplicaPollInterval) {
			return err
		}
	}
}

// uploadPeriodSeconds is the time in which a running proxy reconnects and uploads its copy. Only tests change it.
var uploadPeriodSeconds int64 = 10

var errUploadPeriod = errors.New("the proxies may still upload a newer catalog")

// beginReplay returns the operations that make the catalog wait for the changes after sequence.
func (d database) beginReplay(ctx context.Context, sequence int64) ([]clientv3.Op, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	lease, err := d.etcd.Grant(ctx, uploadPeriodSeconds)
	if err != nil {
		return nil, d.wrapError(err)
	}
	return []clientv3.Op{clientv3.OpPut(restoredSequenceKey, encodeJSON(sequence)), clientv3.OpPut(uploadPeriodKey, "", clientv3.WithLease(lease.ID))}, nil
}

// replayCatalogLog needs no entry of log that replica, a proxy's copy of the catalog, includes. It commits
// uploadOperations if it uploads replica.
func (d database) replayCatalogLog(ctx context.Context, log *mirror.Log, replica catalog.Contents, force bool, uploadOperations ...clientv3.Op) error {
	for {
		if marker, err := d.readKeys(ctx, restoredSequenceKey); err != nil || marker.Count == 0 {
			return err
		}
		if err := checkLogVersion(log); err != nil {
			return err
		}
		restored, err := d.readCatalog(ctx)
		if err != nil || !restored.isReplayPending {
			return err
		}
		response, err := d.commit(ctx, nil, clientv3.OpGet(uploadPeriodKey), clientv3.OpGet(outboxPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly()))
		if err != nil {
			return err
		}
		// An outbox holds the changes of an outdated control plane, which replica may have in place of the log's.
		switch outbox := response.Responses[1].GetResponseRange().Kvs; {
		case len(outbox) == 0 && canUploadReplica(log, replica, restored.catalog):
			contents := restored.catalog.Clone()
			contents.ApplyChange(new(replica.BuildCheckpoint()))
			err = d.replaceContents(ctx, restored, contents, uploadOperations, clientv3.OpPut(restoredSequenceKey, encodeJSON(replica.LogSequence)))
		case response.Responses[0].GetResponseRange().Count > 0:
			err = errUploadPeriod
		default:
			err = d.completeRestore(ctx, log, restored, outbox, force)
		}
		if err != nil {
			return err
		}
	}
}

// canUploadReplica reports whether replica is a later state of restored, and the two have the secrets of all its access keys.
func canUploadReplica(log *mirror.Log, replica, restored catalog.Contents) bool {
	if replica.LogSequence <= restored.LogSequence || slices.ContainsFunc(replica.ListUndecryptedKeys(), func(id string) bool { return restored.AccessKeys[id] == nil }) {
		return false
	}
	// A rehearsal without the storage servers can begin a series, but can make no change in it.
	err := log.CheckSeries(replica.LogSequence)
	return err == nil || err != mirror.ErrUnknownSeries && !mirror.IsSeriesStart(replica.LogSequence)
}

// completeRestore turns each entry of outbox into a checkpoint that follows the log. The result is thus newer than every copy with those changes.
func (d database) completeRestore(ctx context.Context, log *mirror.Log, restored *state, outbox []*mvccpb.KeyValue, force bool) error {
	contents, completion := restored.catalog.Clone(), []clientv3.Op{clientv3.OpDelete(restoredSequenceKey)}
	if err := recoverContents(ctx, log, &contents); errors.Is(err, mirror.ErrUnknownSeries) {
		return newUnknownSeriesError(contents.LogSequence)
	} else if err != nil && !force {
		return err
	} else if err != nil {
		slog.Warn("abandoning the unreadable entries of the catalog's log: repeat later revocations and changes of buckets", "error", err)
		removeLifecycles(contents)
		contents.LogSequence = mirror.GetNextSeriesStart(contents.LogSequence)
		completion = append(completion, putOutboxEntry(catalog.Change{IsCheckpoint: true}))
	}
	if ids := contents.ListUndecryptedKeys(); len(ids) > 0 && !force {
		return fmt.Errorf("the catalog's log has the access keys %v under another cluster secret: start a proxy that has them, or delete them with `ecstore control resume --force`", ids)
	} else if len(ids) > 0 {
		slog.Warn("deleting access keys whose secrets cannot be decrypted", "access_key_ids", ids)
	}
	var checkpoints []clientv3.Op
	for _, entry := range outbox {
		checkpoints = append(checkpoints, clientv3.OpPut(string(entry.Key), encodeJSON(catalog.Change{IsCheckpoint: true})))
	}
	if contents.LogSequence += int64(len(outbox)); contents.LogSequence > 0 {
		completion = append(completion, createLogSequence(contents.LogSequence))
	}
	return d.replaceContents(ctx, restored, contents, checkpoints, completion...)
}

// removeLifecycles keeps a rule that an abandoned change may have removed from deleting objects.
func removeLifecycles(contents catalog.Contents) {
	for name, bucket := range contents.Buckets {
		if bucket.Lifecycle != "" {
			slog.Warn("removing lifecycle rules that may be outdated", "bucket", name, "rules", bucket.Lifecycle)
			changed := *bucket
			changed.Lifecycle, changed.ConfigurationVersion = "", bucket.ConfigurationVersion+1
			contents.Buckets[name] = &changed
		}
	}
}

// replaceContents stores contents and extraOperations in batches, and then commits completion. It stops without an error as
// soon as another process has changed the catalog since restored was read.
func (d database) replaceContents(ctx context.Context, restored *state, contents catalog.Contents, extraOperations []clientv3.Op, completion ...clientv3.Op) error {
	m, err := d.readMap(ctx)
	if err != nil {
		return err
	}
	for id := range restored.unloggedRevocations {
		delete(contents.AccessKeys, id)
	}
	keepDifferences(contents.Buckets, restored.catalog.Buckets)
	keepDifferences(contents.AccessKeys, restored.catalog.AccessKeys)
	revision := restored.catalogRevision
	for _, batch := range append(splitOperations(append(putEntries(contents, m.ClusterVersion), extraOperations...)), completion) {
		response, err := d.commit(ctx, []clientv3.Cmp{hasRevision(catalogRevisionKey, revision)}, append(batch, touchCatalog())...)
		if err != nil || !response.Succeeded {
			return err
		}
		revision = response.Header.Revision
	}
	return nil
}

// applyWholeLog continues after the entries that are lost or unreadable, and returns the error of the first.
func applyWholeLog(log *mirror.Log, contents *catalog.Contents) (firstError error) {
	for laterSequence := int64(0); ; {
		err := log.UpdateContents(contents)
		// Only a read that follows the discovery of a later entry shows a gap.
		if contents.LogSequence < laterSequence-1 {
			firstError = cmp.Or(firstError, err, fmt.Errorf("entry %d of the catalog's log is lost, and entry %d exists: start a proxy that has a newer copy, or restore a newer backup",
				contents.LogSequence+1, laterSequence))
			contents.LogSequence = laterSequence - 1
		} else if laterSequence = log.FindEntryAfterGap(contents.LogSequence + 1); laterSequence == 0 {
			return cmp.Or(firstError, err)
		}
	}
}

func recoverContents(ctx context.Context, log *mirror.Log, contents *catalog.Contents) error {
	// A rehearsal and a real restore can begin the same series with different contents, so the log's checkpoint is applied again.
	if contents.LogSequence > 1 && mirror.IsSeriesStart(contents.LogSequence) {
		if checkpoint, err := log.ReadChange(contents.LogSequence); err == nil && checkpoint != nil {
			contents.LogSequence--
		}
	}
	if err := applyWholeLog(log, contents); err != nil {
		return err
	} else if contents.LogSequence > 0 {
		return log.ExtendToContents(ctx, *contents)
	}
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
