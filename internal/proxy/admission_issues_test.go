package proxy

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admission"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/testutil/knownissue"
	"ecstore/internal/testutil/virtualtime"
)

// countsAsViewer reports whether steady reads of the absent key make the limiter protect them, as its reduced capacity shows.
func countsAsViewer(t *testing.T, key string) bool {
	p, _ := newSmallProxy(t, t.TempDir())
	for startTime := time.Now(); time.Since(startTime) < 2*time.Second; time.Sleep(2 * time.Millisecond) {
		_, _, err := object.ReadContent(p, key)
		require.ErrorIs(t, err, object.ErrNotFound)
	}
	return p.limiter.GetCapacity() < admission.MaxCapacity/4
}

// Such reads have a tenant of their own, so after a burst the limiter refuses the real viewers to protect them.
func TestKnownIssueInternalReadsCountAsViewers(t *testing.T) {
	for name, key := range map[string]string{
		"deletion fence":         object.FormatFenceKey("b", time.Unix(1, 0), 0),
		"ungrouped feed segment": object.FormatFeedSegmentKey("feed", 0, 1),
	} {
		virtualtime.Run(t, name, func(t *testing.T) {
			isViewer := countsAsViewer(t, key)
			knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.False(t, isViewer) })
		})
	}
}

// Nothing therefore bounds the number of versioned PUTs that read their heads at once, or their memory.
func TestKnownIssueVersionedPutReadsItsHeadWithoutAdmission(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const key, replyDelay = "b/tile", 100 * time.Millisecond
		p, cluster := newSmallProxy(t, t.TempDir())
		requireVersion(t, p, key, []byte("old"))
		delayAllReplies(cluster, replyDelay.Milliseconds())
		var writer sync.WaitGroup
		writer.Go(func() {
			_, err := putVersion(p, key, bytes.NewReader([]byte("new")), 3, object.Versioning{})
			assert.NoError(t, err)
		})
		time.Sleep(replyDelay / 2)
		pendingCount := p.limiter.CountPending()
		writer.Wait()
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Positive(t, pendingCount) })
	})
}

// keyQueue releases all waiters after maxQueueDelay, and each repetition of a loser has a new deadline.
func TestKnownIssueBurstOnAVersionedKeyOutlastsTheDeadline(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const key, writerCount, replyDelayMilliseconds = "b/tile", 12, 100
		p, cluster := newSmallProxy(t, t.TempDir())
		requireVersion(t, p, key, []byte("old"))
		delayAllReplies(cluster, replyDelayMilliseconds)
		var writers sync.WaitGroup
		durations, startTime := make([]time.Duration, writerCount), time.Now()
		for index := range durations {
			writers.Go(func() {
				// A refusal is a correct answer.
				_, _ = putVersion(p, key, bytes.NewReader([]byte("new")), 3, object.Versioning{})
				durations[index] = time.Since(startTime)
			})
		}
		writers.Wait()
		knownissue.ExpectFailure(t, func(t assert.TestingT) {
			assert.Less(t, slices.Max(durations), maxQueueDelay+protocol.DefaultTiming.Deadline)
		})
	})
}
