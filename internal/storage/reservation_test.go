package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/protocol"
)

const pollTimeout, pollInterval = time.Minute, time.Millisecond

var firstRead = protocol.Request{Kind: protocol.RequestRead, NeedsWallClock: true}

func addProposal(request protocol.Request, nanos uint64) protocol.Request {
	request.NeedsWallClock, request.ProposedNanos = true, nanos
	return request
}

func (f *fixture) restart() {
	f.Stop()
	f.Start(protocol.ReplicaVoter)
}

// getReservation returns the reservation that the first read of a change sees.
func (f *fixture) getReservation() (reserved protocol.Reservation) {
	if consensus := f.requireOK(firstRead).Consensus; consensus != nil {
		reserved = consensus.Reserved
	}
	return reserved
}

func (f *fixture) confirmState(id protocol.StateID) {
	f.requireOK(protocol.Request{Kind: protocol.RequestConfirm, Confirmed: id, Complete: true})
}

// reserveTags stores version 1, and reserves the tag timestamp nanos for it once the tag ceiling allows that.
func (f *fixture) reserveTags(nanos uint64) protocol.StateID {
	f.writeVersion(1, newFragment(1, 10))
	reserved := newState(1).ID
	f.confirmState(reserved)
	require.Eventually(f.t, func() bool { return f.requireOK(addProposal(firstRead, nanos)).IsReserved }, pollTimeout, pollInterval)
	reserved.Metadata[protocol.RegisterTags].SetNanos(nanos)
	return reserved
}

func TestTagsAreReservedOnlyBelowASyncedCeiling(t *testing.T) {
	f := newFixture(t)
	f.writeVersion(1, newFragment(1, 10))
	f.confirmState(newState(1).ID)
	proposal := addProposal(firstRead, uint64(time.Now().UnixNano()))
	f.Faults.SetSettings(fault.Settings{SyncError: true})
	// The second proposal follows the failed write of the ceiling, which the first has started.
	for range 2 {
		require.False(t, f.requireOK(proposal).IsReserved)
		require.NoError(t, f.Barrier())
	}
	f.Faults.SetSettings(fault.Settings{})
	f.requireOK(proposal)
	require.NoError(t, f.Barrier())
	require.True(t, f.requireOK(proposal).IsReserved)
}

func TestReservationOfALandSurvivesARestartUntilItsConfirm(t *testing.T) {
	f := newFixture(t)
	reply := f.requireOK(addProposal(newLand(1, 0, newFragment(1, 10)), 1))
	require.True(t, reply.IsReserved)
	require.Nil(t, reply.Consensus)
	f.requireOK(newCommit(1))
	f.restart()
	require.Equal(t, newState(1).ID, f.getReservation().Write)
	f.confirmState(newState(1).ID)
	require.Zero(t, f.getReservation())
}

func TestDiscardWithdrawsOnlyItsOwnReservation(t *testing.T) {
	f := newFixture(t)
	f.requireOK(addProposal(newLand(1, 0, newFragment(1, 10)), 1))
	require.Equal(t, newState(1).ID, f.requireOK(addProposal(newLand(2, 0, newFragment(2, 10)), 2)).Consensus.Reserved.Write)
	require.Equal(t, newState(2).ID, f.getReservation().Write)
	f.requireOK(protocol.Request{Kind: protocol.RequestDiscard, Fragment: protocol.Upload{Version: protocol.VersionID{2}}})
	require.Equal(t, newState(1).ID, f.getReservation().Write)
}

func TestLandAfterItsDeadlineReservesNothing(t *testing.T) {
	f := newFixture(t)
	land := addProposal(newLand(1, 0, newFragment(1, 10)), 1)
	land.Deadline = protocol.Instant{Boot: f.Now().Boot}
	require.False(t, f.requireOK(land).IsReserved)
	require.Zero(t, f.getReservation())
}

func TestTagReservationEndsWithItsConfirm(t *testing.T) {
	f := newFixture(t)
	reserved := f.reserveTags(100)
	require.Equal(t, reserved, f.getReservation().Update)
	f.requireOK(protocol.Request{Kind: protocol.RequestCommit, State: protocol.State{ID: reserved}})
	require.Equal(t, reserved, f.getReservation().Update)
	f.confirmState(reserved)
	require.Zero(t, f.getReservation())
}

func TestUnconfirmedTagReservationIsStored(t *testing.T) {
	f := newFixture(t)
	reserved := f.reserveTags(100)
	require.Eventually(t, func() bool {
		state, err := f.GetStore().GetState(testKey)
		return err == nil && state.Consensus != nil
	}, pollTimeout, pollInterval)
	require.Equal(t, reserved, f.getReservation().Update)
}

func TestPlannedStopStoresTagReservationsAndLowersTheCeilingToTheWatermarks(t *testing.T) {
	f := newFixture(t)
	reserved := f.reserveTags(100)
	f.publishView(func(view *protocol.Partition) { view.TagWatermark = 77 })
	f.restart()
	require.Equal(t, reserved, f.getReservation().Update)
	require.EqualValues(t, 77, f.GetBootTagCeiling())
}
