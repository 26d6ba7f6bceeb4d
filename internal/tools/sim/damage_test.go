package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// These scripts show that a fragment which fails a read stays a source of its intact chunks.

// corruptDifferentStripes returns when the scrub has found the damage.
func (s *script) corruptDifferentStripes(slots protocol.SlotSet) {
	s.forEachHolder(slots, func(holder *server) { holder.corruptStripes(s.key, 1<<(holder.index%stripeCount), matchAnyFragment) })
	require.False(s.t, s.key.mayBeUnreadable)
	s.wait(time.Minute)
}

func (s *script) setReadErrors(slots protocol.SlotSet, isOn bool) {
	s.forEachHolder(slots, func(holder *server) { holder.setReadErrors(isOn) })
}

//mutation:requires a damaged fragment is kept
func TestTransientReadErrorsDestroyNothing(t *testing.T) {
	for name, test := range map[string]struct{ failing, wiped protocol.SlotSet }{
		"five servers":                {span(0, 4), 0},
		"all servers":                 {allSlots, 0},
		"one beside four empty disks": {only(0), span(10, 13)},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.wipeDisks(test.wiped)
				s.setReadErrors(test.failing, true)
				s.requireOutcome(s.begin(0, requestGet), outcomeRefused)
				s.enableRepair()
				s.wait(time.Minute)
				s.setReadErrors(test.failing, false)
				s.requireData(s.v1)
				s.requireConvergence()
			})
		})
	}
}

//mutation:requires a damaged fragment is kept
func TestObjectIsRebuiltStripeByStripe(t *testing.T) {
	for _, damaged := range []protocol.SlotSet{span(0, 4), span(0, 11)} {
		runScript(t, func(s *script) {
			s.corruptDifferentStripes(damaged)
			s.requireConvergence()
			s.requireData(s.v1)
		})
	}
}

func TestDamagedFragmentOfPendingPutIsNotCollected(t *testing.T) {
	runScript(t, func(s *script) {
		s.enableRepair()
		s.wait(3 * timing.Deadline)
		v2, commits := s.beginPutOnAllSlots()
		s.forEachHolder(span(0, 4), func(holder *server) { holder.markDamaged(s.key, holder.records[0].Fragments[1]) })
		s.wait(timing.Deadline - time.Second)
		commits.release()
		s.requireOutcome(v2, outcomeSuccess)
		require.Equal(s.t, allSlots, s.findFragments(v2))
	})
}

//mutation:requires repair commits an unfinished version from damaged fragments
func TestUnfinishedVersionIsVerifiedStripeByStripe(t *testing.T) {
	runScript(t, func(s *script) {
		v2 := s.interrupt(requestPut, allSlots, span(0, 8))
		s.corruptDifferentStripes(span(2, 11))
		s.restart(span(11, 13)) // They abstain, so V1 lacks its votes until V2 is committed.
		s.waitForVoters(allSlots)
		s.requireConvergence()
		s.requireData(v2)
	})
}

//mutation:requires a whole copy verifies no handoff fragment
func TestWholeCopyDoesNotVerifyCorruptHandoffFragment(t *testing.T) {
	runFastReadScript(t, func(s *script, copySlot protocol.SlotSet) {
		// Four slots are down, and the tenth reachable index of V2 is a corrupt handoff fragment.
		others := span(0, 9) &^ copySlot
		handoff := others.GetLowest()
		unmarked := only((others &^ only(handoff)).GetLowest())
		v2 := s.interrupt(requestPut, allSlots&^only(handoff), span(0, 9)&^unmarked)
		s.addFragment(copySlot.GetLowest(), v2, handoff)
		s.isScrubDisabled = true
		s.getHolder(copySlot.GetLowest()).corruptFragments(s.key, func(f *protocol.Fragment) bool { return f.Index == handoff })
		s.config.probeOnlyServerCount = maxServerCount // First replies verify nothing, as beside many unfinished writes.
		s.stop(span(10, 13))
		s.wait(timing.Deadline)
		s.requireOutcome(s.begin(1, requestGet), outcomeRefused)
		require.Equal(s.t, span(0, 9)&^unmarked, s.findMarkers(v2))
	})
}
