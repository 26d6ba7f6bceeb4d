package sim

import (
	"slices"
	"time"

	"ecstore/internal/protocol"
)

// The age of a new object may start up to maxAgeLag before its request, and that of a PUT up to maxAgeLead after it.
const (
	maxAgeLag  = time.Second + maxClockError
	maxAgeLead = time.Minute + maxClockError
)

// clockStep says that from the virtual time at on, the right clocks of the servers lead it by offset.
type clockStep struct{ at, offset time.Duration }

// recordClockStep does nothing in a script, whose servers need not have a majority of right clocks.
func (c *cluster) recordClockStep(step time.Duration) {
	if count := len(c.clockSteps); count > 0 {
		c.clockSteps = append(c.clockSteps, clockStep{c.now, c.clockSteps[count-1].offset + step})
	}
}

// getRightTimeRange returns bounds of the times that right clocks have shown since the virtual time start.
func (c *cluster) getRightTimeRange(start time.Duration) (earliest, latest time.Time) {
	var offsets []time.Duration
	for _, step := range slices.Backward(c.clockSteps) {
		offsets = append(offsets, step.offset)
		if step.at < start {
			break
		}
	}
	return time.Unix(0, int64(wallEpoch+start+slices.Min(offsets))), time.Unix(0, int64(wallEpoch+c.now+slices.Max(offsets)))
}

// checkAge requires that expiry counts the age of id from the time of r, which stores the object and commits id. A
// retry or a self-copy may keep a later time that the object already had.
func (r *clientRequest) checkAge(id *protocol.StateID) {
	c := r.cluster
	if !r.startedAtVersion4 || len(c.clockSteps) == 0 {
		return
	}
	earliest, latest := c.getRightTimeRange(r.started)
	ageOrigin := id.GetAgeOrigin()
	if ageOrigin.Before(earliest.Add(-maxAgeLag)) || r.procedure == nil && ageOrigin.After(latest.Add(maxAgeLead)) {
		c.fail(CheckDurability, "%v commits %s, whose age starts %v after the request", r, formatStateID(id), ageOrigin.Sub(earliest))
	}
	c.counters.addIf(r.kind == requestPut && r.procedure == nil && !id.GetStoredTime().IsZero(), "age: a postdated PUT stored its time")
	c.counters.addIf(r.kind == requestPut && r.procedure != nil && !id.GetStoredTime().IsZero(), "age: a completion stored its time")
}

// restartsAge reports whether r is a PUT, or a self-copy that makes the object new.
func (r *clientRequest) restartsAge() bool {
	return r.kind == requestPut || r.kind == requestUpdateHeaders && r.procedure != nil && !r.keepsAge
}
