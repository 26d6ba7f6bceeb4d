package recovery

import (
	"slices"
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// peerSet names servers of one epoch of a partition.
type peerSet struct {
	slots         protocol.SlotSet
	formerHolders []protocol.NodeID
}

// listNodes returns the holders in slot order, and then the former holders.
func (s peerSet) listNodes(assignment *protocol.Assignment) []protocol.NodeID {
	nodes := make([]protocol.NodeID, 0, s.slots.Count()+len(s.formerHolders))
	for slot := range s.slots.All() {
		nodes = append(nodes, assignment.Nodes[slot])
	}
	return append(nodes, s.formerHolders...)
}

// serverReport is what one server has answered to an inventory query, in one boot.
type serverReport struct {
	node    protocol.NodeID
	unsent  []protocol.Request
	entries []protocol.ScanEntry
	// replicaState is the worst of all replies, and clock the first reading of the server's clock.
	replicaState protocol.ReplicaState
	clock        protocol.Instant
	// reclaimed is that of the latest reply, and so not older than any entry.
	reclaimed protocol.DataTimestamp
	// markerWatermark is that of the first reply, and so not newer than any entry.
	markerWatermark protocol.DataTimestamp
	// deadline is the end of the query's validity on the server's clock.
	deadline protocol.Instant
	// registrations is that of the latest reply, and so not older than any entry.
	registrations []protocol.Registration
}

// inventoryQuery holds what the servers of a partition report about some keys.
type inventoryQuery struct {
	keys []string
	// replied holds the servers that have an entry for every key.
	replied peerSet
	// holders has the reports whose markers count. sources has those of former and joining holders.
	holders [protocol.SlotCount]*serverReport
	sources []*serverReport
	// start is the uptime before the first request.
	start, duration time.Duration
}

// slotChanges holds commits and confirms, by the slot that is to execute them.
type slotChanges [protocol.SlotCount][]protocol.Request

// queryInventory has each of peers execute its changes, which may be nil, and then report keys. It
// waits for all that are reachable.
func (r *Recovery) queryInventory(p *protocol.Partition, peers peerSet, keys []string, changes *slotChanges) (*inventoryQuery, error) {
	return r.queryKnownKeys(p, peers, keys, nil, changes)
}

// queryRecords is queryKnownKeys for local records.
func (r *Recovery) queryRecords(p *protocol.Partition, peers peerSet, records []*protocol.Record) (*inventoryQuery, error) {
	keys, known := make([]string, len(records)), make([]*protocol.State, len(records))
	for i, record := range records {
		keys[i], known[i] = record.Key, &record.State
	}
	r.progress.ExaminedKeys += len(keys)
	return r.queryKnownKeys(p, peers, keys, known, nil)
}

// queryKnownKeys is queryInventory with the probable state of each key, unless known is nil. A server that has
// settled on that state answers from memory.
func (r *Recovery) queryKnownKeys(p *protocol.Partition, peers peerSet, keys []string, known []*protocol.State, changes *slotChanges) (*inventoryQuery, error) {
	s, start := &inventoryQuery{keys: keys}, r.host.Now().Uptime
	knownIDs := make([]protocol.StateID, len(known))
	for i, state := range known {
		knownIDs[i] = state.ID
	}
	var pending []*serverReport
	for _, node := range peers.listNodes(&p.Assignment) {
		report := &serverReport{node: node}
		if slot, isHolder := p.Assignment.FindSlot(node); isHolder && changes != nil {
			report.unsent = changes[slot]
		}
		if len(report.unsent)+len(keys) > 0 {
			pending = append(pending, report)
		}
	}
	for len(pending) > 0 {
		calls := make([]ScanCall, len(pending))
		for i, report := range pending {
			calls[i].Node = report.node
			calls[i].Request.Changes, report.unsent = splitChanges(report.unsent)
			if len(report.unsent) == 0 {
				calls[i].Request.Keys, calls[i].Request.Known = keys[len(report.entries):], knownIDs[min(len(report.entries), len(known)):]
			}
		}
		if err := r.scanNodes(p, calls, nil); err != nil {
			return nil, err
		}
		now, asked := r.host.Now().Uptime, pending
		pending = nil
		for i, report := range asked {
			switch {
			case !report.recordReply(&calls[i], now, start+r.timing.Deadline):
			case len(report.unsent) > 0 || len(report.entries) < len(keys):
				pending = append(pending, report)
			default:
				report.expandEntries(keys, known)
				s.addReport(p, report)
			}
		}
	}
	s.start, s.duration = start, r.host.Now().Uptime-start
	return s, r.verifySuspects(p, s)
}

// findSuspects returns the holders of query that may have lost their markers and caught up during it. knownBoots
// holds the boot of each slot in an earlier query, and is updated.
func (s *inventoryQuery) findSuspects(p *protocol.Partition, knownBoots *[protocol.SlotCount]protocol.BootID) protocol.SlotSet {
	var boots quorum.BootTracker
	var holders protocol.SlotSet
	for slot, report := range s.holders {
		if report != nil {
			reply := protocol.Reply{Clock: report.clock, Registrations: report.registrations, IsBootKnown: knownBoots[slot] == report.clock.Boot}
			boots.RecordReadReply(&p.Assignment, protocol.Slot(slot), &reply, true)
			knownBoots[slot] = report.clock.Boot
			holders.Add(protocol.Slot(slot))
		}
	}
	return boots.FindSuspects(holders)
}

// verifySuspects probes the suspects of query. A server that still runs in the boot of its report has lost nothing since.
func (r *Recovery) verifySuspects(p *protocol.Partition, query *inventoryQuery) error {
	suspects := query.findSuspects(p, &r.knownBoots)
	if suspects == 0 || !query.hasUnconfirmedState() {
		return nil
	}
	replies, err := r.probeSlots(p, suspects)
	if err == nil {
		query.discardSuspects(suspects, &replies)
	}
	return err
}

// hasUnconfirmedState reports whether a holder has a state that it has not confirmed. Any other state was committed before
// its holder replied, so a later catch-up of that holder adopts it.
func (s *inventoryQuery) hasUnconfirmedState() bool {
	isUnconfirmed := func(entry protocol.ScanEntry) bool { return !entry.Confirmed.Covers(&entry.State.ID) }
	return slices.ContainsFunc(s.holders[:], func(report *serverReport) bool {
		return report != nil && slices.ContainsFunc(report.entries, isUnconfirmed)
	})
}

// discardSuspects ignores the markers of suspects, unless their later replies are from the same boots.
func (s *inventoryQuery) discardSuspects(suspects protocol.SlotSet, replies *scanReplies) {
	for slot := range suspects.All() {
		report := s.holders[slot]
		isRunning := replies[slot] != nil && replies[slot].Clock.Boot == report.clock.Boot
		if !isRunning && !mutation.IsDisabled("repair counts no marker of an earlier boot") {
			s.holders[slot], s.sources = nil, append(s.sources, report)
		}
	}
}

// splitChanges returns as many changes as fit one request, and the rest.
func splitChanges(changes []protocol.Request) (head, tail []protocol.Request) {
	count := 0
	for size := 0; count < min(len(changes), protocol.MaxScanEntries) && size < maxScanBytes; count++ {
		size += estimateSize(changes[count].Key, &changes[count].State)
	}
	return changes[:count], changes[count:]
}

// recordReply adds the entries of the reply to call, which arrived by now, and reports whether it is usable.
func (s *serverReport) recordReply(call *ScanCall, now, deadline time.Duration) bool {
	reply, keyCount := call.Reply, len(call.Request.Keys)
	if reply == nil || len(reply.Entries) > keyCount || len(reply.Entries) == 0 && keyCount > 0 {
		return false
	}
	if s.clock.Boot == 0 {
		var clock protocol.PeerClock
		clock.Observe(reply.Clock, now, now)
		s.clock, s.deadline, s.markerWatermark = reply.Clock, clock.Translate(deadline), reply.MarkerWatermark
	}
	s.entries, s.replicaState = append(s.entries, reply.Entries...), max(s.replicaState, reply.ReplicaState)
	s.reclaimed, s.registrations = reply.Reclaimed, reply.Registrations
	return reply.Clock.Boot == s.clock.Boot
}

func (s *serverReport) expandEntries(keys []string, known []*protocol.State) {
	for i, state := range known {
		if entry := &s.entries[i]; entry.IsAbbreviated() {
			entry.Key, entry.State, entry.Confirmed = keys[i], *state, state.ID
		}
	}
}

func (s *inventoryQuery) addReport(p *protocol.Partition, report *serverReport) {
	slot, isHolder := p.Assignment.FindSlot(report.node)
	if isHolder {
		s.replied.slots.Add(slot)
	} else {
		s.replied.formerHolders = append(s.replied.formerHolders, report.node)
	}
	if isHolder && report.replicaState != protocol.ReplicaJoining {
		s.holders[slot] = report
	} else if !mutation.IsDisabled("repair uses the fragments of former holders") {
		s.sources = append(s.sources, report)
	}
}

// isSettled reports whether the inventory query can prove a version abandoned: every slot replied within one
// deadline, and none has lost a marker of which a write-back may still be in flight.
func (s *inventoryQuery) isSettled(p *protocol.Partition, timing protocol.Timing) bool {
	return mutation.IsDisabled("only abandoned fragments are collected") || p.Assignment.Joining == 0 && s.duration <= timing.Deadline &&
		!slices.ContainsFunc(s.holders[:], func(report *serverReport) bool { return report == nil || report.clock.Uptime < getSettleTime(timing) })
}

// keyInventory is the part of an inventory query that is about one key.
type keyInventory struct {
	quorum.KeyInventory
	key   string
	query *inventoryQuery
}

// getKeyInventory evaluates the key with the given index.
func (s *inventoryQuery) getKeyInventory(index int) *keyInventory {
	f := &keyInventory{key: s.keys[index], query: s}
	for slot, report := range s.holders {
		if report != nil {
			f.AddHolder(report.node, protocol.Slot(slot), report.replicaState, report.reclaimed, report.markerWatermark, &report.entries[index])
		}
	}
	for _, report := range s.sources {
		f.AddSource(report.node, &report.entries[index])
	}
	f.SelectTarget(nil)
	return f
}
