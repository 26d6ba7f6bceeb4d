package change

import (
	"sync/atomic"
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// ClockAgreement remembers whether the wall clock of a coordinator has agreed with the servers' time in its latest change. A
// proposal from a clock that is ahead would postdate its key, so only such a coordinator proposes. The zero value has no
// agreement, and the methods may be called concurrently.
type ClockAgreement struct {
	// offset is Origin.getClockOffset of that change, or 0. A step of the wall clock changes the offset, and so ends the agreement.
	offset atomic.Int64
}

// RecordServerTime takes the servers' time in the first replies to a change with origin.
func (a *ClockAgreement) RecordServerTime(origin *Origin, serverNanos uint64) {
	// The servers have read their clocks up to a deadline later than the coordinator.
	lead := time.Duration(origin.WallNanos - serverNanos)
	isAgreed := lead <= MaxClockError && lead >= -protocol.DefaultTiming.Deadline-maxProposalError
	// The processors share the cache line, so it is written only for a change.
	if previous := a.offset.Load(); !isAgreed && previous != 0 {
		a.offset.Store(0)
	} else if offset := origin.getClockOffset(); isAgreed && (previous == 0 || time.Duration(offset-previous).Abs() > MaxClockError/2) {
		a.offset.Store(offset)
	}
}

// getClockOffset returns the wall time, in nanoseconds, at which the monotonic clock of the coordinator was 0.
func (o *Origin) getClockOffset() int64 { return int64(o.WallNanos) - int64(o.Uptime) }

func (o *Origin) recordServerTime(serverNanos uint64) {
	if o.ClockAgreement != nil {
		o.ClockAgreement.RecordServerTime(o, serverNanos)
	}
}

// getProposedNanos returns the timestamp that a change proposes, or 0.
func (o *Origin) getProposedNanos() uint64 {
	if o.ClockAgreement == nil || o.MayMeetUnreserved || !o.UsesFormat4 && !mutation.IsDisabled("only a cluster at version 4 gets proposals") {
		return 0
	}
	offset := o.ClockAgreement.offset.Load()
	hasStepped := time.Duration(o.getClockOffset()-offset).Abs() > MaxClockError && !mutation.IsDisabled("a step of the coordinator's clock ends its proposals")
	if (offset == 0 || hasStepped) && !mutation.IsDisabled("only a coordinator with the servers' time proposes") {
		return 0
	}
	return o.WallNanos
}
