package read

import (
	"container/heap"
	"slices"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// ListRound decides a range of keys from one ListReply of each server. The caller sends every server
// the same KeyRange, after the listing began.
//
// A partition is covered up to a bound if the servers that scanned that far are a quorum of Current.
// A key is absent if the servers without an entry for it are such a quorum by themselves: one of them
// holds the last acknowledged write or a newer state, which then is a confirmed tombstone. A key is
// present if the entries are such a quorum and show a live state that is current and confirmed. Ten markers
// do not suffice, because only a Read verifies that their servers have not lost them since; see BootTracker.
type ListRound struct {
	// IncludesHidden makes a key with a hidden marker present.
	IncludesHidden bool
	// LastHiddenKey is the last key that Merge has otherwise found absent for its hidden marker.
	LastHiddenKey string

	keys         protocol.KeyRange
	partitions   []protocol.PartitionID
	assignments  []protocol.Assignment
	getPartition func(key string) protocol.PartitionID
	servers      map[protocol.NodeID]*scannedServer
	// views has an element for each partition in which some server has an exception.
	views map[protocol.PartitionID]*quorum.Exchange
}

// scannedServer is one reply with the progress of the merge in it.
type scannedServer struct {
	protocol.ListReply
	// replicaStates has an element for each exception.
	replicaStates map[protocol.PartitionID]protocol.ReplicaState
	// skippedUntil is the end of the last common prefix that the server left early, if hasSkipped.
	skippedUntil protocol.Bound
	hasSkipped   bool
	// current is the server's entry for the key being decided, or nil.
	current *protocol.ListEntry
}

// ListItem is a key that is present, or that the replies leave undecided.
type ListItem struct {
	Key string
	// Entry is nil for an undecided key, which a Read has to resolve.
	Entry *protocol.ListEntry
}

// NewListRound returns a round without replies. partitions holds all that can have a key in keys.
// assignments is indexed by PartitionID, and needs to be filled in only for those.
func NewListRound(keys protocol.KeyRange, partitions []protocol.PartitionID, assignments []protocol.Assignment, getPartition func(key string) protocol.PartitionID) *ListRound {
	return &ListRound{
		keys: keys, partitions: partitions, assignments: assignments, getPartition: getPartition,
		servers: map[protocol.NodeID]*scannedServer{}, views: map[protocol.PartitionID]*quorum.Exchange{},
	}
}

// AddReply records the reply of node, and retains it.
func (l *ListRound) AddReply(node protocol.NodeID, reply protocol.ListReply) {
	if reply.Status != protocol.StatusOK {
		return
	}
	server := &scannedServer{ListReply: reply, replicaStates: make(map[protocol.PartitionID]protocol.ReplicaState, len(reply.Exceptions))}
	l.servers[node] = server
	for _, exception := range reply.Exceptions {
		if int(exception.Partition) < len(l.assignments) {
			server.replicaStates[exception.Partition] = l.screenException(node, &exception)
		}
	}
}

func (l *ListRound) screenException(node protocol.NodeID, exception *protocol.ListException) protocol.ReplicaState {
	assignment := &l.assignments[exception.Partition]
	slot, isHolder := assignment.FindSlot(node)
	if !isHolder {
		return protocol.ReplicaJoining
	}
	view := l.views[exception.Partition]
	if view == nil {
		view = &quorum.Exchange{Route: quorum.Route{Assignment: *assignment}}
		l.views[exception.Partition] = view
	}
	reply := protocol.Reply{Status: exception.Status, Epoch: exception.Epoch, ReplicaState: exception.ReplicaState, Assignment: exception.Assignment}
	if replicaState, usable := view.ApplyReplyEpoch(slot, &reply); usable {
		return replicaState
	}
	return protocol.ReplicaJoining
}

// visitServers calls visit for each slot of partition whose reply counts.
func (l *ListRound) visitServers(partition protocol.PartitionID, visit func(protocol.Slot, protocol.ReplicaState, *scannedServer)) {
	usable := protocol.AllSlots
	if view := l.views[partition]; view != nil {
		usable &^= view.Replaced
	}
	for slot := range usable.All() {
		if server := l.servers[l.assignments[partition].Nodes[slot]]; server != nil {
			if replicaState := server.replicaStates[partition]; replicaState != protocol.ReplicaJoining {
				visit(slot, replicaState, server)
			}
		}
	}
}

// hasQuorum reports whether the servers of partition that match are a quorum of Current.
func (l *ListRound) hasQuorum(partition protocol.PartitionID, exhausted bool, matches func(*scannedServer) bool) bool {
	var voters, nonEmptyReplicas protocol.SlotSet
	l.visitServers(partition, func(slot protocol.Slot, replicaState protocol.ReplicaState, server *scannedServer) {
		if matches(server) {
			quorum.CountVote(replicaState, slot, &voters, &nonEmptyReplicas)
		}
	})
	return quorum.HasCurrentQuorum(voters, nonEmptyReplicas, exhausted)
}

// hasAllQuorums reports whether hasQuorum holds for every partition.
func (l *ListRound) hasAllQuorums(exhausted bool, matches func(*scannedServer) bool) bool {
	for _, partition := range l.partitions {
		if !l.hasQuorum(partition, exhausted, matches) {
			return false
		}
	}
	return true
}

// HasQuorum reports whether Merge would succeed. exhausted says that no more replies can come.
func (l *ListRound) HasQuorum(exhausted bool) bool {
	return l.hasAllQuorums(exhausted, func(*scannedServer) bool { return true })
}

// findCoveredEnd returns the highest bound up to which every partition is covered.
func (l *ListRound) findCoveredEnd(exhausted bool) (end protocol.Bound, exists bool) {
	var ends []protocol.Bound
	for _, server := range l.servers {
		ends = append(ends, server.End)
	}
	slices.SortFunc(ends, protocol.Bound.Compare)
	ends = slices.Compact(ends)
	reachesEnd := func(server *scannedServer) bool { return server.End.Compare(ends[len(ends)-1]) >= 0 }
	for _, partition := range l.partitions {
		for len(ends) > 0 && !l.hasQuorum(partition, exhausted, reachesEnd) {
			ends = ends[:len(ends)-1]
		}
	}
	if len(ends) == 0 {
		return "", false
	}
	return ends[len(ends)-1], true
}

// Merge returns at most limit items, which account for every key from the start of the range to end.
// Of a common prefix it returns no item after the first one that is present. It is called once.
func (l *ListRound) Merge(limit int, exhausted bool) (items []ListItem, end protocol.Bound, err error) {
	end, exists := l.findCoveredEnd(exhausted)
	if !exists {
		return nil, "", protocol.ErrNoQuorum
	}
	queue, remaining := newEntryQueue(l.servers), l.keys
	var reporters []*scannedServer
	for len(queue) > 0 && end.Includes(queue.getLowestKey()) {
		key := queue.getLowestKey()
		if key < remaining.Start {
			queue.dropEntriesBelow(remaining.Start)
			continue
		}
		reporters = queue.popReporters(key, reporters)
		entry, isDecided := l.decideKey(key, exhausted)
		if entry != nil || !isDecided {
			items = append(items, ListItem{key, entry})
		}
		if entry != nil && !remaining.SkipEntry(key) {
			return items, "", nil
		}
		if len(items) == limit || entry == nil && !l.recordSkips(key, reporters, end, exhausted) {
			return items, protocol.GetKeyEnd(key), nil
		}
	}
	return items, end, nil
}

// recordSkips notes the reporters that left the common prefix of key after it, although key is not
// known to be present. It reports whether the other servers cover the rest of the prefix below end.
func (l *ListRound) recordSkips(key string, reporters []*scannedServer, end protocol.Bound, exhausted bool) bool {
	prefix, isFolded := l.keys.FindCommonPrefix(key)
	if !isFolded {
		return true
	}
	prefixEnd, hasNewSkip := protocol.GetPrefixEnd(prefix), false
	for _, server := range reporters {
		if server.current.IsFinal() {
			server.skippedUntil, server.hasSkipped, hasNewSkip = prefixEnd, true, true
		}
	}
	if prefixEnd.Compare(end) < 0 {
		end = prefixEnd
	}
	return !hasNewSkip || l.hasAllQuorums(exhausted, func(server *scannedServer) bool {
		return server.End.Compare(end) >= 0 && server.hasScanned(key)
	})
}

func (s *scannedServer) hasScanned(key string) bool {
	return s.End.Includes(key) && !(s.hasSkipped && s.skippedUntil.Includes(key))
}

// decideKey returns the entry of a present key, or nil for an absent one.
func (l *ListRound) decideKey(key string, exhausted bool) (_ *protocol.ListEntry, isDecided bool) {
	partition := l.getPartition(key)
	if l.hasQuorum(partition, exhausted, func(s *scannedServer) bool { return s.current == nil && s.hasScanned(key) }) {
		return nil, true
	}
	var known quorum.Evidence
	var entries [protocol.SlotCount]*protocol.ListEntry
	l.visitServers(partition, func(slot protocol.Slot, replicaState protocol.ReplicaState, server *scannedServer) {
		// An entry without a marker only withdraws the server from the quorum above.
		if entry := server.current; entry != nil && !entry.ID.Version.IsZero() {
			entries[slot] = entry
			known.RecordReply(slot, max(replicaState, entry.Abstention), &protocol.Reply{State: protocol.State{ID: entry.ID}, Confirmed: entry.Confirmed})
		}
	})
	watermarks := known.FindOldestCurrentStates(exhausted)
	for _, entry := range entries {
		isAboveEntry := func(watermark *protocol.State) bool { return watermark == nil || !entry.ID.Covers(&watermark.ID) }
		if entry == nil || slices.ContainsFunc(watermarks[:], isAboveEntry) || !known.Confirmed.Covers(&entry.ID) || known.MayBeFenced(entry.ID.Version) {
			continue
		}
		if !entry.IsLive {
			return nil, true
		}
		if !l.IncludesHidden && protocol.HasHiddenFlag(entry.Attributes) {
			l.LastHiddenKey = key
			return nil, true
		}
		return entry, true
	}
	return nil, false
}

// entryQueue is a heap of the servers that have entries left, by their next key.
type entryQueue []*scannedServer

func newEntryQueue(servers map[protocol.NodeID]*scannedServer) (queue entryQueue) {
	for _, server := range servers {
		if len(server.Entries) > 0 {
			queue = append(queue, server)
		}
	}
	heap.Init(&queue)
	return queue
}

func (q entryQueue) getLowestKey() string { return q[0].Entries[0].Key }

// popReporters replaces the previous reporters by the servers with an entry for key, the lowest key.
func (q *entryQueue) popReporters(key string, previous []*scannedServer) (reporters []*scannedServer) {
	for _, server := range previous {
		server.current = nil
	}
	for reporters = previous[:0]; len(*q) > 0 && q.getLowestKey() == key; {
		server := (*q)[0]
		reporters = append(reporters, server)
		server.current, server.Entries = &server.Entries[0], server.Entries[1:]
		if len(server.Entries) == 0 {
			heap.Pop(q)
		} else {
			heap.Fix(q, 0)
		}
	}
	return reporters
}

// dropEntriesBelow takes one pass, because most servers have an entry in a large common prefix.
func (q *entryQueue) dropEntriesBelow(start string) {
	*q = slices.DeleteFunc(*q, func(server *scannedServer) bool {
		for len(server.Entries) > 0 && server.Entries[0].Key < start {
			server.Entries = server.Entries[1:]
		}
		return len(server.Entries) == 0
	})
	heap.Init(q)
}

func (q entryQueue) Len() int           { return len(q) }
func (q entryQueue) Less(i, j int) bool { return q[i].Entries[0].Key < q[j].Entries[0].Key }
func (q entryQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *entryQueue) Push(server any)   { *q = append(*q, server.(*scannedServer)) }
func (q *entryQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
