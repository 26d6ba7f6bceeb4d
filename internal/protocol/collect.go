package protocol

import "time"

// reclaimTombstones removes one page of the tombstones that have been complete for the reclaim age.
// The partition's high-water marks are durable first, so no reply shows an absent key without them.
func (r *Recovery) reclaimTombstones(p *Partition) error {
	highest := r.host.FindSequence(r.timing.ReclaimAge)
	if highest == 0 {
		return nil
	}
	records, more, err := r.host.ListReclaimable(highest, MaxScanEntries)
	if err != nil || len(records) == 0 {
		return err
	}
	var timestamp DataTimestamp
	var sequence uint64
	changes := make([]Change, len(records))
	for i := range records {
		record := &records[i]
		timestamp, sequence = timestamp.Max(record.State.ID.getLatestTime()), max(sequence, record.Sequence)
		changes[i] = Change{record.Key, Mutation{Kind: MutationForget, State: record.State}}
	}
	if err := r.raiseReclaimed(timestamp, sequence); err != nil {
		return err
	}
	if more {
		r.progress.Wait, r.progress.Idle = 0, false
	}
	r.progress.ReclaimedTombstones += len(changes)
	return r.host.Apply(p.Assignment.Epoch, changes)
}

func (r *Recovery) raiseReclaimed(timestamp DataTimestamp, sequence uint64) error {
	return r.host.UpdatePartition(func(p *Partition) *Partition {
		raised := *p
		raised.Reclaimed, raised.ReclaimedSequence = p.Reclaimed.Max(timestamp), max(p.ReclaimedSequence, sequence)
		if raised == *p {
			return p
		}
		return &raised
	})
}

// getAge returns a lower bound on the time since the fragment landed.
func (f *Fragment) getAge(now Instant) time.Duration {
	if f.Landed.Boot != now.Boot {
		return now.Uptime
	}
	return now.Uptime - f.Landed.Uptime
}

// findExpiredFragments returns the fragments of other versions than the marker's whose writers can
// no longer commit them.
func (k *KeyState) findExpiredFragments(now Instant, timing Timing) (expired []Fragment) {
	for i := range k.Fragments {
		if f := &k.Fragments[i]; !k.isDurable(f) && f.getAge(now) > timing.GetDeadlineWait() {
			expired = append(expired, *f)
		}
	}
	return expired
}

// isSettled reports whether the inventory query can prove a version abandoned: every slot replied within one
// deadline, as a voter, and none has lost a marker of which a write-back may still be in flight.
func (s *inventoryQuery) isSettled(p *Partition, timing Timing) bool {
	if s.replied != AllSlots || p.Assignment.Joining != 0 || s.duration > timing.Deadline {
		return false
	}
	for _, clock := range s.clocks {
		if clock.Uptime < timing.getSettleTime() {
			return false
		}
	}
	return true
}

// isAbandoned reports whether no read will ever need version, given a settled inventory query that began
// after its writer's deadline. A slot that had its marker during the inventory query and reports another has
// moved to a newer version, so the newest reported version must be one that supersedes it for good.
func (e *evidence) isAbandoned(version VersionID) bool {
	if e.voters != AllSlots {
		return false
	}
	newest := e.selectOldest(AllSlots, SlotCount, RegisterHeaders).ID.Version
	for slot := range e.first {
		if e.first[slot].ID.Version.ID == version {
			return false
		}
	}
	return e.findReporters(newest) == AllSlots || !newest.IsZero() && e.confirmed.Version == newest
}

// mayForget reports whether slot may remove its marker, that of state, given a settled inventory query that began
// after its writer's deadline. VoteQuorum voters prove the version uncommitted, and it lacks the fragments
// for a write-back. Its holders take turns, so that only one abstains at a time.
func (f *keyInventory) mayForget(slot Slot, state *State) bool {
	if f.voters != AllSlots || f.latest[slot] != state.ID || f.mayWriteBack(state, f.countListed(AllSlots, state.ID.Version.ID)) {
		return false
	}
	for other := range AllSlots.All() {
		if len(f.getEntry(other).Inventory) == MaxInventory || other < slot && !f.target.ID.Covers(&f.latest[other]) {
			return false
		}
	}
	// An unconfirmed older state may be committed only together with this marker.
	return f.confirmed.Covers(&f.target.ID)
}
