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

func (p *spareVotePolicy) observeRequests(requestCount int) {
	if rand.Uint32()%requestSampling == 0 {
		mean := p.meanRequests.Load()
		p.meanRequests.Store(mean + (int64(requestCount)*requestScale-mean)/requestSmoothing)
	}
}
