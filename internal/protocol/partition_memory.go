package protocol

import (
	"slices"
	"sync/atomic"
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/base/timeout"
)

// MaxOperationAge bounds the real duration of an operation, suspensions of its coordinator included. The reclaim
// of tombstones already relies on that bound. It lets a registration expire, so that replies in the steady state have none.
const MaxOperationAge = timeout.ReclaimAge

// MaxRegistrations bounds the registrations in one reply.
const MaxRegistrations = SlotCount

// ServerBoot names one boot of one server. The zero value names none.
type ServerBoot struct {
	Node NodeID
	Boot BootID
}

// Registration says that a server has read from its peer in order to catch up. The acknowledgements of its
// earlier boots may be lost. It needs format 4.
type Registration struct {
	ServerBoot
	// ProbedAt is an uptime that the peer's clock showed while the registering boot ran. Boots are random, but those
	// of one server do not overlap, so ProbedAt orders them even if their requests arrive out of order.
	ProbedAt time.Duration
}

// PartitionMemory is what a server knows about a partition for the rest of its boot. It is never stored, because a server
// with a full or failing disk must be able to change it. It is safe for concurrent use, and the zero value is empty.
type PartitionMemory struct {
	// registrations points to an immutable slice with at most one entry for each node, or is nil.
	registrations atomic.Pointer[[]Registration]
	// withdrawnEpoch is the highest epoch in which the server must not count, or 0.
	withdrawnEpoch atomic.Uint32
	// feedHold is nil unless a change feed reads the partition.
	feedHold atomic.Pointer[feedHold]
	// epochStart is nil while the server counts for nothing.
	epochStart atomic.Pointer[epochStart]
}

// RegisterReader is RegisterBoot for the Registrant of an admitted request, if it has one.
func (m *PartitionMemory) RegisterReader(request *Request, assignment *Assignment) {
	if request.Registrant.Node != 0 {
		// The deadline is a lower bound on this server's clock, one Deadline after the read began.
		m.RegisterBoot(Registration{request.Registrant, max(request.Deadline.Uptime-timeout.Deadline, 0)}, assignment)
	}
}

// RegisterBoot records registration, unless a later one of its node is known. It must precede the reading of any key: each
// change is then either visible to catch-up, or acknowledged in a reply that has the registration.
func (m *PartitionMemory) RegisterBoot(registration Registration, assignment *Assignment) {
	for {
		previous := m.registrations.Load()
		next := []Registration{registration}
		if previous != nil {
			for _, known := range *previous {
				if known.Node == registration.Node && known.ProbedAt >= registration.ProbedAt && !mutation.IsDisabled("a late scan does not replace the registration of a later boot") {
					return
				}
				// The acknowledgements of a server without a slot are void because of its epoch.
				if known.Node != registration.Node && slices.Contains(assignment.Nodes[:], known.Node) && len(next) < MaxRegistrations {
					next = append(next, known)
				}
			}
		}
		if m.registrations.CompareAndSwap(previous, &next) {
			return
		}
	}
}

// GetRegistrations returns the registrations at the given uptime, or nil once all have expired. The result must not be modified.
func (m *PartitionMemory) GetRegistrations(uptime time.Duration) []Registration {
	current := m.registrations.Load()
	if current == nil {
		return nil
	}
	if slices.ContainsFunc(*current, func(r Registration) bool { return uptime-r.ProbedAt < MaxOperationAge }) {
		return *current
	}
	m.registrations.CompareAndSwap(current, nil)
	return nil
}

// ReportRegistrations completes a reply with StatusOK, after the state of the key was read. It adds nothing if the reply cannot
// count towards a CommitQuorum: a land is no marker, and a read needs no quorum for a confirmed state. Both count with a reservation.
func (m *PartitionMemory) ReportRegistrations(request *Request, reply *Reply) {
	isReserved := reply.IsReserved && !mutation.IsDisabled("the reply to a proposal has the registrations")
	if !isReserved && (request.Kind == RequestLand || request.Kind == RequestRead && reply.Confirmed == reply.State.ID) {
		return
	}
	reply.Registrations = m.GetRegistrations(reply.Clock.Uptime)
}

// WithdrawVotes makes the server count for nothing until it has stored a later epoch than the given one. It stays a source of fragments.
// An accepted loss begins an epoch without a join, so the replaced servers could otherwise remain a quorum of the previous one.
func (m *PartitionMemory) WithdrawVotes(epoch Epoch) {
	for {
		previous := m.withdrawnEpoch.Load()
		if previous >= uint32(epoch) || m.withdrawnEpoch.CompareAndSwap(previous, uint32(epoch)) {
			return
		}
	}
}

// LimitReplicaState returns the replica state to report instead of replicaState, which is that of the stored view with storedEpoch.
// The caller must have received the request first.
func (m *PartitionMemory) LimitReplicaState(replicaState ReplicaState, storedEpoch Epoch) ReplicaState {
	if storedEpoch != 0 && uint32(storedEpoch) <= m.withdrawnEpoch.Load() && !mutation.IsDisabled("a server that has withdrawn its votes counts for nothing") {
		return ReplicaJoining
	}
	return replicaState
}
