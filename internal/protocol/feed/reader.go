package feed

import (
	"maps"
	"slices"
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

const (
	// maxPromptLatency is the latency above which a source is replaced by a faster server, if there is one.
	maxPromptLatency = 250 * time.Millisecond
	// maxCallBytes bounds the keys of one Request and their entries, unless it has only one partition.
	maxCallBytes = 1 << 20
)

// Host is the process in which a Reader runs. Its methods block.
type Host interface {
	GetUptime() time.Duration
	// GetWallNanos only dates the watermarks. No rule that finds a change depends on it.
	GetWallNanos() uint64
	Sleep(time.Duration)
	// GetAssignment returns the newest of the map's assignment and those given to LearnAssignment.
	GetAssignment(protocol.PartitionID) *protocol.Assignment
	LearnAssignment(protocol.PartitionID, *protocol.Assignment)
	// SendCalls sends all calls at once, and waits for their replies for at most timeout.
	SendCalls(calls []Call, timeout time.Duration)
	// RunOperations runs, for each of keys, the Operation that build returns, until all are done.
	RunOperations(keys []string, build func(index int, route quorum.Route) quorum.Operation)
}

// Call is one request to AnswerRequest.
type Call struct {
	Node    protocol.NodeID
	Request Request
	// Reply stays nil if none arrives. Otherwise it has as many partitions as Request.
	Reply   *Reply
	Latency time.Duration
}

// Cursors has a cursor for some servers. It is immutable, and partitions share it by pointer.
type Cursors struct {
	Positions map[protocol.NodeID]protocol.Position
}

// Checkpoint is what a Reader needs to continue one partition after a crash.
type Checkpoint struct {
	Partition protocol.PartitionID
	// WatermarkNanos is a time before which every committed state is logged. It is 0 until the feed has started, which
	// it does at the servers' present positions.
	WatermarkNanos uint64
	// Released is a timestamp up to which every tombstone is logged.
	Released protocol.DataTimestamp
	// Cursors is nil until the feed has started.
	Cursors *Cursors
}

// partitionState is the progress in one partition. A round changes a copy, which Commit adopts.
type partitionState struct {
	Checkpoint
	// sources has up to protocol.VoteQuorum servers. Each of their unconfirmed records that a listing has passed
	// is logged, or has its key in undecidedKeys.
	sources       []source
	undecidedKeys []string
	// reclaimWatermark becomes Released in a complete round that begins after the uptime releaseTime.
	reclaimWatermark protocol.DataTimestamp
	releaseTime      time.Duration
}

// source is a server whose changes the Reader follows.
type source struct {
	node protocol.NodeID
	next protocol.ScanResume
	// listsAllKeys says that the source began without a cursor, and has not reached the end of its changes.
	listsAllKeys bool
}

// Reader finds the changed keys of some partitions. Its calls must not overlap.
type Reader struct {
	host       Host
	timing     protocol.Timing
	prefixes   []string
	partitions []partitionState
	// positions has the latest position that each server has reported.
	positions map[protocol.NodeID]protocol.Position
	isSlow    map[protocol.NodeID]bool
	logged    loggedStates
	// roundCount rotates the partitions, so that a server which runs out of time does not always omit the same ones.
	roundCount int
}

// NewReader returns a Reader that continues the checkpoints, each of which names its partition.
func NewReader(host Host, timing protocol.Timing, checkpoints []Checkpoint) *Reader {
	r := &Reader{host: host, timing: timing, positions: map[protocol.NodeID]protocol.Position{}, isSlow: map[protocol.NodeID]bool{}, logged: newLoggedStates()}
	var previous *Cursors
	for _, checkpoint := range checkpoints {
		r.partitions = append(r.partitions, partitionState{Checkpoint: checkpoint})
		if checkpoint.Cursors != nil && checkpoint.Cursors != previous {
			maps.Copy(r.positions, checkpoint.Cursors.Positions)
			previous = checkpoint.Cursors
		}
	}
	return r
}

// SetPrefixes selects the keys of later rounds. It takes the value of Request.Prefixes.
func (r *Reader) SetPrefixes(prefixes []string) {
	if slices.Equal(prefixes, r.prefixes) {
		return
	}
	r.prefixes = prefixes
	for index := range r.partitions {
		// The sources have skipped the unconfirmed records of the new prefixes.
		r.partitions[index].sources, r.partitions[index].undecidedKeys = nil, nil
	}
}

// GetCheckpoints returns the progress of the committed rounds.
func (r *Reader) GetCheckpoints() []Checkpoint {
	checkpoints := make([]Checkpoint, len(r.partitions))
	for index := range r.partitions {
		checkpoints[index] = r.partitions[index].Checkpoint
	}
	return checkpoints
}

// Commit adopts the latest round. The caller must have stored its events and its gap, and nobody else may have stored any
// since the round began. Without a Commit, the next round finds the same changes.
func (r *Reader) Commit(round *Round) {
	for index := range round.partitions {
		r.partitions[index] = round.partitions[index].partitionState
	}
}

// RecordStored keeps later rounds from repeating events, which the caller has stored. It is independent of Commit, because
// the events of a round can be stored in part.
func (r *Reader) RecordStored(events []Event) {
	uptime := r.host.GetUptime()
	for index := range events {
		r.logged.addState(events[index].Key, &events[index].ID, uptime)
	}
}

// HoldTombstones lets the holders reclaim only the tombstones that stored, which must be durable, has released. The replies
// also give the next round a position for each server that is not a source.
func (r *Reader) HoldTombstones(stored []Checkpoint) { r.sendHolds(stored, true, maxPromptLatency) }

// ReleaseTombstones ends HoldTombstones.
func (r *Reader) ReleaseTombstones() {
	r.sendHolds(r.GetCheckpoints(), false, r.timing.GetReplyTimeout())
}

func (r *Reader) sendHolds(checkpoints []Checkpoint, isHeld bool, timeout time.Duration) {
	var calls []Call
	indexes := map[protocol.NodeID]int{}
	for _, checkpoint := range checkpoints {
		hold := Hold{Partition: checkpoint.Partition}
		if isHeld {
			hold.Released, hold.Progress = checkpoint.Released, max(checkpoint.WatermarkNanos, 1)
		}
		for _, node := range r.host.GetAssignment(checkpoint.Partition).Nodes {
			if _, exists := indexes[node]; !exists {
				indexes[node], calls = len(calls), append(calls, Call{Node: node})
			}
			request := &calls[indexes[node]].Request
			request.Holds = append(request.Holds, hold)
		}
	}
	r.sendCalls(calls, timeout)
}

func (r *Reader) sendCalls(calls []Call, timeout time.Duration) {
	r.host.SendCalls(calls, timeout)
	for index := range calls {
		call := &calls[index]
		r.isSlow[call.Node] = call.Reply == nil || call.Latency >= maxPromptLatency
		if call.Reply != nil {
			r.positions[call.Node] = call.Reply.Position
		}
	}
}

// query is the part of a Call that concerns one slot of one partition.
type query struct {
	partition *partitionRound
	slot      protocol.Slot
	request   PartitionRequest
	// reply is nil if none has arrived.
	reply *PartitionReply
}

// sendQueries sends one call to each server, or several if its keys are many.
func (r *Reader) sendQueries(queries []query) {
	type batch struct{ callIndex, byteCount int }
	var calls []Call
	var queryIndexes [][]int
	batches := map[protocol.NodeID]batch{}
	for index := range queries {
		q := &queries[index]
		node, byteCount := q.partition.assignment.Nodes[q.slot], 0
		for _, key := range q.request.Keys {
			byteCount += entryBytes + len(key)
		}
		b, exists := batches[node]
		if !exists || b.byteCount+byteCount > maxCallBytes {
			b = batch{callIndex: len(calls)}
			calls, queryIndexes = append(calls, Call{Node: node, Request: Request{Prefixes: r.prefixes}}), append(queryIndexes, nil)
		}
		batches[node] = batch{b.callIndex, b.byteCount + byteCount}
		calls[b.callIndex].Request.Partitions = append(calls[b.callIndex].Request.Partitions, q.request)
		queryIndexes[b.callIndex] = append(queryIndexes[b.callIndex], index)
	}
	r.sendCalls(calls, r.timing.GetReplyTimeout())
	for callIndex, indexes := range queryIndexes {
		if reply := calls[callIndex].Reply; reply != nil {
			for offset, index := range indexes {
				queries[index].reply = &reply.Partitions[offset]
			}
		}
	}
}

// assessReply returns the Suitability of the server of q. A newer epoch fails the partition's round, because a change of
// that epoch can miss the replaced servers.
func (r *Reader) assessReply(q *query) Suitability {
	p, reply := q.partition, q.reply
	switch {
	case reply == nil:
		return SuitabilityNone
	case reply.Assignment != nil && reply.Assignment.Epoch > p.assignment.Epoch && !mutation.IsDisabled("a feed follows a newer epoch"):
		r.host.LearnAssignment(p.Partition, reply.Assignment)
		p.hasFailed, p.hasNewEpoch = true, true
		return SuitabilityNone
	case reply.Epoch < p.assignment.Epoch && p.assignment.Joining.Contains(q.slot) && !mutation.IsDisabled("a feed ignores an earlier assignment of a joining slot"):
		// The server may speak for an earlier assignment period of the slot.
		return SuitabilityNone
	}
	return reply.Suitability
}
