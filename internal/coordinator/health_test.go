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
