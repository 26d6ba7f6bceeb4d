package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"ecstore/internal/base/format"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/protocol/read"
	"ecstore/internal/protocol/recovery"
)

var errDiskFull = errors.New("the disk is full")

// host implements recovery.Host for one task of a server.
type host struct {
	*server
	task *task
}

func (h host) GetNodeID() protocol.NodeID        { return h.node }
func (h host) Now() protocol.Instant             { return h.getInstant() }
func (h host) GetPartition() *protocol.Partition { return h.disk.partition }
func (h host) IsRebuilding() bool                { return h.isRebuilding }
func (h host) GetCleanEpoch() protocol.Epoch     { return h.cleanEpoch }
func (h host) GetClusterVersion() format.Version { return h.getClusterVersion() }

func (h host) GetMemory() *protocol.PartitionMemory { return h.partitionMemory }

func (h host) GetPosition() protocol.Position { return h.getPosition() }

func (h host) GetCursor(peer protocol.NodeID) protocol.Position { return h.disk.cursors[peer] }

func (h host) GetMove() (protocol.Slot, bool) {
	return h.disk.move.slot, h.disk.move.destination == h.node
}

func (h host) FindSequence(age time.Duration) uint64 {
	return h.changeHistory.FindSequence(h.getUptime() - age)
}

func (h host) ResolvePosition(position protocol.Position) uint64 {
	if position.Boot == h.disk.boot {
		return position.Sequence
	}
	for _, end := range h.disk.bootEnds {
		if end.Boot == position.Boot {
			return min(end.Sequence, position.Sequence)
		}
	}
	return 0
}

// write returns once apply has taken effect, after an fsync.
func (h host) write(apply func()) error {
	if h.isDiskFull {
		return errDiskFull
	}
	h.appendToLog(logEntry{apply: apply, acknowledge: h.task.resume})
	h.task.block()
	return nil
}

func (h host) UpdatePartition(update func(*protocol.Partition) *protocol.Partition) error {
	return h.write(func() { h.publishPartition(update(h.disk.partition)) })
}

func (h host) Barrier() error {
	if len(h.log) > 0 {
		h.appendToLog(logEntry{acknowledge: h.task.resume})
		h.task.block()
	}
	return nil
}

func (h host) Execute(requests []protocol.Request) (err error) {
	for i := range requests {
		request, k := &requests[i], h.cluster.getKey(requests[i].Key)
		h.cluster.recordCommitted(k, request.Confirmed.Version)
		if status := h.admitRequest(request); status != protocol.StatusOK {
			err = fmt.Errorf("execute a change of %s: status=%d", k.name, status)
		} else {
			h.enqueueChange(k, request, nil)
		}
	}
	if len(requests) > 0 {
		err = errors.Join(err, h.Barrier())
	}
	return err
}

// Apply makes one log entry of each change, so that a crash can separate them.
func (h host) Apply(epoch protocol.Epoch, changes []recovery.Change) error {
	if len(changes) == 0 {
		return nil
	}
	if h.isDiskFull {
		return errDiskFull
	}
	var epochErr error
	for _, change := range changes {
		h.appendToLog(logEntry{apply: func() {
			epochErr = h.checkEpoch(epoch)
			if epochErr == nil {
				h.applyMutation(h.cluster.getKey(change.Key), &change.Mutation)
			}
		}})
	}
	err := h.Barrier()
	return errors.Join(err, epochErr)
}

func (s *server) checkEpoch(epoch protocol.Epoch) error {
	err := s.disk.partition.CheckEpoch(epoch)
	s.cluster.counters.addIf(err != nil, "membership: a new epoch cancelled a change of recovery")
	return err
}

func (h host) GetKey(name string) (protocol.KeyState, error) {
	return h.records[h.cluster.getKey(name).index].KeyState, nil
}

func (h host) MatchSettled(name string, id *protocol.StateID) (index protocol.Slot, isComplete, isMatch bool) {
	r := h.records[h.cluster.getKey(name).index]
	if !r.IsSettled() || r.Consensus != nil || r.State.ID != *id {
		return 0, false, false
	}
	return r.Fragments[0].Index, r.Complete, true
}

func (h host) ListUnsettled(home protocol.Slot, after uint64, limit int) ([]protocol.Record, bool, error) {
	return h.listRecords(limit, func(r *record) bool {
		return r.sequence > after && r.NeedsRepair() && (!r.IsSettled() || r.Consensus != nil || r.LacksFragment(home))
	})
}

func (h host) ListChanges(after uint64, limit int) ([]protocol.Record, bool, error) {
	return h.listRecords(limit, func(r *record) bool { return r.sequence > after })
}

func (h host) ListBacklog(after uint64, limit int) ([]protocol.Record, bool, error) {
	return h.listRecords(limit, func(r *record) bool { return r.sequence > after && r.NeedsRepair() })
}

func (h host) ListConsensus(after uint64, limit int) ([]protocol.Record, bool, error) {
	return h.listRecords(limit, func(r *record) bool { return r.sequence > after && r.Consensus != nil })
}

func (h host) ListReclaimable(after, highest uint64, limit int) ([]protocol.Record, bool, error) {
	return h.listRecords(limit, func(r *record) bool { return r.sequence > after && r.sequence <= highest && r.IsReclaimable() })
}

func (h host) VisitUploadRecords(visit func(*protocol.State)) error {
	if u := h.cluster.upload; u != nil && !u.isHiddenFromWatermarks {
		visit(&h.records[u.recordKey.index].State)
	}
	return nil
}

// listRecords makes pages so small in some runs that a few keys span several.
func (h host) listRecords(limit int, matches func(*record) bool) (records []protocol.Record, more bool, _ error) {
	for _, k := range h.cluster.keys {
		if r := h.records[k.index]; !r.IsEmpty() && matches(r) {
			records = append(records, protocol.Record{Key: k.name, Sequence: r.sequence, KeyState: r.KeyState})
		}
	}
	slices.SortFunc(records, func(a, b protocol.Record) int { return cmp.Compare(a.Sequence, b.Sequence) })
	if h.cluster.config.hasTinyPages {
		limit = 1
	}
	return records[:min(limit, len(records))], len(records) > limit, nil
}

func (h host) Scan(calls []recovery.ScanCall, isSufficient func() bool) {
	group := &waitGroup{task: h.task, pendingCount: len(calls)}
	if onScan := h.cluster.onScan; onScan != nil {
		onScan(h.server)
	}
	isResolved, incarnation, start := make([]bool, len(calls)), h.incarnation, h.getUptime()
	resolve := func(index int, reply *protocol.ScanReply) {
		if h.incarnation == incarnation && !isResolved[index] && group.pendingCount > 0 {
			isResolved[index], calls[index].Reply = true, reply
			h.recordScanLatency(&calls[index], h.getUptime()-start)
			if isSufficient != nil && isSufficient() {
				group.pendingCount = 1
			}
			group.markDone()
		}
	}
	for index := range calls {
		for _, change := range calls[index].Request.Changes {
			h.cluster.checkWriteBack(h.name, h.cluster.getKey(change.Key), &change.State, h.stepStarted)
		}
		h.sendScan(&calls[index], func(reply *protocol.ScanReply) { resolve(index, reply) })
	}
	h.startTimer(timing.GetReplyTimeout(), func() {
		for index := range isResolved {
			resolve(index, nil)
		}
	})
	group.waitForAll()
}

// recordScanLatency makes a peer late for a fixed time. The real driver also ends that by its checks.
func (s *server) recordScanLatency(call *recovery.ScanCall, latency time.Duration) {
	if call.Node != s.node && call.Request.IsQuery() && latency > timing.GetMaxPromptLatency() {
		s.latePeer, s.latenessEnd = call.Node, s.getUptime()+4*timing.Deadline
	}
}

func (h host) HasLatePeer(assignment *protocol.Assignment) bool {
	_, isHolder := assignment.FindSlot(h.latePeer)
	isLate := isHolder && h.getUptime() < h.latenessEnd
	h.cluster.counters.addIf(isLate, "repair: deferred keys for a late peer")
	return isLate
}

// sendScan calls resolve with each reply that arrives, or with nil for a refused connection.
func (s *server) sendScan(call *recovery.ScanCall, resolve func(*protocol.ScanReply)) {
	c, peer := s.cluster, s.cluster.getServer(call.Node)
	answer := func(t *task) {
		reply := recovery.AnswerScan(host{peer, t}, &call.Request)
		if c.trace != nil {
			c.log("%v answers %v: %s", peer, s, formatScan(&call.Request, reply))
		}
		c.transmit(&message{from: &peer.process, to: &s.process, isReply: true, deliver: func() { resolve(reply) }})
	}
	c.transmit(&message{from: &s.process, to: &peer.process, scan: &call.Request, deliver: func() { c.startTask(answer) },
		refuse: func() { s.runWhenAwake(func() { resolve(nil) }) }})
}

func (h host) RunOperations(assignment *protocol.Assignment, keys []string, build func(int, quorum.Route) quorum.Operation) {
	group := &waitGroup{task: h.task, pendingCount: len(keys)}
	for i, name := range keys {
		d, route := newDriver(&h.process, "resolve", h.cluster.getKey(name), *assignment)
		operation := build(i, route).(result)
		d.onDone = func() {
			_, isRead := operation.(*read.Read)
			h.cluster.counters.addIf(isRead && operation.Err() != nil, "catch-up: abstained from a key")
			h.cluster.counters.addIf(isRead && operation.Err() == nil, "catch-up: resolved a key by a read")
			h.cluster.counters.addIf(!isRead && operation.Err() == nil, "repair: resolved an open ballot")
			if operation.Err() == nil {
				h.cluster.recordCommitted(d.key, operation.Result().ID.Version)
			}
			group.markDone()
		}
		d.start(operation)
	}
	group.waitForAll()
}

func (h host) RebuildFragments(assignment *protocol.Assignment, rebuilds []recovery.Rebuild) {
	for i := range rebuilds {
		rebuild, k := &rebuilds[i], h.cluster.getKey(rebuilds[i].Key)
		rebuild.Err = h.fetchSources(assignment, rebuild)
		if rebuild.Err != nil || rebuild.VerifyOnly {
			h.cluster.counters.addIf(rebuild.VerifyOnly && rebuild.Err != nil, "repair: could not verify an unfinished version")
			continue
		}
		version := rebuild.State.ID.Version.ID
		fragment := protocol.Fragment{Version: version, Index: rebuild.Index, Landed: h.Now()}
		h.storePayload(k, &fragment, encodeFragment(version, rebuild.Index))
		rebuild.Err = h.write(func() { h.applyMutation(k, &protocol.Mutation{Kind: protocol.MutationLand, Fragment: fragment}) })
		h.cluster.counters.add("repair: rebuilt a fragment")
		h.cluster.counters.addIf(rebuild.AssumesSources, "repair: rebuilt a fragment without an inventory query")
		h.cluster.counters.addIf(h.disk.partition.IsHolder && rebuild.Index != h.disk.partition.Slot, "repair: rebuilt a handoff fragment")
	}
}

// fetchSources routes one slot of a driver to each source, so it asks SlotCount sources at a time.
func (h host) fetchSources(assignment *protocol.Assignment, rebuild *recovery.Rebuild) error {
	fetch := &fragmentFetch{cluster: h.cluster, rebuild: rebuild}
	for sources := range slices.Chunk(rebuild.Sources, protocol.SlotCount) {
		fetch = &fragmentFetch{cluster: h.cluster, rebuild: rebuild, chunks: fetch.chunks, sources: sources}
		routing := *assignment
		for slot, source := range fetch.sources {
			routing.Nodes[slot] = source.Node
		}
		group := &waitGroup{task: h.task, pendingCount: 1}
		d, route := newDriver(&h.process, "rebuild", h.cluster.getKey(rebuild.Key), routing)
		d.onDone, fetch.route = group.markDone, route
		d.start(fetch)
		group.waitForAll()
		if fetch.Err() == nil {
			break
		}
	}
	return fetch.Err()
}

// fragmentFetch is the Operation that collects the sources of one Rebuild.
type fragmentFetch struct {
	cluster *cluster
	chunks  chunkSet
	route   quorum.Route
	rebuild *recovery.Rebuild
	// sources is indexed by the slots of route.
	sources []quorum.FragmentSource
	pending protocol.SlotSet
}

func (f *fragmentFetch) Start() {
	request := protocol.Request{Kind: protocol.RequestRead, Epoch: f.route.Assignment.Epoch, Key: f.route.Key,
		Fetch: protocol.Fetch{Mode: protocol.FetchTarget, Version: f.rebuild.State.ID.Version.ID}}
	for slot := range protocol.Slot(len(f.sources)) {
		if f.route.Sender.Send(slot, 0, &request) {
			f.pending.Add(slot)
		}
	}
}

func (f *fragmentFetch) HandleReply(slot protocol.Slot, _ quorum.Tag, reply *protocol.Reply) {
	f.pending.Remove(slot)
	for _, fragment := range reply.Fragments {
		if !hasIdentity(fragment.Data, f.rebuild.State.ID.Version.ID, fragment.Index) {
			f.cluster.fail(CheckBytes, "source %d gave a rebuild data=%x as index=%d", slot, fragment.Data, fragment.Index)
		}
		if f.sources[slot].Indexes.Contains(fragment.Index) {
			f.chunks.addFragment(fragment.Index, fragment.Data)
		}
	}
}

func (f *fragmentFetch) HandleError(slot protocol.Slot, _ quorum.Tag) { f.pending.Remove(slot) }

func (f *fragmentFetch) HandleTimer(timer quorum.Timer) {
	if timer != quorum.TimerHedge {
		f.pending = 0
	}
}

func (f *fragmentFetch) IsDone() bool     { return f.pending == 0 || f.Err() == nil }
func (f *fragmentFetch) IsFinished() bool { return f.IsDone() }

func (f *fragmentFetch) Err() error {
	for _, indexes := range f.chunks {
		if canCopy := indexes.Contains(f.rebuild.Index) && !f.rebuild.VerifyOnly; !canCopy && indexes.Count() < dataFragmentCount {
			return protocol.ErrFewFragments
		}
	}
	return nil
}
