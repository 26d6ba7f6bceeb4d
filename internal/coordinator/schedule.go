package coordinator

import (
	"time"

	"ecstore/internal/protocol"
)

// schedule holds the local times of the timer events.
type schedule struct {
	hedge, replyTimeout, deadline time.Duration
	// hedgeDelay doubles with every hedge that no request follows.
	hedgeDelay time.Duration
	// armed is when the timer fires, or 0.
	armed time.Duration
	// hasTimedOut says that the first reply timeout has fired.
	hasTimedOut bool
}

func (s *schedule) getNextEvent() time.Duration { return min(s.hedge, s.replyTimeout, s.deadline) }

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

// handleTimer goes by the schedule alone, so a call left over from an earlier use does no harm.
func (r *Run) handleTimer() {
	r.mutex.Lock()
	if r.operation == nil {
		r.mutex.Unlock()
		return
	}
	r.references++
	defer r.dropReference()
	s := &r.schedule
	r.beginEvent()
	s.armed = 0
	if due := s.getNextEvent(); r.now >= due {
		s.replyTimeout = r.cluster.config.Timing.PostponeReplyTimeout(s.replyTimeout, due, r.now, s.deadline)
	}
	switch {
	case r.now >= s.deadline:
		r.operation.HandleTimer(protocol.TimerDeadline)
	case r.now >= s.replyTimeout:
		s.replyTimeout, s.hasTimedOut = r.cluster.config.Timing.RepeatReplyTimeout(r.now, s.deadline), true
		r.operation.HandleTimer(protocol.TimerReplyTimeout)
	case r.now >= s.hedge:
		r.markStragglers(classRead, conditionSlowReads)
		r.markStragglers(classWrite, conditionSlowWrites)
		r.markLagging()
		r.postponeHedge(2 * s.hedgeDelay)
		r.operation.HandleTimer(protocol.TimerHedge)
		if !s.hasTimedOut && !r.operation.IsDone() && r.awaitsOnlySilentServers() {
			s.replyTimeout = r.now
		}
	}
	r.endEvent()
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
