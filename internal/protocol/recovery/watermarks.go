package recovery

import (
	"slices"
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
)

// A tombstone is reclaimed only below Watermarks.Reclaim. A timestamp gets there in two rounds: each stores the watermarks
// on all slots, outlasts the operations that knew lower ones, and queries the backlogs for what those have left.

// watermarkRound is a server's progress in raising the watermarks.
type watermarkRound struct {
	// highest is the latest timestamp among the reclaimable records up to listedSequence.
	highest        protocol.DataTimestamp
	listedSequence uint64
	// nextWrite is highest, or less for the claim of a multipart upload.
	nextWrite protocol.DataTimestamp

	// stored is on all holders of epoch, unless that is 0.
	stored   protocol.Watermarks
	epoch    protocol.Epoch
	nextStep time.Duration
	// undecided holds the versions that the query has found in progress.
	undecided []undecidedKey
	// listing is the progress of a query whose backlogs take several pages, or nil.
	listing *backlogListing
}

// maxUndecidedKeys bounds the memory of a query. One that finds more fails, and repair decides them meanwhile.
const maxUndecidedKeys = protocol.SlotCount * protocol.MaxScanEntries

// backlogListing is a walk over the backlogs of all slots.
type backlogListing struct {
	// pending holds the slots with a further page, which starts at next and is valid only in the boot of next.Cursor.
	pending   protocol.SlotSet
	next      [protocol.SlotCount]protocol.ScanResume
	undecided []undecidedKey
}

type undecidedKey struct {
	key     string
	version protocol.Version
}

// mergeWatermarks durably raises the server's watermarks, if watermarks is news.
func mergeWatermarks(host LocalHost, watermarks protocol.Watermarks) error {
	if p := host.GetPartition(); p == nil || p.Watermarks.Merge(watermarks) == p.Watermarks {
		return nil
	}
	return host.UpdatePartition(func(p *protocol.Partition) *protocol.Partition {
		raised := *p
		raised.Watermarks = p.Watermarks.Merge(watermarks)
		return &raised
	})
}

// advanceWatermarks takes the next step of a round. The first slot begins early enough for tombstones to be reclaimed on
// time, and the others only for records that it lacks.
func (r *Recovery) advanceWatermarks(p *protocol.Partition) error {
	s, age := &r.watermarks, r.timing.ReclaimAge*3/2
	if p.Slot == r.getFirstSlot() {
		age = r.timing.ReclaimAge * 2 / 3
	}
	if r.host.Now().Uptime < s.nextStep || p.Assignment.Joining != 0 {
		return nil
	}
	if more, err := r.listReclaimTimestamps(age); more || err != nil {
		return err
	}
	if s.highest.Compare(p.Watermarks.Reclaim) <= 0 {
		return nil
	}
	if s.listing == nil && len(s.undecided) == 0 {
		s.nextWrite = s.highest
		if err := r.host.VisitUploadRecords(s.limitWriteWatermark); err != nil || s.nextWrite.Compare(p.Watermarks.Reclaim) <= 0 {
			r.scheduleWatermarkStep()
			return err
		}
	}
	isDecided, err := r.queryBacklogs(p)
	if s.listing != nil {
		r.progress.Wait, r.progress.Idle = 0, false
		return err
	} else if err == nil && isDecided {
		// A claim that has left the backlogs during the query is on this server now.
		err = r.host.VisitUploadRecords(s.limitWriteWatermark)
	}
	if err != nil || !isDecided && !mutation.IsDisabled("watermarks rise only after a query") {
		r.scheduleWatermarkStep()
		return err
	}
	next := protocol.Watermarks{Write: s.nextWrite}
	if s.epoch == p.Assignment.Epoch {
		next.Reclaim, next.Create = s.stored.Create, s.stored.Write
	}
	return r.storeWatermarks(next)
}

// limitWriteWatermark lowers nextWrite below the claim in record, if that has one. The retry of a completion can then still use the
// claimed position, and finds every tombstone above it. A claim that a voter lacks is in the backlogs of its holders.
func (s *watermarkRound) limitWriteWatermark(record *protocol.State) {
	claimed := change.FindClaimedTimestamp(record)
	if !claimed.IsZero() && claimed.Compare(s.nextWrite) <= 0 && !mutation.IsDisabled("the watermarks stay below the claim of an upload") {
		s.nextWrite = protocol.NewDataTimestamp(claimed.Nanos() - 1)
	}
}

// listReclaimTimestamps raises watermarkRound.highest by one page of records.
func (r *Recovery) listReclaimTimestamps(age time.Duration) (more bool, _ error) {
	s, agedSequence := &r.watermarks, r.host.FindSequence(age)
	if agedSequence <= s.listedSequence {
		return false, nil
	}
	records, more, err := r.host.ListReclaimable(s.listedSequence, agedSequence, protocol.MaxScanEntries)
	for i := range records {
		s.highest, s.listedSequence = s.highest.Max(records[i].GetReclaimTimestamp()), records[i].Sequence
	}
	if more {
		r.progress.Wait, r.progress.Idle = 0, false
	}
	return more, err
}

func getWatermarkInterval(timing protocol.Timing) time.Duration {
	return max(timing.GetDeadlineWait(), timing.ReclaimAge/20)
}

func (r *Recovery) scheduleWatermarkStep() {
	delay := getWatermarkInterval(r.timing)
	if len(r.watermarks.undecided) > 0 {
		delay = r.timing.GetRecoveryInterval()
	}
	r.watermarks.nextStep = r.host.Now().Uptime + delay
}

// storeWatermarks raises the watermarks of all slots, which every scan carries.
func (r *Recovery) storeWatermarks(watermarks protocol.Watermarks) error {
	s := &r.watermarks
	s.epoch, s.undecided, s.listing = 0, nil, nil
	defer r.scheduleWatermarkStep()
	if err := mergeWatermarks(r.host, watermarks); err != nil {
		return err
	}
	p := r.host.GetPartition()
	replies, err := r.probeSlots(p, protocol.AllSlots)
	if replies.getReplied() == protocol.AllSlots {
		s.stored, s.epoch = p.Watermarks, p.Assignment.Epoch
	}
	return err
}

// queryBacklogs reports whether no change that began before the watermarks were stored can still take effect on an absent
// key. The keys that are in progress get a second query, so that a busy partition passes.
func (r *Recovery) queryBacklogs(p *protocol.Partition) (isDecided bool, _ error) {
	s := &r.watermarks
	undecided := s.undecided
	s.undecided = nil
	if len(undecided) == 0 {
		var isComplete bool
		var err error
		s.undecided, isComplete, err = r.listUndecidedKeys(p)
		return isComplete && len(s.undecided) == 0, err
	}
	keys := make([]string, len(undecided))
	for i := range undecided {
		keys[i] = undecided[i].key
	}
	query, err := r.queryInventory(p, peerSet{slots: protocol.AllSlots}, keys, nil)
	if err != nil {
		return false, err
	}
	for i := range undecided {
		if !query.getKeyInventory(i).IsDecided(undecided[i].version, s.stored.Create) {
			return false, nil
		}
	}
	return true, nil
}

// listUndecidedKeys lists the next page of each backlog, and leaves watermarkRound.listing set if there are more. It needs 14
// voters that have run for the settle time. A key that changes meanwhile moves to a later page.
func (r *Recovery) listUndecidedKeys(p *protocol.Partition) (undecided []undecidedKey, isComplete bool, _ error) {
	listing := r.watermarks.listing
	r.watermarks.listing = nil
	if listing == nil {
		probes, err := r.probeSlots(p, protocol.AllSlots)
		if err != nil || probes.getReplied() != protocol.AllSlots {
			return nil, false, err
		}
		listing = &backlogListing{pending: protocol.AllSlots}
		for slot, probe := range probes {
			listing.next[slot] = protocol.ScanResume{Phase: protocol.ScanBacklog, Cursor: probe.Position}
		}
	}
	var requests [protocol.SlotCount]protocol.ScanRequest
	for slot := range listing.pending.All() {
		requests[slot].ScanResume = listing.next[slot]
	}
	replies, err := r.scanSlots(p, listing.pending, &requests)
	undecided = listing.undecided
	for slot := range listing.pending.All() {
		reply := replies[slot]
		if reply == nil || reply.ReplicaState != protocol.ReplicaVoter || reply.Clock.Uptime < getSettleTime(r.timing) ||
			reply.Position.Boot != listing.next[slot].Cursor.Boot || len(undecided) > maxUndecidedKeys {
			return nil, false, err
		}
		listing.next[slot] = reply.Next
		if reply.Next.Phase != protocol.ScanBacklog {
			listing.pending.Remove(slot)
		}
		for i := range reply.Entries {
			entry := &reply.Entries[i]
			if !mutation.IsDisabled("the watermarks stay below the claims in all backlogs") {
				r.watermarks.limitWriteWatermark(&entry.State)
			}
			version, isConfirmed := entry.State.ID.Version, entry.Confirmed.Version.Compare(entry.State.ID.Version) >= 0
			if c := entry.Consensus; c != nil && c.Proposal != nil && c.Proposal.IsCreate && c.Proposal.State.ID.Version.Compare(version) > 0 {
				version, isConfirmed = c.Proposal.State.ID.Version, false
			}
			key := undecidedKey{entry.Key, version}
			if (!isConfirmed || !entry.State.IsLive() || entry.Abstention != protocol.ReplicaVoter) && !slices.Contains(undecided, key) {
				undecided = append(undecided, key)
			}
		}
	}
	if listing.pending != 0 {
		listing.undecided, r.watermarks.listing = undecided, listing
		return nil, false, nil
	}
	return undecided, true, nil
}
