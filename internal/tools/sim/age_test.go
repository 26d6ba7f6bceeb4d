package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

const day = 24 * time.Hour

// getStoredID returns the state ID of the key on slot 0.
func (s *script) getStoredID() *protocol.StateID {
	return &s.getHolder(0).records[s.key.index].State.ID
}

// getWallTime returns the time of the server in slot 0.
func (s *script) getWallTime() time.Time {
	return time.Unix(0, int64(wallEpoch+s.now+s.getHolder(0).wallSkew))
}

// getRegisteredDate returns the time in RegisterDate.
func (s *script) getRegisteredDate() time.Time {
	nanos, _ := s.getStoredID().Metadata[protocol.RegisterDate].Parts()
	return time.Unix(0, int64(nanos))
}

func (s *script) requireNewAge() {
	s.t.Helper()
	require.WithinDuration(s.t, s.getWallTime(), s.getStoredID().GetAgeOrigin(), 2*time.Second)
}

// copyToSelf runs a self-copy that repeats or replaces the headers.
func (s *script) copyToSelf(setsHeaders, keepsAge bool) *clientRequest {
	s.t.Helper()
	selfCopy := s.newRequest(requestUpdateHeaders, s.key).makeSelfCopy(setsHeaders, false)
	selfCopy.keepsAge = keepsAge
	return s.requireOutcome(s.sendRequest(1, selfCopy), outcomeSuccess)
}

//mutation:requires a postdated version stores its time
func TestRaisedWriteWatermarkPostdatesNoAge(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		s.put()
		require.Greater(s.t, s.measureLeadAfterFastClocks(span(0, 9)), 364*day)
		s.requireNewAge()
		base := s.put()
		for _, storeObject := range []func(){
			func() { s.requireOutcome(s.beginIf(1, requestPut, base), outcomeSuccess) },
			func() { s.copyToSelf(true, false) },
			func() { s.copyToSelf(false, false) },
			func() {
				s.decideWithoutCommit()
				s.wait(time.Minute)
				s.requireOutcome(s.sendRequest(1, u.newCompletion(true)), outcomeSuccess)
			},
		} {
			s.wait(time.Minute)
			storeObject()
			s.requireNewAge()
		}
	})
}

func TestSelfCopyCorrectsTheAgeOfAVersionThatWasPostdatedAtVersion3(t *testing.T) {
	runScript(t, func(s *script) {
		s.upgrade = noUpgrade
		s.measureLeadAfterFastClocks(span(0, 9))
		require.Zero(s.t, s.getStoredID().GetStoredTime())
		s.upgrade = upgrade{}
		s.copyToSelf(false, false)
		s.requireNewAge()
	})
}

func TestOrdinaryWritesStoreNoTime(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		base := s.put()
		require.Zero(s.t, s.getStoredID().GetStoredTime())
		s.requireOutcome(s.beginIf(1, requestPut, base), outcomeSuccess)
		require.Zero(s.t, s.getStoredID().GetStoredTime())
		s.requireOutcome(s.sendRequest(1, u.newCompletion(true)), outcomeSuccess)
		require.Zero(s.t, s.getStoredID().GetStoredTime())
	})
}

//mutation:requires a self-copy advances the stored time
func TestSelfCopyThatRepeatsTheHeadersRestartsTheAge(t *testing.T) {
	runScript(t, func(s *script) {
		written := s.getStoredID().GetAgeOrigin()
		s.wait(time.Minute)
		s.copyToSelf(false, true)
		s.change(1, requestUpdateTags)
		require.Equal(s.t, written, s.getStoredID().GetAgeOrigin())
		require.Zero(s.t, s.getRegisteredDate().UnixNano())

		s.copyToSelf(false, false)
		s.requireNewAge()
		require.WithinDuration(s.t, s.getWallTime(), s.getRegisteredDate(), time.Second)

		// This proxy has yet to learn of version 4.
		s.upgrade = noUpgrade
		s.wait(time.Minute)
		s.copyToSelf(true, false)
		s.requireNewAge()
	})
}

func TestSelfCopyThatRepeatsTheHeadersStoresNoTimeAtVersion3(t *testing.T) {
	runScript(t, func(s *script) {
		s.upgrade = noUpgrade
		s.wait(time.Minute)
		s.copyToSelf(false, false)
		require.Zero(s.t, s.getStoredID().GetStoredTime())
		require.Zero(s.t, s.getRegisteredDate().UnixNano())
	})
}

// The DELETE chooses its timestamp before the self-copy, and commits after it.
func TestPutFollowsTheDateOfASelfCopyThatADeleteOvertook(t *testing.T) {
	runScript(t, func(s *script) {
		tombstones := s.hold(s.via(0, commitsTo(allSlots)))
		deletion := s.begin(0, requestDelete)
		s.stepServerClocks(30 * time.Second)
		s.copyToSelf(false, false)
		date := s.getRegisteredDate()
		require.WithinDuration(s.t, s.getWallTime(), date, time.Second)
		s.stepServerClocks(-30 * time.Second)
		tombstones.release()
		s.requireOutcome(deletion, outcomeSuccess)
		require.Greater(s.t, s.put().version.Timestamp.Nanos(), uint64(date.UnixNano()))
	})
}
