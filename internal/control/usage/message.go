package usage

import (
	"github.com/cespare/xxhash/v2"

	"ecstore/internal/base/codec"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc/wire"
)

// Request is wire.MessageUsage.
type Request struct {
	// Partitions selects what Reply.Prefixes sums. If it is empty, the server replies with Reply.Slots.
	Partitions []protocol.PartitionID
}

// SlotTotal is the total of all prefixes in one partition, on one server.
type SlotTotal struct {
	Partition protocol.PartitionID
	Total
}

// Reply is wire.MessageUsageReply. It covers only the partitions in which the server votes.
type Reply struct {
	Slots []SlotTotal
	// PartitionCount counts the requested partitions that Prefixes covers.
	PartitionCount int
	Prefixes       map[string]Total
	// Digests is empty, or has for each of Slots the sum of HashPrefix over its prefixes. It needs format 3.
	Digests []uint64
}

// AppendTo implements rpc.Encoder.
func (r *Request) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(append(buffer, byte(wire.MessageUsage)), uint64(len(r.Partitions)))
	for _, partition := range r.Partitions {
		buffer = codec.AppendUvarint(buffer, uint64(partition))
	}
	return buffer
}

// DecodeRequest reverses Request.AppendTo.
func DecodeRequest(payload []byte) (*Request, error) {
	r, request := wire.NewMessageReader(payload, wire.MessageUsage), new(Request)
	for range r.ReadCount("partition_count", placement.MaxPartitionCount) {
		request.Partitions = append(request.Partitions, protocol.PartitionID(r.ReadUvarint32()))
	}
	return request, r.Finish()
}

// AppendTo implements rpc.Encoder.
func (r *Reply) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(append(buffer, byte(wire.MessageUsageReply)), uint64(len(r.Slots)))
	for _, slot := range r.Slots {
		buffer = appendTotal(codec.AppendUvarint(buffer, uint64(slot.Partition)), slot.Total)
	}
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, uint64(r.PartitionCount)), uint64(len(r.Prefixes)))
	for prefix, total := range r.Prefixes {
		buffer = appendTotal(codec.AppendString(buffer, prefix), total)
	}
	for _, digest := range r.Digests {
		buffer = codec.AppendUvarint(buffer, digest)
	}
	return buffer
}

// DecodeReply reverses Reply.AppendTo.
func DecodeReply(payload []byte) (*Reply, error) {
	r, reply := wire.NewMessageReader(payload, wire.MessageUsageReply), &Reply{Prefixes: map[string]Total{}}
	for range r.ReadCount("slot_count", placement.MaxPartitionCount) {
		reply.Slots = append(reply.Slots, SlotTotal{protocol.PartitionID(r.ReadUvarint32()), readTotal(&r)})
	}
	reply.PartitionCount = int(r.ReadBounded("partition_count", placement.MaxPartitionCount))
	for range r.ReadCount("prefix_count", r.Len()) {
		prefix := r.ReadString(wire.MaxKeyLength)
		reply.Prefixes[prefix] = readTotal(&r)
	}
	if r.Len() > 0 {
		for range reply.Slots {
			reply.Digests = append(reply.Digests, r.ReadUvarint())
		}
	}
	return reply, r.Finish()
}

// HashPrefix returns the share of one prefix in Reply.Digests. It is 0 for an empty total, which a server may or may not list.
func HashPrefix(prefix string, total Total) uint64 {
	if total == (Total{}) {
		return 0
	}
	return xxhash.Sum64(appendTotal(codec.AppendString(nil, prefix), total))
}

func appendTotal(buffer []byte, total Total) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(buffer, uint64(total.Count)), uint64(total.Bytes))
}

func readTotal(r *wire.Reader) Total { return Total{r.ReadSize(), r.ReadSize()} }
