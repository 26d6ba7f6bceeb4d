package protocol

import (
	"time"

	"ecstore/internal/base/mutation"
)

// A retry is an attempt that has joined the claim of another. Its commit can arrive after any update of the version,
// because an earlier attempt may have published that in the meantime. The claim therefore fixes the version, the headers and
// the tags that a retry commits, and their timestamps sort below every update. The retry adds only its own time, in
// RegisterDate and RegisterStoredTime. Both only rise, so it undoes nothing, whatever the clocks say. See docs/design/multipart.md.

// retryHeaderTimestamp sorts above the headers of the attempt that has made the claim, and below every update and amendment.
var retryHeaderTimestamp = MetadataTimestamp{writer: minAmendmentStep - 1}

// hasRetryDate reports whether the date of id stems from a retry. Unlike that of a self-copy, it does not show that the version is committed.
func (id *StateID) hasRetryDate() bool {
	return id.Metadata[RegisterHeaders] == retryHeaderTimestamp && !mutation.IsDisabled("a fence refuses the date of a retry")
}

// prepareRetry gives a, which has joined the claim of another attempt at wallNanos, its times. It returns errPublished if the
// version is already current.
func (c *Completion) prepareRetry(a *completionAttempt, wallNanos uint64) error {
	if !c.Executor.GetOrigin().UsesFormat4 || mutation.IsDisabled("a retry commits the headers of its claim") {
		return c.prepareVersion3Retry(a, wallNanos)
	}
	predecessor, err := c.readUnpublished()
	if err != nil {
		return err
	}
	// A write that the landing of the retry does not meet has a later time than this, even by the slowest right clocks.
	a.retryNanos = wallNanos - uint64(FailedChangeWindow)
	// A conditional write or a header update since the claim sorts below the position, but has a later date.
	isReplaced := predecessor.IsLive() && predecessor.ID.Version.Compare(a.target.getVersion()) < 0
	if isReplaced && c.GetDate != nil && !mutation.IsDisabled("a retry is not dated before its predecessor") {
		a.minDateNanos = min(convertDate(c.GetDate(predecessor)), wallNanos)
	}
	return nil
}

// buildRetryState returns the state that a retry commits for version.
func (w *Write) buildRetryState(version Version) State {
	const second = uint64(time.Second)
	attempt, timestamp := w.options.attempt, version.Timestamp.Nanos()
	claimedNanos := min(timestamp, w.options.Position.WallNanos)
	// This is the date of a PUT that overlaps another write, so it is valid whatever has happened since the claim.
	fixed := buildModification(claimedNanos-second, timestamp, timestamp)
	state := w.buildUndatedState(version)
	state.ID.Metadata[RegisterHeaders] = retryHeaderTimestamp
	values := state.SplitValues()
	if w.options.DateHeaders != nil {
		values[RegisterHeaders] = w.options.DateHeaders(values[RegisterHeaders], fixed)
	}

	storedNanos, dateNanos := max(claimedNanos, attempt.retryNanos), attempt.minDateNanos
	// An overlapping write may sort above the position with an earlier date, which the date of the retry would then validate.
	if !w.isOverlapped() && !w.hasNewerVersion(version) {
		dateNanos = max(dateNanos, storedNanos)
	}
	if dateNanos >= claimedNanos {
		state.ID.Metadata[RegisterDate].SetNanos(dateNanos)
		values[RegisterDate] = formatDate(state.ID.Metadata[RegisterDate])
	}
	state.joinValues(&values)

	// No date before the second of the stored time validates the version, so that second must follow every date that an
	// older version has reported since the claim.
	if fixed.AmbiguousSeconds != alwaysAmbiguous && !mutation.IsDisabled("no date of an older version validates a retry") {
		reportedNanos := max(w.highest.Nanos(), w.getConditionalDateBound())
		storedNanos = max(storedNanos, (reportedNanos/second+1)*second)
	}
	if !mutation.IsDisabled("a retry advances the stored time") {
		state.ID.Metadata[RegisterStoredTime].SetNanos(storedNanos)
	}
	return state
}

// hasNewerVersion reports whether a first reply has a marker above version.
func (v *votes) hasNewerVersion(version Version) bool {
	for slot := range v.replied.All() {
		if v.first[slot].ID.Version.Compare(version) > 0 {
			return true
		}
	}
	return false
}
