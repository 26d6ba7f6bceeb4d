package repair

import (
	"context"
	"fmt"
	"iter"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/control"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/storage/engine"
)

// Named records of the store. Each value starts with recordFormat.
const (
	partitionRecordPrefix = "partition/"
	// previousHolderRecordPrefix names, by partition, the node from which the server took over its slot.
	previousHolderRecordPrefix = "previous-holder/"
	// startedRecord says that the directory has asked whether it is part of a new cluster.
	startedRecord = "started"
	cursorsRecord = "cursors"
	scrubRecord   = "scrub"

	recordFormat = 1
)

// putRecord makes a named record durable.
func (s *Service) putRecord(name string, value []byte) error {
	waiter := engine.NewWaiter()
	return waiter.Wait(s.store.PutRecord(name, append([]byte{recordFormat}, value...), waiter))
}

// decodeRecord passes the value of a named record to decode, unless the record does not exist.
func (s *Service) decodeRecord(name string, decode func(*wire.Reader)) error {
	value := s.store.GetRecord(name)
	if value == nil {
		return nil
	}
	reader := wire.NewReader(value)
	if format := reader.ReadUint8(); format != recordFormat {
		return fmt.Errorf("record %q has format=%d, expected %d: %w", name, format, recordFormat, engine.ErrUnknownFormat)
	}
	decode(&reader)
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("record %q: %w", name, err)
	}
	return nil
}

// loadPartitions publishes the stored views, or those of a new cluster. A wiped or damaged store
// has none, and adopts the map as an empty server.
func (s *Service) loadPartitions(ctx context.Context) error {
	var names []string
	for name := range s.store.ListRecords(partitionRecordPrefix) {
		names = append(names, name)
	}
	for _, name := range names {
		id, err := strconv.ParseUint(strings.TrimPrefix(name, partitionRecordPrefix), 10, 32)
		if err != nil || id >= uint64(len(s.workers)) {
			return fmt.Errorf("record %q names no partition of a map with partition_count=%d", name, len(s.workers))
		}
		err = s.decodeRecord(name, func(r *wire.Reader) { s.publishPartition(protocol.PartitionID(id), r.ReadPartition().Restart()) })
		if err != nil {
			return err
		}
	}
	if s.store.GetRecord(startedRecord) != nil {
		return nil
	}
	if len(names) == 0 && s.store.GetRecovery().Damage == nil {
		if err := s.createFirstPartitions(ctx); err != nil {
			return err
		}
	}
	return s.putRecord(startedRecord, nil)
}

// createFirstPartitions makes the server a voter if it starts for the first time in a new cluster.
func (s *Service) createFirstPartitions(ctx context.Context) error {
	isFirstStart, err := s.Control.ClaimFirstStart(ctx, s.Node)
	if err != nil || !isFirstStart {
		return err
	}
	var writes errgroup.Group
	writes.SetLimit(maxPartitionWrites)
	for id, assignment := range s.Control.GetMap().Partitions {
		if _, isHolder := assignment.FindSlot(s.Node); isHolder {
			writes.Go(func() error {
				return s.storePartition(protocol.PartitionID(id), protocol.NewFirstPartition(s.Node, &assignment))
			})
		}
	}
	return writes.Wait()
}

// storePartition makes view durable, and then publishes it.
func (s *Service) storePartition(id protocol.PartitionID, view *protocol.Partition) error {
	if err := s.putRecord(partitionRecordPrefix+strconv.FormatUint(uint64(id), 10), wire.AppendPartition(nil, view)); err != nil {
		return fmt.Errorf("store partition %d: %w", id, err)
	}
	s.publishPartition(id, view)
	return nil
}

func (s *Service) publishPartition(id protocol.PartitionID, view *protocol.Partition) {
	s.Server.PublishPartition(id, view)
	s.cluster.LearnAssignment(id, &view.Assignment)
}

// UpdatePartition implements recovery.LocalHost.
func (w *worker) UpdatePartition(update func(*protocol.Partition) *protocol.Partition) error {
	w.updateMutex.Lock()
	defer w.updateMutex.Unlock()
	s, current := w.service, w.GetPartition()
	view := update(current)
	if view == current {
		return nil
	}
	if err := w.recordPreviousHolder(current, view); err != nil {
		return err
	}
	if err := s.storePartition(w.id, view); err != nil {
		return err
	}
	if view.Assignment.Epoch > s.Control.GetMap().Partitions[w.id].Epoch {
		s.Control.RequestRefresh()
	}
	if view.IsVoter() && !current.IsVoter() {
		s.recordVoter()
	}
	w.wake()
	return nil
}

// listPartitions yields the published views.
func (s *Service) listPartitions() iter.Seq2[protocol.PartitionID, *protocol.Partition] {
	return func(yield func(protocol.PartitionID, *protocol.Partition) bool) {
		for id := range protocol.PartitionID(len(s.workers)) {
			if view := s.Server.GetPartition(id); view != nil && !yield(id, view) {
				return
			}
		}
	}
}

// followControl applies every change of the map and the settings. It retries an adoption that the
// disk has failed.
func (s *Service) followControl(changes <-chan struct{}, isAdopted bool) {
	for {
		if isAdopted {
			select {
			case <-changes:
			case <-s.ctx.Done():
				return
			}
		} else if !s.waitFor(changes, s.Timing.GetRecoveryInterval()) {
			return
		}
		s.pacer.setRate(s.Control.GetSettings().RepairBytesPerSecond)
		signal(s.scrubDue)
		isAdopted = s.adoptMap()
	}
}

// adoptMap adopts the assignments that concern this server, and then its planned moves: a move
// that ends must not look cancelled while the server does not yet know that it holds the slot.
func (s *Service) adoptMap() (isAdopted bool) {
	clusterMap := s.Control.GetMap()
	moves := findMoves(clusterMap, s.Node)
	var writes errgroup.Group
	writes.SetLimit(maxPartitionWrites)
	for index := range clusterMap.Partitions {
		id, assignment := protocol.PartitionID(index), &clusterMap.Partitions[index]
		view := s.Server.GetPartition(id)
		_, isHolder := assignment.FindSlot(s.Node)
		if _, isDestination := moves[id]; (view != nil || isHolder || isDestination) && view.Adopt(s.Node, assignment) != view {
			writes.Go(func() error {
				return s.getWorker(id).UpdatePartition(func(p *protocol.Partition) *protocol.Partition { return p.Adopt(s.Node, assignment) })
			})
		}
	}
	if err := writes.Wait(); err != nil {
		s.recordFailure(fmt.Sprintf("adoption of map version %d", clusterMap.Version), err)
		return false
	}
	previous := *s.moves.Swap(&moves)
	for _, changed := range [...]map[protocol.PartitionID]protocol.Slot{previous, moves} {
		for id := range changed {
			s.getWorker(id).wake()
		}
	}
	signal(s.reportsDue)
	return true
}

// findMoves returns the slots that clusterMap plans to move to node.
func findMoves(clusterMap *placement.Map, node protocol.NodeID) map[protocol.PartitionID]protocol.Slot {
	moves := make(map[protocol.PartitionID]protocol.Slot)
	for _, move := range clusterMap.Moves {
		if move.Destination == node {
			moves[move.Partition] = move.Slot
		}
	}
	return moves
}

// sendReports tells the control plane about finished joins and copies until the map shows them.
func (s *Service) sendReports() {
	for {
		select {
		case <-s.reportsDue:
		case <-s.ctx.Done():
			return
		}
		// The delay batches the partitions that finish together, and spaces the repetitions.
		for s.waitFor(nil, s.Timing.GetRecoveryInterval()/2) {
			joined, copied := s.findUnreported()
			if len(joined)+len(copied) == 0 {
				break
			}
			s.sendReport(s.Control.ReportJoined, joined)
			s.sendReport(s.Control.ReportCopied, copied)
			s.waitFor(s.reportsDue, s.Timing.Deadline)
		}
	}
}

func (s *Service) sendReport(report func(context.Context, protocol.NodeID, []control.PartitionEpoch) error, partitions []control.PartitionEpoch) {
	if len(partitions) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, s.Timing.Deadline)
	defer cancel()
	if err := report(ctx, s.Node, partitions); err != nil {
		s.recordFailure("a report to the control plane", err)
	}
}

// findUnreported returns the finished joins and copies that the map does not show.
func (s *Service) findUnreported() (joined, copied []control.PartitionEpoch) {
	clusterMap := s.Control.GetMap()
	isCopying := make(map[protocol.PartitionID]bool)
	for _, move := range clusterMap.Moves {
		isCopying[move.Partition] = move.Destination == s.Node && !move.Copied
	}
	for id, progress := range s.listProgress {
		assignment, report := &clusterMap.Partitions[id], control.PartitionEpoch{Partition: id, Epoch: progress.Epoch}
		slot, isHolder := assignment.FindSlot(s.Node)
		switch {
		case assignment.Epoch != progress.Epoch:
		case progress.Joined && isHolder && assignment.Joining.Contains(slot):
			joined = append(joined, report)
		case progress.Copied && isCopying[id]:
			copied = append(copied, report)
		}
	}
	return joined, copied
}
