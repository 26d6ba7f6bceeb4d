package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// runUploadScript is runEmptyScript with an upload that has its part.
func runUploadScript(t *testing.T, body func(s *script, u *upload)) {
	runConfiguredScript(t, func(c *config) { c.keyCount = keyCapacity }, func(s *script) {
		s.upload = s.newUpload()
		for range 2 {
			s.requireOutcome(s.sendRequest(0, s.upload.drawRequest()), outcomeSuccess)
		}
		body(s, s.upload)
	})
}

// sendRequest is begin for a prepared request.
func (s *script) sendRequest(proxyIndex int, r *clientRequest) *clientRequest {
	s.t.Helper()
	s.proxies[proxyIndex].startRequest(r)
	s.settle()
	return r
}

func (s *script) requireFailure(r *clientRequest, expected error) {
	s.t.Helper()
	require.ErrorIs(s.t, s.requireOutcome(r, outcomeRefused).err, expected)
}

// commitsOf matches the commits of k to all slots.
func commitsOf(k *key) matcher {
	return func(m *message) bool { return commitsTo(allSlots)(m) && m.call.driver.key == k }
}

// decideWithoutCommit runs a completion whose proxy crashes before a commit of the object arrives.
func (s *script) decideWithoutCommit() {
	defer s.hold(commitsOf(s.key)).discard()
	s.sendRequest(0, s.upload.newCompletion(false))
	s.proxies[0].crash()
	s.proxies[0].restart()
}

func TestRepeatedCompletionKeepsLaterChanges(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		s.requireOutcome(s.sendRequest(0, u.newCompletion(false)), outcomeSuccess)
		tags := s.change(0, requestUpdateTags)
		s.requireOutcome(s.sendRequest(1, u.newCompletion(false)), outcomeSuccess)
		s.requireVersion(u.write, tags)
		put := s.put()
		s.requireOutcome(s.sendRequest(1, u.newCompletion(true)), outcomeSuccess)
		s.requireData(put)
	})
}

//mutation:requires completion does not outlive a tombstone
func TestRepeatedCompletionAfterReclaim(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		s.requireOutcome(s.sendRequest(0, u.newCompletion(false)), outcomeSuccess)
		s.change(0, requestDelete)
		s.requireConvergence()
		s.requireFailure(s.sendRequest(1, u.newCompletion(true)), protocol.ErrSuperseded)
		s.requireNotFound()
	})
}

func TestCompletionIsRepeatedAfterItsFragmentsWereCollected(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		s.decideWithoutCommit()
		s.enableRepair()
		s.waitUntil("the fragments are collected", func() bool { return s.findFragments(u.write) == 0 })
		s.requireOutcome(s.sendRequest(1, u.newCompletion(true)), outcomeSuccess)
		s.requireConvergence()
		s.requireData(u.write)
	})
}

func TestCompletionOfDamagedPartBesideStoppedServers(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		s.isScrubDisabled = true
		s.forEachHolder(span(0, 2), func(holder *server) { holder.corruptStripes(u.partKey, 1, matchAnyFragment) })
		s.stop(span(3, 4))
		s.sendRequest(0, u.newCompletion(true))
		s.restart(span(3, 4))
		s.waitForVoters(allSlots)
		s.wait(time.Second)
		s.sendRequest(0, u.newCompletion(true))
		s.requireData(u.write)
	})
}

//mutation:requires link replaces no copied fragment
func TestLinksOfDamagedPartArriveAfterTheCopy(t *testing.T) {
	for _, marked := range []protocol.SlotSet{0, span(0, 2)} {
		runUploadScript(t, func(s *script, u *upload) {
			s.isScrubDisabled = true
			s.forEachHolder(span(0, 2), func(holder *server) { holder.corruptStripes(u.partKey, 1, matchAnyFragment) })
			s.stop(only(13))
			links := s.hold(func(m *message) bool { return landsTo(span(0, 2))(m) && m.call.driver.linked != nil })
			s.requireOutcome(s.sendRequest(0, u.newCompletion(false)), outcomeSuccess)
			s.forEachHolder(marked, func(holder *server) { holder.markDamaged(s.key, holder.records[0].Fragments[0]) })
			links.release()
			s.stop(span(3, 4))
			s.requireData(u.write)
		})
	}
}

func TestNegativeInheritedLossCountRequiresRebuildableVersion(t *testing.T) {
	_, exists := findFatalLosses([]protocol.SlotSet{span(0, 3), span(4, 7), span(8, 9)}, -1)
	require.False(t, exists, "10 indexes on 3 servers")
	var held []protocol.SlotSet
	for index := range span(0, 8).All() {
		held = append(held, only(index))
	}
	_, exists = findFatalLosses(held, -1)
	require.True(t, exists, "9 indexes on 9 servers")
}
