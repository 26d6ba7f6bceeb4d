package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
)

// These scripts date the ballots of expiry and repair, which have no proxy's clock to check the servers' clocks against.

// runBackgroundClockScript lets expiry, and then repair, delete the key while the clocks of slots 0 to 4 are off by skew and
// reply first. injectFault adds to that. Every ballot must have a round within a minute of the right time.
func runBackgroundClockScript(t *testing.T, skew time.Duration, injectFault func(s *script)) {
	measureRoundError(t, skew, injectFault, func(s *script, maxRoundError time.Duration) { require.Less(s.t, maxRoundError, time.Minute) })
}

// measureRoundError runs the scripts of runBackgroundClockScript, and passes the largest clock error of a ballot's round to checkError.
func measureRoundError(t *testing.T, skew time.Duration, injectFault func(s *script), checkError func(s *script, maxRoundError time.Duration)) {
	for _, source := range []string{"expiry", "repair"} {
		t.Run(source, func(t *testing.T) {
			runScript(t, func(s *script) {
				if source == "repair" {
					s.abandonProposal(requestDelete, s.v1, allSlots, 0)
				}
				s.wait(2 * time.Minute) // A round exceeds the key's timestamps, which would otherwise hide a time that is too early.
				s.forEachHolder(span(0, 4), func(holder *server) { holder.wallSkew = skew })
				s.setLag(span(5, 13), 2*time.Millisecond)
				injectFault(s)
				var maxRoundError time.Duration
				s.hold(func(m *message) bool {
					if preparesTo(allSlots)(m) {
						round := time.Duration(m.call.request.Consensus.Promise.Round.Nanos())
						maxRoundError = max(maxRoundError, (round - wallEpoch - s.now).Abs())
					}
					return false
				})
				if source == "repair" {
					s.enableRepair()
				} else {
					s.beginExpiry(1)
				}
				s.waitUntil("10 slots have the tombstone", func() bool {
					return s.findSlots(func(_ *server, state *protocol.KeyState) bool { return !state.State.IsLive() }).Count() >= protocol.CommitQuorum
				})
				checkError(s, maxRoundError)
			})
		})
	}
}

//mutation:requires expiry and repair read 10 clocks
func TestFiveFastClocksPostdateNoBackgroundChange(t *testing.T) {
	runBackgroundClockScript(t, time.Hour, func(*script) {})
}

//mutation:requires an 11th clock breaks a tie
func TestFiveSlowClocksBackdateNoBackgroundChange(t *testing.T) {
	runBackgroundClockScript(t, -time.Hour, func(*script) {})
}

//mutation:requires a tie of 10 clocks gives the earlier time
func TestBackgroundChangesTolerateFiveFastClocksAndFourStoppedServers(t *testing.T) {
	runBackgroundClockScript(t, time.Hour, func(s *script) { s.stop(span(10, 13)) })
}

func TestBackgroundChangesTolerateFiveFastClocksAndFourSilentServers(t *testing.T) {
	runBackgroundClockScript(t, time.Hour, func(s *script) { s.hold(repliesFrom(span(10, 13))) })
}

// These 10 readings cannot be distinguished from 5 right and 5 fast ones, so the ballot takes the slow time. It still
// follows every time that the key has had, and neither delays nor backdates the next PUT.
func TestFiveSlowClocksOfTenBackdateOnlyABallot(t *testing.T) {
	measureRoundError(t, -time.Hour, func(s *script) { s.stop(span(10, 13)) }, func(s *script, maxRoundError time.Duration) {
		require.InDelta(s.t, 2*time.Minute, maxRoundError, float64(10*time.Second), "the round must directly follow the key's timestamps")
		require.Positive(s.t, s.getStoredID().GetLatestTime().Compare(s.v1.version.Timestamp))
		s.requireNotFound()
		put := s.put()
		require.InDelta(s.t, wallEpoch+s.now, s.getStoredID().GetAgeOrigin().UnixNano(), float64(time.Second))
		s.restart(span(10, 13))
		s.requireConvergence()
		s.requireData(put)
	})
}

func TestFiveSlowClocksOfTenDelayExpiry(t *testing.T) {
	runScript(t, func(s *script) {
		s.forEachHolder(span(0, 4), func(holder *server) { holder.wallSkew = -time.Hour })
		readClock := func() time.Duration {
			var reachedNanos uint64
			r := s.newRequest(requestHead, s.key)
			r.procedure = func(e *executor) {
				var err error
				reachedNanos, err = change.QueryReachedTime(e, s.key.name)
				e.endProcedure(err)
			}
			s.requireOutcome(s.sendRequest(0, r), outcomeSuccess)
			return time.Duration(reachedNanos) - wallEpoch - s.now
		}
		require.InDelta(s.t, 0, readClock(), float64(time.Second))
		s.stop(span(10, 13))
		require.InDelta(s.t, -time.Hour, readClock(), float64(time.Second))
	})
}

// By the slow time the reservation of the tag update is not recent, although its writer is running.
func TestFiveSlowClocksOfTenLetNoExpiryPassATagUpdate(t *testing.T) {
	runScript(t, func(s *script) {
		commits := s.hold(s.via(0, commitsTo(allSlots)))
		update := s.begin(0, requestUpdateTags)
		s.forEachHolder(span(0, 4), func(holder *server) { holder.wallSkew = -time.Hour })
		s.stop(span(10, 13))
		s.requireFailure(s.beginExpiry(1), protocol.ErrContended)
		commits.release()
		s.requireOutcome(update, outcomeSuccess)
		s.requireVersion(s.v1, update)
	})
}
