package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

var sampleRange = protocol.KeyRange{Prefix: "b/", Delimiter: "/", Start: "b/1"}

func decodeSampleListReply(payload []byte, reply *protocol.ListReply) error {
	return DecodeListReply(payload, &sampleRange, reply)
}

func appendListReply(buffer []byte, reply *protocol.ListReply) []byte {
	buffer = AppendListReplyHeader(buffer, reply, len(reply.Entries))
	for index := range reply.Entries {
		buffer = AppendListEntry(buffer, &reply.Entries[index])
	}
	return buffer
}

func FuzzListRequest(f *testing.F) {
	adaptCodec(AppendListRequest, DecodeListRequest).fuzz(f,
		protocol.ListRequest{KeyRange: sampleRange, Limit: 9, SkippedPrefixes: []string{"b/2/", "b/3/"}, ExampleKeys: []string{"b/3/7"}, Partitions: []protocol.PartitionEpoch{{Partition: 300, Epoch: 2}}})
}

func FuzzListReply(f *testing.F) {
	adaptCodec(appendListReply, decodeSampleListReply).fuzz(f, protocol.ListReply{
		End:        "b/3",
		Exceptions: []protocol.ListException{{Partition: 3, Status: protocol.StatusNotHolder, Epoch: 2, ReplicaState: protocol.ReplicaStale, Assignment: &protocol.Assignment{Epoch: 2}}},
		Entries: []protocol.ListEntry{
			{Key: "b/1", ID: sampleID, Confirmed: sampleID, IsLive: true, Size: 5, Checksum: 6, Attributes: "etag", Headers: "headers"},
			{Key: "b/2", ID: sampleID, Confirmed: olderID, Abstention: protocol.ReplicaEmpty},
		},
	})
}

func TestListReplyOutsideItsRangeIsRejected(t *testing.T) {
	for _, reply := range []protocol.ListReply{
		{End: "b/1"},
		{Entries: []protocol.ListEntry{{Key: "b/0"}}},
		{Entries: []protocol.ListEntry{{Key: "c"}}},
		{Entries: []protocol.ListEntry{{Key: "b/2"}}, End: "b/2"},
		{Entries: []protocol.ListEntry{{Key: "b/2"}, {Key: "b/2"}}},
	} {
		require.ErrorIs(t, decodeSampleListReply(appendListReply(nil, &reply), new(protocol.ListReply)), ErrMalformed)
	}
}
