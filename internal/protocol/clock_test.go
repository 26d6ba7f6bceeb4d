package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestTranslatedDeadlineIsNeverLate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		durationGenerator := rapid.Map(rapid.Int64Range(0, 600_000), func(millis int64) time.Duration { return time.Duration(millis) * time.Millisecond })
		offset, ratePerThousand := durationGenerator.Draw(t, "offset"), time.Duration(rapid.IntRange(990, 1010).Draw(t, "rate"))
		getRemoteUptime := func(local time.Duration) time.Duration { return offset + local*ratePerThousand/1000 }
		var clock PeerClock
		var now time.Duration
		for range rapid.IntRange(1, 5).Draw(t, "sample_count") {
			now += durationGenerator.Draw(t, "interval")
			sentAt := max(now-durationGenerator.Draw(t, "latency"), 0)
			clock.Observe(Instant{Boot: 1, Uptime: getRemoteUptime(sentAt)}, sentAt, now)
		}
		deadline := now + durationGenerator.Draw(t, "remaining")
		require.LessOrEqual(t, clock.Translate(deadline).Uptime, getRemoteUptime(deadline))
	})
}

func TestLateReplyDoesNotRestoreEarlierBoot(t *testing.T) {
	var clock PeerClock
	clock.Observe(Instant{Boot: 2, Uptime: time.Second}, 10*time.Second, 11*time.Second)
	clock.Observe(Instant{Boot: 1, Uptime: time.Hour}, 8*time.Second, 12*time.Second)
	require.Equal(t, BootID(2), clock.Translate(13*time.Second).Boot)
	clock.Observe(Instant{Boot: 3, Uptime: time.Second}, 14*time.Second, 15*time.Second)
	require.Equal(t, BootID(3), clock.Translate(16*time.Second).Boot)
}
