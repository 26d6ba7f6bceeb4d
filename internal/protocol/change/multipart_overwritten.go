package change

import (
	"fmt"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// Every completion in a versioned bucket is conditional, so its claim has no position that a retry could keep. If the key has been
// overwritten by a write that drops its predecessor, the retry takes effect just before that and writes nothing. See docs/design/multipart.md.

// ErrReplaced is the ErrSuperseded of a Completion whose object is known to have been published before the current state.
var ErrReplaced = fmt.Errorf("the object of the completion was replaced: %w", protocol.ErrSuperseded)

// YieldToOverwrite precedes the Run of a request without a condition of its client. It reports whether the base of an earlier attempt
// has been replaced. The error is ErrReplaced if the completion has taken effect before the current state, which mayYield must accept.
func (c *Completion) YieldToOverwrite(mayYield func(current *protocol.State) bool) (isOverwritten bool, _ error) {
	claim, err := c.readClaim()
	if claim == nil || !claim.IsConditional || claim.Version != c.Version {
		return false, err
	}
	read, err := readCurrent(c.Executor, c.Key)
	if err != nil {
		return false, err
	}
	current := read.Result()
	if claim.Base.matches(current, read.GetAbsentReclaimed()) || current.ID.Version.ID.HasSameSuffix(c.Version) {
		return false, nil
	}
	written := current.ID.Metadata[protocol.RegisterHeaders]
	dropsBase := HasDroppedAnyBase(current) || mutation.IsDisabled("a completion precedes only a write that would have dropped it")
	// The proposal of a write that had failed before the first attempt can be chosen after it.
	followsClaim := written.Nanos() > claim.Base.Nanos || mutation.IsDisabled("a completion precedes only a write that follows its claim")
	if !current.IsLive() || !dropsBase || !followsClaim || !mayYield(current) {
		return true, nil
	}
	if err := c.recordPublication(func(present *uploadClaim) bool { return present.claimTarget == claim.claimTarget }); err != nil {
		return true, err
	}
	// A resolution may have removed the claim, after which an abort can succeed.
	if claim, err = c.readClaim(); claim == nil || !claim.isPublished || claim.Version != c.Version {
		return true, err
	}
	return true, ErrReplaced
}
