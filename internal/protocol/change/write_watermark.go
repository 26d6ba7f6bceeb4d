package change

import (
	"fmt"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// The second prepare of a settlement stores Consensus.WriteWatermark on all slots. The rules in this file and Evidence.MustNotSpread keep an uncommitted,
// unconditional version at or below that watermark from being committed later. They refuse no commit and hide no version that
// may be acknowledged, so a watermark blocks no read even if its settlement fails. They need format 4.

// errSettled fails a change whose version a settlement has declared to have no marker. That is a repeated completion, since any
// other change chooses a new timestamp.
var errSettled = fmt.Errorf("%w, because a conditional change has passed its timestamp: %w", protocol.ErrUncommitted, errStaleClaim)

// getWriteWatermark returns the watermark that settles reserved. A successor keeps its rank, so only a later timestamp sorts it above reserved.
func getWriteWatermark(reserved protocol.Version) protocol.DataTimestamp {
	if mutation.IsDisabled("a write watermark exceeds the settled timestamp") {
		return reserved.Timestamp
	}
	return protocol.NewDataTimestamp(reserved.Timestamp.Nanos() + 1)
}

// meetsWriteWatermark reports whether reply, to the reservation of c, shows that a settlement has preceded it on that server. The
// settlement has otherwise seen the reservation, unless the server has the marker, which stops a settlement too.
func (c *committer) meetsWriteWatermark(reply *protocol.Reply) bool {
	version := c.reservation.Reserved.Write.Version
	return reply.Consensus != nil && !version.IsZero() && version.IsBelowWriteWatermark(reply.Consensus.WriteWatermark) && reply.State.ID.Version != version &&
		!mutation.IsDisabled("a reservation below the write watermark of its key does not count")
}
