package coordinator

import (
	"cmp"
	"time"

	"ecstore/internal/protocol/quorum"
)

// schedule holds the local times of the timer events.
type schedule struct {
	start, hedge, replyTimeout, deadline time.Duration
	// hedgeDelay doubles with every hedge that no request follows.
	hedgeDelay time.Duration
	// latestHedge ends the postponement of the first hedge. It is 0 until that is due.
	latestHedge time.Duration
	// wake is 0 unless the Operation has called WakeAfter.
	wake time.Duration
	// landingEnd is 0 unless Run.LimitsLanding or LimitsQueuedLanding still applies. isLandingLate says that it has ended the Operation.
	landingEnd    time.Duration
	isLandingLate bool
	// limitsOnlyQueuedLands postpones landingEnd to the deadline if a commit quorum has acknowledged the piece.
	limitsOnlyQueuedLands bool
	// hasSentDeadline says that a request with NeedsDeadline, other than a land, was sent.
	hasSentDeadline bool
	// armed is when the timer fires, or 0.
	armed time.Duration
	// hasTimedOut says that the first reply timeout has fired.
	hasTimedOut bool
	// hasHedged says that claimHedge has allowed a hedge, isCharged that further requests use up the hedge budget,
	// and isShed that the budget has ended the Operation.
	hasHedged, isCharged, isShed bool
}

func (s *schedule) getNextEvent() time.Duration {
	return min(s.getNextTimeout(), cmp.Or(s.wake, s.deadline))
}

func (s *schedule) getNextTimeout() time.Duration {
	return min(s.hedge, s.replyTimeout, s.deadline, cmp.Or(s.landingEnd, s.deadline))
}

// adjustTimer ends every event.
func (r *Run) adjustTimer() {
	s := &r.schedule
	if r.operation == nil {
		if s.armed != 0 {
			s.armed = 0
			r.timer.Stop()
		}
		return
	}
	// A timer that is armed too early stays, because most operations end before it fires.
	if next := s.getNextEvent(); s.armed == 0 || next < s.armed {
		s.armed = next
		if r.timer == nil {
			r.timer = time.AfterFunc(next-r.now, r.handleTimer)
		} else {
			r.timer.Reset(next - r.now)
		}
	}
}

func (r *Run) postponeHedge(delay time.Duration) {
	r.schedule.hedge, r.schedule.hedgeDelay = r.now+delay, delay
}

// checkDeadline reports whether the deadline has passed and cannot be extended. The transport ends every call, and so the extensions.
func (r *Run) checkDeadline() (isExpired bool) {
	if s := &r.schedule; s.landingEnd != 0 && r.now >= s.landingEnd {
		r.checkLanding()
	}
	if r.now >= r.schedule.deadline && r.ExtendsDeadline && r.permit.isProgressing(r.now) {
		r.schedule.deadline = r.now + r.cluster.config.Timing.GetReplyTimeout()
	}
	return r.now >= r.schedule.deadline
}

// checkLanding ends the Operation at landingEnd, unless its servers are silent.
func (r *Run) checkLanding() {
	s := &r.schedule
	progressTime := r.now
	if s.limitsOnlyQueuedLands {
		progressTime = s.start // The first piece on a link that has just slowed can take longer than landingEnd.
	}
	s.landingEnd = 0
	switch {
	case r.resultSent || !r.permit.isProgressing(progressTime):
	case !s.limitsOnlyQueuedLands || !r.permit.hasCommitQuorum():
		s.deadline, s.isLandingLate = min(s.deadline, r.now), true
	case r.now < s.deadline:
		s.landingEnd = s.deadline
	default:
		s.isLandingLate = r.cluster.HasSlowPieces()
	}
}

// handleTimer goes by the schedule alone, so a call left over from an earlier use does no harm.
func (r *Run) handleTimer() {
	r.mutex.Lock()
	if r.operation == nil || r.postponeEvents() {
		r.mutex.Unlock()
		return
	}
	r.prefetchEvent()
	r.references++
	defer r.dropReference()
	s := &r.schedule
	r.beginEvent()
	s.armed = 0
	if r.postponed != nil {
		r.deliverPostponedOutcomes()
		r.endEvent()
		return
	}
	isExpired := r.checkDeadline()
	if r.permit != nil && r.permit.isInTransit() {
		// The Write would suspect every server, and its handoffs would more than double the load of the link.
		nextCheck := r.now + r.cluster.config.Timing.Deadline/200
		s.hedge = max(s.hedge, nextCheck)
		// A conditional change needs the time after the first reply timeout for three rounds: handoffs, ballot and commit.
		if !s.hasSentDeadline || s.hasTimedOut {
			s.replyTimeout = max(s.replyTimeout, nextCheck)
		}
	}
	if due := s.getNextEvent(); r.now >= due {
		s.replyTimeout = r.cluster.config.Timing.PostponeReplyTimeout(s.replyTimeout, due, r.now, s.deadline)
	}
	// A TimerWake shows no late reply, and may be left over from a wait that a reply has ended.
	if isLate := r.now >= s.getNextTimeout(); isLate || s.wake != 0 && r.now >= s.wake && !r.isCommitting {
		r.hasSlowSlots = r.hasSlowSlots || isLate
		r.releaseHeldReplies()
	}
	switch {
	case r.operation == nil:
	case isExpired:
		r.operation.HandleTimer(quorum.TimerDeadline)
	case r.now >= s.replyTimeout:
		s.replyTimeout, s.hasTimedOut = r.cluster.config.Timing.RepeatReplyTimeout(r.now, s.deadline), true
		r.operation.HandleTimer(quorum.TimerReplyTimeout)
	case s.wake != 0 && r.now >= s.wake:
		s.wake = 0
		r.operation.HandleTimer(quorum.TimerWake)
	case r.now >= s.hedge:
		r.handleHedgeTimer()
	}
	r.endEvent()
}

func (r *Run) handleHedgeTimer() {
	s := &r.schedule
	if due := r.findFetchHedge(); r.now < due {
		s.hedge = due
		return
	}
	r.markStragglers(classRead, r.answered.getReads(), conditionSlowReads)
	r.markStragglers(classWrite, r.answered[classWrite], conditionSlowWrites)
	r.markLagging()
	r.postponeHedge(2 * s.hedgeDelay)
	if !r.claimHedge() {
		s.hedge = min(s.hedge, s.latestHedge)
		return
	}
	// This mark comes after the budget, because each read that avoids a whole copy reads ten disks.
	r.markStragglers(classFetch, r.answered.getReads(), conditionSlowReads)
	r.operation.HandleTimer(quorum.TimerHedge)
	if !s.hasTimedOut && !r.operation.IsDone() && r.awaitsOnlySilentServers() {
		s.replyTimeout = r.now
	}
}

// findFetchHedge returns when the outstanding fetches are late, or 0 unless only fetches are outstanding.
func (r *Run) findFetchHedge() (due time.Duration) {
	if r.outstanding[classRead]|r.outstanding[classWrite] == 0 {
		for slot := range r.outstanding[classFetch].All() {
			due = max(due, r.sentAt[slot]+r.cluster.getFirstHedgeDelay(classFetch))
		}
	}
	return due
}

// awaitsOnlySilentServers reports whether earlier operations have already timed out on every server
// that owes a reply. With fewer than five voters, each operation would otherwise repeat that wait.
func (r *Run) awaitsOnlySilentServers() bool {
	for _, slots := range r.outstanding {
		for slot := range slots.All() {
			if !r.Nodes[slot].IsSilent(r.lane) {
				return false
			}
		}
	}
	return true
}
