package protocol

import "time"

// versionSurvey lists what the slots store of one version. It has no failure of its own.
type versionSurvey struct {
	broadcast
	version Version
	// stopsWhenSafe ends the survey once isSafe is true.
	stopsWhenSafe bool
	// readsWriteFloor makes isAboveWriteFloor the only result. That says that the write floor of a voter is below the version.
	readsWriteFloor, isAboveWriteFloor bool

	stored Placements
	// isSuperseded says that a newer version is confirmed.
	isSuperseded bool
	// unaware holds the voters whose marker is older, and minUptime is the least of their uptimes.
	unaware   SlotSet
	minUptime time.Duration
}

// surveyVersion runs a copy of template.
func surveyVersion(executor Executor, key string, template versionSurvey) (survey *versionSurvey, _ error) {
	err := executor.Execute(key, func(route Route) Operation {
		survey = new(template)
		survey.Route = route
		return survey
	})
	return survey, err
}

func (s *versionSurvey) Start() {
	s.prepareRequest(RequestRead).Describe = !s.readsWriteFloor
	s.sendTo(AllSlots)
	s.advance()
}

func (s *versionSurvey) HandleReply(slot Slot, _ Tag, reply *Reply) {
	if replicaState, usable := s.receiveReply(slot, reply); usable {
		entry := ScanEntry{State: reply.State, Held: reply.Held, Inventory: reply.Inventory}
		s.stored[slot] = entry.findStored(s.version.ID)
		s.isSuperseded = s.isSuperseded || reply.Confirmed.Version.Compare(s.version) > 0
		s.isAboveWriteFloor = s.isAboveWriteFloor || replicaState == ReplicaVoter && reply.Reclaimed.Compare(s.version.Timestamp) < 0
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

func (s *versionSurvey) HandleError(slot Slot, _ Tag) {
	s.receiveError(slot)
	s.advance()
}

func (s *versionSurvey) HandleTimer(timer Timer) {
	s.receiveTimer(timer)
	s.isTimedOut = s.isTimedOut || timer == TimerDeadline
	s.advance()
}

func (s *versionSurvey) advance() {
	if s.pending == 0 || s.isTimedOut || s.stopsWhenSafe && s.isSafe() {
		s.finish(nil)
	}
}

// isSafe reports whether the version is superseded, or has the fragments that a successful Write has.
func (s *versionSurvey) isSafe() bool { return s.isSuperseded || s.stored.SurvivesFourLosses() }

// provesAbandoned reports whether no slot has, or has lately lost, a marker or a fragment of the version.
func (s *versionSurvey) provesAbandoned(minUptime time.Duration) bool {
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
