package recovery

import (
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// A voter raises Partition.MarkerWatermark to its Watermarks.Reclaim, at or below which no absent key can become live. It has
// every complete state. Any other committed state is in the backlog of one of VoteQuorum voters, so it compares those
// backlogs with its records. Its own is among them, because that has its abstentions.

// markerCheck is the progress of that comparison.
type markerCheck struct {
	nextStart time.Duration
	epoch     protocol.Epoch
	watermark protocol.DataTimestamp
	// pending holds the voters with a further page, which starts at next and is valid only in the boot of next.Cursor.
	pending protocol.SlotSet
	next    [protocol.SlotCount]protocol.ScanResume
}

// raiseMarkerWatermark compares one page of each backlog, if the marker watermark is below timestamp and can rise.
func (r *Recovery) raiseMarkerWatermark(p *protocol.Partition, timestamp protocol.DataTimestamp) error {
	c := &r.repair.markers
	if c.pending == 0 || c.epoch != p.Assignment.Epoch {
		if !p.CanRaiseMarkerWatermark(timestamp) || r.host.Now().Uptime < c.nextStart {
			return nil
		}
		if err := r.beginMarkerCheck(p); err != nil || c.pending == 0 {
			return err
		}
	}
	if hasAll, err := r.compareBacklogs(p); !hasAll || err != nil {
		c.pending = 0
		return err
	}
	if c.pending != 0 {
		r.progress.Wait, r.progress.Idle = 0, false
		return nil
	}
	c.nextStart = 0
	return r.updateView(p, func(view *protocol.Partition) { view.MarkerWatermark = c.watermark })
}

// beginMarkerCheck leaves markerCheck.pending empty if too few voters reply.
func (r *Recovery) beginMarkerCheck(p *protocol.Partition) error {
	c := &r.repair.markers
	*c = markerCheck{nextStart: r.host.Now().Uptime + getWatermarkInterval(r.timing), epoch: p.Assignment.Epoch, watermark: p.Watermarks.Reclaim}
	probes, err := r.probeSlots(p, protocol.AllSlots)
	if err != nil {
		return err
	}
	var voters protocol.SlotSet
	for offset := range protocol.Slot(protocol.SlotCount) {
		slot := (p.Slot + offset) % protocol.SlotCount
		if probe := probes[slot]; probe != nil && probe.ReplicaState == protocol.ReplicaVoter && voters.Count() < protocol.VoteQuorum {
			voters.Add(slot)
			c.next[slot] = protocol.ScanResume{Phase: protocol.ScanBacklog, Cursor: probe.Position}
		}
	}
	if voters.Contains(p.Slot) && voters.Count() == protocol.VoteQuorum {
		c.pending = voters
	}
	return nil
}

// compareBacklogs reports whether the server lacks no marker of the next pages that the watermark would cover.
func (r *Recovery) compareBacklogs(p *protocol.Partition) (hasAll bool, _ error) {
	c := &r.repair.markers
	var requests [protocol.SlotCount]protocol.ScanRequest
	for slot := range c.pending.All() {
		requests[slot].ScanResume = c.next[slot]
	}
	replies, err := r.scanSlots(p, c.pending, &requests)
	for slot := range c.pending.All() {
		reply := replies[slot]
		if reply == nil || reply.ReplicaState != protocol.ReplicaVoter || reply.Position.Boot != c.next[slot].Cursor.Boot {
			return false, err
		}
		c.next[slot] = reply.Next
		if reply.Next.Phase != protocol.ScanBacklog {
			c.pending.Remove(slot)
		}
		for i := range reply.Entries {
			if mayLack, err := r.mayLackMarker(&reply.Entries[i], c.watermark); mayLack || err != nil {
				return false, err
			}
		}
	}
	return true, nil
}

// mayLackMarker reports whether the key of entry may have a current live version at or below watermark, while the server
// has no marker or only an older tombstone.
func (r *Recovery) mayLackMarker(entry *protocol.ScanEntry, watermark protocol.DataTimestamp) (bool, error) {
	isVote := entry.Abstention == protocol.ReplicaVoter
	if isVote && (entry.Confirmed.Version.Timestamp.Compare(watermark) > 0 || entry.IsConfirmed() && !entry.State.IsLive()) ||
		mutation.IsDisabled("the marker watermark waits for the markers in the backlogs") {
		return false, nil
	}
	local, err := r.host.GetKey(entry.Key)
	return !local.State.IsLive() && (!isVote || local.State.ID.Version.Compare(entry.State.ID.Version) < 0), err
}
