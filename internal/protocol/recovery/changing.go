package recovery

import (
	"slices"
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// A pass examines a confirmed key only once its record is aged, which tag updates can prevent for ever. This file finds
// such keys by the age of their fragments, for repair and for health reports.

// maxChangingPages ends a listing that does not catch up with the change feed.
const maxChangingPages = 64

// changingCheck is the periodic listing of the records that are too young for a pass.
type changingCheck struct {
	nextListing time.Duration
	// after and pageCount describe the listing in progress. pageCount is 0 between listings.
	after     uint64
	pageCount int
	// previous has the versions that the latest finished listing has found, and current those of the one in progress.
	previous, current map[string]protocol.VersionID
	changingCounts
	// pending becomes changingCounts at the end of the listing.
	pending changingCounts
}

// changingCounts holds the fields of repairPass that describe the examined keys.
type changingCounts struct {
	incompleteCount, unfoundCount int
	byFragments                   [protocol.SlotCount + 1]int
}

func (c *changingCheck) addToSummary(summary *BacklogSummary) {
	summary.ChangingKeys = c.incompleteCount
	if c.incompleteCount > 0 {
		summary.UnfoundObjects += c.unfoundCount
		for count, objects := range c.byFragments {
			summary.ByFragments[count] += objects
		}
	}
}

// hasVersionBefore reports whether record has a confirmed version of which a fragment had landed at least minAge before now.
func hasVersionBefore(record *protocol.Record, now protocol.Instant, minAge time.Duration) bool {
	version := record.State.ID.Version
	return record.State.IsLive() && record.Confirmed.Version == version &&
		slices.ContainsFunc(record.Fragments, func(f protocol.Fragment) bool { return f.Version == version.ID && f.GetAge(now) >= minAge })
}

// checkChangingKeys continues the listing if that is due, and repairs the versions that the previous one has found too.
// A single sighting is most likely an update in flight.
func (r *Recovery) checkChangingKeys(p *protocol.Partition) error {
	s, c, now := &r.repair, &r.repair.changing, r.host.Now()
	// A pass examines a record of this age, whatever the rank of the server.
	agedAfter := r.timing.GetDeadlineWait() + maxStaggerRank*r.timing.GetRecoveryInterval()
	if !s.pass.isActive && !s.pass.hasRecords {
		*c = changingCheck{nextListing: c.nextListing}
		return nil
	}
	if c.pageCount == 0 {
		if now.Uptime < max(c.nextListing, agedAfter) || mutation.IsDisabled("a version ages while its tags change") {
			return nil
		}
		c.after, c.current, c.pending = r.host.FindSequence(agedAfter), nil, changingCounts{}
		c.nextListing = now.Uptime + agedAfter + r.timing.GetRecoveryInterval()
		if s.isWaiting && (!r.examinesConfirmedKeys(p) || r.waitsForLatePeer(p)) {
			*c = changingCheck{nextListing: c.nextListing}
			return nil
		}
	}
	records, more, err := r.host.ListBacklog(c.after, repairPageSize)
	var due []*protocol.Record
	for i := range records {
		record := &records[i]
		c.after = record.Sequence
		if !hasVersionBefore(record, now, agedAfter) {
			continue
		}
		if c.current == nil {
			c.current = make(map[string]protocol.VersionID)
		}
		if len(c.current) < maxRecentKeys {
			c.current[record.Key] = record.State.ID.Version.ID
		}
		if version, isKnown := c.previous[record.Key]; isKnown && version == record.State.ID.Version.ID {
			due = append(due, record)
			delete(c.previous, record.Key)
		}
	}
	if len(due) > 0 {
		err = r.repairChangingKeys(p, due)
	}
	c.pageCount++
	if more && c.pageCount < maxChangingPages {
		r.progress.Wait, r.progress.Idle = 0, false
	} else {
		c.pageCount, c.previous, c.changingCounts = 0, c.current, c.pending
	}
	return err
}

// examinesConfirmedKeys reports whether this server has a turn, by the latest probe.
func (r *Recovery) examinesConfirmedKeys(p *protocol.Partition) bool {
	return r.repair.peers.ready == protocol.AllSlots || r.examinesWhileDegraded(p)
}

// repairChangingKeys uses a repairPass of its own, so that it leaves the present one as it is.
func (r *Recovery) repairChangingKeys(p *protocol.Partition, records []*protocol.Record) error {
	s, counts := &r.repair, &r.repair.changing.pending
	defer func(interrupted repairPass) { s.pass = interrupted }(s.pass)
	s.pass = repairPass{}
	if err := r.probePeers(p); err != nil {
		return err
	}
	if !r.examinesConfirmedKeys(p) || r.waitsForLatePeer(p) {
		// No state can become complete without the slots that are late or not ready.
		counts.incompleteCount += len(records)
		return nil
	}
	err := r.repairKeys(p, records, nil)
	counts.incompleteCount += s.pass.incompleteCount
	counts.unfoundCount += s.pass.summary.UnfoundObjects
	for count, objects := range s.pass.summary.ByFragments {
		counts.byFragments[count] += objects
	}
	return err
}

// ListVersionsBefore returns the records of the backlog whose confirmed version had landed by instant, which is of this boot.
func (r *Recovery) ListVersionsBefore(instant protocol.Instant) (found []protocol.Record, _ error) {
	for after, pageCount := uint64(0), 1; ; pageCount++ {
		records, more, err := r.host.ListBacklog(after, repairPageSize)
		for _, record := range records {
			// An open ballot alone lacks no redundancy.
			after, record.Consensus = record.Sequence, nil
			if record.NeedsRepair() && hasVersionBefore(&record, instant, 0) {
				found = append(found, record)
			}
		}
		if err != nil || !more || pageCount == maxChangingPages {
			return found, err
		}
	}
}

// FindUnsettledVersions returns those of records whose version is still the confirmed one of a key in the backlog. It asks no other server.
func (r *Recovery) FindUnsettledVersions(records []protocol.Record) (unsettled []protocol.Record, _ error) {
	for _, record := range records {
		current, err := r.host.GetKey(record.Key)
		if err != nil {
			return nil, err
		}
		current.Consensus = nil
		if current.NeedsRepair() && current.Confirmed.Version == record.State.ID.Version {
			unsettled = append(unsettled, record)
		}
	}
	return unsettled, nil
}

// FindIncompleteVersions returns those of records whose version is neither complete, whatever its metadata, nor superseded.
// It asks the other slots about those that are still in the backlog, and changes no key.
func (r *Recovery) FindIncompleteVersions(records []protocol.Record) (incomplete []protocol.Record, _ error) {
	queried, err := r.FindUnsettledVersions(records)
	if err != nil {
		return nil, err
	}
	query, err := r.queryInventory(r.host.GetPartition(), peerSet{slots: protocol.AllSlots}, listKeys(queried), nil)
	if err != nil {
		return nil, err
	}
	for i, record := range queried {
		if !query.getKeyInventory(i).IsResolved(record.State.ID.Version, false) {
			incomplete = append(incomplete, record)
		}
	}
	return incomplete, nil
}
