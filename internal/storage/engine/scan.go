package engine

import (
	"cmp"
	"fmt"
	"slices"

	"ecstore/internal/protocol"
)

// Sequence numbers the applied changes of one store, from 1.
type Sequence uint64

// Position is a point in the change history of a store that stays meaningful across restarts. The
// zero Position is before every change.
type Position struct {
	Boot     protocol.BootID
	Sequence Sequence
}

// Item is one key of a scan. The caller owns it.
type Item struct {
	Key       string
	Partition protocol.PartitionID
	// Sequence is that of the latest change in State.
	Sequence Sequence
	State    protocol.KeyState
}

// Filter selects the keys of ScanPartition.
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
	filterCount
	// The index has a key count for each filter below countedFilterCount.
	countedFilterCount = FilterConsensus
)

// Page is one result of ScanPartition.
type Page struct {
	// Records belongs to the caller.
	Records []protocol.Record
	// Next continues the scan. Without HasMore it is the position of the store when the call began.
	Next    Position
	HasMore bool
}

// GetPosition returns the position after the latest applied change.
func (s *Store) GetPosition() Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Position{s.options.Boot, s.sequence}
}

// ResolvePosition returns a sequence of this boot such that every state which this store holds with
// a sequence up to it was already there at position. A position of an earlier boot is limited to the
// last checkpoint of that boot on this disk: a restart renumbers the changes after it.
func (s *Store) ResolvePosition(position Position) Sequence {
	if position.Boot == s.options.Boot {
		return position.Sequence
	}
	for _, end := range s.earlierBoots {
		if end.Boot == position.Boot {
			return min(position.Sequence, end.Sequence)
		}
	}
	return 0
}

// minFeedLength changes are taken from a pass over a table, because the oldest may all be stale.
const minFeedLength = 64

// change is one entry of a change feed.
type change struct {
	sequence Sequence
	// key is set if the change is cached, and otherwise it is in the state record of stored.
	key    string
	stored tableEntry
}

// feedSnapshot is the start of the feed of one partition and filter at the sequence end.
type feedSnapshot struct {
	end Sequence
	// changes is in ascending order. isTruncated says that there are more.
	changes     []change
	isTruncated bool
	// logStart is that of the state log at the snapshot.
	logStart int64
}

// ScanPartition returns up to limit keys of partition that match filter and whose latest change is
// after the position, oldest change first. A key that changes during a scan may appear twice, but
// is never missed. A position of an earlier boot may repeat keys; one of an unknown boot counts as zero.
func (s *Store) ScanPartition(partition protocol.PartitionID, filter Filter, after Position, limit int) (Page, error) {
	return s.ScanUnsettled(partition, filter, 0, after, limit)
}

// ScanUnsettled is ScanPartition that may leave out, unread, the keys without a Consensus whose state IsSettled
// with a fragment among omitted.
func (s *Store) ScanUnsettled(partition protocol.PartitionID, filter Filter, omitted protocol.SlotSet, after Position, limit int) (Page, error) {
	if filter >= filterCount || limit <= 0 {
		return Page{}, fmt.Errorf("%w: filter=%d, limit=%d", ErrInvalid, filter, limit)
	}
	start := s.ResolvePosition(after)
	feed := s.snapshotFeed(partition, filter, omitted, start, max(limit, minFeedLength))
	page := Page{Next: Position{s.options.Boot, start}, HasMore: true}
	var memory []byte
	for index := range feed.changes {
		next := &feed.changes[index]
		if len(page.Records) == limit {
			return page, nil
		}
		var r stateRecord
		readItem := func() (Item, keySummary, error) { return s.readItem(next.key) }
		if next.stored.fingerprint != 0 {
			if err := s.states.log.readRecord(&r, &next.stored, &memory, true); err != nil && s.states.getCommitted().start != feed.logStart {
				return page, nil // Compaction may have moved the record, and the next page finds it.
			} else if err != nil {
				return Page{}, fmt.Errorf("scan partition=%d: %w", partition, s.handleStateError(err))
			}
			readItem = func() (Item, keySummary, error) { return s.decodeItem(&r, &next.stored) }
		}
		item, summary, err := readItem()
		if err != nil {
			return Page{}, fmt.Errorf("scan partition=%d: %w", partition, err)
		}
		// A table entry is stale if the key has a later change within the snapshot.
		isStale := summary.sequence != next.sequence && summary.sequence <= feed.end
		if summary.matches[filter] && summary.partition == partition && !isStale {
			page.Records = slices.Grow(page.Records, min(len(feed.changes)-index, limit-len(page.Records)))
			page.Records = append(page.Records, protocol.Record{Key: item.Key, Sequence: uint64(item.Sequence), KeyState: item.State})
		}
		page.Next.Sequence = next.sequence
	}
	if s.states.isClosed.Load() {
		return Page{}, ErrClosed
	}
	if !feed.isTruncated {
		page.Next.Sequence, page.HasMore = feed.end, false
	}
	return page, nil
}

// IsLatestChange reports, without I/O, whether key has not changed since its change with sequence.
func (s *Store) IsLatestChange(key string, sequence Sequence) bool {
	shard, hash := s.findShard(key)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if e := shard.table.find(hash, key); e != nil {
		return e.summary.sequence == sequence
	}
	var storage [2]tableEntry
	return slices.ContainsFunc(s.states.appendCandidates(storage[:0], hash, key), func(e tableEntry) bool { return e.getSequence() == sequence })
}

func (s *Store) snapshotFeed(partition protocol.PartitionID, filter Filter, omitted protocol.SlotSet, start Sequence, limit int) (feed feedSnapshot) {
	// An entry leaves the list of changes only after the table has its state.
	s.states.publishMutex.RLock()
	s.mutex.Lock()
	feed.end, feed.logStart = s.sequence, s.states.committed.start
	needsTables, isCounted := false, filter < countedFilterCount
	if p := s.partitions[partition]; p != nil && (!isCounted || p.keyCounts[filter] != 0) && p.lastSequence > start {
		matchCount := int64(0)
		for _, recent := range p.changes {
			if !recent.matches[filter] {
				continue
			}
			if matchCount++; recent.sequence <= start {
				continue
			}
			if k := &recent.entry.state; omitted == 0 || !k.IsSettled() || k.Consensus != nil || !omitted.Contains(k.Fragments[0].Index) {
				feed.changes = append(feed.changes, change{sequence: recent.sequence, key: recent.entry.key})
			}
		}
		// A backlog usually has only writes in flight, which are all cached.
		needsTables = !isCounted || matchCount != p.keyCounts[filter]
	}
	s.mutex.Unlock()
	if needsTables {
		for _, table := range s.states.partitionTables[partition] {
			for _, stored := range table.findOldest(filter, omitted, start, limit+1) {
				feed.changes = append(feed.changes, change{sequence: stored.getSequence(), stored: stored})
			}
		}
	}
	s.states.publishMutex.RUnlock()
	slices.SortFunc(feed.changes, func(a, b change) int { return cmp.Compare(a.sequence, b.sequence) })
	feed.changes = slices.CompactFunc(feed.changes, func(a, b change) bool { return a.sequence == b.sequence })
	if feed.isTruncated = len(feed.changes) > limit; feed.isTruncated {
		feed.changes = feed.changes[:limit]
	}
	return feed
}
