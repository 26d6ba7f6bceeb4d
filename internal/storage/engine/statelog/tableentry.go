package statelog

import (
	"math/bits"
	"slices"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/logrecord"
)

// FragmentAddress is the short form of the location of a key's only fragment. The zero value says
// that no fragment of the key is a single record.
type FragmentAddress struct{ Counter, Offset uint32 }

// SeveralFragments says that only the key state has the locations. No segment has the counter 0.
var SeveralFragments = FragmentAddress{Offset: 1}

func GetAddress(location protocol.Location) FragmentAddress {
	return FragmentAddress{logrecord.GetSegmentCounter(location.Segment), location.Offset}
}

func GetFragmentAddress(state *protocol.KeyState) FragmentAddress {
	switch {
	case !slices.ContainsFunc(state.Fragments, func(f protocol.Fragment) bool { return !logrecord.IsBlobLocation(f.Location) }):
		return FragmentAddress{}
	case len(state.Fragments) == 1:
		return GetAddress(state.Fragments[0].Location)
	}
	return SeveralFragments
}

// The fields of TableEntry.Packed, from its lowest bit.
const (
	SequenceBits  = 47
	ConsensusFlag = 1 << 47
	// positionShift locates the upper 6 bits of the position.
	positionShift = 48
	// sizeShift locates 4 bits: the record has at most MinReadBytes << size bytes, unless size is MaxSizeClass.
	sizeShift = 54
	// heldShift locates 4 bits: the fragment index plus 1 if the state IsSettled, and otherwise 0.
	heldShift       = 58
	NeedsRepairFlag = 1 << 62
	reclaimableFlag = 1 << 63

	MinReadBytes = 256
	// maxStateLogBytes is the modulus of the position in an entry.
	maxStateLogBytes = StateAlignment << (32 + sizeShift - positionShift)
	MaxSizeClass     = 15
)

// TableEntry describes the latest state record of one key. It has no key, so two keys with the same
// fingerprint are told apart by their records, and an entry is identified by its sequence.
type TableEntry struct {
	// Fingerprint is 0 in a vacant slot.
	Fingerprint uint32
	// positionLow holds the lower bits of the record's position, in units of StateAlignment.
	positionLow uint32
	// Fragment overrides the location in the state record, so that compaction need not rewrite that.
	Fragment FragmentAddress
	Digest   uint64
	Packed   uint64
}

// newTableEntry returns an entry that still needs setRecord. digest is the result of Index.ComputeDigest.
func newTableEntry(fingerprint uint32, state *protocol.KeyState, summary *Summary, digest uint64) TableEntry {
	e := TableEntry{Fingerprint: fingerprint, Fragment: GetFragmentAddress(state), Packed: uint64(summary.Sequence)}
	if digest != 0 {
		e.Digest, e.Packed = digest, e.Packed|uint64(state.Fragments[0].Index+1)<<heldShift
	}
	e.Packed |= summary.GetFilterFlags()
	return e
}

// isSettledWith reports whether the state IsSettled with a fragment among indexes, and has no Consensus.
func (e *TableEntry) isSettledWith(indexes protocol.SlotSet) bool {
	index, isSettled := e.GetHeldIndex()
	return isSettled && indexes.Contains(index) && e.Packed&ConsensusFlag == 0
}

func (e *TableEntry) setRecord(position int64, length int) {
	const mask = 1<<heldShift - 1<<positionShift
	units := uint64(position) % maxStateLogBytes / StateAlignment
	e.positionLow = uint32(units)
	e.Packed = e.Packed&^mask | units>>32<<positionShift | uint64(min(bits.Len(uint(length-1)/MinReadBytes), MaxSizeClass))<<sizeShift
}

// getPosition takes a position that is at most maxStateLogBytes before the result.
func (e *TableEntry) getPosition(base int64) int64 {
	units := (e.Packed%(1<<sizeShift))>>positionShift<<32 | uint64(e.positionLow)
	return base + int64((units*StateAlignment-uint64(base))%maxStateLogBytes)
}

func (e *TableEntry) getReadBytes() int { return MinReadBytes << (e.Packed >> sizeShift & 15) }

func (e *TableEntry) GetSequence() Sequence { return Sequence(e.Packed % (1 << SequenceBits)) }

func (e *TableEntry) GetHeldIndex() (_ protocol.Slot, isSettled bool) {
	held := protocol.Slot(e.Packed >> heldShift & 15)
	// In a snapshot of an earlier release, the size of a record above 8 MiB has overflowed into held.
	return held - 1, held != 0 && e.Digest != 0
}

// filterFlags has the bits of TableEntry.Packed that each Filter requires.
var filterFlags = [FilterCount]uint64{FilterNeedsRepair: NeedsRepairFlag, FilterReclaimable: reclaimableFlag, FilterConsensus: ConsensusFlag}
