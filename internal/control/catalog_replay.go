package control

import (
	"context"
	"log/slog"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
)

// ReplayCatalogLog applies the changes since the backup to a restored catalog, which proxies then adopt.
// It does nothing in any other state, and several processes may call it at once. With force, it abandons
// the changes that it cannot read.
func (d database) ReplayCatalogLog(ctx context.Context, log *mirror.Log, force bool) error {
	return d.replayCatalogLog(ctx, log, catalog.Contents{}, force)
}

// replayCatalogLog needs no entry of log that replica, a proxy's copy of the catalog, includes.
func (d database) replayCatalogLog(ctx context.Context, log *mirror.Log, replica catalog.Contents, force bool) error {
	for {
		if marker, err := d.readKeys(ctx, restoredSequenceKey); err != nil || marker.Count == 0 {
			return err
		}
		restored, err := d.readCatalog(ctx)
		if err != nil || !restored.isReplayPending {
			return err
		}
		if replica.LogSequence > restored.catalog.LogSequence {
			err = d.replaceContents(ctx, restored, replica.Clone(), clientv3.OpPut(restoredSequenceKey, encodeJSON(replica.LogSequence)))
		} else {
			err = d.completeRestore(ctx, log, restored, force)
		}
		if err != nil {
			return err
		}
	}
}

func (d database) completeRestore(ctx context.Context, log *mirror.Log, restored *state, force bool) error {
	contents, completion := restored.catalog.Clone(), []clientv3.Op{clientv3.OpDelete(restoredSequenceKey)}
	if err := recoverContents(log, &contents); err != nil && !force {
		return err
	} else if err != nil {
		slog.Warn("abandoning the rest of the catalog's log: repeat later revocations and changes of buckets", "error", err)
		removeLifecycles(contents)
		contents.LogSequence = mirror.GetNextSeriesStart(contents.LogSequence)
		completion = append(completion, putOutboxEntry(catalog.Change{IsCheckpoint: true}))
	}
	if contents.LogSequence > 0 {
		completion = append(completion, createLogSequence(contents.LogSequence))
	}
	return d.replaceContents(ctx, restored, contents, completion...)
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

// replaceContents stores contents in batches, and then commits completion. It stops without an error as
// soon as another process has changed the catalog since restored was read.
func (d database) replaceContents(ctx context.Context, restored *state, contents catalog.Contents, completion ...clientv3.Op) error {
	keepDifferences(contents.Buckets, restored.catalog.Buckets)
	keepDifferences(contents.AccessKeys, restored.catalog.AccessKeys)
	revision := restored.catalogRevision
	for _, batch := range append(splitOperations(putEntries(contents)), completion) {
		response, err := d.commit(ctx, []clientv3.Cmp{hasRevision(catalogRevisionKey, revision)}, append(batch, touchCatalog())...)
		if err != nil || !response.Succeeded {
			return err
		}
		revision = response.Header.Revision
	}
	return nil
}

func recoverContents(log *mirror.Log, contents *catalog.Contents) error {
	if err := log.UpdateContents(contents); err != nil {
		return err
	} else if contents.LogSequence > 0 {
		return log.ExtendToContents(*contents)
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
