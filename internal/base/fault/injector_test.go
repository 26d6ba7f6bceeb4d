package fault

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNilInjectorInjectsNothing(t *testing.T) {
	injector, err := OpenInjector("")
	require.NoError(t, err)
	require.Nil(t, injector)
	injector.SetSettings(Settings{DiskFull: true})
	require.False(t, injector.IsDiskFull() || injector.HasSyncError() || injector.IsInboundBlocked("a") || injector.IsOutboundBlocked("a"))
	require.Zero(t, injector.GetReplyDelay())
	require.WithinDuration(t, time.Now(), injector.Now(), time.Minute)
	injector.Close()
}

func TestSignalReloadsTheFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "faults.json")
	injector, err := OpenInjector(path)
	require.NoError(t, err)
	defer injector.Close()
	require.False(t, injector.IsDiskFull())
	require.NoError(t, WriteSettings(path, Settings{
		ReplyDelayMilliseconds: 200, ClockSkewMilliseconds: -3600000, DiskFull: true, SyncError: true,
		BlockInbound: []string{"proxy-0"}, BlockOutbound: []string{AllPeers},
	}))
	require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGUSR1))
	require.Eventually(t, injector.IsDiskFull, 20*time.Second, time.Millisecond)
	require.Equal(t, 200*time.Millisecond, injector.GetReplyDelay())
	require.WithinDuration(t, time.Now().Add(-time.Hour), injector.Now(), time.Minute)
	require.True(t, injector.HasSyncError())
	require.True(t, injector.IsInboundBlocked("proxy-0"))
	require.False(t, injector.IsInboundBlocked("proxy-1"))
	require.True(t, injector.IsOutboundBlocked("proxy-1"))

	require.NoError(t, os.WriteFile(path, []byte("{"), 0o600))
	injector.reloadSettings(path)
	require.True(t, injector.IsDiskFull(), "an invalid file must not change the settings")
}

func TestInvalidFileIsRejected(t *testing.T) {
	path := filepath.Join(t.TempDir(), "faults.json")
	for content, expected := range map[string]string{
		`{"disk_ful":true}`:                 "disk_ful",
		`{"reply_delay_ms":-1}`:             "reply_delay_ms=-1",
		`{"clock_skew_ms":999999999999999}`: "clock_skew_ms=",
		`{} {}`:                             "after the JSON object",
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := OpenInjector(path)
		require.ErrorContains(t, err, expected)
	}
}
