package protocol

import (
	"fmt"

	"ecstore/internal/base/mutation"
)

// The second prepare of a settlement stores Consensus.WriteFloor on all slots. The rules in this file keep an uncommitted,
// unconditional version at or below that floor from being committed later. They refuse no commit and hide no version that
// may be acknowledged, so a floor blocks no read even if its settlement fails. They need format 4.

// errSettled fails a change whose version a settlement has declared to have no marker. That is a repeated completion, since any
// other change chooses a new timestamp.
var errSettled = fmt.Errorf("%w, because a conditional change has passed its timestamp: %w", ErrUncommitted, errStaleClaim)

// getWriteFloor returns the floor that settles reserved. A successor keeps its rank, so only a later timestamp sorts it above reserved.
func getWriteFloor(reserved Version) DataTimestamp {
	if mutation.IsDisabled("a write floor exceeds the settled timestamp") {
		return reserved.Timestamp
	}
	return DataTimestamp{reserved.Timestamp.dataNanos + 1}
}

func (v Version) isBelowWriteFloor(floor DataTimestamp) bool {
	return v.Rank == 0 && !floor.IsZero() && v.Timestamp.Compare(floor) <= 0
}

// reportWriteFloor adds the floor of k, whose Consensus is not nil, to the reply to a reservation. The reply to a land or a
// read needs it only if the marker is older.
func (k *KeyState) reportWriteFloor(request *Request, reply *Reply) {
	floor := k.Consensus.WriteFloor
	isAboveMarker := floor.Compare(k.State.ID.Version.Timestamp) > 0
	if floor.IsZero() || request.Kind != RequestReserve && (request.Kind > RequestLand || !isAboveMarker) {
		return
	}
	if reply.Consensus == nil {
		reply.Consensus = new(Consensus)
	}
	reply.Consensus.WriteFloor = floor
}

// meetsWriteFloor reports whether reply, to the reservation of c, shows that a settlement has preceded it on that server. The
// settlement has otherwise seen the reservation, unless the server has the marker, which stops a settlement too.
func (c *committer) meetsWriteFloor(reply *Reply) bool {
	version := c.reservation.Reserved.Write.Version
	return reply.Consensus != nil && !version.IsZero() && version.isBelowWriteFloor(reply.Consensus.WriteFloor) && reply.State.ID.Version != version &&
		!mutation.IsDisabled("a reservation below the write floor of its key does not count")
}

// mustNotSpread reports whether the votes prove that version is not committed, and a conditional change has passed it. Its marker
// is then from a disk that was absent during the settlement. floor is a result of findFloor.
func (e *evidence) mustNotSpread(version Version, floor *State) bool {
	if floor == nil || version.Compare(floor.ID.Version) <= 0 {
		return false
	}
	return version.isBelowWriteFloor(e.writeFloor) && !mutation.IsDisabled("a settled version is not written back") || e.isOvertaken(version, floor)
}
