package changefeed

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/s3api/feedapi"
)

func TestUnavailablePartitionStopsOnlyTheShardsWithRecordsInIt(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const feedID = object.GroupedFeedIDPrefix + "F"
		var unavailablePartition atomic.Int64
		unavailablePartition.Store(-1)
		f.store.InjectError = func(_, key string) error {
			if int64(object.GetPartitionIndex(key, partitionCount)) == unavailablePartition.Load() {
				return object.ErrUnavailable
			}
			return nil
		}
		p := f.startProxy("a")
		cursor := f.enableFeed(p, "tiles", feedID)
		unavailablePartition.Store(int64(object.GetPartitionIndex(object.FormatFeedSegmentKey(feedID, 0, cursor.next[0]), partitionCount)))
		start, startTime := *cursor, time.Now()
		var expected, delivered []string
		for second := range 3 * partitionCount {
			keys := generateKeys(fmt.Sprint(second, "/"))[:2*ShardCount]
			f.putObjects("tiles", keys...)
			expected = append(expected, keys...)
			time.Sleep(time.Second)
			_, err := p.ReadEvents(cursor, "", func(event *feedapi.Event) { delivered = append(delivered, event.Key) })
			require.NoError(t, err)
		}
		require.Greater(t, len(delivered), len(expected)*3/4)
		require.Equal(t, start.next[0], cursor.next[0])
		require.WithinDuration(t, startTime, cursor.GetWatermark(), checkpointInterval)

		unavailablePartition.Store(-1)
		remaining, err := f.readUntilNow(p, cursor)
		require.NoError(t, err)
		require.Equal(t, slices.Sorted(slices.Values(expected)), slices.Compact(slices.Sorted(slices.Values(append(delivered, remaining...)))))
	})
}

func TestOnlyFeedsOfVersion5GroupTheirSegments(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startProxy("a")
		require.Regexp(t, "^g[A-Z2-7]{16}$", p.GenerateFeedID())
		p.store.isAtVersion4.Store(true)
		require.Regexp(t, "^[A-Z2-7]{16}$", p.GenerateFeedID())
	})
	for feedID, expected := range map[string][2]string{"F": {"\xfaF/a/1f2003", "\xfaF/a/1f2003"}, "gF": {"\xfagF/a/1f2\x00\xff003", "\xfagF/a/1f2"}} {
		key := object.FormatFeedSegmentKey(feedID, 10, 0x1f2003)
		require.Equal(t, expected, [2]string{key, object.GetPlacementKey(key)})
		number, err := object.ParseFeedSegmentNumber(key)
		require.NoError(t, err)
		require.EqualValues(t, 0x1f2003, number)
	}
}
