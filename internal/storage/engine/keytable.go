package engine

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
	tableEntryBytes = int(unsafe.Sizeof(tableEntry{}))
	// A table is resized to resizedLoadPercent when its load leaves the range of the other two.
	minLoadPercent, resizedLoadPercent, maxLoadPercent = 50, 84, 93
	// A table of largeTableKeyCount keys or more is denser: its server has much memory in tables, and few requests per key.
	largeTableKeyCount                           = 1 << 16
	largeResizedLoadPercent, largeMaxLoadPercent = 88, 94
	// overflowSlotCount vacant slots follow the last entry after a resize.
	overflowSlotCount = 16
	// slotsPerSummary slots share one element of keyTable.summaries.
	slotsPerSummary = 32
)

// keyTable holds an entry for every checkpointed key of one partition. It uses linear probing, with
// the entries in fingerprint order, so that a miss ends as early as a hit and a resize is sequential.
type keyTable struct {
	// mutex guards the next four fields.
	mutex sync.RWMutex
	// slots always ends with a vacant slot. Only the first homeCount can be the home of a fingerprint.
	slots            []tableEntry
	homeCount, count int
	// summaries bounds the sequences and the flags of each run of slots from above, in the layout of
	// tableEntry.packed, so that a scan skips most runs. A scan makes a bound exact, under the read lock.
	summaries []atomic.Uint64
	// address and prefetchHomeCount repeat the fields above for prefetchEntry, which tolerates any mixture.
	address           atomic.Uintptr
	prefetchHomeCount atomic.Int64

	// partitions lists those that have had a key here. It is guarded by stateIndex.publishMutex.
	partitions []protocol.PartitionID
	// replayStart is the position in the state log up to which a snapshot has filled the table.
	replayStart int64
}

func getHome(fingerprint uint32, homeCount int) int {
	return int(uint64(fingerprint) * uint64(homeCount) >> 32)
}

// setSlots frees the previous slots. It requires t.mutex, as do the functions below up to putEntry.
func (t *keyTable) setSlots(slots []tableEntry, homeCount int) {
	freeSlots(t.slots)
	t.slots, t.homeCount, t.summaries = slots, homeCount, make([]atomic.Uint64, (len(slots)+slotsPerSummary-1)/slotsPerSummary)
	for index := range t.summaries {
		t.summaries[index].Store(math.MaxUint64)
	}
	t.address.Store(uintptr(unsafe.Pointer(unsafe.SliceData(slots))))
	t.prefetchHomeCount.Store(int64(homeCount))
}

func mergeSummaries(a, b uint64) uint64 {
	const sequenceMask = 1<<sequenceBits - 1
	return max(a&sequenceMask, b&sequenceMask) | (a|b)&^sequenceMask
}

func (t *keyTable) setSlot(index int, e *tableEntry) {
	t.slots[index] = *e
	summary := &t.summaries[index/slotsPerSummary]
	summary.Store(mergeSummaries(summary.Load(), e.packed))
}

func (t *keyTable) getLoadPercents() (resized, maximum int) {
	if t.count >= largeTableKeyCount {
		return largeResizedLoadPercent, largeMaxLoadPercent
	}
	return resizedLoadPercent, maxLoadPercent
}

func (t *keyTable) resize() {
	loadPercent, _ := t.getLoadPercents()
	homeCount, next := (t.count+overflowSlotCount)*100/loadPercent, 0
	for index := range t.slots {
		if fingerprint := t.slots[index].fingerprint; fingerprint != 0 {
			next = max(next, getHome(fingerprint, homeCount)) + 1
		}
	}
	slots := allocateSlots(max(next, homeCount) + overflowSlotCount)
	next = 0
	for index := range t.slots {
		if e := &t.slots[index]; e.fingerprint != 0 {
			next = max(next, getHome(e.fingerprint, homeCount)) + 1
			slots[next-1] = *e
		}
	}
	t.setSlots(slots, homeCount)
}

// findRange returns the slots that have fingerprint. A new entry belongs at end.
func (t *keyTable) findRange(fingerprint uint32) (start, end int) {
	if len(t.slots) == 0 {
		return 0, 0
	}
	start = getHome(fingerprint, t.homeCount)
	// The subtraction makes a vacant slot compare as the highest.
	for t.slots[start].fingerprint-1 < fingerprint-1 {
		start++
	}
	for end = start; t.slots[end].fingerprint == fingerprint; {
		end++
	}
	return start, end
}

// findSequence returns the index of an entry, or -1.
func (t *keyTable) findSequence(fingerprint uint32, sequence Sequence) int {
	for index, end := t.findRange(fingerprint); index < end; index++ {
		if t.slots[index].getSequence() == sequence {
			return index
		}
	}
	return -1
}

func (t *keyTable) insert(e *tableEntry) {
	if _, maxPercent := t.getLoadPercents(); t.count*100 >= t.homeCount*maxPercent || t.slots[len(t.slots)-2].fingerprint != 0 {
		t.resize()
	}
	_, index := t.findRange(e.fingerprint)
	vacant := index
	for t.slots[vacant].fingerprint != 0 {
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
func (t *keyTable) putEntry(e *tableEntry, replaced Sequence) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index := t.findSequence(e.fingerprint, replaced); index >= 0 {
		t.setSlot(index, e)
	} else {
		t.insert(e)
	}
}

// relocateEntry is putEntry for the copy of a state record. The fragment may have moved since the copy.
func (t *keyTable) relocateEntry(e *tableEntry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	slot := &t.slots[t.findSequence(e.fingerprint, e.getSequence())]
	slot.positionLow, slot.packed = e.positionLow, e.packed
}

func (t *keyTable) removeEntry(fingerprint uint32, sequence Sequence) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := t.findSequence(fingerprint, sequence)
	if index < 0 {
		return
	}
	for ; t.slots[index+1].fingerprint != 0 && getHome(t.slots[index+1].fingerprint, t.homeCount) <= index; index++ {
		t.setSlot(index, &t.slots[index+1])
	}
	t.slots[index] = tableEntry{}
	if t.count--; (t.count+overflowSlotCount)*100 < t.homeCount*minLoadPercent {
		t.resize()
	}
}

// moveFragment reports whether an entry had its fragment at source.
func (t *keyTable) moveFragment(fingerprint uint32, source, destination fragmentAddress) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, end := t.findRange(fingerprint); index < end; index++ {
		if t.slots[index].fragment == source {
			t.slots[index].fragment = destination
			return true
		}
	}
	return false
}

// appendCandidates appends the entries that have fingerprint.
func (t *keyTable) appendCandidates(candidates []tableEntry, fingerprint uint32) []tableEntry {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	start, end := t.findRange(fingerprint)
	return append(candidates, t.slots[start:end]...)
}

// findOldest returns the limit entries with the lowest sequences above start that match filter, and
// are not isSettledWith(omitted).
func (t *keyTable) findOldest(filter Filter, omitted protocol.SlotSet, start Sequence, limit int) (oldest []tableEntry) {
	truncate := func() {
		slices.SortFunc(oldest, func(a, b tableEntry) int { return cmp.Compare(a.getSequence(), b.getSequence()) })
		oldest = oldest[:min(limit, len(oldest))]
	}
	// One unsigned comparison tests both bounds, so the branch is nearly always predicted.
	flags, width := filterFlags[filter], Sequence(1<<sequenceBits)
	t.mutex.RLock()
	for run := range t.summaries {
		if bound := (tableEntry{packed: t.summaries[run].Load()}); bound.packed&flags != flags || bound.getSequence() <= start {
			continue
		}
		exact := uint64(0)
		for index := run * slotsPerSummary; index < min((run+1)*slotsPerSummary, len(t.slots)); index++ {
			e := &t.slots[index]
			if exact = mergeSummaries(exact, e.packed); e.packed&flags != flags || e.getSequence()-start-1 >= width || e.isSettledWith(omitted) {
				continue
			}
			if oldest = append(oldest, *e); len(oldest) == 2*limit {
				truncate()
				width = oldest[limit-1].getSequence() - start
			}
		}
		if t.summaries[run].Load() != exact {
			t.summaries[run].Store(exact)
		}
	}
	t.mutex.RUnlock()
	truncate()
	return oldest
}

// prefetchHeader loads what prefetchEntry and a lookup read first.
func (t *keyTable) prefetchHeader() {
	prefetch.OwnRange(uintptr(unsafe.Pointer(t)), unsafe.Offsetof(t.partitions))
}

func (t *keyTable) prefetchEntry(fingerprint uint32) {
	const typicalProbeCount = 10
	home := getHome(fingerprint, int(t.prefetchHomeCount.Load()))
	prefetch.LoadRange(t.address.Load()+uintptr(home*tableEntryBytes), uintptr(typicalProbeCount*tableEntryBytes))
}
