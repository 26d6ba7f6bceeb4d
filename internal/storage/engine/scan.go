package engine

import (
	"cmp"
	"encoding/binary"
	"errors"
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
	filterCount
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

// change is one entry of a change feed.
type change struct {
	sequence Sequence
	key      string
}

// feedSnapshot is the feed of one partition and filter at the sequence end.
type feedSnapshot struct {
	end Sequence
	// recent holds the oldest changes that the index may lack, and isTruncated says that there are more.
	recent      []change
	isTruncated bool
	// indexed is nil if no other key matches.
	indexed *indexIterator
	// expectedCount is a lower bound on the keys of the feed.
	expectedCount int64
}

// ScanPartition returns up to limit keys of partition that match filter and whose latest change is
// after the position, oldest change first. A key that changes during a scan may appear twice, but
// is never missed. A position of an earlier boot may repeat keys; one of an unknown boot counts as zero.
func (s *Store) ScanPartition(partition protocol.PartitionID, filter Filter, after Position, limit int) (Page, error) {
	if filter >= filterCount || limit <= 0 {
		return Page{}, fmt.Errorf("%w: filter=%d, limit=%d", ErrInvalid, filter, limit)
	}
	start := s.ResolvePosition(after)
	feed, err := s.snapshotFeed(partition, filter, start, limit)
	if err != nil {
		return Page{}, err
	}
	if feed.indexed != nil {
		feed.indexed.SeekGE(appendFeedKey(nil, filter, partition, start+1))
	}
	page, err := s.fillPage(&feed, filter, start, limit)
	if feed.indexed != nil {
		err = errors.Join(err, feed.indexed.close())
	}
	if err != nil {
		return Page{}, fmt.Errorf("scan partition=%d: %w", partition, err)
	}
	return page, nil
}

func (s *Store) snapshotFeed(partition protocol.PartitionID, filter Filter, start Sequence, limit int) (feed feedSnapshot, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	feed.end = s.sequence
	p := s.partitions[partition]
	if p == nil || p.keyCounts[filter] == 0 || p.lastSequence <= start {
		return feed, nil
	}
	for _, recent := range p.changes {
		if recent.matches[filter] && recent.sequence > start {
			feed.recent = append(feed.recent, change{recent.sequence, recent.entry.key})
		}
	}
	slices.SortFunc(feed.recent, func(a, b change) int { return cmp.Compare(a.sequence, b.sequence) })
	if feed.expectedCount = int64(len(feed.recent)); start == 0 {
		feed.expectedCount = p.keyCounts[filter]
	}
	hasAllKeys := int64(len(feed.recent)) == p.keyCounts[filter]
	if feed.isTruncated = len(feed.recent) > limit; feed.isTruncated {
		feed.recent = feed.recent[:limit]
	}
	if hasAllKeys {
		return feed, nil // The usual case for a backlog of writes in flight.
	}
	// An entry leaves the list, under s.mutex, only after the index has it.
	feed.indexed, err = s.index.newIterator(appendFeedKey(nil, filter, partition, 0), appendFeedKey(nil, filter, partition, feed.end+1))
	return feed, err
}

// takeChange merges the two sources by sequence.
func (f *feedSnapshot) takeChange() (next change, isFound bool) {
	if len(f.recent) == 0 && f.isTruncated {
		return change{}, false
	}
	if f.indexed != nil && f.indexed.Valid() {
		indexKey := f.indexed.Key()
		sequence := Sequence(binary.BigEndian.Uint64(indexKey[len(indexKey)-8:]))
		if len(f.recent) == 0 || sequence <= f.recent[0].sequence {
			next, isFound = change{sequence, string(f.indexed.Value())}, true
			f.indexed.Next()
		}
	}
	if len(f.recent) != 0 && (!isFound || f.recent[0].sequence == next.sequence) {
		next, isFound, f.recent = f.recent[0], true, f.recent[1:]
	}
	return next, isFound
}

func (s *Store) fillPage(feed *feedSnapshot, filter Filter, start Sequence, limit int) (Page, error) {
	page := Page{Next: Position{s.options.Boot, start}, HasMore: true}
	for {
		next, isFound := feed.takeChange()
		if !isFound && !feed.isTruncated {
			page.Next.Sequence, page.HasMore = feed.end, false
		}
		if !isFound || len(page.Records) == limit {
			return page, nil
		}
		err := s.loadEntry(next.key, false, func(e *entry) {
			// An index entry is stale if the key has a later one within the snapshot.
			isStale := e.summary.sequence != next.sequence && e.summary.sequence <= feed.end
			if !e.summary.matches[filter] || isStale {
				return
			}
			if page.Records == nil {
				page.Records = make([]protocol.Record, 0, min(feed.expectedCount, int64(limit)))
			}
			item := e.copyItem()
			page.Records = append(page.Records, protocol.Record{Key: item.Key, Sequence: uint64(item.Sequence), KeyState: item.State})
		})
		if err != nil {
			return Page{}, err
		}
		page.Next.Sequence = next.sequence
	}
}
