package sim

import (
	"testing"
	"time"
)

// The faults of a seeded run rarely hide a marker until a conditional change. These steps do little else. They run at both
// cluster versions, and with a rise of the version beside fenced markers.
func TestRandomFailedChangesBesideConditionalOnes(t *testing.T) {
	runSteps := func(s *script, kind requestKind) {
		if s.drawChance(0.5) {
			s.enableRepair()
		}
		for range 1 + s.random.IntN(3) {
			s.runRandomFailedChange(kind)
			for range s.random.IntN(6) {
				s.runRandomStep()
				if latest := s.getRequest(s.key.committed.ID); latest.kind == requestPut && s.drawChance(0.3) {
					s.beginIf(s.random.IntN(2), requestPut, latest)
					s.wait(drawOne(s.random, 0, timing.Deadline))
				}
			}
		}
		s.setLag(allSlots, 0)
		s.enableRepair()
		s.wait(timing.Deadline) // checkFinalState expects that all requests have ended.
		s.checkFinalState()
	}
	runAtBothVersions(t, runSteps)
	runFenceScript(t, func(s *script, kind requestKind) {
		s.runRandomFailedChange(kind)
		s.upgrade = upgrade{startTime: s.now + s.drawDuration(0, timing.Deadline)}
		for range len(s.servers) + len(s.proxies) {
			s.upgrade.delays = append(s.upgrade.delays, s.drawDuration(0, drawOne(s.random, time.Millisecond, 4*timing.Deadline)))
		}
		runSteps(s, kind)
	})
}

// runRandomFailedChange follows a failed change by a conditional one. Some commits of the first are late, and some holders down.
func (s *script) runRandomFailedChange(kind requestKind) {
	reached := s.drawSlots(drawOne(s.random, 0, 1, 4, 4, 4, 5, 9))
	late := s.drawSlots(drawOne(s.random, 0, 0, 4, 9, 14)) &^ reached
	lost := s.hold(s.via(0, commitsTo(allSlots&^reached&^late)), s.via(0, confirmsTo(allSlots)))
	lateCommits := s.hold(s.via(0, commitsTo(late)))
	s.begin(0, kind)
	s.proxies[0].crash()
	s.proxies[0].restart()
	lost.discard()
	down := drawOne(s.random, reached, reached, s.drawSlots(4), 0)
	s.stop(down)
	s.wait(drawOne(s.random, 0, 0, 2*timing.Deadline))
	if down.Count() > 4 {
		s.restart(down)
	}
	var base *clientRequest
	if latest := s.key.committed; s.getRequest(latest.ID).kind == requestPut {
		base = s.getRequest(latest.ID)
	}
	ownCommits := s.hold(s.via(1, commitsTo(s.drawSlots(drawOne(s.random, 0, 0, 4, 5, 9, 10)))))
	if base != nil && s.drawChance(0.2) {
		s.beginIf(1, requestDelete, base)
	} else {
		s.beginIf(1, requestPut, base)
	}
	s.wait(drawOne(s.random, 0, fenceMargin, fenceMargin))
	lateCommits.release()
	ownCommits.release()
	s.forEachHolder(allSlots, (*server).restart)
	s.wait(drawOne(s.random, 0, 2*timing.Deadline, 2*timing.Deadline))
}

func (s *script) runRandomStep() {
	switch s.random.IntN(7) {
	case 0:
		s.restart(s.drawSlots(drawOne(s.random, 1, 4, 9, 14)))
	case 1:
		down := s.drawSlots(4)
		s.stop(down)
		s.begin(0, requestGet)
		s.wait(drawOne(s.random, 0, 3*timing.Deadline))
		s.restart(down)
	case 2:
		s.setLag(s.drawSlots(4), drawOne(s.random, 0, 50*time.Millisecond))
	case 3:
		s.interrupt(drawOne(s.random, requestPut, requestDelete), allSlots, s.drawSlots(s.random.IntN(12)))
	case 4:
		s.wait(2 * timing.Deadline)
	}
	s.begin(s.random.IntN(2), drawOne(s.random, requestGet, requestHead, requestUpdateTags))
	s.wait(drawOne(s.random, 0, timing.Deadline))
}
