package wire

import (
	"math"
	"slices"

	"ecstore/internal/base/codec"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/feed"
)

// The messages of the change feed, which need format 4. The values are part of the format.
const (
	MessageFeed = FirstRepairMessage + 60 + iota
	MessageFeedReply
)

// AppendFeedRequest appends request.
func AppendFeedRequest(buffer []byte, request *feed.Request) []byte {
	buffer = appendKeys(append(buffer, byte(MessageFeed)), request.Prefixes)
	buffer = codec.AppendUvarint(buffer, uint64(len(request.Partitions)))
	for index := range request.Partitions {
		p := &request.Partitions[index]
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, uint64(p.Partition)), uint64(p.Epoch))
		buffer = codec.AppendUvarint(appendKeys(append(buffer, byte(p.Accepted)), p.Keys), uint64(p.Limit))
		buffer = appendScanResume(buffer, &p.Resume)
	}
	buffer = codec.AppendUvarint(buffer, uint64(len(request.Holds)))
	for _, hold := range request.Holds {
		buffer = codec.AppendUint64(AppendDataTimestamp(codec.AppendUvarint(buffer, uint64(hold.Partition)), hold.Released), hold.Progress)
	}
	return buffer
}

// DecodeFeedRequest reverses AppendFeedRequest. The result shares no memory with payload.
func DecodeFeedRequest(payload []byte) (*feed.Request, error) {
	r := NewMessageReader(payload, MessageFeed)
	request := &feed.Request{Prefixes: r.readKeys()}
	if !slices.IsSorted(request.Prefixes) {
		r.Fail("prefixes are not sorted")
	}
	for count := r.ReadCount("partition_count", math.MaxInt32); count > 0 && r.Err() == nil; count-- {
		p := feed.PartitionRequest{Partition: protocol.PartitionID(r.ReadUvarint32()), Epoch: r.readEpoch()}
		p.Accepted, p.Keys = feed.Suitability(r.ReadEnum("accepted_suitability", uint8(feed.SuitabilityNoCursor))), r.readKeys()
		p.Limit, p.Resume = int(r.ReadBounded("limit", feed.MaxPageEntries)), r.readScanResume()
		request.Partitions = append(request.Partitions, p)
	}
	for count := r.ReadCount("hold_count", math.MaxInt32); count > 0 && r.Err() == nil; count-- {
		request.Holds = append(request.Holds, feed.Hold{Partition: protocol.PartitionID(r.ReadUvarint32()), Released: r.ReadDataTimestamp(), Progress: r.ReadUint64()})
	}
	return request, r.Finish()
}

func appendKeys(buffer []byte, keys []string) []byte {
	buffer = codec.AppendUvarint(buffer, uint64(len(keys)))
	for _, key := range keys {
		buffer = codec.AppendString(buffer, key)
	}
	return buffer
}

func (r *Reader) readKeys() (keys []string) {
	for range r.ReadCount("key_count", math.MaxInt32) {
		keys = append(keys, r.ReadString(MaxKeyLength))
	}
	return keys
}

// The flags of an entry.
const (
	feedEntryIsDeleted = 1 << iota
	feedEntryHasTags
	feedEntryIsConfirmed
	feedEntryIsAbstention
	feedEntryIsChanging
	feedEntryHasContentPosition
	feedEntryFlags = 1<<iota - 1
)

// AppendFeedReply appends reply.
func AppendFeedReply(buffer []byte, reply *feed.Reply) []byte {
	buffer = codec.AppendUvarint(AppendPosition(append(buffer, byte(MessageFeedReply)), reply.Position), uint64(len(reply.Partitions)))
	for index := range reply.Partitions {
		p := &reply.Partitions[index]
		buffer = codec.AppendBool(codec.AppendUvarint(buffer, uint64(p.Epoch)), p.Assignment != nil)
		if p.Assignment != nil {
			buffer = AppendAssignment(buffer, p.Assignment)
		}
		buffer = AppendDataTimestamp(AppendDataTimestamp(append(buffer, byte(p.Suitability)), p.Reclaimed), p.ReclaimWatermark)
		buffer = codec.AppendUvarint(appendScanResume(codec.AppendBool(buffer, p.More), &p.Next), uint64(len(p.Entries)))
		for entryIndex := range p.Entries {
			e := &p.Entries[entryIndex]
			buffer = AppendStateID(codec.AppendString(buffer, e.Key), &e.ID)
			hasContentPosition := e.ContentPosition.Boot != 0
			buffer = append(buffer, codec.PackFlags(e.IsDeleted, e.HasTags, e.IsConfirmed, e.IsAbstention, e.IsChanging, hasContentPosition))
			if hasContentPosition {
				buffer = AppendPosition(buffer, e.ContentPosition)
			}
			buffer = codec.AppendString(codec.AppendUvarint(buffer, uint64(e.Size)), e.Attributes)
		}
	}
	return buffer
}

// DecodeFeedReply reverses AppendFeedReply for a request with partitionCount partitions. The result shares no memory with payload.
func DecodeFeedReply(payload []byte, partitionCount int) (*feed.Reply, error) {
	r := NewMessageReader(payload, MessageFeedReply)
	reply := &feed.Reply{Position: r.ReadPosition(), Partitions: make([]feed.PartitionReply, partitionCount)}
	if count := r.ReadUvarint(); count != uint64(partitionCount) {
		r.Fail("partition_count=%d, expected %d", count, partitionCount)
	}
	for index := range reply.Partitions {
		p := &reply.Partitions[index]
		p.Epoch = r.readEpoch()
		if r.ReadBool() {
			p.Assignment = new(r.ReadAssignment())
		}
		p.Suitability = feed.Suitability(r.ReadEnum("suitability", uint8(feed.SuitabilityNone)))
		p.Reclaimed, p.ReclaimWatermark, p.More, p.Next = r.ReadDataTimestamp(), r.ReadDataTimestamp(), r.ReadBool(), r.readScanResume()
		if count := r.ReadCount("entry_count", math.MaxUint16); count > 0 {
			p.Entries = make([]feed.Entry, count)
		}
		for entryIndex := range p.Entries {
			r.readFeedEntry(&p.Entries[entryIndex])
		}
	}
	return reply, r.Finish()
}

func (r *Reader) readFeedEntry(e *feed.Entry) {
	e.Key = r.ReadString(MaxKeyLength)
	r.readStateIDInto(&e.ID)
	flags := r.ReadEnum("entry_flags", feedEntryFlags)
	e.IsDeleted, e.HasTags, e.IsConfirmed = flags&feedEntryIsDeleted != 0, flags&feedEntryHasTags != 0, flags&feedEntryIsConfirmed != 0
	e.IsAbstention, e.IsChanging = flags&feedEntryIsAbstention != 0, flags&feedEntryIsChanging != 0
	if flags&feedEntryHasContentPosition != 0 {
		e.ContentPosition = r.ReadPosition()
	}
	e.Size, e.Attributes = r.ReadSize(), r.ReadString(MaxValueLength)
}
