package engine

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/statelog"
)

// Sequence numbers the applied changes of one store, from 1.
type Sequence = statelog.Sequence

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
type Filter = statelog.Filter

// The values of Filter. Package statelog says which keys each selects.
const (
	FilterAll         = statelog.FilterAll
	FilterNeedsRepair = statelog.FilterNeedsRepair
	FilterReclaimable = statelog.FilterReclaimable
	FilterConsensus   = statelog.FilterConsensus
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
	stored statelog.TableEntry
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
	if filter >= statelog.FilterCount || limit <= 0 {
		return Page{}, fmt.Errorf("%w: filter=%d, limit=%d", ErrInvalid, filter, limit)
	}
	start := s.ResolvePosition(after)
	feed := s.snapshotFeed(partition, filter, omitted, start, max(limit, minFeedLength))
	page := Page{Next: Position{s.options.Boot, start}, HasMore: true}
	startTime := time.Now()
	for index := range feed.changes {
		next := &feed.changes[index]
		if len(page.Records) == limit || len(page.Records) > 0 && time.Since(startTime) >= protocol.MaxPageTime {
			return page, nil
		}
		var item Item
		var summary statelog.Summary
		var recordErr, err error
		if next.stored.Fingerprint == 0 {
			item, summary, err = s.readItem(next.key)
		} else {
			item, summary, recordErr, err = s.readStoredItem(&next.stored)
		}
		if recordErr != nil && s.states.GetCommitted().Start != feed.logStart {
			return page, nil // Compaction may have moved the record, and the next page finds it.
		} else if recordErr != nil {
			err = s.handleStateError(recordErr)
		}
		if err != nil {
			return Page{}, fmt.Errorf("scan partition=%d: %w", partition, err)
		}
		// A table entry is stale if the key has a later change within the snapshot.
		isStale := summary.Sequence != next.sequence && summary.Sequence <= feed.end
		if summary.Matches[filter] && summary.Partition == partition && !isStale {
			page.Records = slices.Grow(page.Records, min(len(feed.changes)-index, limit-len(page.Records)))
			page.Records = append(page.Records, protocol.Record{Key: item.Key, Sequence: uint64(item.Sequence), KeyState: item.State})
		}
		page.Next.Sequence = next.sequence
	}
	if s.states.IsClosed.Load() {
		return Page{}, ErrClosed
	}
	if !feed.isTruncated {
		page.Next.Sequence, page.HasMore = feed.end, false
	}
	return page, nil
}

// IsLatestChange reports, without I/O, whether key has not changed since its change with sequence.
func (s *Store) IsLatestChange(key string, sequence Sequence) bool {
	resolved := s.ResolveKey(key)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if e := s.cache.findEntry(&resolved); e != nil {
		return e.summary.Sequence == sequence
	}
	return slices.ContainsFunc(resolved.GetCandidates(), func(e statelog.TableEntry) bool { return e.GetSequence() == sequence })
}

func (s *Store) snapshotFeed(partition protocol.PartitionID, filter Filter, omitted protocol.SlotSet, start Sequence, limit int) (feed feedSnapshot) {
	s.mutex.Lock()
	feed.end, feed.logStart = s.sequence, s.states.Committed.Start
	needsTables, isCounted := false, filter < statelog.CountedFilterCount
	if p := s.partitions[partition]; p != nil && (!isCounted || p.keyCounts[filter] != 0) && p.lastSequence > start {
		matchCount := int64(0)
		for unstored := range s.cache.changes.listPartition(partition) {
			if !unstored.matches[filter] {
				continue
			}
			matchCount++
			e := unstored.entry
			if k := &e.state; unstored.sequence > start && (omitted == 0 || !k.IsSettled() || k.Consensus != nil || !omitted.Contains(k.Fragments[0].Index)) {
				feed.changes = append(feed.changes, change{sequence: e.summary.Sequence, key: strings.Clone(e.key.Name)})
			}
		}
		// A backlog usually has only writes in flight, which are all cached.
		needsTables = !isCounted || matchCount != p.keyCounts[filter]
	}
	if needsTables {
		for _, stored := range s.states.FindOldestAndUnlock(partition, filter, omitted, start, limit+1) {
			feed.changes = append(feed.changes, change{sequence: stored.GetSequence(), stored: stored})
		}
	} else {
		s.mutex.Unlock()
	}
	slices.SortFunc(feed.changes, func(a, b change) int { return cmp.Compare(a.sequence, b.sequence) })
	feed.changes = slices.CompactFunc(feed.changes, func(a, b change) bool { return a.sequence == b.sequence })
	feed.isTruncated = len(feed.changes) > limit
	if feed.isTruncated {
		feed.changes = feed.changes[:limit]
	}
	return feed
}
