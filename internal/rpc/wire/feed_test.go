package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/feed"
)

func buildFeedMessages() (*feed.Request, *feed.Reply) {
	resume := protocol.ScanResume{Phase: protocol.ScanBacklog, BacklogSequence: 3, Cursor: protocol.Position{Boot: 5, Sequence: 7}}
	id := protocol.StateID{Version: protocol.Version{Timestamp: protocol.NewDataTimestamp(9), ID: protocol.VersionID{1}, Rank: 2}}
	id.Metadata[protocol.RegisterTags] = protocol.NewMetadataTimestamp(11, 12)
	assignment := &protocol.Assignment{Epoch: 4}
	for slot := range assignment.Nodes {
		assignment.Nodes[slot] = protocol.NodeID(slot + 1)
	}
	request := &feed.Request{
		Prefixes:   []string{"a/", "b/"},
		Partitions: []feed.PartitionRequest{{Partition: 300, Epoch: 2, Accepted: feed.SuitabilityRebuilding, Keys: []string{"a/1"}, Limit: 32, Resume: resume}, {Epoch: 1}},
		Holds:      []feed.Hold{{Partition: 300, Released: protocol.NewDataTimestamp(8), Progress: 1 << 60}},
	}
	reply := &feed.Reply{Position: resume.Cursor, Partitions: []feed.PartitionReply{
		{Epoch: 3, Reclaimed: protocol.NewDataTimestamp(1), ReclaimWatermark: protocol.NewDataTimestamp(2), More: true, Next: resume, Entries: []feed.Entry{
			{Key: "a/1", Summary: feed.Summary{ID: id, HasTags: true, Size: 1 << 40, Attributes: "etag"}, IsConfirmed: true},
			{Key: "a/2", Summary: feed.Summary{ID: id, IsDeleted: true}, IsChanging: true, ContentPosition: protocol.Position{Boot: 7, Sequence: 9}},
			{Key: "a/3", IsAbstention: true},
		}},
		{Epoch: 3, Assignment: assignment, Suitability: feed.SuitabilityNone},
	}}
	return request, reply
}

func TestFeedMessagesRoundTripAndRefuseTruncation(t *testing.T) {
	request, reply := buildFeedMessages()
	encodedRequest, encodedReply := AppendFeedRequest(nil, request), AppendFeedReply(nil, reply)
	decodedRequest, err := DecodeFeedRequest(encodedRequest)
	require.NoError(t, err)
	require.Equal(t, request, decodedRequest)
	decodedReply, err := DecodeFeedReply(encodedReply, 2)
	require.NoError(t, err)
	require.Equal(t, reply, decodedReply)

	_, err = DecodeFeedReply(encodedReply, 1)
	require.ErrorIs(t, err, ErrMalformed)
	for length := range encodedRequest {
		_, err := DecodeFeedRequest(encodedRequest[:length])
		require.ErrorIs(t, err, ErrMalformed, length)
	}
	for length := range encodedReply {
		_, err := DecodeFeedReply(encodedReply[:length], 2)
		require.ErrorIs(t, err, ErrMalformed, length)
	}
}

func FuzzDecodeFeedMessages(f *testing.F) {
	request, reply := buildFeedMessages()
	f.Add(AppendFeedRequest(nil, request))
	f.Add(AppendFeedReply(nil, reply))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if request, err := DecodeFeedRequest(payload); err == nil {
			decoded, err := DecodeFeedRequest(AppendFeedRequest(nil, request))
			require.NoError(t, err)
			require.Equal(t, request, decoded)
		}
		if reply, err := DecodeFeedReply(payload, 2); err == nil {
			decoded, err := DecodeFeedReply(AppendFeedReply(nil, reply), 2)
			require.NoError(t, err)
			require.Equal(t, reply, decoded)
		}
	})
}
