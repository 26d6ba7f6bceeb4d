package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// runUpgradeScripts runs body at version 3, at version 4, and with a rise from 3 to 4 when body calls finishUpgrade.
func runUpgradeScripts(t *testing.T, body func(s *script, u *upload, finishUpgrade func())) {
	for name, upgrades := range map[string][2]upgrade{"version 3": {noUpgrade, noUpgrade}, "rise": {noUpgrade, {}}, "version 4": {}} {
		t.Run(name, func(t *testing.T) {
			runUploadScript(t, func(s *script, u *upload) {
				s.upgrade = upgrades[0]
				body(s, u, func() { s.upgrade = upgrades[1] })
			})
		})
	}
}

// getReportedModification returns what a reader makes of the version that the latest attempt has committed.
func (s *script) getReportedModification() protocol.Modification {
	modification := s.upload.modification.AdvanceTo(s.getRegisteredDate())
	modification.StoredTime = s.getStoredID().GetStoredTime()
	return modification
}

// interruptCompletion runs an attempt whose proxy crashes when the marker has reached committed.
func (s *script) interruptCompletion(committed protocol.SlotSet) {
	defer s.hold(ofKey(s.key, commitsTo(allSlots&^committed))).discard()
	s.sendRequest(0, s.upload.newCompletion(false))
	s.crashProxy(0)
}

// The self-copy takes its time from replies that precede the retry. It then publishes the version itself, by a write-back of
// the first attempt's marker, after the retry has found the version unpublished.
//
//mutation:requires a retry commits the headers of its claim
func TestRetryUndoesNoHeaderUpdateThatPublishedItsVersion(t *testing.T) {
	for _, firstUpgrade := range []upgrade{noUpgrade, {}} {
		runUploadScript(t, func(s *script, u *upload) {
			s.upgrade = firstUpgrade
			s.interruptCompletion(span(0, 8))
			s.upgrade = upgrade{}
			s.wait(time.Minute)

			s.hold(s.via(1, readsTo(span(10, 13))))
			writeBacks := s.hold(s.via(1, commitsTo(allSlots)))
			selfCopy := s.sendRequest(1, s.newRequest(requestUpdateHeaders, s.key).makeSelfCopy(true, false))
			s.waitUntil("the self-copy writes the marker back", func() bool { return len(writeBacks.held) > 0 })
			s.stepServerClocks(2 * time.Second)

			s.hold(s.via(0, ofKey(s.key, readsTo(span(0, 8)))))
			commits := s.hold(s.via(0, commitsOf(s.key)))
			retry := s.sendRequest(0, u.newCompletion(false))
			s.waitUntil("the retry commits", func() bool { return len(commits.held) > 0 })
			writeBacks.release()
			s.requireOutcome(selfCopy, outcomeSuccess)
			commits.release()
			s.requireOutcome(retry, outcomeSuccess)
			s.requireHeadersAfterRepair(selfCopy)
		})
	}
}

func TestRetriesCommitTheSameHeaders(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		s.decideWithoutCommit()
		commits := map[string]bool{}
		s.hold(func(m *message) bool {
			if commitsOf(s.key)(m) {
				state := &m.call.request.State
				values := state.SplitValues()
				commits[fmt.Sprint(state.ID.Version, state.ID.Metadata[:protocol.RegisterCount], values[:protocol.RegisterCount], u.modification)] = true
			}
			return false
		})
		for _, delay := range []time.Duration{0, time.Minute, time.Hour} {
			s.wait(delay)
			s.interruptCompletion(only(0))
		}
		require.Len(s.t, commits, 1)
		require.Zero(s.t, s.findSlots(func(_ *server, state *protocol.KeyState) bool {
			return state.Consensus.Reserved.Write.Metadata[protocol.RegisterHeaders] != protocol.MetadataTimestamp{}
		}))
	})
}

//mutation:requires a late retry dates its version
//mutation:requires a retry advances the stored time
func TestLateRetryOfACompletionHasItsOwnTime(t *testing.T) {
	for _, isOverlapped := range []bool{false, true} {
		runUpgradeScripts(t, func(s *script, u *upload, finishUpgrade func()) {
			s.decideWithoutCommit()
			s.stepServerClocks(4 * day)
			s.proxies[0].wallSkew, s.proxies[1].wallSkew = 4*day, 4*day
			if isOverlapped {
				s.interruptBeforeReservation(s.newRequest(requestPut, s.key))
			}
			finishUpgrade()
			s.requireOutcome(s.sendRequest(1, u.newCompletion(true)), outcomeSuccess)
			require.Equal(s.t, u.publications[0].version, s.getStoredID().Version)
			s.requireNewAge()

			modification := s.getReportedModification()
			require.Equal(s.t, isOverlapped, modification.MayBeModifiedSince(modification.Time))
			if !isOverlapped {
				require.WithinDuration(s.t, s.getWallTime(), modification.Time, 2*time.Second)
			}
		})
	}
}

//mutation:requires a retry is not dated before its predecessor
//mutation:requires no date of an older version validates a retry
func TestRetryOfACompletionIsNotDatedBeforeItsPredecessor(t *testing.T) {
	for _, delay := range []time.Duration{3 * time.Second, time.Minute} {
		for _, isConditional := range []bool{false, true} {
			for _, isOverlapped := range []bool{false, true} {
				runUpgradeScripts(t, func(s *script, u *upload, finishUpgrade func()) {
					base := s.put()
					if s.proxies[0].usesFormat4() {
						// A conditional write that meets the reservation of the attempt would sort above the claim.
						s.interruptBeforeReservation(u.newCompletion(false))
					} else {
						s.decideWithoutCommit()
					}
					s.wait(delay)
					if isConditional {
						s.requireOutcome(s.beginIf(1, requestPut, base), outcomeSuccess)
					} else {
						s.change(1, requestUpdateHeaders)
					}
					date := getDate(&s.getHolder(0).records[0].State)
					if isOverlapped {
						s.interruptBeforeReservation(s.newRequest(requestPut, s.key))
					}
					finishUpgrade()
					s.requireOutcome(s.sendRequest(1, u.newCompletion(true)), outcomeSuccess)
					s.requireData(u.write)
					modification := s.getReportedModification()
					require.GreaterOrEqual(s.t, modification.Time.Unix(), date.Unix())
					require.True(s.t, modification.MayBeModifiedSince(date))
					require.False(s.t, getDate(&s.getHolder(0).records[0].State).Before(modification.Time))
				})
			}
		}
	}
}

// interruptBeforeReservation runs write, whose proxy crashes when the fragments have landed and any claim is made.
func (s *script) interruptBeforeReservation(write *clientRequest) {
	defer s.hold(ofKey(s.key, reservationsTo(allSlots))).discard()
	s.sendRequest(0, write)
	s.crashProxy(0)
}

// The proxy of the conditional PUT has yet to learn of version 4.
//
//mutation:requires a fence refuses the date of a retry
func TestFailedRetryReplacesNoConditionalWriteOfVersion3(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		base := s.put()
		s.decideWithoutCommit()
		s.wait(time.Minute)
		commits := s.hold(s.via(0, commitsOf(s.key)))
		s.sendRequest(0, u.newCompletion(false))
		require.NotEmpty(s.t, commits.held)
		s.crashProxy(0)
		s.upgrade = noUpgrade
		successor := s.requireOutcome(s.beginIf(1, requestPut, base), outcomeSuccess)
		commits.release()
		s.requireConvergence()
		s.requireData(successor)
	})
}

func TestRetryPassesTheFenceOfAConditionalWriteOfVersion3(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		s.upgrade = noUpgrade
		base := s.put()
		s.decideWithoutCommit()
		s.requireOutcome(s.beginIf(1, requestPut, base), outcomeSuccess)
		s.upgrade = upgrade{}
		s.requireOutcome(s.sendRequest(1, u.newCompletion(true)), outcomeSuccess)
		s.requireConvergence()
		s.requireData(u.write)
	})
}
