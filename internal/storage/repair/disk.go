package repair

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"ecstore/internal/base/format"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/recovery"
	"ecstore/internal/storage/engine"
)

// This file holds the methods of recovery.Host that use the local server.

func (w *worker) GetNodeID() protocol.NodeID        { return w.service.Node }
func (w *worker) Now() protocol.Instant             { return w.service.Server.Now() }
func (w *worker) GetPartition() *protocol.Partition { return w.service.Server.GetPartition(w.id) }
func (w *worker) Barrier() error                    { return w.service.Server.Barrier() }

func (w *worker) GetMemory() *protocol.PartitionMemory { return w.service.Server.GetMemory(w.id) }

func (w *worker) GetKey(key string) (protocol.KeyState, error) { return w.service.store.GetState(key) }

func (w *worker) MatchSettled(key string, id *protocol.StateID) (index protocol.Slot, isComplete, isMatch bool) {
	return w.service.store.MatchSettled(key, id)
}

func (w *worker) GetCursor(peer protocol.NodeID) protocol.Position {
	return (*w.service.cursors.Load())[peer]
}

func (w *worker) GetClusterVersion() format.Version {
	return min(w.service.Control.GetMap().ClusterVersion, w.service.store.GetFormat())
}

func (w *worker) GetMove() (protocol.Slot, bool) {
	slot, exists := (*w.service.moves.Load())[w.id]
	return slot, exists
}

func (w *worker) GetPosition() protocol.Position { return w.service.getPosition() }

func (s *Service) getPosition() protocol.Position {
	position := s.store.GetPosition()
	return protocol.Position{Boot: position.Boot, Sequence: uint64(position.Sequence)}
}

func (w *worker) ResolvePosition(position protocol.Position) uint64 {
	return uint64(w.service.store.ResolvePosition(engine.Position{Boot: position.Boot, Sequence: engine.Sequence(position.Sequence)}))
}

func (w *worker) FindSequence(age time.Duration) uint64 {
	w.service.historyMutex.Lock()
	defer w.service.historyMutex.Unlock()
	return w.service.history.FindSequence(w.Now().Uptime - age)
}

func (w *worker) ListChanges(after uint64, limit int) ([]protocol.Record, bool, error) {
	return w.listRecords(engine.FilterAll, 0, after, limit)
}

func (w *worker) ListBacklog(after uint64, limit int) ([]protocol.Record, bool, error) {
	if w.service.store.GetPartitionStats(w.id).NeedsRepairCount == 0 {
		return nil, false, nil
	}
	if limit == 1 {
		return w.listBacklogHead(after)
	}
	return w.listRecords(engine.FilterNeedsRepair, 0, after, limit)
}

func (w *worker) ListUnsettled(home protocol.Slot, after uint64, limit int) ([]protocol.Record, bool, error) {
	return w.listRecords(engine.FilterNeedsRepair, 1<<home, after, limit)
}

func (w *worker) ListConsensus(after uint64, limit int) ([]protocol.Record, bool, error) {
	return w.listRecords(engine.FilterConsensus, 0, after, limit)
}

func (w *worker) ListReclaimable(after, highest uint64, limit int) ([]protocol.Record, bool, error) {
	if w.service.store.GetPartitionStats(w.id).ReclaimableCount == 0 {
		return nil, false, nil
	}
	isRecent := func(record protocol.Record) bool { return record.Sequence > highest }
	// Most calls find nothing due, which the oldest record shows.
	if oldest, _, err := w.listRecords(engine.FilterReclaimable, 0, after, 1); err != nil || slices.ContainsFunc(oldest, isRecent) {
		return nil, false, err
	}
	records, more, err := w.listRecords(engine.FilterReclaimable, 0, after, limit)
	due := slices.DeleteFunc(records, isRecent)
	return due, more && len(due) == len(records), err
}

// listRecords returns a page of which every prefix can be continued from its last sequence. A key
// that changed during the store's scan is out of order there, and is left to a later page.
func (w *worker) listRecords(filter engine.Filter, omitted protocol.SlotSet, after uint64, limit int) (records []protocol.Record, more bool, _ error) {
	position := engine.Position{Boot: w.Now().Boot, Sequence: engine.Sequence(after)}
	for more = true; more && len(records) == 0; {
		page, err := w.service.store.ScanUnsettled(w.id, filter, omitted, position, limit)
		if err != nil {
			return nil, false, err
		}
		position, more, records = page.Next, page.HasMore, page.Records
		if more {
			records = slices.DeleteFunc(records, func(record protocol.Record) bool { return record.Sequence > uint64(position.Sequence) })
		}
	}
	slices.SortFunc(records, func(a, b protocol.Record) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return records, more, nil
}

func (w *worker) submitRequests(requests []protocol.Request) *changeGroup {
	group := &changeGroup{observe: w.observeChange}
	for i := range requests {
		group.pending.Add(1)
		if status := w.service.Server.SubmitChange(&requests[i], group); status != protocol.StatusOK {
			group.Complete(nil, fmt.Errorf("local change of key %q was refused with status=%d", requests[i].Key, status))
		}
	}
	return group
}

// Apply submits a second change of a key only once the first is durable, because a failed change
// does not fail those behind it.
func (w *worker) Apply(epoch protocol.Epoch, changes []recovery.Change) error {
	for len(changes) > 0 {
		var group changeGroup
		var postponed []recovery.Change
		submitted := make(map[string]bool, len(changes))
		for i := range changes {
			change := &changes[i]
			if submitted[change.Key] {
				postponed = append(postponed, *change)
				continue
			}
			submitted[change.Key] = true
			group.pending.Add(1)
			submit := func() error {
				return w.service.Server.SubmitRecoveryMutation(change.Key, w.id, &change.Mutation, &group)
			}
			if err := w.service.Server.SubmitInEpoch(w.id, epoch, submit); err != nil {
				group.Complete(nil, err)
			}
		}
		if err := group.wait(); err != nil {
			return err
		}
		changes = postponed
	}
	return nil
}

// changeGroup is the store.Completion of changes that share group commits.
type changeGroup struct {
	pending    sync.WaitGroup
	once       sync.Once
	firstError error
	// observe, if set, sees the state after each change. It must not block.
	observe func(*protocol.KeyState)
}

// Complete implements store.Completion.
func (g *changeGroup) Complete(state *protocol.KeyState, err error) engine.Flusher {
	if err != nil {
		g.once.Do(func() { g.firstError = err })
	} else if g.observe != nil {
		g.observe(state)
	}
	g.pending.Done()
	return nil
}

func (g *changeGroup) wait() error {
	g.pending.Wait()
	return g.firstError
}
