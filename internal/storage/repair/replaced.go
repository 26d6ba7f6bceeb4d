package repair

import (
	"slices"

	"ecstore/internal/control/health"
	"ecstore/internal/protocol"
)

// removeReplacedIndex deletes what a rebuild of the index has replaced, once that has nothing that the server lacks: it
// votes on every key of its partitions, and has its fragment of each.
func (s *Service) removeReplacedIndex(reporter *healthReporter) {
	isIncomplete := func(slot health.SlotReport) bool {
		return slot.ReplicaState != protocol.ReplicaVoter || slot.LacksFragments
	}
	for s.store.HasReplacedIndex() && s.waitFor(nil, s.Timing.Deadline) {
		slots := reporter.describeSlots()
		if len(slots) < countSlots(s.Control.GetMap(), s.Node) || slices.ContainsFunc(slots, isIncomplete) {
			continue
		}
		if err := s.store.RemoveReplacedIndex(); err != nil {
			s.recordFailure("removing the replaced index", err)
		}
	}
}
