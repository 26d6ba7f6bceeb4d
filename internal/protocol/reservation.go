package protocol

import "ecstore/internal/base/mutation"

// The markers of a failed change can stay hidden on MaxUnavailableSlots servers. An unconditional change therefore stores
// its timestamps on CommitQuorum servers before it sends a marker, so that the quorum of every later change shows them.
// A reservation is never committed by anyone else, and blocks no read. See docs/design/writes.md.

// Reservation bounds the states that unconditional changes of one key may have sent in a commit.
type Reservation struct {
	// Write has the newest version of a PUT or DELETE, and the latest header timestamp, renewal time and stored time of any.
	Write StateID
	// Update covers the states of the metadata updates.
	Update StateID
}

// IsZero reports whether r reserves nothing.
func (r *Reservation) IsZero() bool { return r.Write.Version.IsZero() && r.Update.Version.IsZero() }

// Merge raises r to cover other. The Update of a newer version displaces that of an older one.
func (r *Reservation) Merge(other *Reservation) {
	r.MergeWrite(&other.Write)
	r.Update.Merge(&other.Update)
}

// MergeWrite raises the version and each timestamp of r.Write to those of write.
func (r *Reservation) MergeWrite(write *StateID) {
	if write.Version.Compare(r.Write.Version) > 0 {
		r.Write.Version = write.Version
	}
	for register, timestamp := range write.Metadata {
		if timestamp.Compare(r.Write.Metadata[register]) > 0 {
			r.Write.Metadata[register] = timestamp
		}
	}
}

// releaseReservation removes the parts of the reservation of k that its confirmed marker covers, and a Consensus that is then empty.
func (k *KeyState) releaseReservation() {
	if k.Consensus == nil || k.Consensus.Reserved.IsZero() {
		return
	}
	remaining := *k.Consensus
	write := remaining.Reserved.Write
	// A stored time undoes no update. But a retry at cluster version 3 may have sent a header timestamp after the data timestamp.
	write.Metadata[RegisterStoredTime] = MetadataTimestamp{}
	if !k.State.IsLive() || write.GetLatestTime() == write.Version.Timestamp || mutation.IsDisabled("a reserved header timestamp stays under its confirmed version") {
		write = StateID{Version: write.Version}
	}
	if k.coversReserved(&write) {
		remaining.Reserved.Write = StateID{}
	}
	if k.coversReserved(&remaining.Reserved.Update) {
		remaining.Reserved.Update = StateID{}
	}
	if remaining == (Consensus{}) {
		k.Consensus = nil
	} else if remaining != *k.Consensus {
		k.Consensus = new(remaining)
	}
}

// coversReserved requires a confirm, because a conditional change takes an unconfirmed marker neither as its base nor as a reservation.
func (k *KeyState) coversReserved(id *StateID) bool {
	return k.State.ID.Covers(id) && (k.Confirmed.Covers(id) || mutation.IsDisabled("a reservation stays under an unconfirmed marker"))
}

// reportReservation adds the reservation of k, whose Consensus is not nil, to the reply to the first step of a change.
func (k *KeyState) reportReservation(reply *Reply) {
	if reserved := &k.Consensus.Reserved; !reserved.IsZero() {
		if reply.Consensus == nil {
			reply.Consensus = new(Consensus)
		}
		reply.Consensus.Reserved = *reserved
	}
}
