package proxy

import (
	"math/rand/v2"
	"sync/atomic"

	"ecstore/internal/protocol"
)

const (
	// requestScale is the fixed-point unit of spareVotePolicy.meanRequests.
	requestScale = 1 << 16
	// meanRequestLimit ends the spare vote when misses, hedges and disagreements already add load.
	meanRequestLimit = requestScale * 66 / 10
	// One read in requestSampling moves the mean by 1/requestSmoothing of its difference.
	requestSampling, requestSmoothing = 16, 64
)

// spareVotePolicy lets a read with cached bytes ask six voters for its five votes, so that the slowest
// does not matter, while reads are cheap on average. journal/read-fan-out.md has the measurements.
type spareVotePolicy struct {
	// meanRequests is the recent mean of all reads. Concurrent steps may overwrite each other.
	meanRequests atomic.Int64
}

// chooseSpareVotes returns protocol.ReadOptions.SpareVotes.
func (p *spareVotePolicy) chooseSpareVotes(streak *overwriteStreak) int {
	if streak.isContended() {
		return protocol.SlotCount - protocol.VoteQuorum
	}
	if p.meanRequests.Load() < meanRequestLimit {
		return 1
	}
	return 0
}

// contendedStreakLength makes a read ask all slots at once, as it would after its first replies.
const contendedStreakLength = 2

// overwriteStreak counts the latest consecutive reads of a key that met a version other than the cached one.
type overwriteStreak struct{ length atomic.Int32 }

func (s *overwriteStreak) isContended() bool {
	return s != nil && s.length.Load() >= contendedStreakLength
}

// observeRead does nothing on a nil streak.
func (s *overwriteStreak) observeRead(isOverwritten bool) {
	if s != nil && isOverwritten {
		s.length.Store(min(s.length.Load()+1, contendedStreakLength))
	} else if s != nil {
		s.length.Store(0)
	}
}

func (p *spareVotePolicy) observeRequests(requestCount int) {
	if rand.Uint32()%requestSampling == 0 {
		mean := p.meanRequests.Load()
		p.meanRequests.Store(mean + (int64(requestCount)*requestScale-mean)/requestSmoothing)
	}
}
