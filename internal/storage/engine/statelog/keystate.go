package statelog

import (
	"math"
	"slices"
	"time"

	"ecstore/internal/base/codec"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskformat"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/logrecord"
)

// The flags of an encoded key state. The values are part of the format.
const (
	stateHasMarker = 1 << iota
	stateIsDeleted
	stateIsComplete
	stateHasJoinEpoch
	stateHasAncestors
	stateHasConsensus
)

// damagedUptimeFlag is set in the landing uptime of a damaged fragment. A release without the flag
// ignores it, because it uses no uptime of an earlier boot.
const damagedUptimeFlag = 1 << 62

// These flags are set in the index of a fragment with HasCopy, of one that is followed by its rank, and of one that is
// then followed by its reserved timestamp. The last needs format 4.
const (
	copyIndexFlag     = 1 << 7
	rankIndexFlag     = 1 << 6
	reservedIndexFlag = 1 << 5
)

// AppendKeyState appends the value of a state record. The strings come
// last, so that a decoder copies them in one piece.
func AppendKeyState(buffer []byte, boots *BootTable, state *protocol.KeyState, summary *Summary) []byte {
	id, marker, attributes := &state.State.ID, state.State.Marker, ""
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, uint64(summary.Partition)), uint64(summary.Sequence))
	flags := diskio.PackFlag(marker != nil, stateHasMarker) | diskio.PackFlag(marker != nil && marker.Deleted, stateIsDeleted) | diskio.PackFlag(state.Complete, stateIsComplete) |
		diskio.PackFlag(state.JoinEpoch != 0, stateHasJoinEpoch) | diskio.PackFlag(marker != nil && len(marker.Ancestors) > 0, stateHasAncestors) | diskio.PackFlag(state.Consensus != nil, stateHasConsensus)
	buffer = diskformat.AppendConfirmed(diskformat.AppendStateID(append(buffer, flags, byte(state.Abstention)), id), &state.Confirmed, id)
	if state.JoinEpoch != 0 {
		buffer = codec.AppendUvarint(buffer, uint64(state.JoinEpoch))
	}
	if flags&stateHasAncestors != 0 {
		buffer = diskformat.AppendAncestors(buffer, marker.Ancestors)
	}
	if state.Consensus != nil {
		buffer = diskformat.AppendConsensus(buffer, state.Consensus)
	}
	if state.State.IsLive() {
		buffer, attributes = appendLiveMarker(buffer, boots, marker), marker.Attributes
	}
	buffer = codec.AppendUvarint(buffer, uint64(len(state.Fragments)))
	for index := range state.Fragments {
		fragment := &state.Fragments[index]
		isOtherVersion := id.Version != fragment.GetVersion()
		buffer = boots.appendBoot(buffer, fragment.Landed.Boot, isOtherVersion)
		if isOtherVersion {
			buffer = diskformat.AppendDataTimestamp(diskformat.AppendVersionID(buffer, fragment.Version), fragment.Timestamp)
		}
		uptime := uint64(fragment.Landed.Uptime)
		if fragment.IsDamaged {
			uptime |= damagedUptimeFlag
		}
		hasRank := isOtherVersion && fragment.Rank != 0
		buffer = append(buffer, byte(fragment.Index)|diskio.PackFlag(fragment.HasCopy, copyIndexFlag)|diskio.PackFlag(hasRank, rankIndexFlag)|
			diskio.PackFlag(!fragment.Reserved.IsZero(), reservedIndexFlag))
		if hasRank {
			buffer = codec.AppendUint64(buffer, fragment.Rank)
		}
		if !fragment.Reserved.IsZero() {
			buffer = diskformat.AppendDataTimestamp(buffer, fragment.Reserved)
		}
		buffer = codec.AppendUvarint(buffer, uptime)
		buffer = logrecord.AppendLocation(codec.AppendUvarint(buffer, uint64(fragment.Size)), fragment.Location)
	}
	headers, tags := state.State.Values[protocol.RegisterHeaders], state.State.Values[protocol.RegisterTags]
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, uint64(len(headers))), uint64(len(tags)))
	return append(append(append(buffer, headers...), tags...), attributes...)
}

func appendLiveMarker(buffer []byte, boots *BootTable, marker *protocol.Marker) []byte {
	buffer = diskformat.AppendLayout(buffer, marker)
	var present protocol.SlotSet
	for index := range protocol.Slot(protocol.SlotCount) {
		if marker.Holders[index] != (protocol.Holder{}) {
			present.Add(index)
		}
	}
	buffer = diskformat.AppendSlotSet(buffer, present)
	known := boots.GetBoots()
	for index := range present.All() {
		holder := marker.Holders[index]
		if code := boots.findCachedCode(known, holder.Boot); code != 0 && holder.Slot == index {
			buffer = codec.AppendUvarint(buffer, uint64(code)<<1)
			continue
		}
		buffer = boots.appendBoot(buffer, holder.Boot, holder.Slot != index)
		if holder.Slot != index {
			buffer = append(buffer, byte(holder.Slot))
		}
	}
	return buffer
}

// DecodeKeyState returns a state that owns its memory.
func DecodeKeyState(value []byte, boots *BootTable) (protocol.KeyState, Summary, error) {
	var b ViewBuffer
	summary, err := b.Decode(value, boots)
	return b.State, summary, err
}

// Decode overwrites state, which then refers to m and not to value. It reuses the capacity of the fragments.
func (m *StateMemory) Decode(state *protocol.KeyState, value []byte, table *BootTable) (Summary, error) {
	reader, boots := diskformat.NewReader(value), table.GetBoots()
	id := &state.State.ID
	partition, sequence := protocol.PartitionID(reader.ReadUvarint32()), Sequence(reader.ReadUvarint())
	flags := reader.ReadUint8()
	state.Complete, state.Abstention, state.State.Marker = flags&stateIsComplete != 0, reader.ReadReplicaState(), nil
	reader.ReadStateIDInto(id)
	state.Confirmed = reader.ReadConfirmed(id)
	state.JoinEpoch = 0
	if flags&stateHasJoinEpoch != 0 {
		state.JoinEpoch = protocol.Epoch(reader.ReadUvarint32())
	}
	if flags&stateHasMarker != 0 {
		m.marker = protocol.Marker{}
		m.marker.Deleted, state.State.Marker = flags&stateIsDeleted != 0, &m.marker
		if flags&stateHasAncestors != 0 {
			m.marker.Ancestors = reader.ReadAncestors()
		}
	}
	state.Consensus = nil
	if flags&stateHasConsensus != 0 {
		state.Consensus = reader.ReadConsensus()
	}
	if state.State.IsLive() {
		readLiveMarker(&reader, boots, &m.marker)
	}
	count := reader.ReadCount("fragment_count", math.MaxInt32)
	state.Fragments = slices.Grow(state.Fragments[:0], count)[:count]
	for index := range state.Fragments {
		readFragment(&reader, boots, id.Version, &state.Fragments[index])
	}
	headersEnd := reader.ReadCount("headers_length", diskformat.MaxValueLength)
	tagsEnd := headersEnd + reader.ReadCount("tags_length", diskformat.MaxValueLength)
	textLength := tagsEnd
	if state.State.IsLive() {
		textLength = max(tagsEnd, reader.Len())
	}
	text := reader.ReadRaw(textLength)
	if err := diskio.FinishDecoding(&reader, "key state"); err != nil {
		return Summary{}, err
	}
	m.setText(&state.State, text, headersEnd, tagsEnd)
	return SummarizeState(state, partition, sequence), nil
}

func readLiveMarker(reader *diskformat.Reader, boots []protocol.BootID, marker *protocol.Marker) {
	reader.ReadLayout(marker)
	for index := range reader.ReadSlotSet().All() {
		boot, isHandedOff := readBoot(reader, boots)
		marker.Holders[index] = (protocol.Holder{Slot: index, Boot: boot})
		if isHandedOff {
			marker.Holders[index].Slot = reader.ReadSlot()
		}
	}
}

func readFragment(reader *diskformat.Reader, boots []protocol.BootID, version protocol.Version, fragment *protocol.Fragment) {
	boot, isOtherVersion := readBoot(reader, boots)
	if isOtherVersion {
		version = protocol.Version{ID: reader.ReadVersionID(), Timestamp: reader.ReadDataTimestamp()}
	}
	index := reader.ReadUint8()
	fragment.Index, fragment.HasCopy = protocol.Slot(index&^(copyIndexFlag|rankIndexFlag|reservedIndexFlag)), index&copyIndexFlag != 0
	if fragment.Index >= protocol.SlotCount {
		reader.Fail("fragment_index=%d is not a slot", fragment.Index)
	}
	if index&rankIndexFlag != 0 {
		version.Rank = reader.ReadUint64()
	}
	fragment.Reserved = protocol.DataTimestamp{}
	if index&reservedIndexFlag != 0 {
		fragment.Reserved = reader.ReadDataTimestamp()
	}
	fragment.Version, fragment.Timestamp, fragment.Rank = version.ID, version.Timestamp, version.Rank
	uptime := reader.ReadUvarint()
	fragment.Landed, fragment.IsDamaged = protocol.Instant{Boot: boot, Uptime: time.Duration(uptime &^ damagedUptimeFlag)}, uptime&damagedUptimeFlag != 0
	fragment.Size, fragment.Location = reader.ReadSize(), logrecord.ReadLocation(reader)
}
