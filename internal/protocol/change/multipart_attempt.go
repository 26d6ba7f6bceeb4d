package change

import (
	"errors"
	"fmt"
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// errRestart ends an attempt without an effect, after which the request begins another.
var errRestart = errors.New("the attempt must be repeated")

// errStaleClaim fails an attempt because the target of its claim can no longer be published.
var errStaleClaim = errors.New("the claim is outdated")

// errBelowWatermark fails a Write whose Position a create may have passed.
var errBelowWatermark = fmt.Errorf("the position is below the partition's write watermark: %w", errStaleClaim)

// claimConflict ends an attempt that has met a claim which it cannot use.
type claimConflict struct{ claim *uploadClaim }

func (*claimConflict) Error() string { return "another attempt has claimed the upload" }

// completionAttempt is the state of one entry in a claim, which the Completion shares with its Write.
type completionAttempt struct {
	nonce uint64
	// target is not nil once the attempt may be listed in a claim. stopwatch was started before that.
	target    *claimTarget
	stopwatch Stopwatch
	// maxStartDelay bounds the stopwatch at the start of the Write.
	maxStartDelay time.Duration
	// retryNanos is the time of a retry at cluster version 4, and headerTime that of a late one at version 3. Both are zero
	// for the attempt that has made the claim.
	retryNanos uint64
	headerTime protocol.DataTimestamp
	// minDateNanos, unless zero, is the Modification.Time of the state that the version replaces.
	minDateNanos uint64
	// published, if not nil, is committed, and the Write only restores its fragments.
	published *protocol.State
	// mayTakeEffect is set once the Write has sent a marker, or has ended with an undecided proposal.
	mayTakeEffect bool
}

// isOlderThan reports whether the claim of a, which may be nil, may be older than age.
func (a *completionAttempt) isOlderThan(age time.Duration) bool {
	if a == nil || a.target == nil || mutation.IsDisabled("an attempt ends within two deadlines of its claim") {
		return false
	}
	elapsed, wasSuspended := a.stopwatch()
	return elapsed > age || wasSuspended
}

// isExpired reports whether a Write that starts now could outlast a resolution of the claim of a, which may be nil.
func (a *completionAttempt) isExpired() bool { return a != nil && a.isOlderThan(a.maxStartDelay) }

func (c *Completion) newAttempt() *completionAttempt {
	return &completionAttempt{nonce: c.Executor.GenerateNonce() | 1, maxStartDelay: c.Executor.GetTiming().Deadline}
}

// joinClaim lists a in the claim that canJoin accepts, or else in a new one with proposed, unless that is nil.
func (c *Completion) joinClaim(a *completionAttempt, proposed *claimTarget, canJoin func(*uploadClaim) bool) (*uploadClaim, error) {
	a.stopwatch = c.Executor.StartStopwatch()
	outcome, err := changeOutcome(c.Executor, c.RecordKey, func(outcome string) string {
		claim := decodeClaim(outcome)
		switch {
		case proposed != nil && (outcome == "" || mutation.IsDisabled("upload has one outcome") && outcome == abortOutcome):
			claim = &uploadClaim{claimTarget: *proposed}
		case claim == nil || claim.isPublished || !canJoin(claim):
			return outcome
		}
		claim.addAttempt(a.nonce)
		a.target = &claim.claimTarget
		return claim.encode()
	})
	if err != nil {
		return nil, err
	}
	claim := decodeClaim(outcome)
	if claim != nil && !claim.isPublished && canJoin(claim) {
		return claim, nil
	}
	a.target = nil
	switch outcome {
	case abortOutcome:
		return nil, protocol.ErrNotFound
	case "":
		return nil, errRestart
	}
	return nil, &claimConflict{claim}
}

// endAttempt removes a from its claim if it has failed with err for good, and returns the error of the attempt.
func (c *Completion) endAttempt(a *completionAttempt, err error) error {
	if a.target == nil || err == nil || errors.Is(err, errPublished) || errors.Is(err, errReplaced) ||
		a.mayTakeEffect && !mutation.IsDisabled("an undecided completion keeps its claim") ||
		!a.target.IsConditional && mutation.IsDisabled("an unconditional attempt without an effect releases its claim") {
		return err
	}
	var remaining *uploadClaim
	var releaseErr error
	for range maxReleaseCount {
		remaining, releaseErr = c.changeClaim(a.target, func(claim *uploadClaim) { claim.removeAttempts(a.nonce) })
		if _, isRefusal := errors.AsType[protocol.Refusal](releaseErr); !isRefusal {
			break
		}
	}
	switch {
	case errors.Is(releaseErr, protocol.ErrNotFound):
	case releaseErr != nil && !mutation.IsDisabled("a failed release is reported"):
		// err would promise that the upload is still open.
		return fmt.Errorf("%w: its release has failed: %v", protocol.ErrClaimed, releaseErr)
	case errors.Is(err, protocol.ErrUndecided):
		// The change that lists the attempt may still be chosen.
	case remaining == nil:
		a.target = nil
	case errors.Is(err, errStaleClaim):
		return &claimConflict{remaining}
	}
	if errors.Is(err, errStaleClaim) {
		return errRestart
	}
	return err
}

// maxReleaseCount bounds the changes by which an attempt tries to leave its claim.
const maxReleaseCount = 3

// commitPosition ends the landing of a Write with a Position.
func (w *Write) commitPosition(isExhausted bool) {
	version := protocol.Version{Timestamp: w.options.Position.Timestamp, ID: w.options.Version}
	if published := w.options.attempt.published; published != nil {
		version = published.ID.Version
	}
	switch {
	case w.ExcludesLaterTombstone(version, w.unreclaimed):
		w.onMarker = func() { w.options.attempt.mayTakeEffect = true }
		w.publishVersion(w.buildClaimedState(version))
	case !isExhausted:
	case w.unreclaimed&w.Voters != 0, w.IncludesIntactDisk(w.unreclaimed) && !mutation.IsDisabled("servers that do not vote yet show the write watermark"):
		w.end(protocol.ErrSuperseded)
	default:
		w.end(errBelowWatermark)
	}
}

// buildClaimedState returns the state of version, which other Writes may have committed too.
func (w *Write) buildClaimedState(version protocol.Version) protocol.State {
	switch attempt := w.options.attempt; {
	case attempt.published != nil:
		return *attempt.published
	case attempt.retryNanos != 0:
		return w.buildRetryState(version)
	case !attempt.headerTime.IsZero() && !mutation.IsDisabled("a late retry dates its version"):
		return w.buildVersion3RetryState(version)
	default:
		return w.buildState(*w.options.Position)
	}
}
