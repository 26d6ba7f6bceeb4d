package wire

import (
	"math"
	"slices"
	"strings"

	"ecstore/internal/base/buffer"
	"ecstore/internal/base/codec"
	"ecstore/internal/protocol"
)

// MaxListEntries bounds ListRequest.Limit, and the entries of a reply.
const MaxListEntries = 4096

const (
	tagSkippedPrefixes fieldTag = iota + 1
	tagExampleKeys
)

// AppendListRequest appends request.
func AppendListRequest(buffer []byte, request *protocol.ListRequest) []byte {
	buffer = codec.AppendString(append(buffer, byte(MessageList)), request.Prefix)
	buffer = codec.AppendString(codec.AppendString(buffer, request.Delimiter), request.Start)
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, uint64(request.Limit)), uint64(len(request.Partitions)))
	for _, requested := range request.Partitions {
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, uint64(requested.Partition)), uint64(requested.Epoch))
	}
	buffer = appendSuffixes(buffer, tagSkippedPrefixes, request.Prefix, request.SkippedPrefixes)
	return appendSuffixes(buffer, tagExampleKeys, request.Prefix, request.ExampleKeys)
}

// appendSuffixes appends keys, which begin with prefix, as an optional field.
func appendSuffixes(buffer []byte, tag fieldTag, prefix string, keys []string) []byte {
	if len(keys) > 0 {
		buffer = codec.AppendUvarint(append(buffer, byte(tag)), uint64(len(keys)))
	}
	for _, key := range keys {
		buffer = codec.AppendString(buffer, key[len(prefix):])
	}
	return buffer
}

// readSuffixes reverses appendSuffixes. The keys share their allocations.
func (r *Reader) readSuffixes(tag fieldTag, prefix string) []string {
	if !r.takeField(tag) {
		return nil
	}
	var text strings.Builder
	keys := make([]string, r.ReadCount("key_count", MaxListEntries))
	for i := range keys {
		start := text.Len()
		text.WriteString(prefix)
		text.Write(r.ReadBytes(MaxKeyLength))
		keys[i] = text.String()[start:]
		if i > 0 && keys[i] <= keys[i-1] {
			r.Fail("key=%q is out of order", keys[i])
		}
	}
	return keys
}

// DecodeListRequest overwrites request, which shares no memory with payload.
func DecodeListRequest(payload []byte, request *protocol.ListRequest) error {
	r := NewMessageReader(payload, MessageList)
	request.Prefix, request.Delimiter, request.Start = r.ReadString(MaxKeyLength), r.ReadString(MaxKeyLength), r.ReadString(MaxKeyLength+1)
	request.Limit = int(r.ReadBounded("list_limit", MaxListEntries))
	request.Partitions = make([]protocol.PartitionEpoch, r.ReadCount("partition_count", math.MaxInt32))
	for i := range request.Partitions {
		request.Partitions[i] = protocol.PartitionEpoch{Partition: protocol.PartitionID(r.ReadUvarint32()), Epoch: protocol.Epoch(r.ReadUvarint32())}
	}
	request.SkippedPrefixes, request.ExampleKeys = r.readSuffixes(tagSkippedPrefixes, request.Prefix), r.readSuffixes(tagExampleKeys, request.Prefix)
	if request.Limit == 0 || !strings.HasPrefix(request.Start, request.Prefix) {
		r.Fail("list_limit=%d is 0, or start=%q is outside prefix=%q", request.Limit, request.Start, request.Prefix)
	}
	return r.Finish()
}

// AppendListReplyHeader appends reply without its entries. entryCount results of AppendListEntry must follow.
func AppendListReplyHeader(buffer []byte, reply *protocol.ListReply, entryCount int) []byte {
	buffer = codec.AppendString(append(buffer, byte(MessageListReply), byte(reply.Status)), string(reply.End))
	buffer = codec.AppendUvarint(buffer, uint64(len(reply.Exceptions)))
	for _, exception := range reply.Exceptions {
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, uint64(exception.Partition)), uint64(exception.Epoch))
		buffer = codec.AppendBool(append(buffer, byte(exception.Status), byte(exception.ReplicaState)), exception.Assignment != nil)
		if exception.Assignment != nil {
			buffer = AppendAssignment(buffer, exception.Assignment)
		}
	}
	return codec.AppendUvarint(buffer, uint64(entryCount))
}

// AppendListEntry appends one entry of a reply.
func AppendListEntry(buffer []byte, entry *protocol.ListEntry) []byte {
	buffer = AppendStateID(codec.AppendString(buffer, entry.Key), &entry.ID)
	buffer = codec.AppendBool(append(AppendConfirmed(buffer, &entry.Confirmed, &entry.ID), byte(entry.Abstention)), entry.IsLive)
	if !entry.IsLive {
		return buffer
	}
	buffer = codec.AppendUint64(codec.AppendUvarint(buffer, uint64(entry.Size)), entry.Checksum)
	return codec.AppendString(codec.AppendString(buffer, entry.Attributes), entry.Headers)
}

// DecodeListReply overwrites reply, and checks that its entries ascend and lie in keys, the range of
// the request. It reuses reply.Entries, whose strings then share the memory of payload.
func DecodeListReply(payload []byte, keys *protocol.KeyRange, reply *protocol.ListReply) error {
	r := NewMessageReader(payload, MessageListReply)
	*reply = protocol.ListReply{Entries: reply.Entries[:0], Status: r.ReadStatus(), End: protocol.Bound(r.ReadString(MaxKeyLength + 1))}
	if !reply.End.Includes(keys.Start) {
		r.Fail("end=%q is not above start=%q", reply.End, keys.Start)
	}
	for count := r.ReadCount("exception_count", math.MaxInt32); count > 0 && r.Err() == nil; count-- {
		reply.Exceptions = append(reply.Exceptions, r.readListException())
	}
	entryCount := r.ReadCount("entry_count", MaxListEntries)
	reply.Entries = slices.Grow(reply.Entries, entryCount)[:entryCount]
	for i := range reply.Entries {
		r.readListEntry(&reply.Entries[i])
		key := reply.Entries[i].Key
		if key < keys.Start || !strings.HasPrefix(key, keys.Prefix) || !reply.End.Includes(key) || i > 0 && key <= reply.Entries[i-1].Key {
			r.Fail("key=%q is out of order or outside the scanned range", key)
		}
	}
	return r.Finish()
}

func (r *Reader) readListException() (exception protocol.ListException) {
	exception.Partition, exception.Epoch = protocol.PartitionID(r.ReadUvarint32()), protocol.Epoch(r.ReadUvarint32())
	exception.Status, exception.ReplicaState = r.ReadStatus(), r.ReadReplicaState()
	if r.ReadBool() {
		exception.Assignment = new(r.ReadAssignment())
	}
	return exception
}

func (r *Reader) readListEntry(entry *protocol.ListEntry) {
	*entry = protocol.ListEntry{}
	entry.Key, entry.ID = buffer.AliasString(r.ReadBytes(MaxKeyLength)), r.ReadStateID()
	entry.Confirmed, entry.Abstention, entry.IsLive = r.ReadConfirmed(&entry.ID), r.ReadReplicaState(), r.ReadBool()
	if entry.IsLive {
		entry.Size, entry.Checksum = r.ReadSize(), r.ReadUint64()
		entry.Attributes, entry.Headers = buffer.AliasString(r.ReadBytes(MaxValueLength)), buffer.AliasString(r.ReadBytes(MaxValueLength))
	}
}
