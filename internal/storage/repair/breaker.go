package repair

import (
	"sync"
	"time"
)

// circuitBreaker keeps a server whose disk refuses fragments from fetching its whole backlog again
// and again.
type circuitBreaker struct {
	mutex sync.Mutex
	// failure is the outcome of the latest write, and attempted when one was last allowed after it.
	failure   error
	attempted time.Time
}

func (b *circuitBreaker) record(err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.failure = err
}

// check returns the latest failure, except to one caller per interval, whose write is the probe.
func (b *circuitBreaker) check(interval time.Duration) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.failure != nil && time.Since(b.attempted) >= interval {
		b.attempted = time.Now()
		return nil
	}
	return b.failure
}
