package operator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/object"
)

// Only an accepted loss skips entries of the catalog's log. The result is stored in the log before it takes effect, like every
// other change, so a control plane that cannot reach the storage servers can never give the catalog a second history.

// CatalogLoss is the part of a Loss that keeps a restored control plane from replaying the catalog's log.
type CatalogLoss struct {
	// ReplayError says why the replay fails.
	ReplayError string `json:"replay_error"`
	// IsAccepted means that ReplaceHiddenRecords has given up the changes in SkippedEntries, and any after LastSequence.
	IsAccepted     bool                   `json:"is_accepted"`
	SkippedEntries []mirror.SequenceRange `json:"skipped_entries,omitempty"`
	LastSequence   int64                  `json:"last_sequence,omitempty"`
}

// FindCatalogLoss completes a pending replay, and sets loss.Catalog if the log does not allow that. It waits for the upload period.
func (o *Operator) FindCatalogLoss(ctx context.Context, log *mirror.Log, loss *Loss) error {
	replayError := o.ReplayCatalogLog(ctx, log, false)
	if _, isUndecrypted := errors.AsType[catalogdb.UndecryptedKeysError](replayError); replayError == nil || isUndecrypted {
		return nil
	}
	if _, err := o.ReadLogPosition(ctx); err != catalogdb.ErrReplayPending {
		return err
	}
	loss.Catalog = &CatalogLoss{ReplayError: replayError.Error()}
	return catalogdb.CheckLogVersion(log)
}

// HoldReplay must precede the acceptance of lost disks. An entry that only those disks knew of reads as missing afterwards, so
// another process would take it for the end of the log. The upload period therefore lasts until skipLostEntries ends it.
func (o *Operator) HoldReplay(ctx context.Context, loss *Loss) error {
	if len(loss.Partitions) == 0 {
		return nil
	}
	_, err := o.Commit(ctx, []clientv3.Cmp{catalogdb.HasKey(control.RestoredSequenceKey)}, clientv3.OpPut(control.UploadPeriodKey, ""))
	return err
}

// skipLostEntries completes a pending replay without the entries that cannot be recovered, and records them in loss.Catalog.
func (o *Operator) skipLostEntries(ctx context.Context, store object.Store, log *mirror.Log, loss *Loss) error {
	restored, err := o.ReadCatalog(ctx)
	if err != nil || !restored.IsReplayPending {
		return err
	}
	uploadPeriods, err := o.ReadKeys(ctx, control.UploadPeriodKey)
	if err != nil {
		return err
	}
	isHeld := uploadPeriods.Count > 0 && catalogdb.IsReplayHeld(uploadPeriods.Kvs[0])
	if loss.Catalog == nil || uploadPeriods.Count > 0 && !isHeld {
		return o.ReplayCatalogLog(ctx, log, false) // The operator has confirmed no loss for this replay.
	}
	if len(loss.SkippedPartitions) > 0 {
		return fmt.Errorf("no entry of the catalog's log was skipped, because %s", loss.SkipReason)
	}
	var skipped []mirror.SequenceRange
	hasLostRecord := false
	checkLoss := func(key string, readError error) error {
		hasLostRecord = true
		return o.checkRecordLoss(ctx, store, key, readError)
	}
	contents, err := catalogdb.ReplayOnto(restored, log, func(contents *catalog.Contents) (err error) {
		skipped, err = log.ApplyRemainingEntries(contents, checkLoss)
		return err
	})
	if err != nil {
		return fmt.Errorf("no entry of the catalog's log was skipped: %w", err)
	}
	lacksOldRecords := contents.LogSequence == 0 && catalogdb.ApplyVersion1Records(log, &contents) != nil
	lacksSnapshot := log.CheckSnapshotLoss(contents.LogSequence) != nil
	if isHeld || hasLostRecord || lacksSnapshot || len(skipped) > 0 || lacksOldRecords {
		removeLifecycles(contents)
		if err := enableVersioning(ctx, store, contents); err != nil {
			return fmt.Errorf("no entry of the catalog's log was skipped: %w", err)
		}
		accepted := CatalogLoss{ReplayError: loss.Catalog.ReplayError, IsAccepted: true, SkippedEntries: skipped, LastSequence: contents.LogSequence}
		if err := o.recordSkippedEntries(ctx, &accepted); err != nil {
			return err
		}
		if err := log.BeginNextTerm(contents, checkLoss); err != nil {
			return err
		}
		*loss.Catalog = accepted
	}
	if isHeld {
		if _, err := o.Commit(ctx, []clientv3.Cmp{control.HasRevision(control.UploadPeriodKey, uploadPeriods.Kvs[0].ModRevision)}, clientv3.OpDelete(control.UploadPeriodKey)); err != nil {
			return err
		}
	}
	return o.ReplayCatalogLog(ctx, log, false)
}

// recordSkippedEntries adds to accepted what an interrupted command has skipped, and stores it. The log itself keeps no trace of a skipped entry.
func (o *Operator) recordSkippedEntries(ctx context.Context, accepted *CatalogLoss) error {
	earlier, err := o.ReadSkippedEntries(ctx)
	if err != nil {
		return err
	} else if earlier != nil {
		isListed := func(entries mirror.SequenceRange) bool { return slices.Contains(earlier.SkippedEntries, entries) }
		accepted.SkippedEntries = append(earlier.SkippedEntries, slices.DeleteFunc(accepted.SkippedEntries, isListed)...)
		accepted.LastSequence = min(accepted.LastSequence, earlier.LastSequence)
	}
	_, err = o.Commit(ctx, nil, clientv3.OpPut(control.SkippedEntriesKey, control.EncodeJSON(accepted)))
	return err
}

// ReadSkippedEntries returns what ReplaceHiddenRecords may have skipped since ForgetSkippedEntries, in any process, or nil.
func (o *Operator) ReadSkippedEntries(ctx context.Context) (*CatalogLoss, error) {
	value, _, err := o.ReadValue(ctx, control.SkippedEntriesKey, nil)
	if value == nil {
		return nil, err
	}
	return control.DecodeJSON[CatalogLoss]([]byte(control.SkippedEntriesKey), value)
}

// ForgetSkippedEntries follows their report to the operator.
func (o *Operator) ForgetSkippedEntries(ctx context.Context) error {
	_, err := o.Commit(ctx, nil, clientv3.OpDelete(control.SkippedEntriesKey))
	return err
}

// checkRecordLoss is a mirror.LossCheck. It fails if the record waits for a server, or if its reads are inconclusive.
func (o *Operator) checkRecordLoss(ctx context.Context, store object.Store, key string, readError error) error {
	cluster, err := o.QueryCluster(ctx, o.credentials)
	if err != nil {
		return err
	}
	partition := cluster.Map.GetPartition(key)
	if awaited := cluster.FormatAwaitedServers(partition); awaited != "" {
		return fmt.Errorf("%w: %s", readError, describeAwaitedServers(partition, awaited))
	}
	isReadable, err := CheckReadable(ctx, store, key)
	if isReadable {
		return readError
	}
	return err
}

// removeLifecycles keeps a rule that a lost change may have removed from deleting objects.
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

// enableVersioning makes each bucket that has ever been versioned keep every version, because a lost change may have enabled that.
func enableVersioning(ctx context.Context, store object.Store, contents catalog.Contents) error {
	keepsAll := catalog.Versioning{Status: catalog.VersioningEnabled}
	for name, bucket := range contents.Buckets {
		isVersioned, err := hasBeenVersioned(ctx, store, bucket)
		if err != nil {
			return fmt.Errorf("find out whether bucket %q is versioned: %w", name, err)
		}
		if isVersioned && bucket.Versioning != keepsAll {
			slog.Warn("enabling versioning without a history interval, because the setting may be outdated", "bucket", name,
				"status", bucket.Versioning.Status, "interval_seconds", bucket.Versioning.IntervalSeconds)
			changed := *bucket
			changed.Versioning, changed.ConfigurationVersion = keepsAll, bucket.ConfigurationVersion+1
			contents.Buckets[name] = &changed
		}
	}
	return nil
}

// hasBeenVersioned looks for the record of expiry, which only a versioned bucket has. Its marker outlasts the loss of its fragments.
func hasBeenVersioned(ctx context.Context, store object.Store, bucket *catalog.Bucket) (bool, error) {
	if bucket.IsVersioned() {
		return true, nil
	}
	key := object.FormatExpiryKey(bucket.FormatKey(""))
	_, err := store.Get(object.GetRequest{Key: key, MetadataOnly: true})
	if err == nil || errors.Is(err, object.ErrNotFound) {
		return err == nil, nil
	}
	// A read fails for good only if some server has a marker.
	if isReadable, checkErr := CheckReadable(ctx, store, key); isReadable || checkErr != nil {
		return false, err
	}
	return true, nil
}
