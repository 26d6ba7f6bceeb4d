package operator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
)

const maxConcurrentFeedWrites = 16

func isFeedKey(key string) bool { return strings.HasPrefix(key, object.FeedNamespace) }

// restartFeeds expires the cursors of all change feeds if loss has taken changes or records of a feed, because the events of those are
// missing. It deletes the checkpoints, after which the proxies begin new logs. The lost records follow, so that a repetition
// after a failure still finds them.
func (o *Operator) restartFeeds(ctx context.Context, store object.Store, loss *Loss) error {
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
		if len(loss.Partitions) == 0 {
			return nil
		}
		current, err := o.ReadCatalog(ctx)
		if err != nil || !slices.ContainsFunc(slices.Collect(maps.Values(current.Catalog.Buckets)), (*catalog.Bucket).HasFeed) {
			return err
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
