package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// slowDiskHost takes readTime for each key.
type slowDiskHost struct {
	LocalHost
	readTime, uptime time.Duration
}

func (h *slowDiskHost) Now() protocol.Instant { return protocol.Instant{Boot: 1, Uptime: h.uptime} }

func (h *slowDiskHost) GetPartition() *protocol.Partition { return new(protocol.Partition) }

func (h *slowDiskHost) GetKey(string) (protocol.KeyState, error) {
	h.uptime += h.readTime
	return protocol.KeyState{}, nil
}

func TestPageOfKeysEndsInTime(t *testing.T) {
	host, reply := &slowDiskHost{readTime: 10 * time.Millisecond}, new(protocol.ScanReply)
	require.NoError(t, newEntryPage(host, reply, host.GetPartition()).addKeys(make([]string, 256), nil))
	require.Len(t, reply.Entries, 25)
	require.True(t, reply.More)
}
