package change

import (
	"cmp"
	"errors"
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// This file ends the claims of other requests. An attempt starts its write within a deadline of its claim, and that
// ends within another. After two deadlines the object's servers therefore show whether it can still take effect.

const (
	// maxClaimCount bounds the claims that one request makes or waits for.
	maxClaimCount = 8
	// A request that waits for a claim reads it at doubling intervals.
	minClaimPollInterval, maxClaimPollInterval = 2 * time.Millisecond, 250 * time.Millisecond
)

// errPublished means that the version of a claim is current.
var errPublished = errors.New("the version is already published")

// Stopwatch returns the monotonic time since its start, and whether the machine has been suspended for a further time.
type Stopwatch func() (elapsed time.Duration, wasSuspended bool)

// TimedExecutor is the Executor of a procedure that waits between its Operations.
type TimedExecutor interface {
	Executor
	GetTiming() protocol.Timing
	StartStopwatch() Stopwatch
	Sleep(duration time.Duration)
}

// UploadRecord is the record of one multipart upload, as one request uses it.
type UploadRecord struct {
	Executor TimedExecutor
	// Key is that of the object, and RecordKey that of the record.
	Key, RecordKey string
	// RewriteObject, if not nil, replaces the version of published by a conditional copy, unless another has replaced it.
	RewriteObject func(published *protocol.State) error
}

// DecideAbort returns nil if no completion has succeeded or ever will, and ErrNotFound if the record is deleted.
// It waits for a completion that is in progress, and returns ErrOtherCompletion if that has taken effect. While that is
// unknown, or the object lacks fragments, the error is ErrClaimed.
func (r *UploadRecord) DecideAbort() error {
	for range maxClaimCount {
		outcome, err := decideOutcome(r.Executor, r.RecordKey, abortOutcome)
		if err != nil || outcome == abortOutcome {
			return err
		}
		claim := decodeClaim(outcome)
		err = r.resolveClaim(claim)
		if err == errPublished {
			err = cmp.Or(r.checkFragments(claim), err)
		}
		switch {
		case err == errPublished, err == errReplaced, err == protocol.ErrSuperseded, mutation.IsDisabled("an abort waits for the release of a claim"),
			err == protocol.ErrClaimed && mutation.IsDisabled("an abort is refused while the outcome is unknown"):
			return protocol.ErrOtherCompletion
		case err != nil:
			return err
		}
	}
	return protocol.ErrContended
}

// readClaim returns nil if the upload is open, and ErrNotFound if it has ended.
func (r *UploadRecord) readClaim() (*uploadClaim, error) {
	state, err := ReadState(r.Executor, r.RecordKey)
	if err != nil {
		return nil, err
	}
	outcome, _ := SplitOutcome(state.Values[protocol.RegisterTags])
	if !state.IsLive() || outcome == abortOutcome {
		return nil, protocol.ErrNotFound
	}
	return decodeClaim(outcome), nil
}

// changeClaim applies change, which must be idempotent, to the claim with target, and returns the result. That is nil if
// no such claim remains. It does not depend on the client, since it publishes nothing.
func (r *UploadRecord) changeClaim(target *claimTarget, change func(*uploadClaim)) (*uploadClaim, error) {
	outcome, err := changeOutcome(detachedExecutor{r.Executor}, r.RecordKey, func(outcome string) string {
		claim := decodeClaim(outcome)
		if claim == nil || claim.claimTarget != *target {
			return outcome
		}
		change(claim)
		return claim.encode()
	})
	if claim := decodeClaim(outcome); claim != nil && claim.claimTarget == *target {
		return claim, nil
	}
	return nil, err
}

// detachedExecutor runs Operations without their Client.
type detachedExecutor struct{ Executor }

func (e detachedExecutor) GetOrigin() Origin {
	origin := e.Executor.GetOrigin()
	if !mutation.IsDisabled("a claim is released without the client") {
		origin.Client = nil
	}
	return origin
}

// checkRelease reports whether the record has no unpublished claim with target.
func (r *UploadRecord) checkRelease(target *claimTarget) (isReleased bool, _ error) {
	claim, err := r.readClaim()
	return err == nil && (claim == nil || claim.isPublished || claim.claimTarget != *target), err
}

// awaitRelease repeats checkRelease until that reports true, but not beyond timeout.
func (r *UploadRecord) awaitRelease(target *claimTarget, timeout time.Duration) (isReleased bool, _ error) {
	stopwatch := r.Executor.StartStopwatch()
	for interval := minClaimPollInterval; ; interval = min(2*interval, maxClaimPollInterval) {
		elapsed, _ := stopwatch()
		if elapsed >= timeout {
			return false, nil
		} else if origin := r.Executor.GetOrigin(); origin.isAbandoned() {
			return false, protocol.ErrAbandoned
		}
		r.Executor.Sleep(min(interval, timeout-elapsed))
		if isReleased, err := r.checkRelease(target); isReleased || err != nil {
			return isReleased, err
		}
	}
}

// resolveClaim returns nil once the attempts that claim lists have ended without an effect and are removed, or the outcome has
// changed. Otherwise the error is errPublished, errReplaced, ErrSuperseded if a later change hides whether they had one, or a Refusal.
func (r *UploadRecord) resolveClaim(claim *uploadClaim) error {
	if claim == nil {
		return protocol.ErrClaimed // The outcome has an unknown encoding.
	} else if claim.isPublished {
		return r.checkPublished(claim)
	}
	if err := r.resolveAttempts(claim); err != protocol.ErrSuperseded || mutation.IsDisabled("a later change ends only a claim that still exists") {
		return err
	}
	if isReleased, err := r.checkRelease(&claim.claimTarget); isReleased || err != nil {
		return err
	}
	return protocol.ErrSuperseded
}

// resolveAttempts is resolveClaim, except that ErrSuperseded may concern a claim which another resolution has removed.
func (r *UploadRecord) resolveAttempts(claim *uploadClaim) (err error) {
	if claim.isFormat2 {
		// Only in the current encoding does every further attempt change the claim.
		claim, err = r.changeClaim(&claim.claimTarget, func(*uploadClaim) {})
		if claim == nil {
			return err
		}
	}
	// An attempt that fails has normally left its claim half a deadline after the end of its Write. Only the proof that it
	// never takes effect has to wait for the worst case.
	deadlineWait, stopwatch := r.Executor.GetTiming().GetDeadlineWait(), r.Executor.StartStopwatch()
	if mutation.IsDisabled("a resolution outlasts the attempts of its claim") {
		deadlineWait = 0
	}
	if isReleased, err := r.awaitRelease(&claim.claimTarget, deadlineWait*3/2); isReleased || err != nil {
		return err
	}
	if err := r.checkCurrentState(claim); err != nil && (err != protocol.ErrSuperseded || !claim.IsConditional) {
		return err
	}
	elapsed, _ := stopwatch()
	if isReleased, err := r.awaitRelease(&claim.claimTarget, 2*deadlineWait-elapsed); isReleased || err != nil {
		return err
	}
	if claim.IsConditional {
		err = r.resolveBase(claim)
	} else {
		err = r.resolvePosition(claim)
	}
	if err != nil {
		return err
	} else if mutation.IsDisabled("a resolution removes the attempts that had no effect") {
		return protocol.ErrClaimed
	}
	_, err = r.changeClaim(&claim.claimTarget, func(current *uploadClaim) { current.removeAttempts(claim.attempts...) })
	return err
}

// checkState returns nil if current, which a read has returned with reclaimed, shows that no attempt of c had taken effect.
// Otherwise it returns errPublished, or ErrSuperseded if one may have.
func (c *uploadClaim) checkState(current *protocol.State, reclaimed protocol.DataTimestamp) error {
	switch version := current.ID.Version; {
	case version.ID.HasSameSuffix(c.Version):
		return errPublished
	case c.IsConditional && c.Base.matches(current, reclaimed), c.isPassedBy(current):
		return nil
	case c.IsConditional, version.Compare(c.getVersion()) > 0, current.Marker == nil && reclaimed.Nanos() >= c.Timestamp:
		return protocol.ErrSuperseded
	}
	return nil
}

// isPassedBy reports whether a settlement has moved current above the position of c, which can then never take effect.
func (c *uploadClaim) isPassedBy(current *protocol.State) bool {
	return !c.IsConditional && current.ID.HasPassed(c.getVersion()) && !mutation.IsDisabled("a claim that a settlement has passed leaves its upload open")
}

// checkCurrentState applies checkState to a read of the object.
func (r *UploadRecord) checkCurrentState(claim *uploadClaim) error {
	read, err := readCurrent(r.Executor, r.Key)
	if err != nil {
		return err
	}
	return claim.checkState(read.Result(), read.GetAbsentReclaimed())
}

// resolvePosition returns nil if the version of claim, whose attempts have all ended, was never committed and never will be.
// A marker may be on any slot, or on an old disk, so all slots must vote, and repair must have collected the fragments.
func (r *UploadRecord) resolvePosition(claim *uploadClaim) error {
	timing, stopwatch := r.Executor.GetTiming(), r.Executor.StartStopwatch()
	for {
		query, err := queryVersion(r.Executor, r.Key, versionQuery{version: claim.getVersion()})
		if err != nil {
			return err
		}
		read, err := readCurrent(r.Executor, r.Key)
		if err == nil {
			err = claim.checkState(read.Result(), read.GetAbsentReclaimed())
		}
		switch elapsed, _ := stopwatch(); {
		case err != nil:
			return err
		case claim.isPassedBy(read.Result()), query.provesAbandoned(2 * timing.GetDeadlineWait()), mutation.IsDisabled("only a version that no slot has is abandoned"):
			return nil
		case query.unaware != protocol.AllSlots || elapsed >= 2*timing.Deadline:
			return protocol.ErrClaimed
		}
		r.Executor.Sleep(maxClaimPollInterval)
	}
}
