package sim

import (
	"fmt"
	"slices"
	"time"

	"ecstore/internal/placement"
)

// convergenceTimeout bounds the time from the last fault until no process has anything left to do.
const convergenceTimeout = 15 * time.Minute

// collectorInterval replaces the hour between two runs of the proxies' collector of uploads.
const collectorInterval = 30 * time.Second

// checkFinalState ends all disturbances, and requires that the cluster repairs itself, becomes
// idle, and returns every key.
func (c *cluster) checkFinalState() {
	c.log("healing")
	c.config.lossRate, c.config.stragglerRate, c.config.duplicationRate, c.config.evictionRate = 0, 0, 0, 1
	for _, s := range c.servers {
		s.restart()
		if s.isDestroyed {
			c.retireServer(s, placement.StateRemoved)
		}
	}
	if c.mayLackQuorum {
		c.counters.add("end: too few disks left to require convergence")
		c.runUntil(4*timing.Deadline, nil)
	} else {
		c.overwriteUnreadableKeys(c.keys)
		isIdle := c.runUntilIdle()
		// A move that was planned before the healing can still remove the fifth vote against a fenced version.
		if fenced := slices.DeleteFunc(slices.Clone(c.keys), func(k *key) bool { return !c.hasUndecidableFence(k) }); len(fenced) > 0 {
			c.overwriteUnreadableKeys(fenced)
			isIdle = c.runUntilIdle()
		}
		c.checkConvergence(isIdle)
	}
	// A paused server without work has no event, so the cluster can be idle before its pause ends.
	for _, s := range c.servers {
		if s.pausedUntil > c.now {
			c.runUntil(s.pausedUntil-c.now, nil)
		}
	}
	for _, k := range c.keys {
		if r := c.runRequest(c.proxies[0], c.newRequest(requestGet, k)); r.outcome == outcomeRefused && !c.mayLackQuorum {
			c.fail(CheckDurability, "%v was refused after all repairs: %v", r, r.err)
		}
	}
	if c.violation == nil {
		c.checkLinearizability()
	}
}

// overwriteUnreadableKeys requires that a new write repairs a key that has lost too many fragments,
// whose reclaimed tombstone can no longer be proved, or whose fenced version may be committed.
func (c *cluster) overwriteUnreadableKeys(keys []*key) {
	if c.hasReachedStaleLimit || slices.ContainsFunc(keys, func(k *key) bool { return k.mayBeUnreadable || c.hasUndecidableFence(k) }) {
		c.runUntil(6*timing.Deadline, nil)
	}
	for _, k := range keys {
		isFenced := c.hasUndecidableFence(k)
		if !k.mayBeUnreadable && !isFenced && (!c.hasReachedStaleLimit || !c.hasDeletedMarker(k)) {
			continue
		}
		if get := c.runRequest(c.proxies[0], c.newRequest(requestGet, k)); !k.mayBeUnreadable && get.outcome != outcomeRefused {
			continue
		}
		c.counters.addIf(k.mayBeUnreadable, "end: overwrote a key that faults may have destroyed")
		c.counters.addIf(isFenced, "end: overwrote a key with a fenced version that restarts left undecidable")
		c.counters.addIf(!k.mayBeUnreadable && !isFenced, "end: overwrote a deleted key that old disks left undecidable")
		if c.upload != nil && k == c.upload.recordKey {
			c.waitForProcedures()
		}
		// The write must be newer than every unfinished one, which it need not see.
		c.proxies[0].wallSkew = 2 * time.Hour
		for end := c.now + convergenceTimeout; c.runRequest(c.proxies[0], c.newRequest(requestPut, k)).outcome != outcomeSuccess; {
			c.runUntil(timing.Deadline, nil)
			if c.now > end || c.violation != nil {
				c.fail(CheckConvergence, "key %s cannot be overwritten", k.name)
				return
			}
		}
	}
}

// waitForProcedures precedes a PUT of the upload's record. No client can send that PUT. It erases the outcome of the
// upload, so a running completion would publish the object a second time.
func (c *cluster) waitForProcedures() {
	for _, p := range c.proxies {
		isIdle := func() bool {
			return !slices.ContainsFunc(p.pending, func(r *clientRequest) bool { return r.procedure != nil })
		}
		if !isIdle() && !c.runUntil(roundTimeout, isIdle) {
			c.fail(CheckProgress, "a procedure is still running after %v", roundTimeout)
		}
	}
}

// hasDeletedMarker reports whether a live marker has outlived its tombstone.
func (c *cluster) hasDeletedMarker(k *key) bool {
	return slices.ContainsFunc(c.servers, func(s *server) bool {
		state := &s.records[k.index].State
		return state.IsLive() && state.ID.Version.Compare(k.reclaimed) < 0
	})
}

// runUntilIdle reports whether all processes run out of work within convergenceTimeout.
func (c *cluster) runUntilIdle() (isIdle bool) {
	for end := c.now + convergenceTimeout; !isIdle && c.now < end && c.violation == nil; {
		isIdle = c.runUntil(min(collectorInterval, end-c.now), func() bool { return len(c.queue.heap) == 0 })
		if c.upload != nil && !c.upload.isHiddenFromWatermarks && c.upload.limitsWatermarks() {
			// Unlike a real proxy, a simulated one can keep an older map of the current epoch for good.
			c.proxies[0].learnAssignment(&c.assignment)
			c.runRequest(c.proxies[0], c.upload.newResolution())
			c.runUntil(timing.Deadline, nil)
			isIdle = false
		}
	}
	return isIdle
}

// checkConvergence takes the result of runUntilIdle.
func (c *cluster) checkConvergence(isIdle bool) {
	if difference := c.findDifference(); difference != "" {
		c.fail(CheckConvergence, "%s", difference)
	} else if !isIdle {
		c.fail(CheckConvergence, "the cluster is still busy after %v", convergenceTimeout)
	}
}

// findDifference describes a way in which the cluster is not fully repaired, or returns "".
func (c *cluster) findDifference() string {
	if c.assignment.History != nil || c.move != (move{}) {
		return "the map is still changing: " + formatMap(c.clusterMap)
	}
	for _, s := range c.servers {
		slot, isHolder := c.assignment.FindSlot(s.node)
		if s.isDestroyed && !isHolder {
			continue
		}
		if isHolder && !s.isCaughtUp() {
			return fmt.Sprintf("%v has not caught up", s)
		}
		for _, k := range c.keys {
			state, expected := &s.records[k.index].KeyState, &c.getHolder(0).records[k.index].State
			isRepaired := state.IsEmpty()
			if isHolder && expected.IsLive() {
				isRepaired = state.State.ID == expected.ID && state.State.Values == expected.Values && !state.NeedsRepair() &&
					len(state.Fragments) == 1 && c.findIntact(state, expected.ID.Version.ID) == 1<<slot
			}
			if !isRepaired {
				return fmt.Sprintf("%v has %s: %s, and slot 0 has %s", s, k.name, formatKeyState(state), formatStateID(&expected.ID))
			}
		}
	}
	return ""
}
