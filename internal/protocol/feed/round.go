package feed

import (
	"maps"
	"math"
	"slices"
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

const (
	// maxRoundEntries is about the number of entries from which a round leaves the rest to the next one. Each
	// listing has at least minPageEntries.
	maxRoundEntries = 20 << 10
	minPageEntries  = 32
	// maxUndecidedKeys suspends the listings of a partition, which would otherwise add keys without a bound while reads fail.
	maxUndecidedKeys = 1024
)

// Round is the outcome of one look at all partitions.
type Round struct {
	// Events has at most one event for each key. Its state was current at some time during the round, so it covers every earlier event of its key.
	Events []Event
	// HasGap says that servers may have reclaimed tombstones that are not logged.
	HasGap bool
	// WatermarkNanos is the lowest Checkpoint.WatermarkNanos after Commit.
	WatermarkNanos uint64
	// HasMore says that the next round should begin at once.
	HasMore bool

	partitions []partitionRound
}

// partitionRound is the work of one round in one partition.
type partitionRound struct {
	partitionState
	assignment protocol.Assignment
	// suitability is optimistic for a slot that has not replied.
	suitability [protocol.SlotCount]Suitability
	// scanned holds the slots whose listings count, and replies has those.
	scanned protocol.SlotSet
	replies [protocol.SlotCount]*PartitionReply
	// keyIndexes has the index of each key in keys.
	keys       []keyVotes
	keyIndexes map[string]int
	// hasFailed discards the round. isIncomplete keeps its events and the positions of its sources, but not its checkpoint.
	hasFailed, isIncomplete bool
	hasNewEpoch             bool
	// reclaimed is the highest protocol.Partition.Reclaimed among the servers whose reports count.
	reclaimed protocol.DataTimestamp
}

// RunRound finds the changes since the last committed round. If a partition's round is complete, every state that was
// committed before the call is logged afterwards: five voters include one that has it, and that voter has it confirmed
// before its cursor, lists it, or reports it among the undecided keys.
func (r *Reader) RunRound() *Round {
	r.roundCount++
	if slices.ContainsFunc(r.partitions, func(p partitionState) bool { return p.WatermarkNanos == 0 }) {
		unstarted := slices.DeleteFunc(r.GetCheckpoints(), func(c Checkpoint) bool { return c.WatermarkNanos != 0 })
		r.sendHolds(unstarted, true, r.timing.GetReplyTimeout())
	}
	// A record that was confirmed at one of these positions was committed before the round began. They therefore become the
	// cursors of all servers, and a new source needs no scan from its beginning.
	cursors := &Cursors{maps.Clone(r.positions)}
	if mutation.IsDisabled("the cursors of a feed precede its round") {
		defer func() { cursors.Positions = maps.Clone(r.positions) }()
	}
	startTime, startNanos := r.host.GetUptime(), r.host.GetWallNanos()
	round := &Round{WatermarkNanos: startNanos, partitions: make([]partitionRound, len(r.partitions))}
	for index := range r.partitions {
		p := &round.partitions[index]
		p.partitionState, p.assignment = r.partitions[index], *r.host.GetAssignment(r.partitions[index].Partition)
		if p.WatermarkNanos == 0 {
			p.Cursors = cursors
		}
	}
	r.scanSources(round)
	r.decideKeys(round)
	for index := range round.partitions {
		p := &round.partitions[index]
		if p.hasFailed {
			p.partitionState = r.partitions[index]
			round.HasMore = round.HasMore || p.hasNewEpoch
		} else {
			r.addEvents(round, p)
			r.advanceSources(round, p)
			r.advanceCheckpoint(round, p, cursors, startTime, startNanos)
		}
		round.WatermarkNanos = min(round.WatermarkNanos, p.WatermarkNanos)
		p.replies, p.keys, p.keyIndexes = [protocol.SlotCount]*PartitionReply{}, nil, nil
	}
	return round
}

func getSourceCount() int {
	if mutation.IsDisabled("a feed scans 5 voters") {
		return protocol.VoteQuorum - 1
	}
	return protocol.VoteQuorum
}

// scanSources gets one page from each of five voters of each partition. Each pass replaces the servers that the previous
// one has found less suitable than expected.
func (r *Reader) scanSources(round *Round) {
	limit := min(max(maxRoundEntries/protocol.VoteQuorum/max(len(round.partitions), 1), minPageEntries), MaxPageEntries)
	for {
		var queries []query
		for offset := range round.partitions {
			p := &round.partitions[(r.roundCount+offset)%len(round.partitions)]
			for slot := range r.chooseSources(p).All() {
				request := PartitionRequest{Partition: p.Partition, Epoch: p.assignment.Epoch, Accepted: p.suitability[slot], Keys: p.undecidedKeys, Resume: p.getSource(slot).next}
				if len(p.undecidedKeys) < maxUndecidedKeys {
					request.Limit = limit
				}
				queries = append(queries, query{partition: p, slot: slot, request: request})
			}
		}
		if len(queries) == 0 {
			return
		}
		r.sendQueries(queries)
		for index := range queries {
			q := &queries[index]
			q.partition.suitability[q.slot] = r.assessReply(q)
			if q.partition.suitability[q.slot] <= q.request.Accepted {
				q.partition.scanned.Add(q.slot)
				q.partition.replies[q.slot] = q.reply
			}
		}
	}
}

// getSource returns a new source, which begins at the checkpoint, unless the server of slot is one already.
func (p *partitionRound) getSource(slot protocol.Slot) source {
	node := p.assignment.Nodes[slot]
	if index := slices.IndexFunc(p.sources, func(s source) bool { return s.node == node }); index >= 0 {
		return p.sources[index]
	}
	return source{node: node, next: protocol.ScanResume{Phase: protocol.ScanBacklog, Cursor: p.Cursors.Positions[node]}}
}

// chooseSources returns the slots that p still has to scan, or fails p if too few are left.
func (r *Reader) chooseSources(p *partitionRound) (chosen protocol.SlotSet) {
	// A feed starts at the servers' present positions, so it waits for servers that have reported one.
	worst := SuitabilityNoCursor
	if p.WatermarkNanos == 0 {
		worst = SuitabilityRebuilding
	}
	for !p.hasFailed && (p.scanned|chosen).Count() < getSourceCount() {
		best, bestCost := protocol.Slot(0), math.MaxInt
		for offset := range protocol.SlotCount {
			slot := protocol.Slot((int(p.Partition) + offset) % protocol.SlotCount)
			if (p.scanned | chosen).Contains(slot) || p.suitability[slot] > worst {
				continue
			}
			if cost := r.getSourceCost(p, slot); cost < bestCost {
				best, bestCost = slot, cost
			}
		}
		p.hasFailed = bestCost == math.MaxInt
		chosen.Add(best)
	}
	if p.hasFailed {
		return 0
	}
	return chosen
}

// getSourceCost orders the slots by their Suitability, then by their latency, and then keeps the present sources.
func (r *Reader) getSourceCost(p *partitionRound, slot protocol.Slot) int {
	node, suitability, cost := p.assignment.Nodes[slot], p.suitability[slot], 1
	for _, s := range p.sources {
		if s.node == node {
			cost = 0
		}
		if s.node == node && s.listsAllKeys {
			suitability = SuitabilityNoCursor
		}
	}
	if r.isSlow[node] {
		cost += 2
	}
	return cost + 4*int(suitability)
}

// advanceSources makes the scanned servers the sources, at the ends of their pages.
func (r *Reader) advanceSources(round *Round, p *partitionRound) {
	sources := make([]source, 0, protocol.VoteQuorum)
	for slot := range p.scanned.All() {
		s, reply := p.getSource(slot), p.replies[slot]
		if reply.Next.Cursor.Boot == 0 {
			p.isIncomplete = true // The listings are suspended.
		} else {
			s.next, s.listsAllKeys = reply.Next, reply.More && (s.listsAllKeys || reply.Suitability == SuitabilityNoCursor)
		}
		p.isIncomplete = p.isIncomplete || reply.More && !mutation.IsDisabled("a feed scans its sources to their ends")
		round.HasMore = round.HasMore || reply.More
		sources = append(sources, s)
	}
	p.sources = sources
}

// advanceCheckpoint detects a gap, and raises the checkpoint of a complete round.
//
// A tombstone is reclaimed only up to the reclaim watermark, and none at or below that is committed later than a deadline
// after the watermark has risen. A round that begins after that time therefore logs all of them. A voter that lacks a
// reclaimed tombstone reports a Reclaimed of at least its timestamp, whichever disk it has had in between.
func (r *Reader) advanceCheckpoint(round *Round, p *partitionRound, cursors *Cursors, startTime time.Duration, startNanos uint64) {
	var reclaimWatermark protocol.DataTimestamp
	for slot := range p.scanned.All() {
		reclaimWatermark = reclaimWatermark.Max(p.replies[slot].ReclaimWatermark)
	}
	switch {
	case p.WatermarkNanos == 0:
		p.WatermarkNanos, p.Released = startNanos, reclaimWatermark.Max(p.reclaimed)
	case p.reclaimed.Compare(p.Released) > 0 && !mutation.IsDisabled("a reclaim beyond the checkpoint is a gap"):
		round.HasGap, p.Released = true, reclaimWatermark.Max(p.reclaimed)
	}
	if p.isIncomplete {
		return
	}
	p.Cursors, p.WatermarkNanos = cursors, startNanos
	if startTime >= p.releaseTime {
		p.Released = p.Released.Max(p.reclaimWatermark)
		p.reclaimWatermark, p.releaseTime = reclaimWatermark, r.host.GetUptime()+r.timing.GetDeadlineWait()
	}
}
