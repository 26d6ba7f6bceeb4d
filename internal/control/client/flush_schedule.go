package client

import (
	"math/rand/v2"
	"time"

	"ecstore/internal/control/catalogdb"
)

// flushSchedule decides when a proxy flushes the outbox, or takes over a reservation, for a process that may have failed. Concurrent writers of
// one entry outbid each other, so the process that has made a change gets LogTimeout first, and the others a random time.
type flushSchedule struct {
	sequence  int64
	isFlushed bool
	dueTime   time.Time
}

// isDue takes the result of state.GetLogProgress.
func (s *flushSchedule) isDue(sequence int64) bool {
	if sequence != s.sequence {
		*s = flushSchedule{sequence: sequence, dueTime: time.Now().Add(catalogdb.LogTimeout + rand.N(catalogdb.LogTimeout))}
	}
	return !s.isFlushed && !time.Now().Before(s.dueTime)
}

func (s *flushSchedule) recordFlush(err error) {
	s.isFlushed, s.dueTime = err == nil, time.Now().Add(rand.N(catalogdb.LogTimeout))
}
