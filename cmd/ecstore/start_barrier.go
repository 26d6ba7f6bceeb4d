package main

import (
	"sync"
	"time"
)

// minBarrierTimeout covers the spread between disks with little data.
const minBarrierTimeout = time.Second

// startBarrier makes the disks that start together open their ports together. Replaying the logs of the others takes
// every processor, so an early disk would answer late, which delays reads more than a closed port does.
type startBarrier struct {
	mutex         sync.Mutex
	startingCount int
	// allStarted is closed when startingCount returns to 0.
	allStarted chan struct{}
}

// addDisk registers a starting disk, which must call one of the results. Only the first call has an effect.
// waitForOthers waits at most as long as the disk has taken itself, since another may be stalled.
func (b *startBarrier) addDisk() (waitForOthers, withdraw func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.startingCount++
	if b.startingCount == 1 {
		b.allStarted = make(chan struct{})
	}
	startTime, allStarted := time.Now(), b.allStarted
	withdraw = sync.OnceFunc(func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.startingCount--
		if b.startingCount == 0 {
			close(allStarted)
		}
	})
	return sync.OnceFunc(func() {
		withdraw()
		select {
		case <-allStarted:
		case <-time.After(max(time.Since(startTime), minBarrierTimeout)):
		}
	}), withdraw
}
