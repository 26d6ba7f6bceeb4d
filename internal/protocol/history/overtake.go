package history

import (
	"errors"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
)

// With a history interval, a PUT without a condition can take effect directly before another such PUT, which drops it. It then
// needs no ballot, so the proxies do not compete for a hot head.

// errOvertaken ends a Replace that has taken effect without a write.
var errOvertaken = errors.New("a concurrent write has replaced the version in its interval")

// isOvertakenBy reports whether the write can count as the predecessor of head. Every head that the request reads must pass through it.
func (r *replacer) isOvertakenBy(head *protocol.State) bool {
	if !r.MayBeOvertaken {
		return false
	} else if r.firstHead == nil {
		r.firstHead = new(head.ID.Version)
	}
	isPlain := change.HasDroppedAnyBase(head) || mutation.IsDisabled("only a plain write overtakes another")
	if !head.IsVisible() || getID(head).IsNull() || !isPlain || head.ID.Version == *r.firstHead {
		return false
	}
	// The direct successor may be a failed write of the same client. The client of any later one was probed after this request had begun.
	ancestors := head.Marker.Ancestors
	return len(ancestors) > 1 && ancestors[0] != r.firstHead.ID.GetPrefix() || mutation.IsDisabled("the successor of the first head overtakes no write")
}
