package operator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"ecstore/internal/base/format"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
)

const maxConcurrentFeedWrites = 16

func isFeedKey(key string) bool { return strings.HasPrefix(key, object.FeedNamespace) }

// requireFeedRestart must precede the acceptance of lost disks, after which a repeated command no longer finds the loss.
func (o *Operator) requireFeedRestart(ctx context.Context, loss *Loss) error {
	if len(loss.Partitions) == 0 {
		return nil
	}
	_, err := o.Commit(ctx, []clientv3.Cmp{control.HasMinimum(control.VersionKey, uint64(format.Version4))}, clientv3.OpPut(control.FeedRestartKey, ""))
	return err
}

// restartFeeds expires the cursors of all change feeds if an accepted loss has taken changes or records of a feed, because the
// events of those are missing.
func (o *Operator) restartFeeds(ctx context.Context, store object.Store, loss *Loss) error {
	pending, err := o.ReadKeys(ctx, control.FeedRestartKey)
	if err != nil {
		return err
	}
	err = o.deleteCheckpoints(ctx, store, loss, pending.Count > 0)
	if err == nil && pending.Count > 0 {
		_, err = o.Commit(ctx, []clientv3.Cmp{control.HasRevision(control.FeedRestartKey, pending.Kvs[0].ModRevision)}, clientv3.OpDelete(control.FeedRestartKey))
	}
	return err
}

// deleteCheckpoints makes the proxies begin new logs. The lost records follow the checkpoints, so that a repetition after a
// failure still finds them.
func (o *Operator) deleteCheckpoints(ctx context.Context, store object.Store, loss *Loss, hasLostPartitions bool) error {
	var lostKeys []string
	for _, key := range loss.HiddenKeys {
		if !isFeedKey(key) {
			continue
		}
		if isReadable, err := CheckReadable(ctx, store, key); err != nil {
			return err
		} else if !isReadable {
			lostKeys = append(lostKeys, key)
		}
	}
	if len(lostKeys) == 0 {
		if !hasLostPartitions {
			return nil
		}
		current, err := o.ReadCatalog(ctx)
		if err != nil {
			return err
		}
		// A catalog that awaits its replay can lack a feed.
		if !current.IsReplayPending && !slices.ContainsFunc(slices.Collect(maps.Values(current.Catalog.Buckets)), (*catalog.Bucket).HasFeed) {
			return nil
		}
	}
	checkpointKeys := make([]string, object.FeedShardCount)
	for shard := range checkpointKeys {
		checkpointKeys[shard] = object.FormatFeedCheckpointKey(shard)
	}
	if err := clearFeedRecords(store, checkpointKeys); err != nil {
		return err
	}
	return clearFeedRecords(store, slices.DeleteFunc(lostKeys, func(key string) bool { return slices.Contains(checkpointKeys, key) }))
}

// clearFeedRecords deletes keys, but empties those of stored cursors. Such a cursor has expired, whereas a consumer without
// one would begin again without an error.
func clearFeedRecords(store object.Store, keys []string) error {
	var writes errgroup.Group
	writes.SetLimit(maxConcurrentFeedWrites)
	for _, key := range keys {
		writes.Go(func() (err error) {
			if object.IsFeedCursorKey(key) {
				_, err = store.Put(object.PutRequest{Key: key, Body: strings.NewReader(""), Finish: func(uint64) (string, error) { return "", nil }})
			} else {
				err = store.Delete(key, nil)
			}
			if err != nil {
				return fmt.Errorf("clear the record %q of the change feeds: %w", key, err)
			}
			return nil
		})
	}
	return writes.Wait()
}
