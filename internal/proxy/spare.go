package proxy

import "ecstore/internal/protocol"

// meanRequestLimit ends the spare vote when misses, hedges and disagreements already add load.
const meanRequestLimit = 6

// spareVotePolicy lets a read with cached bytes ask six voters for its five votes, so that the slowest
// does not matter, while reads are cheap on average. journal/read-fan-out.md has the measurements.
type spareVotePolicy struct {
	meanRequests sampledMean
}

// chooseSpareVotes returns read.Options.SpareVotes.
func (p *spareVotePolicy) chooseSpareVotes(streak *overwriteStreak) int {
	if streak.isContended() {
		return protocol.SlotCount - protocol.VoteQuorum
	}
	if p.meanRequests.getMean() < meanRequestLimit {
		return 1
	}
	return 0
}

// chooseJitterSpareVotes returns the least spare votes while replies are often late. A read without cached bytes
// gains less, since it needs the whole copy, and each further vote can cost it a disk read. See journal/jitter.md.
func chooseJitterSpareVotes(hasCachedBytes bool) int {
	if hasCachedBytes {
		return 3
	}
	return 1
}

func (p *spareVotePolicy) observeRequests(requestCount int) {
	p.meanRequests.observeValue(float64(requestCount))
}
