package engine

import (
	"bytes"
	"iter"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/statelog"
)

// unstoredChange repeats a part of the summary of entry, so that a scan reads few entries.
type unstoredChange struct {
	entry     *entry
	sequence  Sequence
	partition protocol.PartitionID
	matches   [statelog.FilterCount]bool
}

// changeList holds, in no order, the entries whose state the state log lacks. All partitions share it, so that
// consecutive changes write consecutive memory. It is guarded by Store.mutex.
type changeList struct {
	elements []unstoredChange
	// partitionBytes has the lowest byte of the partition of each element, which a scan searches with vector instructions.
	partitionBytes []byte
}

// putEntry adds e or updates its element, and reports whether it is new.
func (l *changeList) putEntry(e *entry) (isAdded bool) {
	isAdded = !e.isDirty()
	if isAdded {
		l.elements, l.partitionBytes = append(l.elements, unstoredChange{entry: e}), append(l.partitionBytes, 0)
		e.changeIndex = int32(len(l.elements))
	}
	element := &l.elements[e.changeIndex-1]
	element.sequence, element.partition, element.matches = e.summary.Sequence, e.summary.Partition, e.summary.Matches
	l.partitionBytes[e.changeIndex-1] = byte(e.summary.Partition)
	return isAdded
}

// removeEntry moves the last element to the index of e.
func (l *changeList) removeEntry(e *entry) {
	index, last := e.changeIndex-1, len(l.elements)-1
	l.elements[last].entry.changeIndex = e.changeIndex
	l.elements[index], l.partitionBytes[index] = l.elements[last], l.partitionBytes[last]
	l.elements[last].entry, e.changeIndex = nil, 0
	l.elements, l.partitionBytes = l.elements[:last], l.partitionBytes[:last]
}

func (l *changeList) listPartition(partition protocol.PartitionID) iter.Seq[*unstoredChange] {
	return func(yield func(*unstoredChange) bool) {
		for index := 0; ; index++ {
			distance := bytes.IndexByte(l.partitionBytes[index:], byte(partition))
			if distance < 0 {
				return
			}
			index += distance
			if element := &l.elements[index]; element.partition == partition && !yield(element) {
				return
			}
		}
	}
}
