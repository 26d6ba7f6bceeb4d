package protocol

import "time"

// versionQuery lists what the slots store of one version. It has no failure of its own.
type versionQuery struct {
	broadcast
	version Version
	// stopsWhenSafe ends the query once isSafe is true.
	stopsWhenSafe bool
	// readsWriteWatermark makes isAboveWriteWatermark the only result. That says that the write watermark of a voter is below the version.
	readsWriteWatermark, isAboveWriteWatermark bool

	stored Placements
	// isSuperseded says that a newer version is confirmed.
	isSuperseded bool
	// unaware holds the voters whose marker is older, and minUptime is the least of their uptimes.
	unaware   SlotSet
	minUptime time.Duration
}

// queryVersion runs a copy of template.
func queryVersion(executor Executor, key string, template versionQuery) (query *versionQuery, _ error) {
	err := executor.Execute(key, func(route Route) Operation {
		query = new(template)
		query.Route = route
		return query
	})
	return query, err
}

func (s *versionQuery) Start() {
	s.prepareRequest(RequestRead).Describe = !s.readsWriteWatermark
	s.sendTo(AllSlots)
	s.advance()
}

func (s *versionQuery) HandleReply(slot Slot, _ Tag, reply *Reply) {
	if replicaState, usable := s.receiveReply(slot, reply); usable {
		entry := ScanEntry{State: reply.State, Held: reply.Held, Inventory: reply.Inventory}
		s.stored[slot] = entry.findStored(s.version.ID)
		s.isSuperseded = s.isSuperseded || reply.Confirmed.Version.Compare(s.version) > 0
		s.isAboveWriteWatermark = s.isAboveWriteWatermark || replicaState == ReplicaVoter && reply.Reclaimed.Compare(s.version.Timestamp) < 0
		if replicaState == ReplicaVoter && reply.State.ID.Version.Compare(s.version) < 0 {
			if s.unaware == 0 || reply.Clock.Uptime < s.minUptime {
				s.minUptime = reply.Clock.Uptime
			}
			s.unaware.Add(slot)
		}
	}
	if changed := s.reroute(); changed != 0 {
		for slot := range changed.All() {
			s.stored[slot] = 0
		}
		s.unaware, s.pending = s.unaware&^changed, s.pending&^changed
		s.sendTo(changed)
	}
	s.advance()
}

func (s *versionQuery) HandleError(slot Slot, _ Tag) {
	s.receiveError(slot)
	s.advance()
}

func (s *versionQuery) HandleTimer(timer Timer) {
	s.receiveTimer(timer)
	s.isTimedOut = s.isTimedOut || timer == TimerDeadline
	s.advance()
}

func (s *versionQuery) advance() {
	if s.pending == 0 || s.isTimedOut || s.stopsWhenSafe && s.isSafe() {
		s.finish(nil)
	}
}

// isSafe reports whether the version is superseded, or has the fragments that a successful Write has.
func (s *versionQuery) isSafe() bool { return s.isSuperseded || s.stored.SurvivesFourLosses() }

// provesAbandoned reports whether no slot has, or has lately lost, a marker or a fragment of the version.
func (s *versionQuery) provesAbandoned(minUptime time.Duration) bool {
	return s.unaware == AllSlots && s.minUptime >= minUptime && s.Assignment.Joining == 0 && s.stored == Placements{}
}

// versionDiscard removes the home fragments of a version that is never committed. It waits for no reply.
type versionDiscard struct {
	broadcast
	version VersionID
}

func (d *versionDiscard) Start() {
	for slot := range AllSlots.All() {
		d.prepareRequest(RequestDiscard).Fragment = Upload{Version: d.version, Index: slot}
		d.sendRequest(slot, tagConfirm)
	}
	d.finish(nil)
}

func (*versionDiscard) HandleReply(Slot, Tag, *Reply) {}
func (*versionDiscard) HandleError(Slot, Tag)         {}
func (*versionDiscard) HandleTimer(Timer)             {}
