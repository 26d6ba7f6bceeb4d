package statelog

import "ecstore/internal/protocol"

// Sequence numbers the applied changes of one store, from 1.
type Sequence uint64

// Filter selects the keys of engine.Store.ScanPartition.
type Filter uint8

// The values are part of the format.
const (
	// FilterAll selects every key: the change feed.
	FilterAll Filter = iota
	// FilterNeedsRepair selects the keys with KeyState.NeedsRepair.
	FilterNeedsRepair
	// FilterReclaimable selects the keys with KeyState.IsReclaimable.
	FilterReclaimable
	// FilterConsensus selects the keys with a KeyState.Consensus.
	FilterConsensus
	FilterCount
	// The index has a key count for each filter below CountedFilterCount.
	CountedFilterCount = FilterConsensus
)

// Summary is what the scans and the counters need to know about a state.
type Summary struct {
	Sequence  Sequence
	Partition protocol.PartitionID
	// Matches is indexed by Filter, and all false for an absent key.
	Matches    [FilterCount]bool
	IsListable bool
}

func (k *Summary) Exists() bool { return k.Matches[FilterAll] }

func (k *Summary) GetFilterFlags() (flags uint64) {
	for filter, isMatch := range k.Matches {
		if isMatch {
			flags |= filterFlags[filter]
		}
	}
	return flags
}

func SummarizeState(state *protocol.KeyState, partition protocol.PartitionID, sequence Sequence) Summary {
	return Summary{
		Sequence:   sequence,
		Partition:  partition,
		Matches:    [FilterCount]bool{!state.IsEmpty(), state.NeedsRepair(), state.IsReclaimable(), state.Consensus != nil},
		IsListable: state.IsListed(),
	}
}

// StoredState describes the record of a key in the state log. It is zero for an absent key.
type StoredState struct {
	Summary   Summary
	LiveBytes int32
}
