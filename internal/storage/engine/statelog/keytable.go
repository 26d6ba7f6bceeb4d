package statelog

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"ecstore/internal/base/prefetch"
	"ecstore/internal/protocol"
)

const (
	tableEntryBytes = int(unsafe.Sizeof(TableEntry{}))
	// A table is resized to resizedLoadPercent when its load leaves the range of the other two.
	minLoadPercent, resizedLoadPercent, maxLoadPercent = 50, 84, 93
	// A table of largeTableKeyCount keys or more is denser: its server has much memory in tables, and few requests per key.
	largeTableKeyCount                           = 1 << 16
	largeResizedLoadPercent, largeMaxLoadPercent = 88, 94
	// overflowSlotCount vacant slots follow the last entry after a resize.
	overflowSlotCount = 16
	// slotsPerSummary slots share one element of KeyTable.summaries.
	slotsPerSummary = 32
)

// KeyTable holds an entry for every stored key of one partition. It uses linear probing, with
// the entries in fingerprint order, so that a miss ends as early as a hit and a resize is sequential.
type KeyTable struct {
	// A change of the table requires both Index.mutex and mutex, so either permits reading. A lookup uses the former. A scan or
	// a snapshot uses the latter, because it takes long.
	mutex sync.RWMutex
	// slots always ends with a vacant slot. Only the first homeCount can be the home of a fingerprint.
	slots            []TableEntry
	homeCount, count int
	// summaries bounds the sequences and the flags of each run of slots from above, in the layout of
	// TableEntry.Packed, so that a scan skips most runs. A scan makes a bound exact, under the read lock.
	summaries []atomic.Uint64
	// address and prefetchHomeCount repeat the fields above for prefetchEntry, which tolerates any mixture.
	address           atomic.Uintptr
	prefetchHomeCount atomic.Int64

	// partitions lists those that have had a key here.
	partitions []protocol.PartitionID
	// replayStart is the position in the state log up to which a snapshot has filled the table.
	replayStart int64
}

func getHome(fingerprint uint32, homeCount int) int {
	return int(uint64(fingerprint) * uint64(homeCount) >> 32)
}

// setSlots frees the previous slots. Like the functions below, it leaves the locking to its caller.
func (t *KeyTable) setSlots(slots []TableEntry, homeCount int) {
	freeSlots(t.slots)
	t.slots, t.homeCount, t.summaries = slots, homeCount, make([]atomic.Uint64, (len(slots)+slotsPerSummary-1)/slotsPerSummary)
	for index := range t.summaries {
		t.summaries[index].Store(math.MaxUint64)
	}
	t.address.Store(uintptr(unsafe.Pointer(unsafe.SliceData(slots))))
	t.prefetchHomeCount.Store(int64(homeCount))
}

func mergeSummaries(a, b uint64) uint64 {
	const sequenceMask = 1<<SequenceBits - 1
	return max(a&sequenceMask, b&sequenceMask) | (a|b)&^sequenceMask
}

func (t *KeyTable) setSlot(index int, e *TableEntry) {
	t.slots[index] = *e
	summary := &t.summaries[index/slotsPerSummary]
	summary.Store(mergeSummaries(summary.Load(), e.Packed))
}

func (t *KeyTable) getLoadPercents() (resized, maximum int) {
	if t.count >= largeTableKeyCount {
		return largeResizedLoadPercent, largeMaxLoadPercent
	}
	return resizedLoadPercent, maxLoadPercent
}

func (t *KeyTable) resize() {
	loadPercent, _ := t.getLoadPercents()
	homeCount, next := (t.count+overflowSlotCount)*100/loadPercent, 0
	for index := range t.slots {
		if fingerprint := t.slots[index].Fingerprint; fingerprint != 0 {
			next = max(next, getHome(fingerprint, homeCount)) + 1
		}
	}
	slots := allocateSlots(max(next, homeCount) + overflowSlotCount)
	next = 0
	for index := range t.slots {
		if e := &t.slots[index]; e.Fingerprint != 0 {
			next = max(next, getHome(e.Fingerprint, homeCount)) + 1
			slots[next-1] = *e
		}
	}
	t.setSlots(slots, homeCount)
}

// findRange returns the slots that have fingerprint. A new entry belongs at end.
func (t *KeyTable) findRange(fingerprint uint32) (start, end int) {
	if len(t.slots) == 0 {
		return 0, 0
	}
	start = getHome(fingerprint, t.homeCount)
	// The subtraction makes a vacant slot compare as the highest.
	for t.slots[start].Fingerprint-1 < fingerprint-1 {
		start++
	}
	for end = start; t.slots[end].Fingerprint == fingerprint; {
		end++
	}
	return start, end
}

// findSequence returns the index of an entry, or -1.
func (t *KeyTable) findSequence(fingerprint uint32, sequence Sequence) int {
	for index, end := t.findRange(fingerprint); index < end; index++ {
		if t.slots[index].GetSequence() == sequence {
			return index
		}
	}
	return -1
}

func (t *KeyTable) insert(e *TableEntry) {
	if _, maxPercent := t.getLoadPercents(); t.count*100 >= t.homeCount*maxPercent || t.slots[len(t.slots)-2].Fingerprint != 0 {
		t.resize()
	}
	_, index := t.findRange(e.Fingerprint)
	vacant := index
	for t.slots[vacant].Fingerprint != 0 {
		vacant++
	}
	copy(t.slots[index+1:], t.slots[index:vacant])
	t.setSlot(index, e)
	// The first slot of each later run has received an entry of the previous run.
	for first := vacant / slotsPerSummary * slotsPerSummary; first > index; first -= slotsPerSummary {
		t.setSlot(first, &t.slots[first])
	}
	t.count++
}

// putEntry overwrites the entry with the sequence replaced, or adds e if there is none.
func (t *KeyTable) putEntry(e *TableEntry, replaced Sequence) {
	t.putEntryAt(t.findSequence(e.Fingerprint, replaced), e)
}

// putEntryAt takes a result of findSequence.
func (t *KeyTable) putEntryAt(index int, e *TableEntry) {
	if index >= 0 {
		t.setSlot(index, e)
	} else {
		t.insert(e)
	}
}

func (t *KeyTable) removeEntry(fingerprint uint32, sequence Sequence) {
	index := t.findSequence(fingerprint, sequence)
	if index < 0 {
		return
	}
	for ; t.slots[index+1].Fingerprint != 0 && getHome(t.slots[index+1].Fingerprint, t.homeCount) <= index; index++ {
		t.setSlot(index, &t.slots[index+1])
	}
	t.slots[index] = TableEntry{}
	t.count--
	if (t.count+overflowSlotCount)*100 < t.homeCount*minLoadPercent {
		t.resize()
	}
}

// moveFragment reports whether an entry had its fragment at source.
func (t *KeyTable) moveFragment(fingerprint uint32, source, destination FragmentAddress) bool {
	for index, end := t.findRange(fingerprint); index < end; index++ {
		if t.slots[index].Fragment == source {
			t.slots[index].Fragment = destination
			return true
		}
	}
	return false
}

// waitForReaders returns once the scans and snapshots that are reading t have ended. It requires neither mutex.
func (t *KeyTable) waitForReaders() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
}

// findOldest returns the limit entries with the lowest sequences above start that match filter, and
// are not isSettledWith(omitted).
func (t *KeyTable) findOldest(filter Filter, omitted protocol.SlotSet, start Sequence, limit int) (oldest []TableEntry) {
	truncate := func() {
		slices.SortFunc(oldest, func(a, b TableEntry) int { return cmp.Compare(a.GetSequence(), b.GetSequence()) })
		oldest = oldest[:min(limit, len(oldest))]
	}
	// One unsigned comparison tests both bounds, so the branch is nearly always predicted.
	flags, width := filterFlags[filter], Sequence(1<<SequenceBits)
	for run := range t.summaries {
		if bound := (TableEntry{Packed: t.summaries[run].Load()}); bound.Packed&flags != flags || bound.GetSequence() <= start {
			continue
		}
		exact := uint64(0)
		for index := run * slotsPerSummary; index < min((run+1)*slotsPerSummary, len(t.slots)); index++ {
			e := &t.slots[index]
			exact = mergeSummaries(exact, e.Packed)
			if e.Packed&flags != flags || e.GetSequence()-start-1 >= width || e.isSettledWith(omitted) {
				continue
			}
			oldest = append(oldest, *e)
			if len(oldest) == 2*limit {
				truncate()
				width = oldest[limit-1].GetSequence() - start
			}
		}
		if t.summaries[run].Load() != exact {
			t.summaries[run].Store(exact)
		}
	}
	truncate()
	return oldest
}

// PrefetchHeader loads what prefetchEntry and a lookup read first.
func (t *KeyTable) PrefetchHeader() {
	prefetch.LoadRange(uintptr(unsafe.Pointer(t)), unsafe.Offsetof(t.partitions))
}

func (t *KeyTable) prefetchEntry(fingerprint uint32) {
	const typicalProbeCount = 10
	home := getHome(fingerprint, int(t.prefetchHomeCount.Load()))
	prefetch.LoadRange(t.address.Load()+uintptr(home*tableEntryBytes), uintptr(typicalProbeCount*tableEntryBytes))
}

// TableBytesPerKey bounds the memory of a growing key table.
const TableBytesPerKey = tableEntryBytes * 100 / resizedLoadPercent
