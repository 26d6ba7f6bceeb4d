package change

import (
	"cmp"
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// A self-copy in a versioned bucket writes a version with the tags of its base. It takes them inside a guarded ballot, so every
// acknowledged update of the base precedes it. See docs/design/conditional-writes.md.

// inheritanceFlag marks the writer of a conditional version's header timestamp, which breaks no ties, as the time of the inherited tags.
const inheritanceFlag = 1 << 63

// updatePollInterval is below the time after which the awaited update outbids the guard. maxUpdateWait bounds all waits of one change.
const updatePollInterval, maxUpdateWait = quietProbeInterval / 4, time.Second

// updateWait measures those waits by the servers' time, and by the sum of the sleeps in case that steps back.
type updateWait struct {
	startNanos uint64
	sleepTime  time.Duration
}

func (w *updateWait) isOver(wallNanos uint64) bool {
	return w.sleepTime >= maxUpdateWait || w.startNanos != 0 && wallNanos >= w.startNanos+uint64(maxUpdateWait)
}

func (c *ConditionalChange) inheritsTags() bool {
	return c.check.InheritsTags != nil && c.base.IsLive() && c.check.InheritsTags(&c.base)
}

// guardsBase reports whether the ballots of c are ordered with the updates of its base.
func (c *ConditionalChange) guardsBase() bool {
	return c.check.DependsOnMetadata || c.inheritsTags() && !mutation.IsDisabled("a version inherits its tags in a guarded ballot")
}

func inheritTags(successor, base *protocol.State) {
	timestamp := base.ID.Metadata[protocol.RegisterTags]
	successor.Values[protocol.RegisterTags], successor.ID.Metadata[protocol.RegisterTags] = base.Values[protocol.RegisterTags], timestamp
	successor.ID.Metadata[protocol.RegisterHeaders].SetWriter(inheritanceFlag | timestamp.Nanos())
}

// awaitsUpdate reports whether the promises show a recent update of the tags that c would inherit, and c may still wait for its commit.
// An update that takes longer has not succeeded yet, and then meets the guard.
func (c *ConditionalChange) awaitsUpdate() bool {
	if !c.inheritsTags() || !c.guardsBase() || mutation.IsDisabled("a version waits for the reserved tags of its base") {
		return false
	}
	_, isRecent := c.promises.classifyReservedUpdate(&c.base.ID, c.wallNanos)
	return isRecent && !c.updateWait.isOver(c.wallNanos)
}

// pollUpdate reads the key until its state changes. The guard stays open, so no further update begins.
func (c *ConditionalChange) pollUpdate() {
	previous, w := c.base.ID, &c.updateWait
	w.startNanos = cmp.Or(w.startNanos, c.wallNanos)
	w.sleepTime += updatePollInterval
	c.sleep(updatePollInterval, func() {
		c.readBase(func() {
			if c.base.ID == previous && !w.isOver(c.wallNanos) {
				c.pollUpdate()
			} else {
				c.evaluateBase()
			}
		})
	})
}

// hasOutdatedTags reports whether an update has followed the first ballot of the own proposal, which must then be withdrawn.
func (c *ConditionalChange) hasOutdatedTags() bool {
	return c.own != nil && c.inheritsTags() && c.own.Base.CompareRegister(&c.base.ID, protocol.RegisterTags) != 0 &&
		!mutation.IsDisabled("a proposal with outdated tags is withdrawn")
}

// isInheritedBy reports whether current, which has replaced the version of u, has inherited the tags of u or later ones.
func (u *Update) isInheritedBy(current *protocol.State) bool {
	own, writer := u.state.ID.Metadata[protocol.RegisterTags], current.ID.Metadata[protocol.RegisterHeaders].Writer()
	if u.options.Register != protocol.RegisterTags || !current.IsLive() || writer&inheritanceFlag == 0 ||
		mutation.IsDisabled("an update succeeds if the next version has inherited it") {
		return false
	}
	ancestors := current.Marker.Ancestors
	isSuccessor := len(ancestors) > 0 && ancestors[0] == u.state.ID.Version.ID.GetPrefix()
	return current.ID.Metadata[protocol.RegisterTags] == own ||
		isSuccessor && (writer&^inheritanceFlag >= own.Nanos() || mutation.IsDisabled("an update fails if the next version has older tags"))
}
