package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/protocol"
)

// convertingHost has a stale partition at cluster version 2. Its Host is nil, so any attempt to catch up panics.
type convertingHost struct{ Host }

func (convertingHost) GetClusterVersion() format.Version { return format.Version2 }
func (convertingHost) GetMove() (protocol.Slot, bool)    { return 0, false }

func (convertingHost) GetPartition() *protocol.Partition {
	return &protocol.Partition{Assignment: protocol.Assignment{Epoch: 1}, IsHolder: true, ReplicaState: protocol.ReplicaStale}
}

func TestRecoveryWaitsBelowClusterVersion3(t *testing.T) {
	progress := NewRecovery(convertingHost{}, protocol.DefaultTiming, 0).Step()
	require.NoError(t, progress.Err)
	require.False(t, progress.Idle, "nothing would wake an idle partition when the version rises")
	require.Equal(t, protocol.DefaultTiming.GetRecoveryInterval(), progress.Wait)
}
