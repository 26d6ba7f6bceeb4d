package change

import (
	"slices"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// A server keeps only the update reservation of the highest version. The order among the updates of a replaced version still
// matters, because a versioned bucket merges their tags by timestamp. An Update therefore keeps the reservations of each version
// apart, and takes no vote for its version from a slot that has reserved a newer one. See journal/bugs/displaced-tag-reservation.md.

// maxRereadCount bounds the repetitions of an update after ErrReplaced. Each needs a version that is committed and then updated
// during one read, and a voter that receives the second of those changes before the first.
const maxRereadCount = 8

// versionReservation merges the update reservations of one version.
type versionReservation struct {
	id protocol.StateID
	// reporters holds the slots whose replies have had one of them.
	reporters protocol.SlotSet
}

// updateReservations has one element for each version in the replies to an Update.
type updateReservations []versionReservation

func (r *updateReservations) mergeReservation(id *protocol.StateID, reporters protocol.SlotSet) {
	if id.Version.IsZero() {
		return
	}
	index := r.findVersion(id.Version)
	if index < 0 && len(*r) > 0 && mutation.IsDisabled("an update keeps the reservations of each version") {
		index = 0
	}
	if index < 0 {
		*r = append(*r, versionReservation{*id, reporters})
		return
	}
	(*r)[index].id.Merge(id)
	(*r)[index].reporters |= reporters
}

// findVersion returns the index of version, or -1.
func (r updateReservations) findVersion(version protocol.Version) int {
	return slices.IndexFunc(r, func(reservation versionReservation) bool { return reservation.id.Version == version })
}

// findNewer returns the slots that have reserved an update of a version above version, and the highest version that any has reserved.
func (r updateReservations) findNewer(version protocol.Version) (reporters protocol.SlotSet, highest protocol.Version) {
	highest = version
	for index := range r {
		if reservation := &r[index]; reservation.reporters != 0 && reservation.id.Version.Compare(version) > 0 {
			reporters |= reservation.reporters
			if reservation.id.Version.Compare(highest) > 0 {
				highest = reservation.id.Version
			}
		}
	}
	return reporters, highest
}

// recordReservations takes every reply that precedes the choice of the timestamps.
func (u *Update) recordReservations(slot protocol.Slot, reply *protocol.Reply) {
	if reply.Consensus != nil {
		u.reservations.mergeReservation(&reply.Consensus.Reserved.Update, 1<<slot)
	}
	if u.origin.MayMeetUnreserved && !mutation.IsDisabled("an unreserved state counts as reserved") {
		u.reservations.mergeReservation(&reply.State.ID, 0)
	}
}

// findVotes returns the slots whose replies would show every earlier update of version that they have reserved.
func (u *Update) findVotes(version protocol.Version) (votes protocol.SlotSet) {
	displaced, _ := u.reservations.findNewer(version)
	for slot := range (u.read.Replied &^ displaced).All() {
		if u.read.First[slot].ID.Version.Compare(version) <= 0 {
			votes.Add(slot)
		}
	}
	return votes
}

// needsReread reports whether the version that the Read has found may have an earlier update that no reply shows. Only committed
// versions are updated, so another Read finds a newer one. If one has not, the operator has accepted the loss of that version.
func (u *Update) needsReread() bool {
	version := u.read.Result().ID.Version
	displaced, highest := u.reservations.findNewer(version)
	if displaced == 0 || mutation.IsDisabled("the reservation of a newer version is no vote for an update") ||
		highest == u.options.displacingVersion && !mutation.IsDisabled("an update ignores the reservation of a lost version") {
		return false
	}
	votes := u.findVotes(version)
	return !quorum.HasCurrentQuorum(u.read.Voters&votes, u.read.NonEmptyReplicas&votes, true)
}

// repeatUpdate follows an Update that has failed with ErrReplaced.
func repeatUpdate(executor Executor, key string, update *Update) (*Update, error) {
	options := update.options
	if options.rereadCount == maxRereadCount {
		return update, protocol.ErrReplaced
	}
	options.rereadCount++
	_, options.displacingVersion = update.reservations.findNewer(protocol.Version{})
	return RunUpdate(executor, key, options)
}

// chooseMetadataTimestamp returns a timestamp above that of register in id, and above every reserved one. It requires hasTime.
func (u *Update) chooseMetadataTimestamp(id *protocol.StateID, register protocol.Register, writer uint64) protocol.MetadataTimestamp {
	index := u.reservations.findVersion(id.Version)
	if index >= 0 && u.reservations[index].id.CompareRegister(id, register) > 0 && !mutation.IsDisabled("an update exceeds the reserved ones") {
		id = &u.reservations[index].id
	}
	return u.includeReservedDate(id, register).Advance(u.getTime(), writer)
}
