package change

import (
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// This file orders an Update and a conditional change that depends on the metadata. See docs/design/conditional-writes.md.

const (
	// The resolution of a guard outbids an open ballot after quietProbeCount further probes, quietProbeInterval apart, have shown it.
	quietProbeCount, quietProbeInterval = 2, 16 * time.Millisecond
	// reservedUpdateWindow is how far from the servers' time the reservation of a running Update is, unless their clocks step.
	reservedUpdateWindow = time.Minute
)

// resolveGuard follows an Update that has failed with ErrGuarded, and repeats it if it has sent no marker. It returns the Update
// that has committed, and nil if no change that was checked against the replaced metadata has taken effect or ever will.
func resolveGuard(executor Executor, key string, update *Update) (*Update, error) {
	var resolution *ConditionalChange
	guarded := update.Result().ID.Version
	err := executor.Execute(key, func(route quorum.Route) quorum.Operation {
		resolution = NewResolution(route, ResolutionOptions{Origin: executor.GetOrigin(), Nonce: executor.GenerateNonce()})
		resolution.guardWait.version = guarded
		return resolution
	})
	switch {
	case err != nil:
	case !update.hasSentMarker():
		options := update.options
		options.resolvedVersion = guarded
		return RunUpdate(executor, key, options)
	case resolution.Result().ID.Version != guarded && !update.isInheritedBy(resolution.Result()) && !update.isReplacedWithoutGuard(resolution.Result()):
		err = protocol.ErrGuarded
	}
	return update, err
}

// meetsOpenGuard reports whether reply, to the reservation of u, shows a change that may replace the version although it
// was checked against the earlier metadata. A marker of u would be readable until then.
func (u *Update) meetsOpenGuard(reply *protocol.Reply) bool {
	c, version := reply.Consensus, u.state.ID.Version
	return c != nil && c.Guarded == version && version != u.options.resolvedVersion && (c.IsOpen() || reply.State.ID.Version.Compare(version) > 0) &&
		!mutation.IsDisabled("an update resolves an open guard before its commit")
}

// ReservedUpdates has the Reservation.Update of each slot. Their merge would hide a new reservation below that of a failed Update.
type ReservedUpdates [protocol.SlotCount]protocol.StateID

// ReservedError is an ErrContended that a change with Updates as its Condition.EndedUpdates would not get.
type ReservedError struct{ Updates *ReservedUpdates }

func (*ReservedError) Error() string { return "the writer of a reserved update may still be running" }
func (*ReservedError) Unwrap() error { return protocol.ErrContended }

// checkReservedUpdate returns ErrContended if the condition depends on metadata that an Update may be replacing, whose
// reservation has preceded the guard. That holds until its writer has ended, and all slots lack its marker.
func (c *ConditionalChange) checkReservedUpdate() error {
	if !c.check.DependsOnMetadata || mutation.IsDisabled("a condition on metadata yields to a reserved update") {
		return nil
	}
	if err := c.promises.checkTagWatermark(&c.base.ID); err != nil {
		return err
	}
	isUnchecked, isRecent := c.promises.classifyReservedUpdate(&c.base.ID, c.wallNanos)
	switch ended, observed := c.check.EndedUpdates, c.promises.reservedUpdates; {
	case !isUnchecked:
		return nil
	case isRecent, c.promises.granted != protocol.AllSlots && !mutation.IsDisabled("a condition on metadata passes a reserved update only with 14 promises"):
		return protocol.ErrContended
	case ended != nil && *ended == *observed, mutation.IsDisabled("a condition on metadata waits out the deadline of a reserved update"):
		return nil
	default:
		return &ReservedError{observed}
	}
}

// classifyReservedUpdate reports whether the promises show the reservation of an update that base lacks, and whether
// that is within reservedUpdateWindow of wallNanos.
func (r *ballotRound) classifyReservedUpdate(base *protocol.StateID, wallNanos uint64) (isUnchecked, isRecent bool) {
	var reserved protocol.StateID
	for slot := range r.reservedUpdates {
		// A server whose reservation is for a newer version lacks that committed version, as at most MaxUnavailableSlots do. The others
		// among CommitQuorum promises include one of each reservation for base.
		if id := &r.reservedUpdates[slot]; id.Version == base.Version || mutation.IsDisabled("a guard keeps the reservations of its version") {
			reserved.Merge(id)
		}
	}
	if reserved.Version != base.Version {
		return false, false
	}
	for register, timestamp := range reserved.Metadata {
		if timestamp.Compare(base.Metadata[register]) > 0 {
			isUnchecked, isRecent = true, isRecent || time.Duration(wallNanos-timestamp.Nanos()).Abs() < reservedUpdateWindow
		}
	}
	return isUnchecked, isRecent
}

// needsAllPromises reports whether r is a guarding prepare that shows a reserved update or a tag watermark which only 14 promises can pass.
func (r *ballotRound) needsAllPromises() bool {
	if r.required == nil || mutation.IsDisabled("a prepare beside an old reserved update waits for slow slots") {
		return false
	}
	isUnchecked, isRecent := r.classifyReservedUpdate(r.required, r.wallNanos)
	return isUnchecked && !isRecent || r.mayHideReservation(r.required)
}

// guardWait is the state of the resolution in resolveGuard. version is zero in any other ConditionalChange.
type guardWait struct {
	version protocol.Version
	// promise is the highest in any probe, and probeCount counts the probes since that has changed.
	promise    protocol.Ballot
	probeCount int
}

// probeGuard replaces prepare in the resolution of a guard. Any finished ballot resolves the guard for all updates, so they
// do not outbid one that makes progress. The probe is another commit of the base.
func (c *ConditionalChange) probeGuard() {
	w := &c.guardWait
	finish := func(err error) {
		c.write.state = c.base
		c.write.end(err)
	}
	if c.base.ID.Version != w.version {
		finish(nil)
		return
	}
	var probe *Update
	c.startStep(func(route quorum.Route) quorum.Operation {
		probe = &Update{isProbe: true}
		probe.Route, probe.Replaced, probe.state = route, c.write.Replaced, c.base
		return probe
	}, func(err error) {
		hasAdvanced := w.probeCount > 0 && probe.promise.Compare(w.promise) > 0
		if hasAdvanced || w.probeCount == 0 {
			w.promise, w.probeCount = probe.promise, 0
		}
		w.probeCount++
		c.highest = c.highest.Max(w.promise.Round)
		switch {
		case err != protocol.ErrGuarded:
			finish(err)
		case hasAdvanced:
			c.backOff()
		case w.probeCount <= quietProbeCount && !c.hasTimedOut:
			c.sleep(quietProbeInterval, c.probeGuard)
		default:
			c.prepare()
		}
	})
}
