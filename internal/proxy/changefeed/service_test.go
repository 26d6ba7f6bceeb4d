package changefeed

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/s3api/feedapi"
)

// generateKeys returns enough keys for every shard to have some.
func generateKeys(prefix string) (keys []string) {
	for index := range 200 {
		keys = append(keys, fmt.Sprint(prefix, index))
	}
	return keys
}

func TestClusterWithoutAFeedDoesNoWork(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startProxy("a")
		f.setFeed("tiles", "")
		time.Sleep(10 * time.Minute)
		require.Zero(t, p.store.requestCount.Load())
		require.Zero(t, f.servers.callCount)

		f.enableFeed(p, "tiles", "F")
		f.setFeed("tiles", "")
		time.Sleep(time.Minute)
		requestCount := p.store.requestCount.Load()
		time.Sleep(10 * time.Minute)
		require.Equal(t, requestCount, p.store.requestCount.Load())
		require.Zero(t, f.readMetric(p, "lag_seconds"))
		f.servers.mutex.Lock()
		defer f.servers.mutex.Unlock()
		require.Len(t, f.servers.holds, partitionCount)
		for _, hold := range f.servers.holds {
			require.Zero(t, hold.Progress, "the tombstones are released")
		}
	})
}

func TestEachFeedHasItsOwnChangesFromItsStart(t *testing.T) {
	runFixture(t, func(f *fixture) {
		a, b := f.startProxy("a"), f.startProxy("b")
		f.putObjects("tiles", "before")
		tiles := f.enableFeed(a, "tiles", "F")
		f.putObjects("tiles", generateKeys("t")...)
		f.putObjects("tiles-2", "before")
		f.requireKeys(b, tiles, generateKeys("t")...)
		other := f.enableFeed(b, "tiles-2", "G")
		f.putObjects("tiles-2", "after")
		f.requireKeys(a, other, "after")
		f.requireKeys(a, tiles)
		require.Equal(t, ShardCount, a.countOwnedShards()+b.countOwnedShards())
		_, err := a.OpenCursor("G", tiles.String())
		require.ErrorIs(t, err, errOtherFeed)
	})
}

func TestLargeRoundsSpanSegmentsAndPages(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startProxy("a")
		cursor := f.enableFeed(p, "tiles", "F")
		start := cursor.next[0]
		var keys []string
		for index := 0; len(keys) < 3*maxPageBytes/1000; index++ {
			if key := fmt.Sprint(strings.Repeat("k", 1000), index); object.GetPartitionIndex("tiles/"+key, ShardCount) == 0 {
				keys = append(keys, key)
			}
		}
		f.putObjects("tiles", keys...)
		f.requireKeys(p, cursor, keys...)
		require.Greater(t, cursor.next[0], start+5)
	})
}

func TestAnotherProxyTakesOverAndTheFirstYields(t *testing.T) {
	runFixture(t, func(f *fixture) {
		a := f.startProxy("a")
		cursor := f.enableFeed(a, "tiles", "F")
		b := f.startProxy("b")
		time.Sleep(time.Minute)
		require.Zero(t, b.countOwnedShards())

		a.store.isCutOff.Store(true)
		f.putObjects("tiles", generateKeys("first")...)
		time.Sleep(takeoverTimeout - checkpointInterval - roundInterval)
		require.Greater(t, f.readMetric(b, "lag_seconds"), takeoverTimeout.Seconds()/2)
		f.requireKeys(b, cursor, generateKeys("first")...)
		time.Sleep(takeoverTimeout)
		require.Equal(t, 2*ShardCount, a.countOwnedShards()+b.countOwnedShards())

		a.store.isCutOff.Store(false)
		f.putObjects("tiles", generateKeys("second")...)
		f.requireKeys(b, cursor, generateKeys("second")...)
		require.Zero(t, a.countOwnedShards())
	})
}

func TestStoppedAndRestartedProxiesNeedNoTimeout(t *testing.T) {
	runFixture(t, func(f *fixture) {
		a := f.startProxy("a")
		f.enableFeed(a, "tiles", "F")
		b := f.startProxy("b")
		a.stop()
		time.Sleep(2 * watchInterval)
		require.Equal(t, ShardCount, b.countOwnedShards())

		b.store.isCutOff.Store(true)
		b.stop()
		b = f.startProxy("b")
		time.Sleep(maxStartDelay)
		require.Equal(t, ShardCount, b.countOwnedShards())
	})
}

func TestWritesWithAnUnknownOutcomeLoseNothing(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startProxy("a")
		cursor := f.enableFeed(p, "tiles", "F")
		p.store.losesResults.Store(true)
		f.putObjects("tiles", generateKeys("first")...)
		time.Sleep(2 * checkpointInterval)
		f.putObjects("tiles", generateKeys("second")...)
		p.store.losesResults.Store(false)
		f.requireKeys(p, cursor, append(generateKeys("first"), generateKeys("second")...)...)
	})
}

func TestProxyWithAnOldCatalogSkipsNoNewFeed(t *testing.T) {
	runFixture(t, func(f *fixture) {
		a := f.startProxy("a")
		f.enableFeed(a, "tiles", "F")
		outdated := f.startProxy("b")
		f.proxies = f.proxies[:1]
		cursor := f.enableFeed(a, "layers", "G")
		a.stop()
		f.putObjects("layers", generateKeys("l")...)
		time.Sleep(5 * time.Minute)
		require.Zero(t, outdated.countOwnedShards())
		f.requireKeys(f.startProxy("c"), cursor, generateKeys("l")...)
	})
}

func TestFeedThatStartsAgainSkipsTheChangesInBetween(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startProxy("a")
		f.enableFeed(p, "tiles", "F")
		f.setFeed("tiles", "")
		time.Sleep(time.Minute)
		f.putObjects("tiles", generateKeys("unlogged")...)
		f.servers.reclaimed = protocol.NewDataTimestamp(f.servers.GetWallNanos())
		f.enableFeed(p, "tiles", "G")
		f.putObjects("tiles", "logged")
		f.requireKeys(p, f.openCursor(p, "G", feedapi.CursorOldest), "logged")
		require.Zero(t, f.readMetric(p, "gaps_total"))
	})
}

func TestRetentionExpiresOnlyTheCursorsThatLackEvents(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startProxy("a")
		behind := f.enableFeed(p, "tiles", "F")
		current := new(*behind)
		f.putObjects("tiles", generateKeys("old")...)
		time.Sleep(59 * time.Minute)
		f.requireKeys(p, current, generateKeys("old")...)
		f.putObjects("tiles", "new")
		time.Sleep(2*time.Minute + trimDelay)
		require.Equal(t, 1, f.countRecords(object.FormatFeedPrefix("F")))
		_, err := f.readUntilNow(p, behind)
		require.ErrorIs(t, err, errTrimmed)
		f.requireKeys(p, current, "new")
		f.requireKeys(p, f.openCursor(p, "F", feedapi.CursorOldest), "new")
	})
}

func TestGapExpiresEveryCursor(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startProxy("a")
		cursor := f.enableFeed(p, "tiles", "F")
		f.putObjects("tiles", "before")
		f.requireKeys(p, cursor, "before")
		time.Sleep(takeoverTimeout)
		p.stop()
		f.servers.reclaimed = protocol.NewDataTimestamp(f.servers.GetWallNanos())
		p = f.startProxy("a")
		for _, delay := range []time.Duration{0, time.Minute} {
			time.Sleep(delay)
			_, err := f.readUntilNow(p, new(*cursor))
			require.ErrorContains(t, err, "CursorExpired")
		}
		require.EqualValues(t, ShardCount, f.readMetric(p, "gaps_total"))
		f.putObjects("tiles", "after")
		f.requireKeys(p, f.openCursor(p, "F", feedapi.CursorOldest), "after")
	})
}

func TestLostCheckpointExpiresEveryCursor(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startProxy("a")
		cursor := f.enableFeed(p, "tiles", "F")
		time.Sleep(time.Minute)
		p.stop()
		f.putObjects("tiles", generateKeys("unlogged")...)
		require.NoError(t, f.store.Delete(object.FormatFeedCheckpointKey(3), nil))
		_, err := f.readUntilNow(f.startProxy("b"), cursor)
		require.ErrorIs(t, err, errTrimmed)
	})
}

func TestUnreadableSegmentStopsTheWatermarkButNoOtherShard(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startProxy("a")
		cursor := f.enableFeed(p, "tiles", "F")
		unreadable := object.FormatFeedSegmentKey("F", 0, cursor.next[0])
		f.putObjects("tiles", generateKeys("t")...)
		time.Sleep(takeoverTimeout)
		p.stop()
		time.Sleep(2 * tailIdleTimeout)
		f.store.InjectError = func(_, key string) error {
			if key == unreadable {
				return object.ErrUnavailable
			}
			return nil
		}
		watermark, eventCount := cursor.GetWatermark(), 0
		_, err := p.ReadEvents(cursor, "", func(*feedapi.Event) { eventCount++ })
		require.NoError(t, err)
		require.InDelta(t, 190, eventCount, 9)
		require.Less(t, cursor.GetWatermark().Sub(watermark), time.Second)
		_, err = p.ReadEvents(cursor, "", func(*feedapi.Event) {})
		require.ErrorIs(t, err, object.ErrUnavailable)
	})
}

func TestOnlyEndedFeedsAreCollected(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p, outdated := f.startProxy("a"), f.startProxy("b")
		f.proxies = f.proxies[:1]
		require.NoError(t, f.storeCursor(p, "backup", "", f.enableFeed(p, "tiles", "F")))
		cursor := f.enableFeed(p, "layers", "G")
		f.putObjects("tiles", generateKeys("t")...)
		f.putObjects("layers", "l")
		time.Sleep(takeoverTimeout)
		f.setFeed("tiles", "")
		outdated.RequestCollection()
		time.Sleep(2 * collectionDelay)
		require.Zero(t, f.countRecords(object.FormatFeedPrefix("F")))
		require.Equal(t, ShardCount, f.countRecords(object.FeedCheckpointPrefix))
		f.requireKeys(p, cursor, "l")

		f.setFeed("layers", "")
		time.Sleep(2 * collectionInterval)
		require.Zero(t, f.store.CountKeys())
	})
}

func TestStoredCursorsAreBoundedAndExportTheirLag(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startProxy("a")
		cursor := f.enableFeed(p, "tiles", "F")
		for index := range feedapi.MaxStoredCursors {
			require.NoError(t, f.storeCursor(p, "backup", fmt.Sprint(index, "/"), cursor))
		}
		require.ErrorContains(t, f.storeCursor(p, "other", "", cursor), "limit of 100")
		require.NoError(t, f.storeCursor(p, "backup", "7/", cursor))
		stored, err := p.LoadCursor(f.getBucket(), "backup", "7/")
		require.NoError(t, err)
		require.Equal(t, feedapi.StoredCursor{Name: "backup", Prefix: "7/", Cursor: cursor.String(), Watermark: cursor.GetWatermark(), StoredTime: time.Now().UTC()}, stored)
		time.Sleep(5 * time.Minute)
		require.InDelta(t, 300, f.readMetric(p, "consumer_lag_seconds"), consumerInterval.Seconds())
	})
}

func TestDamagedCursorIsRefused(t *testing.T) {
	cursor := Cursor{feedID: "F", next: [ShardCount]uint64{1, 1 << 40}}
	text := cursor.String()
	for index := range len(text) - 1 {
		_, err := parseCursor(text[:index]+string(text[index]^1)+text[index+1:], "F")
		require.ErrorContains(t, err, "InvalidArgument")
	}
}

// startWriter changes keys of every shard each second, until the test ends.
func (f *fixture) startWriter(bucketName string) {
	go func() {
		for interruptible.Sleep(f.t.Context(), time.Second) {
			f.putObjects(bucketName, generateKeys("t")[:80]...)
		}
	}()
}

func TestOldestCursorOfABusyFeedOutlastsTheNextTrim(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.retention = time.Minute
		p := f.startProxy("a")
		f.enableFeed(p, "tiles", "F")
		f.startWriter("tiles")
		time.Sleep(4 * time.Minute)
		cursor, opened, oldest := f.openCursor(p, "F", feedapi.CursorOldest), time.Now(), time.Now()
		time.Sleep(3 * trimInterval)
		_, err := p.ReadEvents(cursor, "", func(event *feedapi.Event) {
			if event.Time.Before(oldest) {
				oldest = event.Time
			}
		})
		require.NoError(t, err)
		require.InDelta(t, f.retention.Seconds(), opened.Sub(oldest).Seconds(), 3)
	})
}

func TestNewFeedHasNoLagBesideLosingClaims(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p, startTime := f.startProxy("a"), time.Now()
		p.store.meetsUnfinishedWrites.Store(true)
		require.WithinRange(t, f.enableFeed(p, "tiles", "F").GetWatermark(), startTime, time.Now())
	})
}

func TestWatermarkRecoversFromAClockThatWasAhead(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startProxy("a")
		cursor := f.enableFeed(p, "tiles", "F")
		f.servers.clockOffset.Store(int64(time.Hour))
		f.putObjects("tiles", generateKeys("first")...)
		time.Sleep(2 * checkpointInterval)
		f.servers.clockOffset.Store(0)
		f.requireKeys(p, cursor, generateKeys("first")...)
		f.putObjects("tiles", generateKeys("second")...)
		f.requireKeys(p, cursor, generateKeys("second")...)
	})
}

func TestCurrentCursorFollowsEveryEarlierChangeWhateverTheClocks(t *testing.T) {
	for _, clockOffset := range []time.Duration{0, -time.Hour, time.Hour} {
		for delay := time.Duration(0); delay < 3*time.Second; delay += 700 * time.Millisecond {
			runFixture(t, func(f *fixture) {
				p := f.startProxy("a")
				cursor := f.enableFeed(p, "tiles", "F")
				time.Sleep(delay)
				f.servers.clockOffset.Store(int64(clockOffset))
				f.putObjects("tiles", generateKeys("t")...)
				current, err := p.OpenCurrentCursor("F", time.Minute)
				require.NoError(t, err)
				require.False(t, cursor.GetPosition().Covers(current.GetPosition()))
				var keys []string
				for !cursor.GetPosition().Covers(current.GetPosition()) {
					p.WaitForSegments(cursor, time.Second)
					_, err := p.ReadEvents(cursor, "", func(event *feedapi.Event) { keys = append(keys, event.Key) })
					require.NoError(t, err)
				}
				require.ElementsMatch(t, generateKeys("t"), keys)
				require.Equal(t, current.GetPosition(), cursor.GetPosition())

				p.stop()
				_, err = p.OpenCurrentCursor("F", time.Minute)
				require.ErrorContains(t, err, "has not caught up")
			})
		}
	}
}

func TestWatermarkOfACursorFallsAfterTheClocksWereSetBack(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startProxy("a")
		cursor := f.enableFeed(p, "tiles", "F")
		for shard := range ShardCount {
			cursor.raiseWatermark(shard, uint64(time.Now().Add(time.Hour).UnixNano()))
		}
		_, err := p.ReadEvents(cursor, "", func(*feedapi.Event) {})
		require.NoError(t, err)
		require.WithinRange(t, cursor.GetWatermark(), time.Now().Add(-takeoverTimeout), time.Now())
	})
}

func TestCursorWithoutAWatermarkExportsItsLag(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startProxy("a")
		f.enableFeed(p, "tiles", "F")
		require.NoError(t, f.storeCursor(p, "hook", "", f.openCursor(p, "F", feedapi.CursorOldest)))
		time.Sleep(5 * time.Minute)
		require.InDelta(t, 300, f.readMetric(p, "consumer_lag_seconds"), consumerInterval.Seconds())
	})
}

func TestSegmentsOfALostCheckpointAreDeleted(t *testing.T) {
	for _, feedID := range []string{"F", object.GroupedFeedIDPrefix + "F"} {
		runFixture(t, func(f *fixture) {
			f.retention = feedapi.DefaultRetention
			p := f.startProxy("a")
			f.enableFeed(p, "tiles", feedID)
			f.putObjects("tiles", generateKeys("old")...)
			time.Sleep(time.Minute)
			for shard := range ShardCount {
				require.NoError(t, f.store.Delete(object.FormatFeedCheckpointKey(shard), nil))
			}
			time.Sleep(time.Minute)
			f.putObjects("tiles", "new")
			time.Sleep(collectionInterval)
			require.Equal(t, 1, f.countRecords(object.FormatFeedPrefix(feedID)))
			f.requireKeys(p, f.openCursor(p, feedID, feedapi.CursorOldest), "new")
		})
	}
}

func TestPrefixSelectsEvents(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startProxy("a")
		cursor := f.enableFeed(p, "tiles", "F")
		f.putObjects("tiles", append(generateKeys("private/"), "public", "public/", "public/a")...)
		time.Sleep(takeoverTimeout)
		var keys []string
		_, err := p.ReadEvents(cursor, "public/", func(event *feedapi.Event) { keys = append(keys, event.Key) })
		require.NoError(t, err)
		require.ElementsMatch(t, []string{"public/", "public/a"}, keys)
	})
}

func TestManyIdleFeedsArePolledOnceASecond(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const feedCount, measuredSeconds = 100, 2
		p := f.startProxy("proxy-0")
		var cursors []*Cursor
		for index := range feedCount {
			f.setFeed(fmt.Sprint("bucket", index), fmt.Sprint("feed", index))
		}
		for index := range feedCount {
			cursors = append(cursors, f.openCursor(p, fmt.Sprint("feed", index), feedapi.CursorNow))
		}
		consumeFor := func(seconds int) {
			for range seconds {
				for _, cursor := range cursors {
					p.WaitForSegments(cursor, 0)
				}
				time.Sleep(time.Second)
			}
		}
		consumeFor(int(idleLogAge.Seconds()) + 2)
		before := p.store.requestCount.Load()
		consumeFor(measuredSeconds)
		require.InEpsilon(t, feedCount*ShardCount, (p.store.requestCount.Load()-before)/measuredSeconds, 0.05)
		f.putObjects("bucket7", "tile")
		f.requireKeys(p, cursors[7], "tile")
	})
}

func TestFastClockDoesNotRaiseTheWatermarkAboveTheStartOfItsRound(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.servers.clockOffset.Store(int64(time.Hour))
		f.servers.replyDelay.Store(int64(700 * time.Millisecond))
		p := f.startProxy("a")
		cursor := f.enableFeed(p, "tiles", "F")
		for index := range 20 {
			keys := generateKeys(fmt.Sprint(index, "/"))
			time.Sleep(370 * time.Millisecond)
			f.putObjects("tiles", keys...)
			f.requireKeys(p, cursor, keys...)
		}
		require.Less(t, f.readMetric(p, "lag_seconds"), takeoverTimeout.Seconds())
	})
}
