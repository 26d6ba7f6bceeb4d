// Package recovery holds the decisions of a storage server's background work on a partition: joining,
// catch-up, repair, collection and moves. It performs no I/O and reads no clock except through a Host,
// so the storage server and the simulator run the same code.
package recovery

import (
	"errors"
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// Progress is the outcome of one Recovery.Step.
type Progress struct {
	// Wait is the time until the next step is due.
	Wait time.Duration
	// Idle says that further steps do nothing until the Partition or the move changes, or until the
	// partition has a key that needs repair or is reclaimable.
	Idle bool
	// Err is why the step ended early. The next step retries.
	Err error

	// Epoch is the epoch that Joined, Copied and Clean refer to.
	Epoch protocol.Epoch
	// Joined says that the slot is joining, and the server a voter that counts as empty on no key.
	Joined bool
	// Copied says that the planned move has been copied.
	Copied bool
	// Clean says that no holder needs the former holders any more. One holder finds that out.
	Clean bool
	// CleanEpoch is the epoch in which this server does not need them, or 0.
	CleanEpoch protocol.Epoch
	// Rebuilding says that the server has fragments to fetch, and will then settle those keys itself.
	Rebuilding bool

	// ScannedEntries counts the entries that catch-up compared, and ExaminedKeys the keys that were
	// queried or copied.
	ScannedEntries, ExaminedKeys int
	// AbandonedFragments, AbandonedMarkers and ReclaimedTombstones count what was collected.
	AbandonedFragments, AbandonedMarkers, ReclaimedTombstones int
	// Backlog describes the keys that need repair, as of the latest pass.
	Backlog BacklogSummary
}

// BacklogSummary describes the keys of one partition that need repair.
type BacklogSummary struct {
	AbstainingKeys int
	// ChangingKeys counts the incomplete versions whose records change too often to become aged.
	ChangingKeys int
	// ByFragments counts the queried objects that are not complete, by their reachable indexes.
	ByFragments [protocol.SlotCount + 1]int
	// UnfoundObjects counts those with too few, unless their damaged fragments or a whole copy may yet rebuild them.
	UnfoundObjects int
	// OldestNonDurable is the age of the oldest non-durable fragment, at most the server's uptime.
	OldestNonDurable time.Duration
	// LeastFragments is the least number of reachable indexes that the latest inventory query found for a
	// fragment that this server had to rebuild, or 0. Partitions with less go first.
	LeastFragments int
}

// Recovery is the background work of one server on one partition, during one boot: joining,
// catch-up, repair, collection, and copying or dropping a slot. docs/design/recovery.md gives the rules.
type Recovery struct {
	host      Host
	timing    protocol.Timing
	partition protocol.PartitionID
	progress  Progress

	// catchUpStart is the uptime from which catch-up may scan.
	catchUpStart time.Duration
	// abstentionEnd is the uptime from which a read may end an abstention.
	abstentionEnd time.Duration
	retryDelay    time.Duration
	// confirmedSequence is the sequence up to which the backlog has no unconfirmed first write.
	confirmedSequence uint64

	catchUp     catchUpState
	repair      repairState
	move        moveState
	drop        dropState
	inheritance inheritance
	watermarks  watermarkRound
	// knownBoots holds the boot in the latest report of each slot.
	knownBoots [protocol.SlotCount]protocol.BootID
}

// NewRecovery returns the Recovery of a partition. Its steps must not overlap.
func NewRecovery(host Host, timing protocol.Timing, partition protocol.PartitionID) *Recovery {
	return &Recovery{host: host, timing: timing, partition: partition, catchUpStart: timing.GetDeadlineWait()}
}

// getSettleTime returns how long a server that has lost a marker must wait until no write-back of
// that marker can still be executed, counted back from the end of an inventory query of up to one deadline.
func getSettleTime(timing protocol.Timing) time.Duration { return 2 * timing.GetDeadlineWait() }

// Step does a bounded amount of work. Calling it before Progress.Wait has passed is harmless.
func (r *Recovery) Step() Progress {
	r.progress = Progress{}
	// The move is loaded first, because it disappears when the server becomes the holder.
	moveSlot, hasMove := r.host.GetMove()
	p := r.host.GetPartition()
	if !p.IsVoter() {
		r.repair = repairState{}
	}
	var err error
	switch {
	case !r.host.GetClusterVersion().IsOperational():
		r.progress.Wait = r.timing.GetRecoveryInterval()
	case p == nil || !p.IsHolder && r.isFrozen(p):
		r.progress.Idle = true
	case !p.IsHolder && hasMove:
		err = r.copySlot(p, moveSlot)
		r.progress.Copied, r.progress.Idle = r.move.isDone, r.move.isDone
	case !p.IsHolder:
		err = r.dropResolved(p)
	case p.AwaitsJoin():
		err = r.join(p)
	case r.inheritance.isActive(p):
		err = r.continueInheritance(p)
	case p.ReplicaState != protocol.ReplicaVoter:
		err = r.continueCatchUp(p)
	default:
		err = r.continueAsVoter(p)
		if p.Assignment.Joining.Contains(p.Slot) {
			r.progress.Joined, r.progress.Idle = r.repair.join.hasJoined, r.progress.Idle && r.repair.join.hasJoined
		}
		if c := &r.repair.clean; c.epoch == p.Assignment.Epoch && c.isClean() {
			r.progress.CleanEpoch, r.progress.Clean = c.epoch, c.areAllClean
		}
	}
	if p != nil {
		r.progress.Epoch = p.Assignment.Epoch
	}
	r.progress.Rebuilding, r.progress.Backlog = !r.repair.isSupplied, r.repair.summary
	r.repair.changing.addToSummary(&r.progress.Backlog)
	r.scheduleRetry(err)
	return r.progress
}

// isFrozen reports whether a server without a slot must leave its records as they are. The holder may yet
// inherit those of a predecessor.
func (r *Recovery) isFrozen(p *protocol.Partition) bool {
	_, isPredecessor := p.Assignment.FindPredecessor(r.host.GetNodeID())
	return isPredecessor && !mutation.IsDisabled("a predecessor changes no record")
}

func (r *Recovery) continueAsVoter(p *protocol.Partition) error {
	if more, err := r.checkJoin(p); more || err != nil {
		return err
	}
	if err := r.continueRepair(p); err != nil {
		return err
	}
	return errors.Join(r.checkChangingKeys(p), r.advanceWatermarks(p), r.raiseMarkerWatermark(p, p.Reclaimed), r.reclaimTombstones(p), r.checkClean(p))
}

// updateView lets update change a copy of the published view, unless the epoch has changed since p was loaded.
func (r *Recovery) updateView(p *protocol.Partition, update func(view *protocol.Partition)) error {
	return r.host.UpdatePartition(func(current *protocol.Partition) *protocol.Partition {
		if current.CheckEpoch(p.Assignment.Epoch) != nil {
			return current
		}
		updated := *current
		update(&updated)
		return &updated
	})
}

// doubleDelay returns the delay after previous in a series that starts at a recovery interval.
func (r *Recovery) doubleDelay(previous, maxDeadlines time.Duration) time.Duration {
	return min(max(2*previous, r.timing.GetRecoveryInterval()), maxDeadlines*r.timing.Deadline)
}

// scheduleRetry backs off exponentially, up to a fraction of the deadline.
func (r *Recovery) scheduleRetry(err error) {
	if err == nil {
		r.retryDelay = 0
		return
	}
	interval := r.timing.GetRecoveryInterval()
	r.retryDelay = min(max(2*r.retryDelay, interval/4), 2*interval)
	r.progress.Err, r.progress.Wait, r.progress.Idle = err, r.retryDelay, false
}

// delayCatchUp makes catch-up start over, after every operation that has begun has ended.
func (r *Recovery) delayCatchUp() {
	r.catchUp, r.catchUpStart = catchUpState{}, r.host.Now().Uptime+r.timing.GetDeadlineWait()
}

// newCommit returns the request that spreads state, valid until deadline.
func (r *Recovery) newCommit(p *protocol.Partition, key string, state *protocol.State, confirmed *protocol.StateID, deadline protocol.Instant) protocol.Request {
	return protocol.Request{
		Kind: protocol.RequestCommit, Partition: r.partition, Epoch: p.Assignment.Epoch, Key: key,
		Deadline: deadline, State: *state, Confirmed: *confirmed,
	}
}

// getLocalDeadline returns the deadline of an operation that begins now.
func (r *Recovery) getLocalDeadline() protocol.Instant {
	deadline := r.host.Now()
	deadline.Uptime += r.timing.Deadline
	return deadline
}
