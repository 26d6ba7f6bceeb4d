package proxy

import (
	"fmt"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"ecstore/internal/object"
)

// shareRead takes the steps of a pendingGet whose read is run.
func shareRead(sharer *readSharer, key string, run func() object.Object) object.Object {
	resumed := make(resumeChannel, 1)
	member := &roundMember{resumer: resumed}
	if sharer.joinRound(key, member) {
		<-resumed
	}
	switch member.step {
	case stepReturn:
		return member.result
	case stepLeadRound:
		member.closeRound()
	}
	member.result = run()
	member.endRound()
	return member.result
}

func TestSharedReadsNeverJoinARoundThatHasBegun(t *testing.T) {
	const readerCount, readCount = 64, 100
	sharer := new(readSharer)
	var clock, roundCount atomic.Int64
	var group sync.WaitGroup
	for reader := range readerCount {
		group.Go(func() {
			key := fmt.Sprint(reader % 2)
			for range readCount {
				began := clock.Add(1)
				result := shareRead(sharer, key, func() object.Object {
					roundCount.Add(1)
					defer time.Sleep(time.Millisecond)
					return object.Object{Info: object.Info{Size: clock.Add(1), Tags: key}}
				})
				assert.Equal(t, key, result.Tags)
				assert.Greater(t, result.Size, began)
			}
		})
	}
	group.Wait()
	assert.Less(t, roundCount.Load(), int64(readerCount*readCount))
}

func TestSharedReadDoesNotWaitForBlockedRounds(t *testing.T) {
	sharer := new(readSharer)
	started, release := make(chan struct{}), make(chan struct{})
	var group sync.WaitGroup
	for range maxRoundsPerKey + 2 {
		group.Go(func() {
			shareRead(sharer, "key", func() object.Object {
				started <- struct{}{}
				<-release
				return object.Object{}
			})
		})
		<-started
	}
	close(release)
	group.Wait()
	assert.Zero(t, sharer.slots[maphash.String(shareSeed, "key")%shareSlotCount].running)
}

func TestLastOfTheWaitingChangesRunsAndAllGetItsOutcome(t *testing.T) {
	for _, expected := range []error{nil, object.ErrUnavailable, errRoundPanicked} {
		synctest.Test(t, func(t *testing.T) {
			const changeCount = 5
			sharer := new(sharer)
			release := make(chan struct{})
			started, outcomes := make(chan int, changeCount), make(chan error, changeCount)
			for index := range changeCount {
				go func() {
					defer func() {
						if recover() != nil {
							outcomes <- errRoundPanicked
						}
					}()
					outcomes <- sharer.shareChange("key", nil, func(object.Client) error {
						started <- index
						<-release
						if expected == errRoundPanicked {
							panic("injected")
						}
						return expected
					})
				}()
				synctest.Wait()
			}
			assert.Equal(t, 0, <-started)
			release <- struct{}{}
			assert.Equal(t, changeCount-1, <-started)
			time.Sleep(time.Minute)
			assert.Len(t, outcomes, 1, "a change returned before its round had ended")
			close(release)
			for range changeCount {
				assert.Equal(t, expected, <-outcomes)
			}
			assert.Empty(t, started)
			assert.Zero(t, sharer.slots[maphash.String(shareSeed, "key")%shareSlotCount].running)
		})
	}
}

func TestChangeDoesNotShareTheDisconnectionOfAnotherClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sharer := new(sharer)
		var group sync.WaitGroup
		for _, expected := range []error{nil, object.ErrUnavailable, object.ErrAbandoned} {
			group.Go(func() {
				assert.Equal(t, expected, sharer.shareChange("key", nil, func(object.Client) error {
					time.Sleep(time.Millisecond)
					return expected
				}))
			})
			synctest.Wait()
		}
		group.Wait()
	})
}

// fakeRun is a stagedRun.
type fakeRun struct{ isSent bool }

func (r *fakeRun) IsUnsent() bool { return !r.isSent }

func TestReadJoinsARunningRoundOnlyUntilItsRequestsAreSent(t *testing.T) {
	sharer, run, resumed := new(readSharer), new(fakeRun), make(resumeChannel, 3)
	first, early, late := &roundMember{resumer: resumed}, &roundMember{resumer: resumed}, &roundMember{resumer: resumed}
	assert.False(t, sharer.joinRound("key", first))
	first.offerRound(run)
	assert.True(t, sharer.joinRound("key", early))
	run.isSent = true
	assert.False(t, sharer.joinRound("key", late))

	first.result.Size = 1
	first.endRound()
	assert.Len(t, resumed, 1)
	assert.Equal(t, []any{stepReturn, int64(1), int64(0)}, []any{early.step, early.result.Size, late.result.Size})

	// A recycled run can be unsent again, for another key.
	run.isSent = false
	late.offerRound(run)
	late.endRound()
	assert.False(t, sharer.joinRound("key", new(roundMember)))
}
