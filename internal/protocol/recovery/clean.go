package recovery

import (
	"slices"
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// Former holders stay listed until every holder is clean: each version that was in its backlog at some time in
// this epoch has been resolved since. A version that is written later has no fragment on a former holder.

// maxNotedRecords bounds cleanCheck.noted.
const maxNotedRecords = 4096

// cleanCheck is a voter's walk over its backlog in one epoch.
type cleanCheck struct {
	epoch protocol.Epoch
	// noted holds the unresolved ones among the records up to notedSequence, as they were at the latest at notedAt.
	noted         []protocol.Record
	notedSequence uint64
	notedAt       time.Duration
	hasNotedAll   bool

	nextCheck, retryDelay time.Duration
	areAllClean           bool
}

func (c *cleanCheck) isClean() bool { return c.hasNotedAll && len(c.noted) == 0 }

// checkClean continues the walk if that is due, and shortens the wait of the step accordingly. The first slot
// then probes the others until all are clean.
func (r *Recovery) checkClean(p *protocol.Partition) error {
	c := &r.repair.clean
	if len(p.Assignment.GetFormerHolders()) == 0 || p.Assignment.Joining != 0 {
		*c = cleanCheck{}
		return nil
	}
	if c.epoch != p.Assignment.Epoch {
		if err := r.host.Barrier(); err != nil {
			return err
		}
		*c = cleanCheck{epoch: p.Assignment.Epoch, hasNotedAll: mutation.IsDisabled("former holders stay listed until the holders are clean")}
	}
	isDone := func() bool { return c.areAllClean || c.isClean() && p.Slot != r.getFirstSlot() }
	var err error
	if !isDone() && r.host.Now().Uptime >= c.nextCheck {
		var isBlocked bool
		isBlocked, err = r.advanceCleanCheck(p)
		if isBlocked {
			c.retryDelay = r.doubleDelay(c.retryDelay, 1)
			c.nextCheck = r.host.Now().Uptime + c.retryDelay
		} else {
			c.retryDelay = 0
		}
	}
	if !isDone() {
		r.progress.Idle, r.progress.Wait = false, min(r.progress.Wait, max(c.nextCheck-r.host.Now().Uptime, 0))
	}
	return err
}

func (r *Recovery) advanceCleanCheck(p *protocol.Partition) (isBlocked bool, _ error) {
	c := &r.repair.clean
	if !c.hasNotedAll && len(c.noted) < maxNotedRecords {
		records, more, err := r.host.ListBacklog(c.notedSequence, repairPageSize)
		if len(records) > 0 {
			c.noted, c.notedSequence, c.notedAt = append(c.noted, records...), records[len(records)-1].Sequence, r.host.Now().Uptime
		}
		c.hasNotedAll = !more && err == nil
		return false, err
	}
	if len(c.noted) > 0 {
		return r.removeResolvedRecords(p)
	}
	replies, err := r.probeSlots(p, protocol.AllSlots&^(1<<p.Slot))
	for slot, reply := range replies {
		isBlocked = isBlocked || protocol.Slot(slot) != p.Slot && (reply == nil || !reply.IsClean)
	}
	c.areAllClean = !isBlocked
	return isBlocked, err
}

// removeResolvedRecords examines the first page of the noted records, and reports whether any of those stays.
func (r *Recovery) removeResolvedRecords(p *protocol.Partition) (hasUnresolved bool, _ error) {
	c := &r.repair.clean
	page := c.noted[:min(len(c.noted), repairPageSize)]
	var queried, unresolved []protocol.Record
	for _, record := range page {
		current, err := r.host.GetKey(record.Key)
		switch {
		case err != nil:
			return false, err
		case !current.NeedsRepair():
		case record.Abstention != protocol.ReplicaVoter,
			current.Confirmed.Version.Compare(record.State.ID.Version) < 0 && !mutation.IsDisabled("a holder with an unconfirmed marker is not clean"):
			// The server did not know the current version yet, and may lack its fragment.
			record.KeyState, c.notedAt = current, r.host.Now().Uptime
			unresolved = append(unresolved, record)
		case current.IsDefective(p.Slot) && current.State.ID.Version == record.State.ID.Version:
			unresolved = append(unresolved, record)
		default:
			queried = append(queried, record)
		}
	}
	areExpired := r.host.Now().Uptime-c.notedAt > r.timing.GetDeadlineWait()
	query, err := r.queryInventory(p, peerSet{slots: protocol.AllSlots}, listKeys(queried), nil)
	if err != nil {
		return false, err
	}
	mayBeAbandoned := areExpired && query.isSettled(p, r.timing)
	for i, record := range queried {
		inventory := query.getKeyInventory(i)
		if record.State.IsLive() && !inventory.IsResolved(record.State.ID.Version, mayBeAbandoned) ||
			slices.ContainsFunc(record.Fragments, func(f protocol.Fragment) bool { return !inventory.IsResolved(f.GetVersion(), mayBeAbandoned) }) {
			unresolved = append(unresolved, record)
		}
	}
	r.progress.ExaminedKeys += len(queried)
	c.noted = append(unresolved, c.noted[len(page):]...)
	return len(unresolved) > 0, nil
}
