package proxy

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"ecstore/internal/protocol"
)

// A read with cached bytes needs five votes. This file decides how many more it asks for at once,
// which trades requests for tail latency. journal/read-fan-out.md has the measurements.
const (
	// requestScale is the fixed-point unit of spareVotePolicy.meanRequests.
	requestScale = 1 << 16
	// meanRequestLimit ends the sixth vote when hedges and disagreements already add load.
	meanRequestLimit = requestScale * 66 / 10
	// One read in requestSampling moves the mean by 1/requestSmoothing of its difference.
	requestSampling, requestSmoothing = 16, 64
	// An entry counts as outdated 1/outdatedDivisor of its key's overwrite interval after a validation.
	outdatedDivisor = 2
)

type spareVotePolicy struct {
	// meanRequests is the recent mean of the reads with cached bytes. Concurrent steps may overwrite each other.
	meanRequests atomic.Int64
}

// chooseSpareVotes returns protocol.ReadOptions.SpareVotes.
func (p *spareVotePolicy) chooseSpareVotes(isProbablyOutdated bool) int {
	switch {
	case isProbablyOutdated:
		// The fragments of a newer version then come in the first round.
		return protocol.DataFragmentCount - protocol.VoteQuorum
	case p.meanRequests.Load() < meanRequestLimit:
		// The slowest server then does not matter.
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

// isProbablyOutdated compares the time since entry was validated with the time that a version of its
// key lasts: that between the last overwrites, or the age of this version if that is longer.
func (c *cache) isProbablyOutdated(entry *cacheEntry, version protocol.Version) bool {
	validated := time.Duration(entry.validated.Load())
	age := validated + time.Duration(c.started.UnixNano()-int64(version.Timestamp.Nanos()))
	return time.Since(c.started)-validated > max(age, entry.overwriteInterval, 2*validationResolution*outdatedDivisor)/outdatedDivisor
}

// estimateOverwriteInterval returns cacheEntry.overwriteInterval for the successor of e.
func (e *cacheEntry) estimateOverwriteInterval(successor protocol.Version) time.Duration {
	interval := time.Duration(successor.Timestamp.Nanos() - e.state.Load().ID.Version.Timestamp.Nanos())
	if interval == 0 || e.overwriteInterval == 0 {
		return max(interval, e.overwriteInterval)
	}
	return e.overwriteInterval + (interval-e.overwriteInterval)/4
}
