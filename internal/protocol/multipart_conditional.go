package protocol

import (
	"encoding/binary"
	"errors"

	"ecstore/internal/base/mutation"
)

// The outcome of a conditional completion is a claim, which names the base in place of a position. Each attempt is a
// conditional write of its own, and may replace only that base, so at most one takes effect. An attempt that fails for
// good releases the claim, unless another has joined it.

// maxClaimCount bounds the claims of an attempt whose base keeps being replaced by others that satisfy its condition.
const maxClaimCount = 8

// completionClaim differs in its encoded length from the other outcomes.
type completionClaim struct {
	Version VersionID
	// Owner is random, and 0 once a second attempt has joined the first.
	Owner uint64
	Base  claimedBase
}

// claimedBase is the only base that a ConditionalChange may replace.
type claimedBase struct {
	ID     VersionID
	IsLive bool
	// Nanos is above every tombstone that was reclaimed before the claim, and below the ballots that follow it.
	Nanos uint64
}

// errBaseReplaced fails a change whose condition holds, but not for its claimedBase.
var errBaseReplaced = errors.New("the claimed base was replaced")

// matches reports whether base, which a read has returned with reclaimed, is the claimed one.
func (b *claimedBase) matches(base *State, reclaimed DataTimestamp) bool {
	if base.Marker == nil {
		return !b.IsLive && reclaimed.dataNanos < b.Nanos
	}
	return base.ID.Version.ID == b.ID
}

func (c *Completion) publishConditionally() error {
	for range maxClaimCount {
		err := c.runClaimed(func(claimUpload func(WriteOptions) (WriteOptions, error)) error {
			options, err := claimUpload(WriteOptions{Version: c.generateVersionID(), NeedsAllSlots: true})
			if err != nil {
				return err
			}
			return c.Joiner.LinkParts(options)
		})
		if errors.Is(err, ErrNotLanded) {
			err = c.runClaimed(func(claimUpload func(WriteOptions) (WriteOptions, error)) error {
				return c.Joiner.CopyParts(c.generateVersionID(), claimUpload)
			})
		}
		if !errors.Is(err, errBaseReplaced) {
			return err
		}
	}
	return ErrContended
}

// runClaimed calls write, which passes its options through claimUpload just before NewWrite.
func (c *Completion) runClaimed(write func(claimUpload func(WriteOptions) (WriteOptions, error)) error) error {
	var own string
	err := write(func(options WriteOptions) (_ WriteOptions, err error) {
		options.Condition = &Condition{Check: c.checkCondition, DependsOnMetadata: c.Condition.DependsOnMetadata}
		if c.RecordKey != "" {
			own, options.Condition.claimed, err = c.claimUpload()
		}
		return options, err
	})
	if own == "" || err == nil || errors.Is(err, errPublished) || errors.Is(err, ErrUndecided) && !mutation.IsDisabled("an undecided completion keeps its claim") {
		return err
	}
	outcome, releaseErr := changeOutcome(c.Executor, c.RecordKey, func(outcome string) string {
		if outcome == own {
			return ""
		}
		return outcome
	})
	switch {
	case !errors.Is(err, errBaseReplaced) || releaseErr == nil && outcome == "":
		return err
	case errors.Is(releaseErr, ErrUndecided):
		return ErrContended
	case releaseErr != nil:
		return releaseErr
	}
	return ErrSuperseded
}

func (c *Completion) checkCondition(current *State, wallNanos uint64) error {
	if c.isOwnVersion(current.ID.Version.ID) {
		return errPublished
	}
	return c.Condition.Check(current, wallNanos)
}

// claimUpload stores the claim own, or joins that of another attempt with the same Version, and returns its base.
func (c *Completion) claimUpload() (own string, _ *claimedBase, _ error) {
	position, err := QueryPosition(c.Executor, c.Key)
	if err != nil {
		return "", nil, err
	}
	current, err := readState(c.Executor, c.Key)
	if err == nil {
		err = c.checkCondition(current, position.WallNanos)
	}
	if err != nil {
		return "", nil, err
	}
	own = encodeOutcome(completionClaim{c.Version, c.Executor.GenerateNonce() | 1, claimedBase{current.ID.Version.ID, current.IsLive(), position.Timestamp.dataNanos}})
	outcome, err := changeOutcome(c.Executor, c.RecordKey, func(outcome string) string {
		if outcome == "" || outcome == own {
			return own
		}
		if other, isClaim := decodeOutcome[completionClaim](outcome); isClaim && other.Version == c.Version {
			other.Owner = 0
			return encodeOutcome(other)
		}
		return outcome
	})
	switch claim, isClaim := decodeOutcome[completionClaim](outcome); {
	case err != nil:
		return own, nil, err
	case isClaim && claim.Version == c.Version:
		return own, &claim.Base, nil
	case outcome == abortOutcome:
		return "", nil, ErrNotFound
	}
	return "", nil, ErrOtherCompletion
}

// generateVersionID returns c.Version with a random prefix.
func (c *Completion) generateVersionID() VersionID {
	id := c.Version
	binary.BigEndian.PutUint64(id[:], c.Executor.GenerateNonce())
	return id
}

// isOwnVersion reports whether an attempt with the same Version has written id.
func (c *Completion) isOwnVersion(id VersionID) bool {
	return [8]byte(id[8:]) == [8]byte(c.Version[8:])
}
