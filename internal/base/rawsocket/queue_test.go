package rawsocket

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBacklogExcludesWhatThePathDeliversAtOnce(t *testing.T) {
	for bytesPerSecond, expected := range map[uint64]int{0: 200_000, 120e6: 170_000, 6e9: 0} {
		require.Equal(t, expected, getLastingBacklog(&unix.TCPInfo{Notsent_bytes: 200_000, Delivery_rate: bytesPerSecond}), "bytes_per_second=%d", bytesPerSecond)
	}
}
