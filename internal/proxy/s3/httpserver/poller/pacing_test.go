package poller

import (
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPollsArePacedOnlyWithBusyProcessorsAndFullBatches(t *testing.T) {
	for _, c := range []struct {
		utilization      float64
		eventsPerSecond  int
		expectedInterval time.Duration
	}{
		{0, 1_000_000, 0},
		{0.5, 40_000, 0},
		{0.5, 80_000, halfLoadInterval},
		{0.75, 40_000, 3 * halfLoadInterval},
		{1, 40_000, maxPollInterval},
		{1, 10_000, 0},
	} {
		p := pacer{windowStart: time.Now()}
		p.recordEvents(c.eventsPerSecond, p.windowStart.Add(time.Second), func() float64 { return c.utilization })
		require.Equal(t, c.expectedInterval, p.interval, "%+v", c)
	}
}

func TestNoInputIsMissedWhilePacingBeginsAndEnds(t *testing.T) {
	notified := make(chan string, 1)
	var p *Poller[string]
	var isPaced atomic.Bool
	// The handler runs on the goroutine that owns the pacer.
	p, err := New(func(owners []string) {
		p.pacer = pacer{windowStart: time.Now().Add(time.Hour)}
		if isPaced.Load() {
			p.pacer.interval = halfLoadInterval
		}
		notified <- owners[0]
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, p.Close()) })
	socket, remote := addSocket(t, p)
	for step := range 400 {
		isPaced.Store(step%4 >= 2)
		require.True(t, socket.WatchInput())
		io.WriteString(remote, "a")
		require.Equal(t, "owner", <-notified)
		count, err := socket.ReadAvailable(make([]byte, 2))
		require.NoError(t, err)
		require.Equal(t, 1, count)
	}
}
