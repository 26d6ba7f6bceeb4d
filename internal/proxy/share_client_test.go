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
					assert.LessOrEqual(t, time.Since(start), maxShareDelay+maxSharedProbeDelay)
				} else {
					assert.ErrorIs(t, err, object.ErrAbandoned)
				}
			})
			synctest.Wait()
		}
		group.Wait()
	})
}
