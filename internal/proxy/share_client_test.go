package proxy

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// constantClient answers every probe, or none.
type constantClient struct{ isReachable bool }

func (constantClient) IsCanceled() bool { return false }

func (constantClient) IsAuthorizationPending() bool { return false }

func (constantClient) GetProofAge() (time.Duration, bool) { return 0, false }

func (constantClient) HasReceivedVersion(protocol.VersionID) bool { return false }

func (c constantClient) PollProbe(startTime *time.Duration) bool {
	*startTime = 1
	return c.isReachable
}

func TestUnreachableClientsDelayASharedChangeOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pollInterval = 10 * time.Millisecond
		change := func(client object.Client) error {
			for start, probeTime := time.Now(), new(time.Duration); time.Since(start) < protocol.DefaultTiming.Deadline; time.Sleep(pollInterval) {
				if client.PollProbe(probeTime) {
					return nil
				}
			}
			return object.ErrAbandoned
		}
		sharer, start := new(sharer), time.Now()
		var group sync.WaitGroup
		for index := range 16 {
			group.Go(func() {
				client := constantClient{isReachable: index == 1}
				if err := sharer.shareChange("key", client, change); client.isReachable {
					assert.NoError(t, err)
					assert.LessOrEqual(t, time.Since(start), 2*pollInterval)
				} else {
					assert.ErrorIs(t, err, object.ErrAbandoned)
				}
			})
			synctest.Wait()
		}
		group.Wait()
	})
}

func TestDistantWritersDoNotSlowLocalWritersOfTheirKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeDuration, roundTrip = 5 * time.Millisecond, 150 * time.Millisecond
		change := func(client object.Client) error {
			for probeTime := new(time.Duration); !client.PollProbe(probeTime); {
				time.Sleep(time.Millisecond)
			}
			time.Sleep(writeDuration)
			return nil
		}
		sharer, end := new(sharer), time.Now().Add(2*time.Second)
		var writers sync.WaitGroup
		defer writers.Wait()
		for range 4 {
			writers.Go(func() {
				for time.Now().Before(end) {
					client := &distantClient{waitForRoundTrip: func() { time.Sleep(roundTrip) }}
					assert.NoError(t, sharer.shareChange("key", client, change))
				}
			})
		}
		writeCount := 0
		for ; time.Now().Before(end); writeCount++ {
			assert.NoError(t, sharer.shareChange("key", constantClient{isReachable: true}, change))
		}
		assert.Greater(t, writeCount, int(0.8*2*float64(time.Second/writeDuration)))
	})
}
