package change

import (
	"slices"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// The writer in the header timestamp of a conditional version breaks no ties, and so says how the version has replaced its base.
// With inheritanceFlag it has the time of the inherited tags. Otherwise it has dropsBaseFlag, and above that the number of
// consecutive changes, up to this one, that have guarded no base. A header update replaces it by a random number.

const dropsBaseFlag, maxSuccessorWriter = 1, protocol.MaxAncestors<<1 | dropsBaseFlag

// getSuccessorWriter returns 0 if state does not say how it was written.
func getSuccessorWriter(state *protocol.State) uint64 {
	if writer := state.ID.Metadata[protocol.RegisterHeaders].Writer(); writer <= maxSuccessorWriter {
		return writer
	}
	return 0
}

// HasDroppedAnyBase reports whether the write of state had Condition.DropsAnyBase.
func HasDroppedAnyBase(state *protocol.State) bool {
	return getSuccessorWriter(state)&dropsBaseFlag != 0
}

// chooseSuccessorWriter is for a version that inherits no tags.
func (c *ConditionalChange) chooseSuccessorWriter() (writer uint64) {
	if !c.guardsBase() {
		writer = min(getSuccessorWriter(&c.base)>>1+1, protocol.MaxAncestors) << 1
	}
	if c.check.DropsAnyBase {
		writer |= dropsBaseFlag
	}
	return writer
}

// isReplacedWithoutGuard reports whether current shows that the successor of the version of u has not depended on its metadata. The guard
// that u has met was then that of a change which has lost.
func (u *Update) isReplacedWithoutGuard(current *protocol.State) bool {
	if current.Marker == nil || mutation.IsDisabled("an update ignores the guard of a change that has lost") {
		return false
	}
	ancestors := current.Marker.Ancestors
	return slices.Contains(ancestors[:min(len(ancestors), int(getSuccessorWriter(current)>>1))], u.state.ID.Version.ID.GetPrefix())
}
