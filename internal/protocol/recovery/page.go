package recovery

import (
	"slices"
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

const (
	// maxScanBytes bounds one scan request or reply. A single entry may exceed it.
	maxScanBytes = 256 << 10
)

// entryPage fills a reply up to its bounds.
type entryPage struct {
	reply *protocol.ScanReply
	size  int
	view  *protocol.Partition
	host  LocalHost
	// endTime is the uptime from which the page reads no further state.
	endTime time.Duration
}

func newEntryPage(host LocalHost, reply *protocol.ScanReply, view *protocol.Partition) *entryPage {
	return &entryPage{reply: reply, view: view, host: host, endTime: host.Now().Uptime + protocol.MaxPageTime}
}

// isFull also marks the reply as incomplete.
func (p *entryPage) isFull() bool {
	p.reply.More = len(p.reply.Entries) == protocol.MaxScanEntries || p.size >= maxScanBytes
	return p.reply.More
}

func (p *entryPage) addKeys(keys []string, known []protocol.StateID) error {
	host := p.host
	p.reply.Entries = slices.Grow(p.reply.Entries, len(keys))
	for i, key := range keys {
		if p.isFull() {
			break
		}
		if len(known) > 0 && p.view.IsHolder {
			if index, isComplete, isMatch := host.MatchSettled(key, &known[i]); isMatch {
				p.reply.Entries = append(p.reply.Entries, protocol.ScanEntry{Held: 1 << index, Complete: isComplete})
				continue
			}
		}
		if i > 0 && host.Now().Uptime >= p.endTime {
			p.reply.More = true
			break
		}
		state, err := host.GetKey(key)
		if err != nil {
			return err
		}
		request, report := protocol.Request{Describe: true}, protocol.Reply{}
		host.GetPartition().BeginReply(&report, &request, protocol.StatusOK, host.Now())
		state.Report(&request, &report)
		p.addEntry(key, &state, report.Inventory)
	}
	return nil
}

// addRecords omits the records in included, which the reply already has. Both are in sequence order.
func (p *entryPage) addRecords(records []protocol.Record, more bool, included []protocol.Record) {
	p.reply.Entries = slices.Grow(p.reply.Entries, max(len(records)-len(included), 0))
	for i := range records {
		if p.isFull() {
			return
		}
		record := &records[i]
		if next := &p.reply.Next; next.Phase == protocol.ScanBacklog {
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

func (p *entryPage) addEntry(key string, k *protocol.KeyState, inventory []protocol.InventoryEntry) {
	p.reply.Entries = append(p.reply.Entries, protocol.ScanEntry{
		Key: key, State: k.State, Confirmed: k.Confirmed, Complete: k.Complete, Abstention: k.Abstention,
		Held: k.GetHeld(k.State.ID.Version.ID), Inventory: inventory, Consensus: k.GetMergedConsensus(),
	})
	if mutation.IsDisabled("a scan shows the reservations of fragments") {
		p.reply.Entries[len(p.reply.Entries)-1].Consensus = k.Consensus
	}
	// A server without a slot reports what the holder may inherit.
	if entry := &p.reply.Entries[len(p.reply.Entries)-1]; !p.view.IsHolder {
		entry.JoinEpoch = k.JoinEpoch
		if p.view.HasRejoined && !mutation.IsDisabled("the abstentions of a later join are not inherited") {
			entry.Abstention = min(k.Abstention, protocol.ReplicaStale)
		}
	}
	p.size += estimateSize(key, &k.State) + len(inventory)*(len(protocol.VersionID{})+1)
	if c := k.Consensus; c != nil {
		p.size += len(c.Decisions)
		if c.Proposal != nil {
			p.size += estimateSize("", &c.Proposal.State)
		}
	}
}

// estimateSize returns about the number of bytes that a key with its state takes in a message.
func estimateSize(key string, state *protocol.State) int {
	const fixedSize, partRunSize = 256, 16
	size := fixedSize + len(key) + len(state.Values[protocol.RegisterHeaders]) + len(state.Values[protocol.RegisterTags])
	if state.Marker != nil {
		size += len(state.Marker.Attributes) + partRunSize*len(state.Marker.Parts)
	}
	return size
}
