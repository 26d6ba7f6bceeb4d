package protocol

import "ecstore/internal/base/mutation"

// A land with Request.ProposedNanos stores the reservation of its PUT in Fragment.Reserved. It then shares the record and the
// fsync of the land, a refused land stores none, and the writer's discard withdraws it without hiding that of another
// change. It needs format 4.

// getReservedVersion requires that f.Reserved is not zero.
func (f *Fragment) getReservedVersion() Version { return Version{Timestamp: f.Reserved, ID: f.Version} }

// addReservation returns the least Consensus that covers c and reserved. c may be nil.
func (c *Consensus) addReservation(reserved *Reservation) *Consensus {
	var merged Consensus
	if c != nil {
		merged = *c
	}
	merged.Reserved.Merge(reserved)
	if c != nil && merged.Reserved == c.Reserved {
		return c
	}
	return new(merged)
}

func (c *Consensus) addReservedVersion(version Version) *Consensus {
	return c.addReservation(&Reservation{Write: StateID{Version: version}})
}

// GetMergedConsensus returns k.Consensus with the reservations of the fragments added. It is nil if the record has neither.
func (k *KeyState) GetMergedConsensus() *Consensus {
	merged := k.Consensus
	for i := range k.Fragments {
		if f := &k.Fragments[i]; !f.Reserved.IsZero() {
			merged = merged.addReservedVersion(f.getReservedVersion())
		}
	}
	return merged
}

// coversFragmentReservation is coversReserved for f, whose Reserved is not zero.
func (k *KeyState) coversFragmentReservation(f *Fragment) bool {
	return k.coversReserved(&StateID{Version: f.getReservedVersion()})
}

// releaseFragmentReservations clears each Fragment.Reserved that the confirmed marker covers.
func (k *KeyState) releaseFragmentReservations() (changed bool) {
	for i := range k.Fragments {
		if f := &k.Fragments[i]; !f.Reserved.IsZero() && k.coversFragmentReservation(f) {
			f.Reserved, changed = DataTimestamp{}, true
		}
	}
	return changed
}

// isDiscard reports whether m stems from a RequestDiscard. Every drop of recovery has KeepsLaterLanding.
func (m *Mutation) isDiscard() bool { return m.Kind == MutationDropFragment && !m.KeepsLaterLanding }

// keepRetiredReservations moves the reservations of the fragments that m has retired to k.Consensus, because an old disk
// can still bring their markers back. Only a writer that has sent no marker withdraws its reservation. A land does not
// inherit that of the fragment which it replaces, because a rebuild of the index finds only its own record.
func (k *KeyState) keepRetiredReservations(m *Mutation, retired []Fragment) {
	if m.isDiscard() && !mutation.IsDisabled("a discard withdraws the reservation of its fragment") {
		return
	}
	for i := range retired {
		f := &retired[i]
		isRepeated := m.Kind == MutationLand && f.isSameFragment(&m.Fragment) && f.Reserved == m.Fragment.Reserved
		if !f.Reserved.IsZero() && !isRepeated && !k.coversFragmentReservation(f) && !mutation.IsDisabled("a reservation outlasts its collected fragment") {
			k.Consensus = k.Consensus.addReservedVersion(f.getReservedVersion())
		}
	}
}

// reportFragmentReservations completes the reply to a ballot or to the first step of a change. The reservation of the
// request's own land is only acknowledged, so the reply to an uncontended PUT has no Consensus.
func (k *KeyState) reportFragmentReservations(request *Request, reply *Reply) {
	var newest Version
	for i := range k.Fragments {
		switch f := &k.Fragments[i]; {
		case f.Reserved.IsZero():
		case request.Kind == RequestLand && f.Version == request.Fragment.Version:
			reply.IsReserved = true
		default:
			if reserved := f.getReservedVersion(); reserved.Compare(newest) > 0 {
				newest = reserved
			}
			reply.hasRunningWriter = reply.hasRunningWriter || !f.IsExpired(reply.Clock, DefaultTiming)
		}
	}
	if !newest.IsZero() && !mutation.IsDisabled("a reply shows the reservations of fragments") {
		reply.Consensus = reply.Consensus.addReservedVersion(newest)
	}
}
