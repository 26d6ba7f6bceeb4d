package change

import (
	"errors"
	"fmt"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// The claim of a conditional completion names the base in place of a position. Each attempt is a conditional write of
// its own. It may replace another base only if the decisions since the claim have no attempt, so at most one takes effect.

// claimedBase is the version that was current before the first attempt of a claim.
type claimedBase struct {
	ID     protocol.VersionID
	IsLive bool
	// Nanos is above every tombstone that was reclaimed before the claim, and below the ballots that follow it.
	Nanos uint64
}

// errBaseReplaced fails a change whose condition holds, but not for its claimedBase.
var errBaseReplaced = fmt.Errorf("the claimed base was replaced: %w", errStaleClaim)

// errReplaced means that an attempt of a conditional claim has taken effect before the current state.
var errReplaced = errors.New("the version was published and replaced")

// matches reports whether base, which a read has returned with reclaimed, is the claimed one.
func (b *claimedBase) matches(base *protocol.State, reclaimed protocol.DataTimestamp) bool {
	if base.Marker == nil {
		return !b.IsLive && reclaimed.Nanos() < b.Nanos
	}
	return base.ID.Version.ID == b.ID
}

// checkClaim returns nil unless another attempt in the claim of c may have taken effect, or decisions, which may be nil, has no room for c.
func (c *ConditionalChange) checkClaim(decisions *decisionList) error {
	switch claimed := c.check.claimed; {
	case claimed == nil:
		return nil
	case claimed.matches(&c.base, c.baseReclaimed), mutation.IsDisabled("a conditional completion takes effect once"):
	case decisions.hasCompletion(c.write.options.Version):
		return errReplaced
	case !decisions.coversCompletionsAfter(claimed.Nanos), mutation.IsDisabled("a completion that is not among the decisions may replace any base"):
		return errBaseReplaced
	}
	if completions := decisions.listCompletions(); len(completions) >= maxCompletionCount {
		return &completionLimitError{completions}
	}
	return nil
}

func (c *Completion) publishConditionally() error {
	// A third iteration follows only the success of other completions.
	for {
		err := c.runConditionalAttempt(c.linkParts)
		if errors.Is(err, protocol.ErrNotLanded) {
			err = c.runConditionalAttempt(c.Joiner.CopyParts)
		}
		limit, isAtLimit := errors.AsType[*completionLimitError](err)
		if !isAtLimit {
			return err
		} else if err := c.recordCompletions(limit.completions); err != nil {
			return err
		}
	}
}

func (c *Completion) runConditionalAttempt(write func(protocol.VersionID, completeOptions) error) error {
	a := c.newAttempt()
	err := write(c.buildVersionID(a.nonce), func(options WriteOptions) (_ WriteOptions, err error) {
		options.attempt, options.Condition = a, new(*c.Condition)
		options.Condition.Check = c.checkCondition
		if c.RecordKey != "" {
			options.Condition.recordSuffix, options.Condition.recordedCompletions = c.RecordKey[len(c.getRecordPrefix()):], c.recordedCompletions
			options.Condition.claimed, err = c.claimBase(a)
		}
		return options, err
	})
	return c.endAttempt(a, err)
}

func (c *Completion) checkCondition(current *protocol.State, wallNanos uint64) error {
	if err := c.checkUnpublished(current); err != nil {
		return err
	}
	return c.Condition.Check(current, wallNanos)
}

// claimBase lists a in a new claim of the current version, or in one of the same object, and returns its base.
func (c *Completion) claimBase(a *completionAttempt) (*claimedBase, error) {
	position, err := QueryPosition(c.Executor, c.Key)
	if err != nil {
		return nil, err
	}
	current, err := ReadState(c.Executor, c.Key)
	if err == nil {
		err = c.checkCondition(current, position.WallNanos)
	}
	if err != nil {
		return nil, err
	}
	proposed := claimTarget{Version: c.Version, IsConditional: true, Base: claimedBase{current.ID.Version.ID, current.IsLive(), position.Timestamp.Nanos()}}
	claim, err := c.joinClaim(a, &proposed, func(claim *uploadClaim) bool { return claim.IsConditional && claim.Version == c.Version })
	if err != nil {
		return nil, err
	}
	return &claim.Base, nil
}

// resolveBase returns nil if no attempt of claim, which have all ended, has replaced its base or ever will,
// or if the record has meanwhile been deleted or shows the publication. Only a change of the record can tell these apart.
func (r *UploadRecord) resolveBase(claim *uploadClaim) error {
	var resolution *ConditionalChange
	err := r.Executor.Execute(r.Key, func(route quorum.Route) quorum.Operation {
		options := ResolutionOptions{Origin: r.Executor.GetOrigin(), Nonce: r.Executor.GenerateNonce(), Promised: protocol.Ballot{Round: protocol.NewDataTimestamp(claim.Base.Nanos)}}
		resolution = NewResolution(route, options)
		return resolution
	})
	if err != nil {
		return err
	}
	err = claim.checkState(resolution.Result(), resolution.baseReclaimed)
	switch {
	case err != protocol.ErrSuperseded, mutation.IsDisabled("a resolution looks the successor of the base up"):
	case resolution.decisions.hasCompletion(claim.Version):
		return errReplaced
	case resolution.decisions.coversClaimsAfter(claim.Base.Nanos):
		return nil
	}
	return err
}
