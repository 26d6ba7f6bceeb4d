package wire

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

var (
	sampleClock = protocol.Instant{Boot: 1 << 60, Uptime: -5}
	sampleID    = protocol.StateID{
		Version:  protocol.Version{Timestamp: protocol.NewDataTimestamp(100), ID: protocol.VersionID{1}},
		Metadata: [protocol.TimestampCount]protocol.MetadataTimestamp{1: protocol.NewMetadataTimestamp(200, 3)},
	}
	olderID     = protocol.StateID{Version: protocol.Version{Timestamp: protocol.NewDataTimestamp(50), ID: protocol.VersionID{2}}}
	sampleState = protocol.State{ID: sampleID, Values: [2]string{"headers", "tags"}, Marker: &protocol.Marker{
		Size: 25, Checksum: 7, Seed: 8, Attributes: "etag",
		Parts:   []protocol.PartRun{{FirstNumber: 1, Count: 2, Size: 10}, {FirstNumber: 7, Count: 1, Size: 5}},
		Holders: [protocol.SlotCount]protocol.Holder{0: {Slot: 0, Boot: 4}, 1: {Slot: 5, Boot: 9}, 2: {Slot: 2}, 13: {Slot: 0, Boot: 4}},
	}}
	successorID     = protocol.StateID{Version: protocol.Version{Timestamp: protocol.NewDataTimestamp(50), ID: protocol.VersionID{3}, Rank: 8}}
	sampleConsensus = &protocol.Consensus{
		Promise: protocol.Ballot{Round: protocol.NewDataTimestamp(7), Nonce: 1}, Accepted: protocol.Ballot{Round: protocol.NewDataTimestamp(6), Nonce: 2},
		Proposal: &protocol.Proposal{State: protocol.State{ID: successorID, Marker: &protocol.Marker{Deleted: true, Ancestors: []uint64{0, 5}}}, Base: olderID, IsCreate: true},
		Guarded:  successorID.Version, Decisions: "decisions", WriteWatermark: protocol.NewDataTimestamp(50),
	}
	revalidation = protocol.Request{
		Kind: protocol.RequestRead, Partition: 4095, Epoch: 2, Key: "tiles/1/2/3", Describe: true, Known: sampleID,
		Fetch: protocol.Fetch{Mode: protocol.FetchDurable, Version: sampleID.Version.ID, Stream: 11},
	}
	revalidationReply = protocol.Reply{Clock: sampleClock, Epoch: 2, State: protocol.State{ID: sampleID}, Confirmed: sampleID, Held: 4}

	sampleRequests = []protocol.Request{
		revalidation,
		{Kind: protocol.RequestRead, Describe: true, Verify: true, Fetch: protocol.Fetch{Mode: protocol.FetchTarget, Version: protocol.VersionID{9}}},
		{Kind: protocol.RequestLand, Key: "k", Fragment: protocol.Upload{Version: protocol.VersionID{3}, Index: 13, Offset: 1 << 33, Data: []byte("piece"), More: true}},
		{Kind: protocol.RequestLand, Fragment: protocol.Upload{Data: []byte{}, Sources: []protocol.Source{{Key: "a", Version: protocol.VersionID{1}}, {Key: "b"}}}},
		{Kind: protocol.RequestCommit, Deadline: sampleClock, State: sampleState, Confirmed: olderID, Fetch: protocol.Fetch{Mode: protocol.FetchTarget, Version: sampleID.Version.ID}},
		{Kind: protocol.RequestCommit, State: protocol.State{ID: olderID, Marker: &protocol.Marker{Deleted: true}}, Confirmed: olderID},
		{Kind: protocol.RequestConfirm, Deadline: sampleClock, Confirmed: sampleID, Complete: true},
	}
	sampleReplies = []protocol.Reply{
		revalidationReply,
		{IsRecent: true},
		{IsVerified: true},
		{},
		{Status: protocol.StatusStaleEpoch, Clock: sampleClock, Epoch: 3, Assignment: &protocol.Assignment{Epoch: 3, Nodes: [14]protocol.NodeID{1, 1000, 13: 7}, Joining: 2}},
		{
			State: sampleState, Confirmed: olderID, ReplicaState: protocol.ReplicaJoining, Reclaimed: protocol.NewDataTimestamp(9), Held: protocol.AllSlots,
			Inventory:       []protocol.InventoryEntry{{Version: protocol.VersionID{4}, Index: 2}},
			FragmentVersion: olderID.Version.ID,
			Fragments:       []protocol.FragmentData{{Index: 1, Data: []byte("fragment")}, {Index: 12, Data: []byte{}}},
		},
	}

	// A message with optional fields is still valid without them.
	optionalFieldRequests = []protocol.Request{
		{Kind: protocol.RequestBallot, Deadline: sampleClock, Fragment: protocol.Upload{Version: protocol.VersionID{3}}, Consensus: sampleConsensus},
		{Kind: protocol.RequestReserve, Deadline: sampleClock, Consensus: &protocol.Consensus{Reserved: protocol.Reservation{Write: olderID, Update: sampleID}}, IsDeletion: true},
		{Kind: protocol.RequestDiscard, Fragment: protocol.Upload{Version: protocol.VersionID{3}, Index: 13}},
		{Kind: protocol.RequestRead, Describe: true, NeedsWallClock: true, AllowsDigest: true},
		{Kind: protocol.RequestRead, Fetch: protocol.Fetch{Mode: protocol.FetchDurable, AcceptsCopy: true}},
		{Kind: protocol.RequestLand, Fragment: protocol.Upload{Index: 9, Data: make([]byte, 40), HasCopy: true}},
	}
	optionalFieldReplies = []protocol.Reply{
		{MarkerWatermark: protocol.NewDataTimestamp(8)},
		{IsReservationExpired: true},
		{LacksCopy: true}, {WallNanos: 1, Digest: protocol.Digest{Key: protocol.DigestKey{2, 3}, Sum: 4}},
		{State: protocol.State{ID: successorID}, Consensus: sampleConsensus, CreateWatermark: protocol.NewDataTimestamp(5), UnfinishedAge: 3},
	}
)

// messageCodec adapts the functions of one message type to the shared checks.
type messageCodec[Message any] struct {
	encode func([]byte, Message) []byte
	decode func([]byte) (Message, error)
}

func adaptCodec[Message any](encode func([]byte, *Message) []byte, decode func([]byte, *Message) error) messageCodec[Message] {
	return messageCodec[Message]{
		func(buffer []byte, message Message) []byte { return encode(buffer, &message) },
		func(payload []byte) (message Message, err error) { err = decode(payload, &message); return },
	}
}

// fuzz checks that the samples round-trip, and that every accepted input does.
func (c messageCodec[Message]) fuzz(f *testing.F, samples ...Message) {
	for _, expected := range samples {
		payload := c.encode(nil, expected)
		actual, err := c.decode(payload)
		require.NoError(f, err)
		require.Equal(f, expected, actual)
		f.Add(payload)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		first, err := c.decode(payload)
		if err != nil {
			require.ErrorIs(t, err, ErrMalformed)
			return
		}
		second, err := c.decode(c.encode(nil, first))
		require.NoError(t, err)
		require.Equal(t, first, second)
	})
}

func FuzzRequest(f *testing.F) {
	adaptCodec(AppendRequest, DecodeRequest).fuzz(f, append(optionalFieldRequests, sampleRequests...)...)
}

func FuzzPeekRequest(f *testing.F) {
	for _, request := range sampleRequests {
		f.Add(AppendRequest(nil, &request))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		summary, isRequest := PeekRequest(payload)
		var request protocol.Request
		if DecodeRequest(payload, &request) == nil {
			require.True(t, isRequest)
			require.Equal(t, request.Key, string(summary.Key))
			require.Equal(t, request.Partition, summary.Partition)
			aliased, marker := protocol.Request{}, protocol.Marker{Size: 1, Attributes: "previous"}
			require.NoError(t, DecodeAliasedRequest(payload, &aliased, &marker))
			require.Equal(t, request, aliased)
		}
	})
}

func FuzzReply(f *testing.F) {
	adaptCodec(AppendReply, DecodeReply).fuzz(f, append(optionalFieldReplies, sampleReplies...)...)
}

func FuzzPingReply(f *testing.F) {
	messageCodec[PingReply]{AppendPingReply, DecodePingReply}.fuzz(f, PingReply{Clock: sampleClock, IsVoter: true}, PingReply{IsRebuilding: true})
}

func FuzzStreamWindow(f *testing.F) {
	messageCodec[StreamWindow]{AppendStreamWindow, DecodeStreamWindow}.fuzz(f, StreamWindow{1, protocol.VersionID{2}, 3, 1 << 40, MaxWindowLength})
}

func FuzzStreamData(f *testing.F) {
	messageCodec[StreamData]{AppendStreamData, DecodeStreamData}.fuzz(f, StreamData{protocol.StatusOK, []byte("data")})
}

func FuzzStreamClose(f *testing.F) {
	messageCodec[protocol.StreamID]{AppendStreamClose, DecodeStreamClose}.fuzz(f, 77)
}

func TestTruncatedAndExtendedMessagesAreRejected(t *testing.T) {
	requireRejection := func(payload []byte, decode func([]byte) error) {
		for length := range payload {
			require.ErrorIs(t, decode(payload[:length]), ErrMalformed)
		}
		require.ErrorContains(t, decode(append(payload, 0)), "trailing_byte_count=1")
	}
	for _, request := range sampleRequests {
		requireRejection(AppendRequest(nil, &request), func(payload []byte) error { return DecodeRequest(payload, new(protocol.Request)) })
	}
	for _, reply := range sampleReplies {
		requireRejection(AppendReply(nil, &reply), func(payload []byte) error { return DecodeReply(payload, new(protocol.Reply)) })
	}
}

func TestInvalidRequestsAreRejected(t *testing.T) {
	newCommit := func(marker *protocol.Marker) protocol.Request {
		return protocol.Request{Kind: protocol.RequestCommit, State: protocol.State{ID: sampleID, Marker: marker}}
	}
	headersWithoutMarker := newCommit(nil)
	headersWithoutMarker.State.ID.Metadata[protocol.RegisterHeaders] = protocol.NewMetadataTimestamp(1, 1)
	for expected, request := range map[string]protocol.Request{
		"request_kind=9":           {Kind: 9},
		"byte_length=4097":         {Kind: protocol.RequestRead, Key: string(make([]byte, MaxKeyLength+1))},
		"fetch_mode=3":             {Kind: protocol.RequestRead, Fetch: protocol.Fetch{Mode: 3}},
		"slot=14":                  {Kind: protocol.RequestLand, Fragment: protocol.Upload{Index: 14}},
		"upload_offset=":           {Kind: protocol.RequestLand, Fragment: protocol.Upload{Offset: -1}},
		"both sources and a piece": {Kind: protocol.RequestLand, Fragment: protocol.Upload{More: true, Sources: make([]protocol.Source, 1)}},
		"whole copy has index=10":  {Kind: protocol.RequestLand, Fragment: protocol.Upload{Index: 10, Data: make([]byte, 40), HasCopy: true}},
		"more=true size=40":        {Kind: protocol.RequestLand, Fragment: protocol.Upload{More: true, Data: make([]byte, 40), HasCopy: true}},
		"size=41":                  {Kind: protocol.RequestLand, Fragment: protocol.Upload{Data: make([]byte, 41), HasCopy: true}},
		"size=0":                   {Kind: protocol.RequestRead, Fragment: protocol.Upload{HasCopy: true}},
		"without a marker":         headersWithoutMarker,
		"no data timestamp":        {Kind: protocol.RequestCommit},
		"object_size=":             newCommit(&protocol.Marker{Size: -1}),
		"part_count=0":             newCommit(&protocol.Marker{Parts: make([]protocol.PartRun, 1)}),
		"part_size=6":              newCommit(&protocol.Marker{Size: 10, Parts: []protocol.PartRun{{Count: 2, Size: 6}}}),
		"parts omit 2 bytes":       newCommit(&protocol.Marker{Size: 10, Parts: []protocol.PartRun{{Count: 2, Size: 4}}}),
		"slot=20":                  newCommit(&protocol.Marker{Holders: [14]protocol.Holder{{Slot: 20}}}),
	} {
		require.ErrorContains(t, DecodeRequest(AppendRequest(nil, &request), new(protocol.Request)), expected)
	}
}

func TestSimilarReplyDecodesLikeAnyOther(t *testing.T) {
	for _, previous := range sampleReplies {
		for _, sample := range sampleReplies {
			var expected, actual protocol.Reply
			payload := AppendReply(nil, &sample)
			require.NoError(t, DecodeReply(payload, &expected))
			require.NoError(t, DecodeSimilarReply(payload, &actual, &previous.State))
			require.Equal(t, expected, actual)
		}
	}
}

// TestEveryMarkerFieldPreventsReuse fails for a new field that readMarker does not compare.
func TestEveryMarkerFieldPreventsReuse(t *testing.T) {
	marker := protocol.Marker{Size: 2, Checksum: 3, Seed: 4, Parts: []protocol.PartRun{{Count: 1, Size: 2}}, Attributes: "a", Holders: [14]protocol.Holder{{Boot: 5}}, Ancestors: []uint64{6}}
	readAfter := func(previous *protocol.Marker) *protocol.Marker {
		return new(NewReader(appendMarker(nil, &marker))).readMarker(previous)
	}
	require.Same(t, &marker, readAfter(&marker))
	for index := range reflect.TypeOf(marker).NumField() {
		previous := marker
		if field := reflect.ValueOf(&previous).Elem().Field(index); field.IsZero() {
			field.SetBool(true)
		} else {
			field.SetZero()
		}
		require.NotSame(t, &previous, readAfter(&previous), "field %d", index)
	}
}

func TestDecodeOverwritesReusedValues(t *testing.T) {
	var reply protocol.Reply
	for _, expected := range append(sampleReplies, revalidationReply) {
		require.NoError(t, DecodeReply(AppendReply(nil, &expected), &reply))
		require.Equal(t, AppendReply(nil, &expected), AppendReply(nil, &reply))
	}
}

func exchangeRevalidation(buffer []byte, request *protocol.Request, reply *protocol.Reply) error {
	if err := DecodeRequest(AppendRequest(buffer, &revalidation), request); err != nil {
		return err
	}
	return DecodeReply(AppendReply(buffer, &revalidationReply), reply)
}

func TestRevalidationAllocatesOnlyItsKey(t *testing.T) {
	buffer, request, reply := make([]byte, 0, 256), new(protocol.Request), new(protocol.Reply)
	var err error
	require.EqualValues(t, 1, testing.AllocsPerRun(100, func() { err = exchangeRevalidation(buffer, request, reply) }))
	require.NoError(t, err)
}

func BenchmarkRevalidation(b *testing.B) {
	buffer, request, reply := make([]byte, 0, 256), new(protocol.Request), new(protocol.Reply)
	for b.Loop() {
		if err := exchangeRevalidation(buffer, request, reply); err != nil {
			b.Fatal(err)
		}
	}
}
