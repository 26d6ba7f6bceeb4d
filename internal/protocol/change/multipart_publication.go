package change

import (
	"errors"
	"strings"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// Whether a claim has taken effect shows only in the object's key: in its decisions, its marker or its tombstone. This file
// copies that fact into the upload's record, so that the key may lose it.

// completionLimitError ends an attempt because the chosen decisions have no room for another completion.
type completionLimitError struct{ completions []decision }

func (*completionLimitError) Error() string {
	return "the decisions of the key have the maximum count of completions"
}

// getRecordPrefix returns a prefix of RecordKey that the records of all uploads of Key share.
func (r *UploadRecord) getRecordPrefix() string {
	if namespace, _, hasKey := strings.Cut(r.RecordKey, r.Key); hasKey {
		return namespace + r.Key
	}
	return ""
}

// recordPublication marks the claim that matches as published. It returns nil if the record has no such claim, or is deleted.
func (r *UploadRecord) recordPublication(matches func(*uploadClaim) bool) error {
	_, err := changeOutcome(r.Executor, r.RecordKey, func(outcome string) string {
		claim := decodeClaim(outcome)
		if claim == nil || !matches(claim) || mutation.IsDisabled("a record shows the publication of its claim") {
			return outcome
		}
		claim.isPublished = true
		return claim.encode()
	})
	if errors.Is(err, protocol.ErrNotFound) {
		return nil
	}
	return err
}

// recordCompletions lets the next attempt release the older half of completions. The requests of the newer half may still run.
func (c *Completion) recordCompletions(completions []decision) error {
	for _, entry := range completions[:len(completions)/2] {
		record := c.UploadRecord
		record.RecordKey = c.getRecordPrefix() + entry.recordSuffix
		err := record.recordPublication(func(claim *uploadClaim) bool { return claim.IsConditional && claim.Version.HasSameSuffix(entry.ID) })
		if err != nil {
			return err
		}
		c.recordedCompletions = append(c.recordedCompletions, entry.ID)
	}
	return nil
}

// checkPublished returns errPublished or errReplaced for claim, which isPublished, unless the read of the object fails.
func (r *UploadRecord) checkPublished(claim *uploadClaim) error {
	if err := r.checkCurrentState(claim); err != nil && err != protocol.ErrSuperseded {
		return err
	}
	return errReplaced
}

// checkFragments returns ErrClaimed if the version of claim is current, and lacks fragments that a successful Write has. The parts
// must then stay, so that a repeated Completion can land them again.
func (r *UploadRecord) checkFragments(claim *uploadClaim) error {
	current, err := ReadState(r.Executor, r.Key)
	if err != nil || !current.ID.Version.ID.HasSameSuffix(claim.Version) || mutation.IsDisabled("the parts stay while their object lacks fragments") {
		return err
	}
	query, err := queryVersion(r.Executor, r.Key, versionQuery{version: current.ID.Version, stopsWhenSafe: true})
	if err == nil && !query.isSafe() {
		return protocol.ErrClaimed
	}
	return err
}

// ResolveInterruptedClaim ends the claim of completions that no client repeats, so that the watermarks may pass it. The upload
// is then open, or its record shows the publication. It returns ErrNotFound if the upload has ended.
func (r *UploadRecord) ResolveInterruptedClaim() error {
	claim, err := r.readClaim()
	if claim == nil || claim.isPublished {
		return err
	}
	err = r.resolveClaim(claim)
	if err == protocol.ErrSuperseded && !claim.IsConditional {
		err = r.checkWriteWatermark(claim)
	}
	if err != errPublished && err != errReplaced {
		return err
	}
	return r.recordPublication(func(current *uploadClaim) bool { return current.claimTarget == claim.claimTarget })
}

// checkWriteWatermark follows ErrSuperseded for an unconditional claim. It returns errReplaced if the write watermark is below the
// claim, because a committed version that is no create has then passed it.
func (r *UploadRecord) checkWriteWatermark(claim *uploadClaim) error {
	query, err := queryVersion(r.Executor, r.Key, versionQuery{version: claim.getVersion(), readsWriteWatermark: true})
	if err != nil {
		return err
	} else if query.isAboveWriteWatermark || mutation.IsDisabled("a claim below the write watermark does not count as published") {
		return errReplaced
	}
	return protocol.ErrSuperseded
}
