package protocol

import "slices"

// Bounds of one ScanRequest or ScanReply. A single entry may exceed the byte bound.
const (
	// MaxScanEntries bounds the entries, keys and changes of one message.
	MaxScanEntries = 512
	maxScanBytes   = 256 << 10
)

// ScanPhase selects the entries of a ScanReply.
type ScanPhase uint8

const (
	// ScanKeys returns one entry, with its inventory, for each of a prefix of ScanRequest.Keys.
	// Without keys it is a probe.
	ScanKeys ScanPhase = iota
	// ScanBacklog returns the keys that need repair, and then continues as ScanChanges. In that
	// order, a key that leaves the backlog during the scan appears among the changes.
	ScanBacklog
	// ScanChanges returns the keys that changed after the cursor.
	ScanChanges
)

// ScanRequest is the one message between storage servers that is about more than one key.
type ScanRequest struct {
	Partition PartitionID
	// Assignment travels both ways, so that membership changes finish without the control plane.
	Assignment Assignment
	ScanResume
	Keys []string
	// Changes are commits and confirms to execute first.
	Changes []Request
}

// IsProbe reports whether the request reads and changes no key. Answering it then blocks only to
// adopt a newer assignment.
func (r *ScanRequest) IsProbe() bool { return r.Phase == ScanKeys && len(r.Keys)+len(r.Changes) == 0 }

// ScanEntry is what one server reports about one key.
type ScanEntry struct {
	Key        string
	State      State
	Confirmed  StateID
	Complete   bool
	Abstention ReplicaState
	Held       SlotSet
	Inventory  []InventoryEntry
}

// ScanReply answers a ScanRequest. Fields after Assignment are meaningful only with StatusOK.
type ScanReply struct {
	Status     Status
	Clock      Instant
	Assignment Assignment

	ReplicaState ReplicaState
	Rebuilding   bool
	Position     Position
	Reclaimed    DataTimestamp
	// MissedTombstones says that the feed after the request's cursor may lack reclaimed tombstones.
	MissedTombstones bool

	Entries []ScanEntry
	// More says that the scan continues at Next.
	More bool
	Next ScanResume
}

// ScanResume is the point at which a scan continues.
type ScanResume struct {
	Phase ScanPhase
	// BacklogSequence is where ScanBacklog continues within one boot, and Cursor where ScanChanges does.
	BacklogSequence uint64
	Cursor          Position
}

// AnswerScan executes request. The epoch is adopted, and every change admitted earlier is visible,
// before any key is read: a write that the reply misses either belongs to the new epoch or reached
// the server after the request did.
func AnswerScan(host LocalHost, request *ScanRequest) *ScanReply {
	reply := &ScanReply{Assignment: request.Assignment}
	if err := fillScanReply(host, request, reply); err != nil {
		*reply = ScanReply{Status: StatusFailed, Assignment: reply.Assignment}
	}
	reply.Clock = host.Now()
	return reply
}

func fillScanReply(host LocalHost, request *ScanRequest, reply *ScanReply) error {
	if err := adoptAssignment(host, &request.Assignment); err != nil {
		return err
	}
	// The sender learns the outcome of each change from the entries.
	_ = host.Execute(request.Changes)
	if !request.IsProbe() {
		if err := host.Barrier(); err != nil {
			return err
		}
	}
	before := host.GetPartition()
	reply.Position, reply.Rebuilding = host.GetPosition(), host.IsRebuilding()
	cursor := host.ResolvePosition(request.Cursor)
	if before.IsHolder {
		if err := listEntries(host, request, cursor, reply); err != nil {
			return err
		}
	}
	// The replica state must not be newer than the entries, and the other fields not older.
	after := host.GetPartition()
	reply.Assignment, reply.ReplicaState = after.Assignment, max(before.ReplicaState, after.ReplicaState)
	reply.Reclaimed, reply.MissedTombstones = after.Reclaimed, cursor < after.ReclaimedSequence
	if !before.IsHolder || !after.IsHolder {
		reply.Status = StatusNotHolder
	}
	return nil
}

func listEntries(host LocalHost, request *ScanRequest, cursor uint64, reply *ScanReply) error {
	page := entryPage{reply: reply}
	reply.Next = ScanResume{request.Phase, request.BacklogSequence, Position{reply.Position.Boot, cursor}}
	if request.Phase == ScanKeys {
		return page.addKeys(host, request.Keys)
	}
	var backlog []Record
	if request.Phase == ScanBacklog {
		records, more, err := host.ListBacklog(request.BacklogSequence, MaxScanEntries)
		if page.addRecords(records, more, nil); err != nil || reply.More {
			return err
		}
		reply.Next.Phase, backlog = ScanChanges, records
	}
	records, more, err := host.ListChanges(cursor, MaxScanEntries)
	page.addRecords(records, more, backlog)
	return err
}

// entryPage fills a reply up to its bounds.
type entryPage struct {
	reply *ScanReply
	size  int
}

// isFull also marks the reply as incomplete.
func (p *entryPage) isFull() bool {
	p.reply.More = len(p.reply.Entries) == MaxScanEntries || p.size >= maxScanBytes
	return p.reply.More
}

func (p *entryPage) addKeys(host LocalHost, keys []string) error {
	p.reply.Entries = slices.Grow(p.reply.Entries, len(keys))
	for _, key := range keys {
		if p.isFull() {
			break
		}
		state, err := host.GetKey(key)
		if err != nil {
			return err
		}
		report := Reply{Clock: host.Now()}
		state.Report(&Request{Describe: true}, &report)
		p.addEntry(key, &state, report.Inventory)
	}
	return nil
}

// addRecords omits the records in included, which the reply already has. Both are in sequence order.
func (p *entryPage) addRecords(records []Record, more bool, included []Record) {
	p.reply.Entries = slices.Grow(p.reply.Entries, max(len(records)-len(included), 0))
	for i := range records {
		if p.isFull() {
			return
		}
		record := &records[i]
		if next := &p.reply.Next; next.Phase == ScanBacklog {
			next.BacklogSequence = record.Sequence
		} else {
			next.Cursor.Sequence = record.Sequence
		}
		for len(included) > 0 && included[0].Sequence < record.Sequence {
			included = included[1:]
		}
		if len(included) == 0 || included[0].Sequence != record.Sequence {
			p.addEntry(record.Key, &record.KeyState, nil)
		}
	}
	p.reply.More = more
}

func (p *entryPage) addEntry(key string, k *KeyState, inventory []InventoryEntry) {
	p.reply.Entries = append(p.reply.Entries, ScanEntry{
		Key: key, State: k.State, Confirmed: k.Confirmed, Complete: k.Complete, Abstention: k.Abstention,
		Held: k.GetHeld(k.State.ID.Version.ID), Inventory: inventory,
	})
	p.size += estimateSize(key, &k.State) + len(inventory)*(len(VersionID{})+1)
}

// estimateSize returns about the number of bytes that a key with its state takes in a message.
func estimateSize(key string, state *State) int {
	const fixedSize, partRunSize = 256, 16
	size := fixedSize + len(key) + len(state.Values[RegisterHeaders]) + len(state.Values[RegisterTags])
	if state.Marker != nil {
		size += len(state.Marker.Attributes) + partRunSize*len(state.Marker.Parts)
	}
	return size
}

// isConfirmed reports whether the entry has a marker that its server vouches for as committed.
func (e *ScanEntry) isConfirmed() bool {
	return e.State.Marker != nil && e.Abstention == ReplicaVoter && e.Confirmed.Covers(&e.State.ID)
}

// scanReplies holds the successful replies of one round, by slot.
type scanReplies [SlotCount]*ScanReply

func (s *scanReplies) getReplied() (replied SlotSet) {
	for slot, reply := range s {
		if reply != nil {
			replied.Add(Slot(slot))
		}
	}
	return replied
}

// scanSlots sends requests[slot] to each of slots. If a reply has a newer epoch, it adopts that
// and fails, so all evidence that recovery uses stems from the epoch of p.
func (r *Recovery) scanSlots(p *Partition, slots SlotSet, requests *[SlotCount]ScanRequest) (replies scanReplies, _ error) {
	calls := make([]ScanCall, 0, slots.Count())
	for slot := range slots.All() {
		requests[slot].Partition, requests[slot].Assignment = r.partition, p.Assignment
		calls = append(calls, ScanCall{Node: p.Assignment.Nodes[slot], Request: requests[slot]})
	}
	r.host.Scan(calls)
	for slot := range slots.All() {
		reply := calls[0].Reply
		if calls = calls[1:]; reply == nil {
			continue
		}
		if err := adoptAssignment(r.host, &reply.Assignment); err != nil {
			return scanReplies{}, err
		}
		if reply.Assignment.Epoch != p.Assignment.Epoch {
			return scanReplies{}, errEpochChanged
		}
		if reply.Status == StatusOK {
			replies[slot] = reply
		}
	}
	return replies, nil
}

// probeSlots makes slots adopt the epoch of p, and returns their replica state.
func (r *Recovery) probeSlots(p *Partition, slots SlotSet) (scanReplies, error) {
	return r.scanSlots(p, slots, new([SlotCount]ScanRequest))
}
