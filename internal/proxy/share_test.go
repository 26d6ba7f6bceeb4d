package proxy

import (
	"fmt"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ecstore/internal/object"
)

func TestSharedReadsNeverJoinARoundThatHasBegun(t *testing.T) {
	const readerCount, readCount = 64, 100
	sharer := new(sharer)
	var clock, roundCount atomic.Int64
	var group sync.WaitGroup
	for reader := range readerCount {
		group.Go(func() {
			key := fmt.Sprint(reader % 2)
			for range readCount {
				began := clock.Add(1)
				result, err := sharer.shareRound(key, func(*overwriteStreak) (object.Object, error) {
					roundCount.Add(1)
					defer time.Sleep(time.Millisecond)
					return object.Object{Info: object.Info{Size: clock.Add(1), Tags: key}}, nil
				})
				assert.NoError(t, err)
				assert.Equal(t, key, result.Tags)
				assert.Greater(t, result.Size, began)
			}
		})
	}
	group.Wait()
	assert.Less(t, roundCount.Load(), int64(readerCount*readCount))
}

func TestSharedReadDoesNotWaitForBlockedRounds(t *testing.T) {
	sharer := new(sharer)
	started, release := make(chan struct{}), make(chan struct{})
	var group sync.WaitGroup
	for range maxRoundsPerKey + 2 {
		group.Go(func() {
			_, err := sharer.shareRound("key", func(*overwriteStreak) (object.Object, error) {
				started <- struct{}{}
				<-release
				return object.Object{}, nil
			})
			assert.NoError(t, err)
		})
		<-started
	}
	close(release)
	group.Wait()
	assert.Zero(t, sharer.slots[maphash.String(shareSeed, "key")%shareSlotCount].running)
}
