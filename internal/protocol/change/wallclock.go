package change

import (
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// A failed change can stay hidden on 4 servers, so without a Reservation only the clock orders it before a later change. The
// time of a change is therefore the median of the servers' wall clocks, which neither the coordinator's
// clock nor those of 4 servers, as on one host, can falsify. See journal/failed-changes.md.

const (
	// maxClockSpread is the largest difference at which VoteQuorum clocks agree.
	maxClockSpread = 250 * time.Millisecond
	// maxCoordinatorSkew is how far the median of fewer than CommitQuorum clocks may be from the coordinator's.
	maxCoordinatorSkew = time.Minute
	// MaxClockError is the largest error of a wall clock that counts as right.
	MaxClockError = 250 * time.Millisecond
	// FailedChangeWindow bounds the effect of a failed change: it sorts before every change that begins
	// this long after its failure, while at most MaxUnavailableSlots servers have a wrong clock.
	FailedChangeWindow = 2 * (MaxClockError + maxClockSpread)
)

// Origin describes the coordinator and the client of a change.
type Origin struct {
	// WallNanos is the coordinator's wall clock, which only checks those of the servers. Expiry and repair leave it 0,
	// because the clock of a storage server is not independent of the readings.
	WallNanos uint64
	// UsesFormat4 says that the cluster version is at least 4. Without it, the change sends and stores no element of that version.
	UsesFormat4 bool
	// MayMeetUnreserved says that a server may still have a change that failed below cluster version 3. That has no reservation and
	// may have any timestamp, so the change needs a reply from every slot, and counts each reported state as reserved.
	MayMeetUnreserved bool
	// ClockAgreement is that of the coordinator, whose monotonic clock has shown Uptime at WallNanos. Without one, the change
	// proposes no timestamp.
	ClockAgreement *ClockAgreement
	Uptime         time.Duration
	// Client may be nil.
	Client protocol.Client
	// ConnectedAt, unless 0, is a time of the driver's clock at or after which Client is known to have been connected.
	ConnectedAt time.Duration
}

// isAbandoned reports whether the client has given up. It may have sent a newer change since then.
func (o *Origin) isAbandoned() bool {
	return o.Client != nil && !mutation.IsDisabled("change of a disconnected client is not committed") && o.Client.IsCanceled()
}

// changeClock derives the time of a change from the replies that precede its commit.
type changeClock struct {
	origin   Origin
	readings [protocol.SlotCount]uint64
	// sampled holds the slots that have an entry among the first ones of readings, which are sorted.
	sampled protocol.SlotSet
	// reserved merges the Reservation.Write of the replies.
	reserved      protocol.Reservation
	tagWatermarks tagWatermarks
}

func (c *changeClock) recordClock(slot protocol.Slot, reply *protocol.Reply) {
	if reply.Consensus != nil {
		c.reserved.MergeWrite(&reply.Consensus.Reserved.Write)
	}
	if c.origin.MayMeetUnreserved && !mutation.IsDisabled("an unreserved state counts as reserved") {
		c.reserved.MergeWrite(&protocol.StateID{Version: reply.State.ID.Version})
	}
	c.tagWatermarks.recordReply(reply)
	if reply.WallNanos != 0 && !c.sampled.Contains(slot) {
		// The readings arrive nearly in order.
		index := c.sampled.Count()
		for ; index > 0 && c.readings[index-1] > reply.WallNanos; index-- {
			c.readings[index] = c.readings[index-1]
		}
		c.readings[index] = reply.WallNanos
		c.sampled.Add(slot)
	}
}

// hasTime reports whether the median lies between right clocks, or is close to one. The first replies may all come from
// one host or zone, and a wrong time would advance or delay expiry. Their median therefore counts only if the
// coordinator's clock agrees, which the signature of a request has compared with the client's.
func (c *changeClock) hasTime() bool {
	count := c.sampled.Count()
	if c.origin.MayMeetUnreserved && !mutation.IsDisabled("a change beside unreserved ones needs all replies") {
		return count == protocol.SlotCount
	}
	if count >= protocol.CommitQuorum {
		return true
	}
	if c.origin.WallNanos == 0 && !mutation.IsDisabled("expiry and repair read 10 clocks") {
		return false
	}
	hasMedian := count > 2*protocol.MaxUnavailableSlots || count >= protocol.VoteQuorum &&
		(c.readings[count-1]-c.readings[0] <= uint64(maxClockSpread) || mutation.IsDisabled("5 clocks that disagree give no time"))
	median := c.readings[count/2]
	return hasMedian && !c.isTooLate(median) && (!c.isTooEarly(median) || mutation.IsDisabled("5 clocks behind the coordinator's give no time"))
}

// isTied reports whether 5 of exactly CommitQuorum readings are far ahead of the other 5, and the Origin has no WallNanos
// that shows which are right. One more reading decides that.
func (c *changeClock) isTied() bool {
	return c.origin.WallNanos == 0 && c.sampled.Count() == protocol.CommitQuorum &&
		c.readings[protocol.CommitQuorum/2]-c.readings[protocol.CommitQuorum/2-1] > uint64(maxCoordinatorSkew)
}

// needsTieBreaker reports whether the coordinator waits for another reading while a slot can still give one.
func (c *changeClock) needsTieBreaker() bool {
	return c.isTied() && !mutation.IsDisabled("an 11th clock breaks a tie")
}

func (c *changeClock) isTooEarly(wallNanos uint64) bool {
	return wallNanos+uint64(maxCoordinatorSkew) < c.origin.WallNanos
}

func (c *changeClock) isTooLate(wallNanos uint64) bool {
	return c.origin.WallNanos != 0 && wallNanos > c.origin.WallNanos+uint64(maxCoordinatorSkew) &&
		!mutation.IsDisabled("5 clocks ahead of the coordinator's give no time")
}

// getTime requires hasTime.
func (c *changeClock) getTime() uint64 {
	if mutation.IsDisabled("timestamps come from the servers' clocks") {
		return c.origin.WallNanos
	}
	// A median that is too late is one of CommitQuorum readings or more. The fifth lowest of those also lies between right clocks.
	median, fifthLowest := c.readings[c.sampled.Count()/2], c.readings[protocol.MaxUnavailableSlots]
	if c.isTooLate(median) && !c.isTooEarly(fifthLowest) {
		return fifthLowest
	}
	// A time that is too late would raise the partition's write watermark permanently. One that is too early dates only a ballot or a tombstone.
	if c.isTied() && !mutation.IsDisabled("a tie of 10 clocks gives the earlier time") {
		return fifthLowest
	}
	return median
}

// majorityCount is the least number of slots of which no two disjoint sets exist.
const majorityCount = protocol.SlotCount/2 + 1

// clockQuery finds a time that the clocks of a majority of the slots have reached.
type clockQuery struct {
	broadcast
	clock changeClock
}

// QueryReachedTime returns a time, in Unix nanoseconds, that is not in the future unless the clocks of most servers of key
// are. Whatever deletes by age uses it.
func QueryReachedTime(executor Executor, key string) (wallNanos uint64, _ error) {
	query := new(clockQuery)
	err := executor.Execute(key, func(route quorum.Route) quorum.Operation {
		*query = clockQuery{}
		query.Route = route
		return query
	})
	if err != nil {
		return 0, err
	}
	return query.clock.readings[query.clock.sampled.Count()-majorityCount], nil
}

func (s *clockQuery) Start() {
	s.PrepareRequest(protocol.RequestRead).NeedsWallClock = true
	s.sendTo(protocol.AllSlots)
	s.advance()
}

func (s *clockQuery) HandleReply(slot protocol.Slot, _ quorum.Tag, reply *protocol.Reply) {
	if !s.Done {
		s.receiveReply(slot, reply)
		s.clock.recordClock(slot, reply)
		s.advance()
	}
}

func (s *clockQuery) HandleError(slot protocol.Slot, _ quorum.Tag) {
	s.receiveError(slot)
	s.advance()
}

func (s *clockQuery) HandleTimer(timer quorum.Timer) {
	s.receiveTimer(timer)
	if timer == quorum.TimerDeadline {
		s.Finish(protocol.ErrDeadline)
	} else {
		s.advance()
	}
}

// advance ends early if a majority agrees, since further readings could then add at most maxClockSpread.
func (s *clockQuery) advance() {
	readings, isAgreed := s.clock.readings[:s.clock.sampled.Count()], false
	for first := 0; first+majorityCount <= len(readings); first++ {
		isAgreed = isAgreed || readings[first+majorityCount-1]-readings[first] <= uint64(maxClockSpread)
	}
	switch {
	case len(readings) >= majorityCount && (isAgreed || s.pending == 0 || s.isTimedOut):
		s.Finish(nil)
	case s.pending == 0:
		s.Finish(protocol.ErrNoQuorum)
	}
}
