package engine

import (
	"math/bits"
	"slices"

	"ecstore/internal/protocol"
)

// fragmentAddress is the short form of the location of a key's only fragment. The zero value says
// that no fragment of the key is a single record.
type fragmentAddress struct{ counter, offset uint32 }

// severalFragments says that only the key state has the locations. No segment has the counter 0.
var severalFragments = fragmentAddress{offset: 1}

func getAddress(location protocol.Location) fragmentAddress {
	return fragmentAddress{getCounter(location.Segment), location.Offset}
}

func getFragmentAddress(state *protocol.KeyState) fragmentAddress {
	switch {
	case !slices.ContainsFunc(state.Fragments, func(f protocol.Fragment) bool { return !isBlobLocation(f.Location) }):
		return fragmentAddress{}
	case len(state.Fragments) == 1:
		return getAddress(state.Fragments[0].Location)
	}
	return severalFragments
}

// The fields of tableEntry.packed, from its lowest bit.
const (
	sequenceBits  = 47
	consensusFlag = 1 << 47
	// positionShift locates the upper 6 bits of the position.
	positionShift = 48
	// sizeShift locates 4 bits: the record has at most minReadBytes << size bytes, unless size is maxSizeClass.
	sizeShift = 54
	// heldShift locates 4 bits: the fragment index plus 1 if the state IsSettled, and otherwise 0.
	heldShift       = 58
	needsRepairFlag = 1 << 62
	reclaimableFlag = 1 << 63

	minReadBytes = 256
	// maxStateLogBytes is the modulus of the position in an entry.
	maxStateLogBytes = stateAlignment << (32 + sizeShift - positionShift)
	maxSizeClass     = 15
)

// tableEntry describes the latest state record of one key. It has no key, so two keys with the same
// fingerprint are told apart by their records, and an entry is identified by its sequence.
type tableEntry struct {
	// fingerprint is 0 in a vacant slot.
	fingerprint uint32
	// positionLow holds the lower bits of the record's position, in units of stateAlignment.
	positionLow uint32
	// fragment overrides the location in the state record, so that compaction need not rewrite that.
	fragment fragmentAddress
	digest   uint64
	packed   uint64
}

func getFingerprint(hash uint64) uint32 { return max(uint32(hash>>32), 1) }

// newTableEntry returns an entry that still needs setRecord.
func (x *stateIndex) newTableEntry(hash uint64, key string, state *protocol.KeyState, summary *keySummary) tableEntry {
	e := tableEntry{fingerprint: getFingerprint(hash), fragment: getFragmentAddress(state), packed: uint64(summary.sequence)}
	if state.IsSettled() {
		e.digest, e.packed = x.digestKey.ComputeDigest(key, &state.State.ID), e.packed|uint64(state.Fragments[0].Index+1)<<heldShift
	}
	e.packed |= summary.getFilterFlags()
	return e
}

func (k *keySummary) getFilterFlags() (flags uint64) {
	for filter, isMatch := range k.matches {
		if isMatch {
			flags |= filterFlags[filter]
		}
	}
	return flags
}

// isSettledWith reports whether the state IsSettled with a fragment among indexes, and has no Consensus.
func (e *tableEntry) isSettledWith(indexes protocol.SlotSet) bool {
	index, isSettled := e.getHeldIndex()
	return isSettled && indexes.Contains(index) && e.packed&consensusFlag == 0
}

func (e *tableEntry) setRecord(position int64, length int) {
	const mask = 1<<heldShift - 1<<positionShift
	units := uint64(position) % maxStateLogBytes / stateAlignment
	e.positionLow = uint32(units)
	e.packed = e.packed&^mask | units>>32<<positionShift | uint64(min(bits.Len(uint(length-1)/minReadBytes), maxSizeClass))<<sizeShift
}

// getPosition takes a position that is at most maxStateLogBytes before the result.
func (e *tableEntry) getPosition(base int64) int64 {
	units := (e.packed%(1<<sizeShift))>>positionShift<<32 | uint64(e.positionLow)
	return base + int64((units*stateAlignment-uint64(base))%maxStateLogBytes)
}

func (e *tableEntry) getReadBytes() int { return minReadBytes << (e.packed >> sizeShift & 15) }

func (e *tableEntry) getSequence() Sequence { return Sequence(e.packed % (1 << sequenceBits)) }

func (e *tableEntry) getHeldIndex() (_ protocol.Slot, isSettled bool) {
	held := protocol.Slot(e.packed >> heldShift & 15)
	// In a snapshot of an earlier release, the size of a record above 8 MiB has overflowed into held.
	return held - 1, held != 0 && e.digest != 0
}

// filterFlags has the bits of tableEntry.packed that each Filter requires.
var filterFlags = [filterCount]uint64{FilterNeedsRepair: needsRepairFlag, FilterReclaimable: reclaimableFlag, FilterConsensus: consensusFlag}
