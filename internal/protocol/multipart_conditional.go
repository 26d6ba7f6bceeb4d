package protocol

import (
	"encoding/binary"
	"errors"

	"ecstore/internal/base/mutation"
)

// A conditional completion cannot fix its position in advance. Each attempt is a conditional write of its own, and
// the outcome of the upload is only a claim, which excludes aborts and other completions.

// claimOwnerLength is the length of the nonce that follows Completion.Version in a claim. The nonce is zero once a
// second attempt has joined the first.
const claimOwnerLength = 8

func (c *Completion) publishConditionally() error {
	condition := Condition{DependsOnMetadata: c.Condition.DependsOnMetadata, Check: func(current *State, wallNanos uint64) error {
		if c.isOwnVersion(current.ID.Version.ID) {
			return errPublished
		}
		return c.Condition.Check(current, wallNanos)
	}}
	claim := string(binary.BigEndian.AppendUint64(c.Version[:], c.Executor.GenerateNonce()|1))
	if err := c.claimUpload(claim); err != nil {
		return err
	}
	err := c.Joiner.LinkParts(WriteOptions{Version: c.generateVersionID(), Condition: &condition, NeedsAllSlots: true})
	if errors.Is(err, ErrNotLanded) {
		err = c.Joiner.CopyParts(c.generateVersionID(), func(options WriteOptions) (WriteOptions, error) {
			options.Condition = &condition
			return options, nil
		})
	}
	if err == nil || c.RecordKey == "" || errors.Is(err, errPublished) || errors.Is(err, ErrUndecided) && !mutation.IsDisabled("an undecided completion keeps its claim") {
		return err
	}
	// If this fails, the claim stays as after ErrUndecided.
	_, _ = changeOutcome(c.Executor, c.RecordKey, func(outcome string) string {
		if outcome == claim {
			return ""
		}
		return outcome
	})
	return err
}

// claimUpload stores claim, or shares the claim of another attempt with the same Version.
func (c *Completion) claimUpload(claim string) error {
	if c.RecordKey == "" {
		return nil
	}
	version := claim[:len(c.Version)]
	shared := version + string(make([]byte, claimOwnerLength))
	outcome, err := changeOutcome(c.Executor, c.RecordKey, func(outcome string) string {
		switch {
		case outcome == "" || outcome == claim:
			return claim
		case len(outcome) == len(claim) && outcome[:len(version)] == version:
			return shared
		}
		return outcome
	})
	switch {
	case err != nil || outcome == claim || outcome == shared:
		return err
	case outcome == abortOutcome:
		return ErrNotFound
	}
	return ErrOtherCompletion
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
