package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/knownissue"
)

// runContentionScript runs body with reservations, and with a hedge delay above a round trip with lag.
func runContentionScript(t *testing.T, lag time.Duration, body func(s *script)) {
	runConfiguredScript(t, func(c *config) { c.hedgeDelay += 2 * lag }, func(s *script) {
		s.v1 = s.put()
		s.setLag(allSlots, lag)
		body(s)
	})
}

func (s *script) startConditionalPut(clientIndex int, expected condition) *clientRequest {
	r := s.newRequest(requestPut, s.key)
	r.condition = &expected
	s.proxies[clientIndex%len(s.proxies)].startRequest(r)
	return r
}

// runConditionalBurst starts putCount PUTs with the given interval, and returns the count of refusals.
func (s *script) runConditionalBurst(putCount int, interval time.Duration, expected condition) (refusalCount int) {
	var puts []*clientRequest
	for index := range putCount {
		puts = append(puts, s.startConditionalPut(index, expected))
		s.wait(interval)
	}
	for _, put := range puts {
		s.waitUntil("the PUT ends", func() bool { return put.outcome != outcomePending })
		if put.outcome == outcomeRefused {
			refusalCount++
		}
	}
	return refusalCount
}

//mutation:requires a backoff outlasts the lost ballot
func TestBurstOfSwapsOnSlowServersHasAWinner(t *testing.T) {
	runContentionScript(t, 100*time.Millisecond, func(s *script) {
		require.Zero(s.t, s.runConditionalBurst(96, 100*time.Microsecond, condition{data: s.v1.id}))
	})
}

//mutation:requires a backoff outlasts the lost ballot
func TestSwapsOnDisksWithSlowFsyncAreNotRefused(t *testing.T) {
	runContentionScript(t, 0, func(s *script) {
		s.config.fsyncDelay = 800 * time.Millisecond
		for range 10 {
			base := s.put()
			s.wait(3 * time.Second)
			require.Zero(s.t, s.runConditionalBurst(3, 5*time.Millisecond, condition{data: base.id}))
			s.wait(3 * time.Second)
		}
	})
}

//mutation:requires an outbid proposer gains priority with its age
func TestStreamOfConditionalPutsStarvesNoProposer(t *testing.T) {
	runContentionScript(t, 20*time.Millisecond, func(s *script) {
		var puts [4]*clientRequest
		for end := s.now + 4*time.Second; s.now < end; s.wait(200 * time.Microsecond) {
			for index, put := range puts {
				if put == nil || put.outcome == outcomeSuccess {
					puts[index] = s.startConditionalPut(index, condition{matchesAny: true})
				} else if s.now-put.started > 2*time.Second {
					s.t.Fatalf("%v has not succeeded within 2 s", put)
				}
			}
		}
		for _, put := range puts {
			s.requireOutcome(put, outcomeSuccess)
		}
	})
}

func TestKnownIssueConditionalChangesExceedTheRateOfTheirKey(t *testing.T) {
	runContentionScript(t, 100*time.Millisecond, func(s *script) {
		refusalCount := s.runConditionalBurst(16, time.Millisecond, condition{matchesAny: true})
		knownissue.ExpectFailure(s.t, func(t assert.TestingT) { assert.Zero(t, refusalCount) })
	})
}
