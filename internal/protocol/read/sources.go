package read

import (
	"fmt"
	"slices"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// sourceState is the state of a Read's exchange with one source: a slot or a former holder.
type sourceState uint8

const (
	sourceUnasked sourceState = iota
	// sourcePending owes a reply. It becomes sourceLate at a hedge, sourceStalled at a reply timeout, and
	// sourceOverdue at the second one. No third one follows, so each later hedge takes one such step.
	sourcePending
	sourceLate
	sourceStalled
	sourceOverdue
	// sourceReady has answered its last request.
	sourceReady
	// sourceDisconnected has lost a connection, and is asked again if the others do not suffice.
	sourceDisconnected
	sourceFailed
	// sourceDuplicate is an unasked former holder whose server holds a slot in the present epoch.
	sourceDuplicate
	sourceStateCount
)

// sourceTable holds the sources of a Read, each in one state.
type sourceTable struct {
	byState [sourceStateCount]protocol.SlotSet
	// reported holds the sources that have listed their fragments, and readOnly those that have refused a write-back.
	reported, readOnly protocol.SlotSet
	// reportedAtTimer holds the slots that had reported at the last timer event.
	reportedAtTimer protocol.SlotSet
	// fetching and writing hold the sources whose last request asked for bytes, or was a write-back.
	fetching, writing                           protocol.SlotSet
	requestCount, maxRequestCount, timeoutCount int
	requestCounts                               [protocol.MaxSourceCount]uint8
	formerHolders                               [protocol.MaxSourceCount - protocol.SlotCount]protocol.NodeID
}

func (s *sourceTable) setState(sources protocol.SlotSet, state sourceState) {
	for i := range s.byState {
		s.byState[i] &^= sources
	}
	s.byState[state] |= sources
}

// getBudget returns the number of requests that the read may still send.
func (s *sourceTable) getBudget() int { return s.maxRequestCount - s.requestCount }

// getSpareBudget returns what remains after a request to each unasked source, and 10 fetches.
func (s *sourceTable) getSpareBudget() int {
	return s.getBudget() - s.byState[sourceUnasked].Count() - protocol.DataFragmentCount
}

// getExpected returns the sources that owe a reply, and have not timed out.
func (s *sourceTable) getExpected() protocol.SlotSet {
	return s.byState[sourcePending] | s.byState[sourceLate]
}

func (s *sourceTable) getOutstanding() protocol.SlotSet {
	return s.getExpected() | s.byState[sourceStalled] | s.byState[sourceOverdue]
}

// getPromptVotes returns the slots that owe their first reply, and are not late.
func (s *sourceTable) getPromptVotes() protocol.SlotSet {
	return s.byState[sourcePending] &^ s.reported & protocol.AllSlots
}

// getUsable returns the sources that have reported, and can be expected to reply again.
func (s *sourceTable) getUsable() protocol.SlotSet {
	return s.reported & (s.byState[sourceReady] | s.getExpected())
}

// getIdle returns the sources that can take a request.
func (s *sourceTable) getIdle() protocol.SlotSet {
	return s.byState[sourceUnasked] | s.byState[sourceReady] | s.byState[sourceDisconnected]
}

// getRepeatable returns the late slots whose first request asked for no bytes. Only those can take a second
// request before they reply.
func (s *sourceTable) getRepeatable() (slots protocol.SlotSet) {
	for slot := range (s.byState[sourceLate] &^ s.fetching & protocol.AllSlots).All() {
		if s.requestCounts[slot] == 1 {
			slots.Add(slot)
		}
	}
	return slots
}

func (s *sourceTable) getNextTag(source protocol.Slot) quorum.Tag {
	if s.requestCounts[source] == 0 {
		return quorum.TagFirst
	}
	return quorum.TagFollowUp
}

// isAwaited reports whether tag belongs to the last request of source, and that is outstanding.
func (s *sourceTable) isAwaited(source protocol.Slot, tag quorum.Tag) bool {
	return s.getOutstanding().Contains(source) && (tag == quorum.TagFirst) == (s.requestCounts[source] == 1)
}

// recordRequest counts a request. The first one to a source that isSlow is late from the start.
func (s *sourceTable) recordRequest(source protocol.Slot, isSlow bool) {
	state := sourcePending
	if isSlow && s.requestCounts[source] == 0 {
		state = sourceLate
	}
	s.setState(1<<source, state)
	s.requestCount++
	s.requestCounts[source]++
}

func (s *sourceTable) ageRequests(timer quorum.Timer) {
	s.reportedAtTimer = s.reported & protocol.AllSlots
	if timer == quorum.TimerReplyTimeout {
		s.timeoutCount++
		s.setState(s.byState[sourcePending], sourceLate)
	}
	if (timer == quorum.TimerReplyTimeout || s.timeoutCount > 1) && !mutation.IsDisabled("a read does not rely on stalled sources") {
		s.setState(s.byState[sourceStalled], sourceOverdue)
		s.setState(s.byState[sourceLate], sourceStalled)
	}
	s.setState(s.byState[sourcePending], sourceLate)
}

func (s *sourceTable) findFormerHolder(node protocol.NodeID) (source protocol.Slot, isFound bool) {
	index := slices.Index(s.formerHolders[:], node)
	return protocol.Slot(protocol.SlotCount + index), index >= 0
}

// addFormerHolder gives node a source, in no state yet. The table has room for as many as the budget can ask.
func (s *sourceTable) addFormerHolder(node protocol.NodeID) (source protocol.Slot, isNew bool) {
	source, hasCapacity := s.findFormerHolder(0)
	if !hasCapacity || slices.Contains(s.formerHolders[:], node) {
		return 0, false
	}
	s.formerHolders[source-protocol.SlotCount] = node
	return source, true
}

// excludeSlotHolders moves each unasked former holder to sourceDuplicate if it is in nodes, and otherwise to sourceUnasked.
func (s *sourceTable) excludeSlotHolders(nodes *[protocol.SlotCount]protocol.NodeID) {
	for source := range ((s.byState[sourceUnasked] | s.byState[sourceDuplicate]) &^ protocol.AllSlots).All() {
		state := sourceUnasked
		if slices.Contains(nodes[:], s.formerHolders[source-protocol.SlotCount]) {
			state = sourceDuplicate
		}
		s.setState(1<<source, state)
	}
}

// checkStates panics unless each slot has exactly one state, and each ready source has reported.
func (s *sourceTable) checkStates() {
	all, count := protocol.SlotSet(0), 0
	for _, sources := range s.byState {
		all, count = all|sources, count+sources.Count()
	}
	if all&protocol.AllSlots != protocol.AllSlots || count != all.Count() || s.byState[sourceReady]&^s.reported != 0 {
		panic(fmt.Sprintf("read has sources in states=%#b with reported=%#b", s.byState, s.reported))
	}
}
