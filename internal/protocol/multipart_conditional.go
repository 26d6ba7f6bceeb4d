package protocol

import (
	"errors"
	"fmt"
	"slices"

	"ecstore/internal/base/mutation"
)

// The claim of a conditional completion names the base in place of a position. Each attempt is a conditional write of
// its own, and may replace only that base, so at most one takes effect.

// claimedBase is the only base that a ConditionalChange may replace.
type claimedBase struct {
	ID     VersionID
	IsLive bool
	// Nanos is above every tombstone that was reclaimed before the claim, and below the ballots that follow it.
	Nanos uint64
}

// errBaseReplaced fails a change whose condition holds, but not for its claimedBase.
var errBaseReplaced = fmt.Errorf("the claimed base was replaced: %w", errStaleClaim)

// matches reports whether base, which a read has returned with reclaimed, is the claimed one.
func (b *claimedBase) matches(base *State, reclaimed DataTimestamp) bool {
	if base.Marker == nil {
		return !b.IsLive && reclaimed.dataNanos < b.Nanos
	}
	return base.ID.Version.ID == b.ID
}

// findSuccessor returns the ID prefix of the conditional version that has replaced b, if the lineage of current shows it.
func (b *claimedBase) findSuccessor(current *State) (prefix uint64, isKnown bool) {
	// A lineage keeps the timestamp of its first version. A later one may have begun after a reclaimed tombstone.
	if current.Marker == nil || current.ID.Version.Timestamp.dataNanos >= b.Nanos {
		return 0, false
	}
	prefix = current.ID.Version.ID.getPrefix()
	for _, ancestor := range current.Marker.Ancestors {
		if ancestor == b.ID.getPrefix() || ancestor == 0 && !b.IsLive {
			return prefix, true
		}
		prefix = ancestor
	}
	return 0, false
}

func (c *Completion) publishConditionally() error {
	if err := c.runConditionalAttempt(c.linkParts); !errors.Is(err, ErrNotLanded) {
		return err
	}
	return c.runConditionalAttempt(c.Joiner.CopyParts)
}

func (c *Completion) runConditionalAttempt(write func(VersionID, completeOptions) error) error {
	a := c.newAttempt()
	err := write(c.buildVersionID(a.nonce), func(options WriteOptions) (_ WriteOptions, err error) {
		options.attempt, options.Condition = a, new(*c.Condition)
		options.Condition.Check = c.checkCondition
		if c.RecordKey != "" {
			options.Condition.claimed, err = c.claimBase(a)
		}
		return options, err
	})
	return c.endAttempt(a, err)
}

func (c *Completion) checkCondition(current *State, wallNanos uint64) error {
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
	current, err := readState(c.Executor, c.Key)
	if err == nil {
		err = c.checkCondition(current, position.WallNanos)
	}
	if err != nil {
		return nil, err
	}
	proposed := claimTarget{Version: c.Version, IsConditional: true, Base: claimedBase{current.ID.Version.ID, current.IsLive(), position.Timestamp.dataNanos}}
	claim, err := c.joinClaim(a, &proposed, func(claim *uploadClaim) bool { return claim.IsConditional && claim.Version == c.Version })
	if err != nil {
		return nil, err
	}
	return &claim.Base, nil
}

// resolveBase returns nil if no attempt of claim, which have all ended, has replaced its base or ever will.
func (r *UploadRecord) resolveBase(claim *uploadClaim) error {
	var resolution *ConditionalChange
	err := r.Executor.Execute(r.Key, func(route Route) Operation {
		options := ResolutionOptions{Origin: r.Executor.GetOrigin(), Nonce: r.Executor.GenerateNonce(), Promised: Ballot{Round: DataTimestamp{claim.Base.Nanos}}}
		resolution = NewResolution(route, options)
		return resolution
	})
	if err != nil {
		return err
	}
	return claim.checkState(resolution.Result(), resolution.baseReclaimed)
}

// hasLostBase reports whether current, which no attempt of c has written, shows that another change has replaced the base.
func (c *uploadClaim) hasLostBase(current *State) bool {
	successor, isKnown := c.Base.findSuccessor(current)
	return isKnown && (successor == current.ID.Version.ID.getPrefix() || c.listsAllAttempts() && !slices.Contains(c.attempts, successor)) &&
		!mutation.IsDisabled("a resolution looks the successor of the base up")
}
