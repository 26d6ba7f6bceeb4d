package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newLiveState(nanos uint64) State {
	return State{ID: StateID{Version: Version{Timestamp: DataTimestamp{nanos}, ID: VersionID{byte(nanos)}}}, Marker: new(Marker)}
}

// tagFixture is one server with the confirmed version 1 of a key.
type tagFixture struct {
	TagReservations
	record KeyState
}

func newTagFixture() *tagFixture {
	f := &tagFixture{record: KeyState{State: newLiveState(1), Confirmed: newLiveState(1).ID}}
	f.SetCeiling(1000)
	return f
}

func (f *tagFixture) buildReply(request Request, generation uint64) (reply Reply, isCurrent bool) {
	reply.Clock, request.Deadline = Instant{Boot: 1}, Instant{Boot: 1, Uptime: time.Second}
	f.record.Report(&request, &reply)
	isCurrent = f.Report(&Partition{IsHolder: true}, &f.record, &request, &reply, generation)
	return reply, isCurrent
}

// proposeTags returns the reply to a first read. With nanos=0 that proposes nothing.
func (f *tagFixture) proposeTags(nanos uint64, known StateID) Reply {
	reply, _ := f.buildReply(Request{Kind: RequestRead, NeedsWallClock: true, ProposedNanos: nanos, Known: known}, f.GetGeneration())
	return reply
}

//mutation:requires tags are reserved only for a committed version
func TestUncommittedMarkerReplacesNoTagReservation(t *testing.T) {
	f := newTagFixture()
	require.True(t, f.proposeTags(100, StateID{}).IsReserved)
	f.record.State = newLiveState(2)
	require.False(t, f.proposeTags(50, StateID{}).IsReserved)
	require.EqualValues(t, 100, f.proposeTags(0, StateID{}).Consensus.Reserved.Update.Metadata[RegisterTags].Nanos())
	require.True(t, f.proposeTags(50, f.record.State.ID).IsReserved, "the sender knows that the version is committed")
}

//mutation:requires a reservation in memory stays until the server has the marker
func TestConfirmKeepsTheTagReservationOfAServerWithoutTheMarker(t *testing.T) {
	f := newTagFixture()
	f.proposeTags(100, StateID{})
	confirm := Mutation{Kind: MutationConfirm, Confirmed: f.proposeTags(0, StateID{}).Consensus.Reserved.Update}
	getStoredID := func() StateID { return f.record.State.ID }
	f.ReleaseConfirmed("", &confirm, getStoredID)
	require.NotNil(t, f.proposeTags(0, StateID{}).Consensus)
	f.record.State.ID = confirm.Confirmed
	require.NotNil(t, f.proposeTags(0, StateID{}).Consensus)
	f.ReleaseConfirmed("", &confirm, getStoredID)
	require.Nil(t, f.proposeTags(0, StateID{}).Consensus)
}

func TestListedTagReservationKeepsItsKeyWhenTheEntryIsReused(t *testing.T) {
	f := newTagFixture()
	f.buildReply(Request{Kind: RequestRead, Key: "first", NeedsWallClock: true, ProposedNanos: 100}, f.GetGeneration())
	listed, _ := f.ListReservations(func(*TagReservation) bool { return true })
	f.ReleaseStored("first", new(listed["first"]))
	f.buildReply(Request{Kind: RequestRead, Key: "other", NeedsWallClock: true, ProposedNanos: 100}, f.GetGeneration())
	require.Contains(t, listed, "first")
}

func TestReadThatHasMissedAGuardIsRepeated(t *testing.T) {
	f := newTagFixture()
	generation, unguarded := f.GetGeneration(), f.record
	f.record.Consensus = &Consensus{Guarded: f.record.State.ID.Version}
	_, isCurrent := f.buildReply(Request{Kind: RequestBallot}, generation)
	require.True(t, isCurrent)

	f.record = unguarded
	reply, isCurrent := f.buildReply(Request{Kind: RequestRead, NeedsWallClock: true, ProposedNanos: 100}, generation)
	require.False(t, isCurrent)
	require.False(t, reply.IsReserved)
}

//mutation:requires a reservation outlasts its collected fragment
func TestRepeatedLandKeepsTheReservation(t *testing.T) {
	var record KeyState
	version := newLiveState(5).ID.Version
	record.Apply(&Mutation{Kind: MutationLand, Fragment: Fragment{Version: version.ID, Reserved: version.Timestamp}}, nil)
	record.Apply(&Mutation{Kind: MutationLand, Fragment: Fragment{Version: version.ID}}, nil)
	require.Equal(t, &Consensus{Reserved: Reservation{Write: StateID{Version: version}}}, record.GetMergedConsensus())
}
