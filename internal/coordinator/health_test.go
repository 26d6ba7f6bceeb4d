package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

func TestLagMarkEndsWithPromptReply(t *testing.T) {
	f := newFixture(t, 0)
	run := &f.run
	run.now = getUptime() + time.Hour
	run.outstanding[classRead], run.answered[classRead] = 1<<(protocol.MaxUnavailableSlots+1)-1, 1<<13
	run.markLagging()
	require.True(t, f.cluster.IsLagging("key"))

	run.recordLatency(0, classRead, nil, minLag)
	require.True(t, f.cluster.IsLagging("key"), "after a late reply")
	run.Nodes[1].setConditions(conditionSlowDisk, true)
	run.recordLatency(1, classRead, nil, time.Millisecond)
	require.True(t, f.cluster.IsLagging("key"), "after a prompt reply beside a slow disk")
	run.recordLatency(0, classRead, nil, time.Millisecond)
	require.False(t, f.cluster.IsLagging("key"))
}

func TestDelayedReplyAfterAnExtendedDeadlineIsNoSuspension(t *testing.T) {
	f := newFixture(t, 0)
	run, start, timeout := &f.run, getUptime(), f.cluster.config.Timing.Deadline
	run.now = start + 2*timeout
	run.schedule = schedule{start: start, deadline: run.now + time.Second}
	// The server's clock equals the local one. It was read at start for the first reply, and at run.now for the second.
	run.recordReply(0, &protocol.Reply{Clock: protocol.Instant{Boot: 1, Uptime: start}})
	run.now += 2 * clockSampleInterval
	run.schedule, run.sentAt[0] = schedule{start: run.now, deadline: run.now + timeout}, run.now
	run.recordReply(0, &protocol.Reply{Clock: protocol.Instant{Boot: 1, Uptime: run.now}})
	require.Zero(t, f.cluster.lastExpiredDeadline.Load())
}
