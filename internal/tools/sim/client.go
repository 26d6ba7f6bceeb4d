package sim

import (
	"time"

	"ecstore/internal/protocol"
)

// IsCanceled implements protocol.Client.
func (r *clientRequest) IsCanceled() bool { return !r.losesFIN && r.hasLeftBy(r.cluster.now) }

// IsAuthorizationPending implements protocol.Client.
func (r *clientRequest) IsAuthorizationPending() bool { return false }

// PollProbe implements protocol.Client.
func (r *clientRequest) PollProbe(startTime *time.Duration) (isAnswered bool) {
	if *startTime == 0 {
		*startTime = r.cluster.now
		r.probeCount++
	}
	r.isProbePending = r.losesFIN && (r.hasLeftBy(*startTime) || r.cluster.now < *startTime+r.probeDelay)
	return !r.isProbePending
}

// GetProofAge implements protocol.Client.
func (r *clientRequest) GetProofAge() (age time.Duration, hasProof bool) {
	return r.proxy.getUptime() - r.connectedUptime, r.connectedUptime > 0
}

// recordClockHistory takes a reply from s directly before its Operation does.
func (p *process) recordClockHistory(s *server, reply *protocol.Reply) {
	p.clockHistories[s.index].CompleteReply(reply)
	p.clockHistories[s.index].RecordReading(reply.Clock, p.getUptime())
}

// HasReceivedVersion implements protocol.Client.
func (r *clientRequest) HasReceivedVersion(id protocol.VersionID) bool {
	return id == r.receivedVersion
}

// checkProposedBase requires that the first proposal of r replaces no write that began after the client of r had left.
func (r *clientRequest) checkProposedBase(proposal *protocol.Proposal) {
	base := proposal.Base.Version
	if r.disconnectsAt == 0 || base.IsZero() {
		return
	}
	r.cluster.counters.addIf(r.hasLeftBy(r.cluster.now), "client: left unseen before its proposal")
	if writer := r.cluster.getRequest(base.ID); r.disconnectsAt < writer.started {
		r.cluster.fail(CheckLinearizability, "%v proposes to replace %v, which began after its client had left", r, writer)
	}
}
