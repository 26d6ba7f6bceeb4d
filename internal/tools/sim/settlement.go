package sim

import (
	"errors"
	"slices"
	"time"

	"ecstore/internal/base/format"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
)

// The reasons for which a conditional change may be refused beside a reserved version.
const (
	reasonReservationRunning = "refusal: a conditional change met a reservation within the deadline of its writer"
	reasonSettlementVoters   = "refusal: a conditional change met an expired reservation, and fewer than 14 voters"
	reasonUnusableMarker     = "refusal: a conditional change met the marker of a failed change that it could not commit"
)

// minWriterWait is how long a conditional change must wait for a writer that may be running.
const minWriterWait = 2 * time.Second

// hasLineage reports whether id is a conditional version of format 4. It repeats the encoding of package protocol on purpose.
func hasLineage(id *protocol.StateID) bool {
	_, writer := id.Metadata[protocol.RegisterDate].Parts()
	return writer>>63 != 0
}

// findUnsettledReason returns why r, which has failed with change.ErrUnsettled, could not settle the reserved versions, or "".
func (r *clientRequest) findUnsettledReason() string {
	c := r.cluster
	base := r.checkedVersion
	var reserved, marked protocol.SlotSet
	for slot := range protocol.AllSlots.All() {
		for record := c.getHolder(slot).records[r.key.index]; record != nil; record = record.previous {
			if consensus := record.GetMergedConsensus(); consensus != nil && consensus.Reserved.Write.Version.Compare(base) > 0 {
				reserved.Add(slot)
			}
			if record.State.ID.Version.Compare(base) > 0 {
				marked.Add(slot)
			}
			if record.since < r.started {
				break
			}
		}
	}
	steadyVoters := r.findPromisingVoters()
	switch {
	case (steadyVoters &^ reserved &^ marked).Count() >= voteQuorum:
		return ""
	case steadyVoters != protocol.AllSlots:
		return reasonSettlementVoters
	case c.now-r.started >= minWriterWait && slices.ContainsFunc(c.servers, r.mayShowRunningWriter):
		return reasonReservationRunning
	case marked != 0:
		return reasonUnusableMarker
	}
	return ""
}

// findPromisingVoters returns the slots that have answered their last request of the last prepare of r as voters. It includes
// a slot whose reply r could have awaited, because it was prompt and r had not reached its reply timeout.
func (r *clientRequest) findPromisingVoters() (voters protocol.SlotSet) {
	var accept *call
	var examined protocol.SlotSet
	// The prepare ends with the first request of the next step, which is the accept or another read of the base.
	var prepareEnd time.Duration
	for _, call := range slices.Backward(r.driver.calls) {
		ballot := call.request.Consensus
		switch {
		case call.request.Kind == protocol.RequestRead && accept != nil && examined == 0:
			prepareEnd = call.sentAt
		case call.request.Kind != protocol.RequestBallot, call.isRerouted:
		case ballot.Accepted == ballot.Promise && (accept == nil || ballot.Promise == accept.request.Consensus.Promise):
			accept, prepareEnd = call, call.sentAt
		case accept != nil && ballot.Promise == accept.request.Consensus.Promise && !examined.Contains(call.slot):
			examined.Add(call.slot)
			isGranted := !call.isUnsent && call.isResolved && call.status == protocol.StatusOK
			isAnswered := isGranted && call.resolvedAt <= prepareEnd
			isAwaitable := isGranted && call.resolvedAt-call.sentAt <= maxPromptLatency && prepareEnd-r.started < replyTimeout-maxPromptLatency
			if (isAnswered || isAwaitable) && r.wasVoterSince(call.slot, call.sentAt) {
				voters.Add(call.slot)
			}
		}
	}
	return voters &^ r.driver.joining
}

// wasVoterSince reports whether the holder of slot has been a voter for the key of r without an interruption.
func (r *clientRequest) wasVoterSince(slot protocol.Slot, since time.Duration) bool {
	s := r.cluster.getHolder(slot)
	before := s.disk.findAt(since)
	return s.isUp && before.boot == s.disk.boot && before.partition.IsVoter() && s.disk.partition.IsVoter() &&
		s.records[r.key.index].findAt(since).Abstention == protocol.ReplicaVoter && s.records[r.key.index].Abstention == protocol.ReplicaVoter
}

// mayShowRunningWriter reports whether s may have told r that the deadline of a reservation of its key had not passed.
func (r *clientRequest) mayShowRunningWriter(s *server) bool {
	// The clock of s can be 1% slow.
	expiry := timing.GetDeadlineWait() * 102 / 100
	latest := max(s.reservedAt[r.key.index], s.bootedAt)
	return s.isUp && (r.started-latest <= expiry || s.getClusterVersionAt(r.started) < format.Version4)
}

// checkUnsettledRefusal reports whether r has failed with change.ErrUnsettled, and requires a reason for that.
func (c *cluster) checkUnsettledRefusal(r *clientRequest) (isUnsettled bool) {
	if !errors.Is(r.err, change.ErrUnsettled) {
		return false
	}
	reason := r.findUnsettledReason()
	if reason == "" {
		c.fail(CheckRefusal, "%v was refused (%v) although every reserved version was settled", r, r.err)
		return true
	}
	c.log("%v %s", r, reason)
	c.counters.add(reason)
	return true
}

// isSettled reports whether views prove the unconditional version uncommitted, and show a write watermark that covers it. A
// read must then not write version back.
func isSettled(views []slotView, version protocol.Version) bool {
	return version.Rank == 0 && hasVotes(views, func(v *slotView) bool { return v.State.ID.Version.Compare(version) < 0 }) &&
		slices.ContainsFunc(views, func(v slotView) bool {
			return v.Consensus != nil && v.Consensus.WriteWatermark.Compare(version.Timestamp) >= 0
		})
}
