package recovery

import (
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// A confirmed key of which this server has its fragment is safe, and is in the backlog of up to 14 servers. Its examination
// can wait, but is wasted if a slot does not reply in time, or if another server is doing it too. This file defers
// those examinations, and no other work (journal/late-peers.md).

// maxDeferralDeadlines is how long a late peer can keep the other slots from getting the keys that they have missed, if one of
// the first two servers has them.
const maxDeferralDeadlines = 60

// deferral is what a server remembers about the confirmed keys that it leaves for later.
type deferral struct {
	// backlogStart is the sequence before the first record of the backlog when the latest pass began.
	backlogStart uint64
	// turnStart is the uptime from which the server waits by its rank: when a peer was last late, or backlogStart last changed.
	turnStart time.Duration
	// isPending says that the passes since the uptime start have skipped the confirmed keys after sequence.
	isPending bool
	start     time.Duration
	sequence  uint64
}

// observeBacklogStart must precede the replacement of the previous pass. The wait by the age of a key separates the servers
// only while the first one keeps up. On an old backlog, the others wait for as long as its first record keeps leaving.
func (r *Recovery) observeBacklogStart(start uint64) {
	d := &r.repair.deferral
	if start != d.backlogStart && !r.repair.pass.hasQueried && !mutation.IsDisabled("a server waits while another settles the backlog") {
		d.turnStart = r.host.Now().Uptime
	}
	d.backlogStart = start
}

// waitsForLatePeer reports whether confirmed keys have to wait for a peer, by the latest probe.
func (r *Recovery) waitsForLatePeer(p *protocol.Partition) bool {
	isUrgent := r.repair.peers.needsHandoffs && !mutation.IsDisabled("handoffs do not wait for a late peer")
	return !isUrgent && r.host.HasLatePeer(&p.Assignment) && !mutation.IsDisabled("confirmed keys wait for a late peer")
}

// mustDefer is waitsForLatePeer for the keys of a pass, which also wait for the servers that go first.
func (r *Recovery) mustDefer(p *protocol.Partition) bool {
	s, now := &r.repair, r.host.Now().Uptime
	if s.pass.ignoresDeferral {
		return false
	}
	if r.waitsForLatePeer(p) {
		s.deferral.turnStart = now
		return true
	}
	return !s.peers.needsHandoffs && now-s.deferral.turnStart < r.getStagger(p)
}

// updateDeferral makes the rest of the pass skip the confirmed keys after the given sequence, if they have to wait.
func (r *Recovery) updateDeferral(p *protocol.Partition, after uint64) {
	s, d := &r.repair, &r.repair.deferral
	if s.pass.isDeferring || !r.mustDefer(p) {
		return
	}
	s.pass.isDeferring = true
	if after = max(after, s.examinedShared); d.isPending {
		d.sequence = min(d.sequence, after)
	} else {
		d.isPending, d.start, d.sequence = true, r.host.Now().Uptime, after
	}
}

// isDeferralOverdue reports whether the deferred keys have waited long enough. The first servers may have missed a key or settled
// their own record of it, so the others examine it too. Their limit grows with their rank, which keeps the load on the late peer low.
func (r *Recovery) isDeferralOverdue(p *protocol.Partition) bool {
	rank := r.getRank(p)
	if mutation.IsDisabled("a deferral is bounded") || rank >= degradedRanks && mutation.IsDisabled("a deferral is bounded for every rank") {
		return false
	}
	return r.host.Now().Uptime-r.repair.deferral.start > time.Duration(max(rank, 1))*maxDeferralDeadlines*r.timing.Deadline
}

// resumeDeferredKeys lets the pass that is beginning examine the deferred keys, if their wait is over.
func (r *Recovery) resumeDeferredKeys(p *protocol.Partition) {
	s, d := &r.repair, &r.repair.deferral
	d.isPending = d.isPending && s.isWaiting
	if !d.isPending {
		return
	}
	if r.mustDefer(p) {
		s.pass.ignoresDeferral = r.isDeferralOverdue(p)
		if !s.pass.ignoresDeferral {
			return
		}
	} else if s.peers.ready == protocol.AllSlots {
		// The query that found a peer late has left its keys in the backlog too.
		s.isRetryDue = true
	}
	d.isPending = false
	if !mutation.IsDisabled("deferred keys are examined during an outage") {
		s.examinedShared = min(s.examinedShared, d.sequence)
	}
}
