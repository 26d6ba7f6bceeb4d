package replicate

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func addEvents(q *queue, cursor string, keys ...string) {
	var works []work
	for _, key := range keys {
		works = append(works, work{key: key, sequencer: cursor, hasOnlyTags: cursor != "1"})
	}
	q.addBatch(works, position{value: cursor, watermark: time.Now()})
}

func requirePosition(t *testing.T, q *queue, expected string, expectedFailingCount int) {
	t.Helper()
	current := q.getProgress()
	require.Equal(t, expected, current.passed.value)
	require.Len(t, current.failingKeys, expectedFailingCount)
}

func TestPositionWaitsForEveryEarlierKey(t *testing.T) {
	q := newQueue(t.Context(), 10, position{value: "0"})
	addEvents(q, "1", "slow")
	addEvents(q, "2", "fast")
	addEvents(q, "3")
	slow := q.takeTask()
	q.finishTask(q.takeTask(), true)
	requirePosition(t, q, "0", 0)
	q.finishTask(slow, true)
	requirePosition(t, q, "3", 0)
}

func TestEventsMergeOnlyBeforeTheAttemptBegins(t *testing.T) {
	q := newQueue(t.Context(), 10, position{value: "0"})
	addEvents(q, "1", "tile")
	addEvents(q, "2", "tile")
	first := q.takeTask()
	require.Equal(t, work{key: "tile", sequencer: "2"}, first.work)
	addEvents(q, "3", "tile")
	addEvents(q, "4", "tile")
	require.Empty(t, q.ready, "a key has one attempt at a time")
	q.finishTask(first, true)
	requirePosition(t, q, "2", 0)
	second := q.takeTask()
	require.Equal(t, work{key: "tile", sequencer: "4", hasOnlyTags: true}, second.work)
	q.finishTask(second, true)
	requirePosition(t, q, "4", 0)
}

func TestFailingKeyIsStoredInsteadOfHoldingBackThePosition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		q := newQueue(t.Context(), 10, position{value: "0", watermark: start})
		time.Sleep(time.Second)
		addEvents(q, "1", "unreadable")
		for range maxBlockingFailures {
			requirePosition(t, q, "0", 0)
			q.finishTask(q.takeTask(), false)
		}
		addEvents(q, "2", "unreadable")
		requirePosition(t, q, "2", 1)
		stored := q.getProgress().failingKeys
		require.Equal(t, []failingKey{{Key: "unreadable", Since: start}}, stored)
		q.finishTask(q.takeTask(), true)
		require.Equal(t, time.Second+failingKeyInterval, time.Since(start))
		requirePosition(t, q, "2", 0)

		restarted := newQueue(t.Context(), 10, position{value: "2"})
		restarted.addFailingKeys(stored)
		require.Equal(t, stored, restarted.getProgress().failingKeys)
		require.Equal(t, work{key: "unreadable"}, restarted.takeTask().work)
	})
}

func TestFurtherFailingKeysHoldBackThePosition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue(t.Context(), 1000, position{value: "0"})
		for index := range maxFailingKeys + 1 {
			addEvents(q, fmt.Sprint(index+1), fmt.Sprint("key", index))
			for range maxBlockingFailures {
				q.finishTask(q.takeTask(), false)
			}
		}
		requirePosition(t, q, fmt.Sprint(maxFailingKeys), maxFailingKeys)
	})
}

func TestFullQueueSuspendsItsProducer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue(t.Context(), 1, position{})
		addEvents(q, "1", "a")
		go addEvents(q, "2", "b")
		synctest.Wait()
		require.Equal(t, 1, q.getProgress().queuedCount)
		q.finishTask(q.takeTask(), true)
		require.Equal(t, "b", q.takeTask().key)
	})
}
