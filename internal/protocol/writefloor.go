package protocol

import (
	"fmt"

	"ecstore/internal/base/mutation"
)

// The second prepare of a settlement stores Consensus.WriteWatermark on all slots. The rules in this file keep an uncommitted,
// unconditional version at or below that watermark from being committed later. They refuse no commit and hide no version that
// may be acknowledged, so a watermark blocks no read even if its settlement fails. They need format 4.

// errSettled fails a change whose version a settlement has declared to have no marker. That is a repeated completion, since any
// other change chooses a new timestamp.
var errSettled = fmt.Errorf("%w, because a conditional change has passed its timestamp: %w", ErrUncommitted, errStaleClaim)

// getWriteWatermark returns the watermark that settles reserved. A successor keeps its rank, so only a later timestamp sorts it above reserved.
func getWriteWatermark(reserved Version) DataTimestamp {
	if mutation.IsDisabled("a write watermark exceeds the settled timestamp") {
		return reserved.Timestamp
	}
	return NewDataTimestamp(reserved.Timestamp.Nanos() + 1)
}

func (v Version) isBelowWriteWatermark(watermark DataTimestamp) bool {
	return v.Rank == 0 && !watermark.IsZero() && v.Timestamp.Compare(watermark) <= 0
}

// reportWriteWatermark adds the watermark of k, whose Consensus is not nil, to the reply to a reservation. The reply to a land or a
// read needs it only if the marker is older.
func (k *KeyState) reportWriteWatermark(request *Request, reply *Reply) {
	watermark := k.Consensus.WriteWatermark
	isAboveMarker := watermark.Compare(k.State.ID.Version.Timestamp) > 0
	if watermark.IsZero() || request.Kind != RequestReserve && (request.Kind > RequestLand || !isAboveMarker) {
		return
	}
	if reply.Consensus == nil {
		reply.Consensus = new(Consensus)
	}
	reply.Consensus.WriteWatermark = watermark
}

// meetsWriteWatermark reports whether reply, to the reservation of c, shows that a settlement has preceded it on that server. The
// settlement has otherwise seen the reservation, unless the server has the marker, which stops a settlement too.
func (c *committer) meetsWriteWatermark(reply *Reply) bool {
	version := c.reservation.Reserved.Write.Version
	return reply.Consensus != nil && !version.IsZero() && version.isBelowWriteWatermark(reply.Consensus.WriteWatermark) && reply.State.ID.Version != version &&
		!mutation.IsDisabled("a reservation below the write watermark of its key does not count")
}

// mustNotSpread reports whether the votes prove that version is not committed, and a conditional change has passed it. Its marker
// is then from a disk that was absent during the settlement. watermark is a result of findWatermark.
func (e *evidence) mustNotSpread(version Version, watermark *State) bool {
	if watermark == nil || version.Compare(watermark.ID.Version) <= 0 {
		return false
	}
	return version.isBelowWriteWatermark(e.writeWatermark) && !mutation.IsDisabled("a settled version is not written back") || e.isInvalidated(version, watermark)
}
