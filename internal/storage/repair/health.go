package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"ecstore/internal/base/timeout"
	"ecstore/internal/control/health"
	"ecstore/internal/control/operator"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/recovery"
	"ecstore/internal/rpc"
	"ecstore/internal/storage/background"
	"ecstore/internal/storage/engine"
)

const (
	// settleTimeout is how long a report waits for the confirms of the writes in flight.
	settleTimeout         = timeout.HealthSettle
	minSettlePollInterval = 25 * time.Millisecond
	// minQueryPollInterval is the first interval after which a report asks other servers. About a third of settleTimeout has then passed.
	minQueryPollInterval = 8 * minSettlePollInterval
	backlogPageSize      = 512
	defectPageSize       = 32
	// maxQueriedCount bounds the old records of a partition about which a report asks other servers.
	maxQueriedCount = 64
	// overdueDeadlines is the age by which even the last server in turn has examined a record.
	overdueDeadlines = 4
)

// healthReporter answers wire.MessageHealth. It reads the backlog itself, so that a report does not
// depend on the pace of repair.
type healthReporter struct {
	*Service
	// mutex guards cursors, and is held while the backlog is read.
	mutex   sync.Mutex
	cursors map[protocol.PartitionID]defectCursor
}

// defectCursor says that in epoch no record of the backlog up to sequence is defective. Every change gives
// a record a new sequence, so that stays true, and each record is read once however long the backlog lasts.
type defectCursor struct {
	epoch    protocol.Epoch
	sequence uint64
}

func newHealthReporter(s *Service) *healthReporter {
	return &healthReporter{Service: s, cursors: map[protocol.PartitionID]defectCursor{}}
}

// Handle implements rpc.Handler.
func (r *healthReporter) Handle(call rpc.Call, _ []byte) {
	r.startTask(func() { call.Reply(r.buildReport()) })
}

func (r *healthReporter) buildReport() *health.Report {
	ctx, cancel := context.WithTimeout(r.ctx, operator.ReportTimeout)
	defer cancel()
	report := &health.Report{MapVersion: r.Control.GetMap().Version, Status: new(r.GetStatus())}
	writeErrors := make(chan error, 1)
	var syncDuration time.Duration
	r.startTask(func() {
		var err error
		syncDuration, err = r.measureWrites()
		writeErrors <- err
	})
	report.Slots = r.describeSlots()
	var err error
	select {
	case err = <-writeErrors:
		report.SyncDuration = syncDuration
	case <-ctx.Done():
		err = fmt.Errorf("a write did not finish within %s", operator.ReportTimeout)
	}
	if errors.Is(err, engine.ErrNoSpace) || errors.Is(err, syscall.ENOSPC) {
		report.Status.Full = true
	} else if err != nil {
		report.DiskError = err.Error()
	} else if report.Status.WritesFailing {
		// The check writes to a file of its own, which may work while the log does not.
		report.DiskError = "the latest write before this check failed"
	}
	return report
}

// measureWrites returns the shortest time of engine.Store.CheckWrites. It repeats a slow check, so that a single stall does not count,
// but only while that leaves most of operator.ReportTimeout.
func (r *healthReporter) measureWrites() (shortest time.Duration, err error) {
	const maxCheckCount = 3
	shortest = operator.ReportTimeout
	repetitionEnd := time.Now().Add(operator.ReportTimeout / 8)
	for range maxCheckCount {
		start := time.Now()
		err = r.store.CheckWrites()
		shortest = min(shortest, time.Since(start))
		if err != nil || shortest < health.SlowSyncDuration || time.Now().After(repetitionEnd) {
			break
		}
	}
	return shortest, err
}

// describeSlots reports a slot as incomplete unless it sees the opposite within settleTimeout.
func (r *healthReporter) describeSlots() (slots []health.SlotReport) {
	requestTime, requestSequence, deadline := r.Server.Now(), uint64(r.store.GetPosition().Sequence), time.Now().Add(settleTimeout)
	// The views are loaded first, so that the backlog of a voter includes what its catch-up has adopted.
	for id, view := range r.listPartitions() {
		if stats := r.store.GetPartitionStats(id); view.Assignment.IsListed(r.Node) && r.hasHeldSlot(id, view) {
			slots = append(slots, health.SlotReport{
				Partition: id, Slot: view.Slot, ReplicaState: view.ReplicaState, KeyCount: stats.KeyCount - stats.ReclaimableCount,
				LacksFragments: stats.NeedsRepairCount > 0, UnsettledKeyCount: stats.NeedsRepairCount,
			})
		}
	}
	isOpen := func(slot health.SlotReport) bool { return slot.LacksFragments || slot.UnsettledKeyCount > 0 }
	var polled []*health.SlotReport
	for index := range slots {
		polled = append(polled, &slots[index])
	}
	for interval := minSettlePollInterval; ; interval *= 2 {
		polled = slices.DeleteFunc(polled, func(slot *health.SlotReport) bool {
			return !isOpen(*slot) || time.Now().After(deadline) || !r.examineBacklog(slot, requestSequence, deadline)
		})
		if len(polled) == 0 || time.Until(deadline) < interval || !r.waitFor(nil, interval) {
			break
		}
	}
	r.countChangingKeys(slots, requestTime)
	for index := range slots {
		if slot := &slots[index]; isOpen(*slot) {
			slot.UnfoundCount = int64(r.getWorker(slot.Partition).getProgress().Backlog.UnfoundObjects)
		}
	}
	return slots
}

// hasHeldSlot reports whether this disk holds or has held view.Slot. After the loss of a disk or an index, a view without a
// slot has the Slot of an outdated map, or 0, so the records have to show it.
func (r *healthReporter) hasHeldSlot(id protocol.PartitionID, view *protocol.Partition) bool {
	const sampleSize = 16
	if view.IsHolder || view.WasNonEmpty || view.Slot != 0 && r.store.GetPartitionStats(id).KeyCount > 0 {
		return true
	}
	records, _, _ := r.getWorker(id).ListChanges(0, sampleSize) // A read error shows nothing.
	return slices.ContainsFunc(records, func(record protocol.Record) bool { return record.GetHeld(record.State.ID.Version.ID) == 1<<view.Slot })
}

// countChangingKeys reports each slot as unsettled again in which a later change, such as a tag update, may hide an
// incomplete version from before requestTime. It takes up to settleTimeout.
func (r *healthReporter) countChangingKeys(slots []health.SlotReport, requestTime protocol.Instant) {
	ctx, cancel := context.WithTimeout(r.ctx, settleTimeout)
	defer cancel()
	settled := make([]chan bool, len(slots))
	for index := range slots {
		id := slots[index].Partition
		if slots[index].UnsettledKeyCount == 0 && r.Server.GetPartition(id).IsVoter() && r.store.GetPartitionStats(id).NeedsRepairCount > 0 {
			settled[index] = make(chan bool, 1)
			r.startTask(func() { settled[index] <- r.waitForCompleteVersions(ctx, id, requestTime) })
		}
	}
	for index, result := range settled {
		if result == nil {
			continue
		}
		isSettled := false
		select {
		case isSettled = <-result:
		case <-ctx.Done():
			isSettled = len(result) > 0 && <-result
		}
		if !isSettled {
			slots[index].UnsettledKeyCount = max(r.store.GetPartitionStats(slots[index].Partition).NeedsRepairCount, 1)
		}
	}
}

// waitForCompleteVersions reports whether the versions from before requestTime are complete or superseded before ctx ends.
// The first waits let the updates in flight settle. Under load every partition has some, and their queries would delay clients.
func (r *healthReporter) waitForCompleteVersions(ctx context.Context, id protocol.PartitionID, requestTime protocol.Instant) bool {
	host := r.getWorker(id).newHost(background.CPUPriorityReport)
	defer host.processor.Release()
	inspector := recovery.NewRecovery(host, r.Timing, id)
	records, err := inspector.ListVersionsBefore(requestTime)
	for interval := minSettlePollInterval; err == nil && len(records) > 0; interval *= 2 {
		host.processor.Release()
		if !r.waitFor(ctx.Done(), interval) || ctx.Err() != nil {
			return false
		}
		if interval < minQueryPollInterval {
			records, err = inspector.FindUnsettledVersions(records)
		} else {
			records, err = inspector.FindIncompleteVersions(records)
		}
	}
	return err == nil
}

// examineBacklog clears the fields of slot that the backlog disproves. A read error disproves nothing.
// It reports whether the slot waits only for writes in flight, so that another look may clear more.
func (r *healthReporter) examineBacklog(slot *health.SlotReport, requestSequence uint64, deadline time.Time) (awaitsConfirms bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	w := r.getWorker(slot.Partition).newHost(background.CPUPriorityReport)
	defer w.processor.Release()
	slot.LacksFragments = slot.LacksFragments && r.mayHaveDefect(w, deadline)
	if slot.LacksFragments {
		return false
	}
	oldest, err := findOldestInDoubt(w, w.FindSequence(overdueDeadlines*r.Timing.Deadline), requestSequence)
	if err == nil && oldest == nil {
		slot.UnsettledKeyCount = 0
		return false
	}
	return err == nil && oldest.Sequence > w.FindSequence(settleTimeout)
}

// findOldestInDoubt returns the oldest unsettled record up to maxSequence, or nil. It leaves up to maxQueriedCount confirmed objects to
// countChangingKeys, which asks the other slots. Two concurrent updates leave such a record, because neither confirms their merged state.
// Repair would have settled one up to overdueSequence, so a lasting backlog costs a report only its first record.
func findOldestInDoubt(w backlogLister, overdueSequence, maxSequence uint64) (*protocol.Record, error) {
	var records []protocol.Record
	for _, limit := range []int{1, maxQueriedCount + 1} {
		var err error
		if records, err = listOldestUnsettled(w, limit); err != nil {
			return nil, err
		}
		for index := range records {
			switch record := &records[index]; {
			case record.Sequence > maxSequence:
				return nil, nil
			case record.Sequence <= overdueSequence || !isConfirmedObject(record):
				return record, nil
			}
		}
		if len(records) < limit {
			return nil, nil
		}
	}
	return &records[0], nil
}

// isConfirmedObject reports whether record shows no work for repair, except that no confirm has said that its state is complete.
func isConfirmedObject(record *protocol.Record) bool {
	return record.State.IsLive() && record.Confirmed == record.State.ID && len(record.Fragments) == 1
}

// mayHaveDefect advances the partition's cursor to the first defective record, or until deadline.
func (r *healthReporter) mayHaveDefect(w taskHost, deadline time.Time) bool {
	view, cursor := w.GetPartition(), r.cursors[w.id]
	if cursor.epoch != view.Assignment.Epoch {
		cursor = defectCursor{epoch: view.Assignment.Epoch}
	}
	defer func() { r.cursors[w.id] = cursor }()
	// During a rebuild the first record is defective.
	if head, _, _ := w.ListBacklog(cursor.sequence, 1); len(head) > 0 && head[0].IsDefective(view.Slot) {
		return true
	}
	for time.Now().Before(deadline) {
		feedEnd := w.GetPosition().Sequence
		records, more, err := w.ListUnsettled(view.Slot, cursor.sequence, defectPageSize)
		for index := range records {
			if records[index].IsDefective(view.Slot) {
				cursor.sequence = min(records[index].Sequence-1, feedEnd)
				return true
			}
			cursor.sequence = min(records[index].Sequence, feedEnd)
		}
		if err != nil {
			return true
		}
		if !more {
			cursor.sequence = feedEnd
			return false
		}
	}
	return true
}
