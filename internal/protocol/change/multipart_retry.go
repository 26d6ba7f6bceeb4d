package change

import (
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// A retry is an attempt that has joined the claim of another. Its commit can arrive after any update of the version,
// because an earlier attempt may have published that in the meantime. The claim therefore fixes the version, the headers and
// the tags that a retry commits, and their timestamps sort below every update. The retry adds only its own time, in
// RegisterDate and RegisterStoredTime. Both only rise, so it undoes nothing, whatever the clocks say. See docs/design/multipart.md.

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
func (w *Write) buildRetryState(version protocol.Version) protocol.State {
	const second = uint64(time.Second)
	attempt, timestamp := w.options.attempt, version.Timestamp.Nanos()
	claimedNanos := min(timestamp, w.options.Position.WallNanos)
	// This is the date of a PUT that overlaps another write, so it is valid whatever has happened since the claim.
	fixed := buildModification(claimedNanos-second, timestamp, timestamp)
	state := w.buildUndatedState(version)
	state.ID.Metadata[protocol.RegisterHeaders] = protocol.RetryHeaderTimestamp
	values := state.SplitValues()
	if w.options.DateHeaders != nil {
		values[protocol.RegisterHeaders] = w.options.DateHeaders(values[protocol.RegisterHeaders], fixed)
	}

	storedNanos, dateNanos := max(claimedNanos, attempt.retryNanos), attempt.minDateNanos
	// An overlapping write may sort above the position with an earlier date, which the date of the retry would then validate.
	if !w.isOverlapped() && !w.HasNewerVersion(version) {
		dateNanos = max(dateNanos, storedNanos)
	}
	if dateNanos >= claimedNanos {
		state.ID.Metadata[protocol.RegisterDate].SetNanos(dateNanos)
		values[protocol.RegisterDate] = protocol.FormatDate(state.ID.Metadata[protocol.RegisterDate])
	}
	state.JoinValues(&values)

	// No date before the second of the stored time validates the version, so that second must follow every date that an
	// older version has reported since the claim.
	if fixed.AmbiguousSeconds != protocol.AlwaysAmbiguous && !mutation.IsDisabled("no date of an older version validates a retry") {
		reportedNanos := max(w.Highest.Nanos(), w.getConditionalDateBound())
		storedNanos = max(storedNanos, (reportedNanos/second+1)*second)
	}
	if !mutation.IsDisabled("a retry advances the stored time") {
		state.ID.Metadata[protocol.RegisterStoredTime].SetNanos(storedNanos)
	}
	return state
}
