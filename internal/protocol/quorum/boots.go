package quorum

import (
	"math"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// A server can acknowledge a state, lose its disk, and catch up from sources that get the state only afterwards. Ten
// acknowledgements then stand for nine copies, and the server votes without the state. Catch-up waits one deadline to outlast such
// operations, but the clock of a suspended coordinator stops. So catch-up also registers its boot with the sources
// of its scans, and with the voters of its reads.
//
// Any CommitQuorum that includes the server also includes one of those sources. That source has either shown the state to
// catch-up, or acknowledged it later, in a reply with the registration. If it has restarted in between, its own new boot
// stands for the registrations that it has forgotten. The coordinator then asks the server again. A reply to a request that
// was sent after the coordinator had learned of a boot cannot be from a boot that had ended before.

// replyIndex is the logical clock of a BootTracker: the number of replies that it has recorded.
type replyIndex uint16

// trackedSlot describes the requests to one slot, and its latest reply.
type trackedSlot struct {
	// clock is that of the latest reply. Its boot is 0 before the first.
	clock protocol.Instant
	// sentAt is the time of the latest request, and askedAt that of the request to which clock belongs.
	sentAt, askedAt replyIndex
	// pingedAt is the time of the latest ping.
	pingedAt replyIndex
	// startedBy is a time by which the boot of clock is known to have begun.
	startedBy replyIndex
	// namedBoot is the boot in the Deadline of the latest change, and namedAt the time of the first request that had it.
	namedAt   replyIndex
	namedBoot protocol.BootID
}

// trackedRegistration is a Registration that source first reported at the time seenAt.
type trackedRegistration struct {
	source, slot protocol.Slot
	boot         protocol.BootID
	seenAt       replyIndex
}

// BootTracker finds the replies that must not count towards a CommitQuorum, because their server may since have caught up
// without the state. It serves either a change, with RecordChangeReply, or a read, with RecordReadReply.
type BootTracker struct {
	now   replyIndex
	slots [protocol.SlotCount]trackedSlot
	// latestStart is the highest startedBy. It is 0, and registrations is empty, unless a server has restarted recently.
	latestStart   replyIndex
	registrations []trackedRegistration
}

// RecordRequests precedes the requests of a read to slots.
func (t *BootTracker) RecordRequests(slots protocol.SlotSet) {
	for slot := range slots.All() {
		t.slots[slot].sentAt = t.now
	}
}

// RecordChangeRequest follows the sending of request, whose Deadline the driver has set.
func (t *BootTracker) RecordChangeRequest(slot protocol.Slot, request *protocol.Request) {
	s := &t.slots[slot]
	s.sentAt = t.now
	if s.namedBoot != request.Deadline.Boot {
		s.namedBoot, s.namedAt = request.Deadline.Boot, t.now
	}
}

// recordClock advances the logical clock, and reports whether the reply is the first from its boot.
func (t *BootTracker) recordClock(slot protocol.Slot, clock protocol.Instant) (isNewBoot bool) {
	if t.now < math.MaxUint16 {
		t.now++
	}
	s := &t.slots[slot]
	isNewBoot = s.clock.Boot != clock.Boot
	s.clock, s.askedAt = clock, s.sentAt
	return isNewBoot
}

// RecordChangeReply takes a reply with StatusOK to the latest request to slot, which had a Deadline.
func (t *BootTracker) RecordChangeReply(assignment *protocol.Assignment, slot protocol.Slot, reply *protocol.Reply) {
	s := &t.slots[slot]
	if t.recordClock(slot, reply.Clock) {
		// A server executes only a request whose deadline names its boot, so the boot is older than the first such request.
		s.startedBy = s.askedAt
		if s.namedBoot == reply.Clock.Boot && !mutation.IsDisabled("a resend to the same boot voids no acknowledgement") {
			s.startedBy = s.namedAt
		}
		if reply.IsBootKnown || reply.Clock.Uptime >= protocol.MaxOperationAge || mutation.IsDisabled("a new boot stands for forgotten registrations") {
			s.startedBy = 0
		}
		t.latestStart = max(t.latestStart, s.startedBy)
	}
	for _, registration := range reply.Registrations {
		t.recordRegistration(assignment, slot, registration)
	}
}

// RecordReadReply takes a reply with StatusOK, of which it uses Clock, Registrations and IsBootKnown. isLatest says
// that it answers the latest request to slot. A read names no boot, so only its reply proves that an unknown one has begun.
func (t *BootTracker) RecordReadReply(assignment *protocol.Assignment, slot protocol.Slot, reply *protocol.Reply, isLatest bool) {
	s := &t.slots[slot]
	if t.recordClock(slot, reply.Clock) {
		s.startedBy = t.now
		if reply.IsBootKnown || reply.Clock.Uptime >= protocol.MaxOperationAge || mutation.IsDisabled("a read counts a new boot only with later replies") {
			s.startedBy = 0
		}
		t.latestStart = max(t.latestStart, s.startedBy)
	}
	if !isLatest {
		s.askedAt = 0
	}
	for _, registration := range reply.Registrations {
		t.recordRegistration(assignment, slot, registration)
	}
}

// RecordPingRequest follows the sending of a ping to slot.
func (t *BootTracker) RecordPingRequest(slot protocol.Slot) { t.slots[slot].pingedAt = t.now }

// RecordPingReply renews the latest reply of slot if the latest ping has reached the same boot, and reports whether it has.
func (t *BootTracker) RecordPingReply(slot protocol.Slot, boot protocol.BootID) (isRenewed bool) {
	s := &t.slots[slot]
	if s.clock.Boot != boot && !mutation.IsDisabled("a ping renews only a reply of its own boot") {
		return false
	}
	s.askedAt = max(s.askedAt, s.pingedAt)
	return true
}

func (t *BootTracker) recordRegistration(assignment *protocol.Assignment, source protocol.Slot, registration protocol.Registration) {
	slot, isHolder := assignment.FindSlot(registration.Node)
	if !isHolder || mutation.IsDisabled("a registration voids the replies of earlier boots") {
		return
	}
	seenAt := t.now
	for _, known := range t.registrations {
		if known.slot == slot && known.boot == registration.Boot {
			if known.source == source {
				return
			}
			seenAt = min(seenAt, known.seenAt)
		}
	}
	t.registrations = append(t.registrations, trackedRegistration{source, slot, registration.Boot, seenAt})
}

// FindSuspects returns those of slots whose latest reply cannot be counted together with the replies of the others.
func (t *BootTracker) FindSuspects(slots protocol.SlotSet) protocol.SlotSet {
	var suspects protocol.SlotSet
	if t.latestStart > 0 {
		for slot := range slots.All() {
			for other := range (slots &^ (1 << slot)).All() {
				if t.slots[other].askedAt < t.slots[slot].startedBy {
					suspects.Add(other)
				}
			}
		}
	}
	for _, r := range t.registrations {
		if s := &t.slots[r.slot]; slots.Contains(r.source) && s.clock.Boot != r.boot && s.askedAt < r.seenAt {
			suspects.Add(r.slot)
		}
	}
	return suspects & slots
}

// FindSlotsToAskAgain returns the suspects among the slots that have acknowledged a change, once those would form a CommitQuorum.
// Waiting until then lets one resend settle several doubts.
func (t *BootTracker) FindSlotsToAskAgain(acknowledged protocol.SlotSet) protocol.SlotSet {
	if acknowledged.Count() < protocol.CommitQuorum {
		return 0
	}
	return t.FindSuspects(acknowledged)
}

// hasQuorum reports whether CommitQuorum of holders can be counted together. It may leave out the latest boots.
func (t *BootTracker) hasQuorum(holders protocol.SlotSet) bool {
	for holders.Count() >= protocol.CommitQuorum {
		if (holders &^ t.FindSuspects(holders)).Count() >= protocol.CommitQuorum {
			return true
		}
		var latest protocol.Slot
		var latestStart replyIndex
		for slot := range holders.All() {
			if t.slots[slot].startedBy >= latestStart {
				latest, latestStart = slot, t.slots[slot].startedBy
			}
		}
		holders.Remove(latest)
	}
	return false
}
