package read

import (
	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// A read cannot repeat its requests to the suspects of its BootTracker, because a new proxy sees every boot for the first time,
// and the budget has no room for that. It pings them instead. A server that still runs in the boot of its reply has lost
// nothing since, so the ping renews that reply. See docs/design/recovery.md.

// pingTable holds the pings of a Read. A slot has at most one outstanding.
type pingTable struct {
	// A ping is late after one timer event, and overdue after two. Both sets are subsets of outstanding.
	outstanding, late, overdue protocol.SlotSet
	// failed holds the slots whose ping has failed or has shown another boot, until they answer a request again.
	failed protocol.SlotSet
}

func (p *pingTable) endPing(slot protocol.Slot) {
	p.outstanding.Remove(slot)
	p.late.Remove(slot)
	p.overdue.Remove(slot)
}

func (p *pingTable) agePings() { p.overdue, p.late = p.late, p.outstanding }

// recordBoot precedes the use of a valid reply.
func (r *Read) recordBoot(source protocol.Slot, reply *protocol.Reply, isLatest bool) {
	if source < protocol.SlotCount {
		r.Boots.RecordReadReply(&r.Assignment, source, reply, isLatest)
		r.pings.failed.Remove(source)
	}
}

// pingSuspects pings the suspects once enough slots have replied to prove a state committed. It reports whether the read
// should wait before it plans further requests, because the pings alone may prove that.
func (r *Read) pingSuspects() (isWaiting bool) {
	p := &r.pings
	r.Doubted = 0
	if r.Replied.Count() < protocol.CommitQuorum || !r.HasUnconfirmedState() {
		return false
	}
	suspects := r.Boots.FindSuspects(r.Replied)
	for slot := range (suspects &^ p.outstanding &^ p.failed).All() {
		r.PrepareRequest(protocol.RequestPing)
		if !mutation.IsDisabled("a read pings its suspects") && r.SendRequest(slot, quorum.TagPing) {
			p.outstanding.Add(slot)
			r.Boots.RecordPingRequest(slot)
		} else {
			p.failed.Add(slot)
		}
	}
	r.Doubted = suspects & (p.failed | p.overdue)
	return suspects&p.outstanding&^p.late != 0 && r.HasUnprovenQuorum()
}

// recordPing takes the outcome of a ping. boot is 0 after an error.
func (r *Read) recordPing(slot protocol.Slot, boot protocol.BootID) {
	if !r.pings.outstanding.Contains(slot) {
		return
	}
	r.pings.endPing(slot)
	isRenewed := r.Boots.RecordPingReply(slot, boot)
	if !isRenewed {
		r.pings.failed.Add(slot)
	}
}
