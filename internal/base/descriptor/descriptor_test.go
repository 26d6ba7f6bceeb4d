package descriptor

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClientQuotaFollowsALoweredLimit(t *testing.T) {
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) }()
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 600, Max: original.Max}))
	for range 600 - minReserve {
		require.True(t, ClientQuota.TryAcquire())
		defer ClientQuota.Release()
	}
	require.False(t, ClientQuota.TryAcquire())
}
