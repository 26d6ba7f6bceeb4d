package change

import (
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// versionQuery lists what the slots store of one version. It has no failure of its own.
type versionQuery struct {
	broadcast
	version protocol.Version
	// stopsWhenSafe ends the query once isSafe is true.
	stopsWhenSafe bool
	// readsWriteWatermark makes isAboveWriteWatermark the only result. That says that the write watermark of a voter is below the version.
	readsWriteWatermark, isAboveWriteWatermark bool

	stored quorum.Placements
	// isSuperseded says that a newer version is confirmed.
	isSuperseded bool
	// unaware holds the voters whose marker is older, and minUptime is the least of their uptimes.
	unaware   protocol.SlotSet
	minUptime time.Duration
}

// queryVersion runs a copy of template.
func queryVersion(executor Executor, key string, template versionQuery) (query *versionQuery, _ error) {
	err := executor.Execute(key, func(route quorum.Route) quorum.Operation {
		query = new(template)
		query.Route = route
		return query
	})
	return query, err
}

func (s *versionQuery) Start() {
	s.PrepareRequest(protocol.RequestRead).Describe = !s.readsWriteWatermark
	s.sendTo(protocol.AllSlots)
	s.advance()
}

func (s *versionQuery) HandleReply(slot protocol.Slot, _ quorum.Tag, reply *protocol.Reply) {
	if replicaState, usable := s.receiveReply(slot, reply); usable {
		entry := protocol.ScanEntry{State: reply.State, Held: reply.Held, Inventory: reply.Inventory}
		s.stored[slot] = entry.FindStored(s.version.ID)
		s.isSuperseded = s.isSuperseded || reply.Confirmed.Version.Compare(s.version) > 0
		s.isAboveWriteWatermark = s.isAboveWriteWatermark || replicaState == protocol.ReplicaVoter && reply.Reclaimed.Compare(s.version.Timestamp) < 0
		if replicaState == protocol.ReplicaVoter && reply.State.ID.Version.Compare(s.version) < 0 {
			if s.unaware == 0 || reply.Clock.Uptime < s.minUptime {
				s.minUptime = reply.Clock.Uptime
			}
			s.unaware.Add(slot)
		}
	}
	if changed := s.Reroute(); changed != 0 {
		for slot := range changed.All() {
			s.stored[slot] = 0
		}
		s.unaware, s.pending = s.unaware&^changed, s.pending&^changed
		s.sendTo(changed)
	}
	s.advance()
}

func (s *versionQuery) HandleError(slot protocol.Slot, _ quorum.Tag) {
	s.receiveError(slot)
	s.advance()
}

func (s *versionQuery) HandleTimer(timer quorum.Timer) {
	s.receiveTimer(timer)
	s.isTimedOut = s.isTimedOut || timer == quorum.TimerDeadline
	s.advance()
}

func (s *versionQuery) advance() {
	if s.pending == 0 || s.isTimedOut || s.stopsWhenSafe && s.isSafe() {
		s.Finish(nil)
	}
}

// isSafe reports whether the version is superseded, or has the fragments that a successful Write has.
func (s *versionQuery) isSafe() bool { return s.isSuperseded || s.stored.SurvivesFourLosses() }

// provesAbandoned reports whether no slot has, or has lately lost, a marker or a fragment of the version.
func (s *versionQuery) provesAbandoned(minUptime time.Duration) bool {
	return s.unaware == protocol.AllSlots && s.minUptime >= minUptime && s.Assignment.Joining == 0 && s.stored == quorum.Placements{}
}

// versionDiscard removes the home fragments of a version that is never committed. It waits for no reply.
type versionDiscard struct {
	broadcast
	version protocol.VersionID
}

func (d *versionDiscard) Start() {
	for slot := range protocol.AllSlots.All() {
		d.PrepareRequest(protocol.RequestDiscard).Fragment = protocol.Upload{Version: d.version, Index: slot}
		d.SendRequest(slot, quorum.TagConfirm)
	}
	d.Finish(nil)
}

func (*versionDiscard) HandleReply(protocol.Slot, quorum.Tag, *protocol.Reply) {}
func (*versionDiscard) HandleError(protocol.Slot, quorum.Tag)                  {}
func (*versionDiscard) HandleTimer(quorum.Timer)                               {}
