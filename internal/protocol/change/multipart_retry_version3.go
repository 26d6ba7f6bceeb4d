package change

import (
	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// The servers of cluster version 3 count the age of an object from its header timestamp, so a late retry must commit its
// time there. It reserves that timestamp so that header updates exceed it. An update that has chosen its timestamp before the
// reservation, and that itself publishes the version, can still be undone. Only the retries of version 4 exclude that.

// prepareVersion3Retry is prepareRetry before format 4.
func (c *Completion) prepareVersion3Retry(a *completionAttempt, wallNanos uint64) error {
	c.dateVersion3Retry(a, wallNanos)
	if !a.headerTime.IsZero() && !mutation.IsDisabled("a retry reserves its date before it reads the key") {
		err := storeReservation(c.Executor, c.Key, buildWriteReservation(a.target.getVersion(), a.headerTime.Nanos()))
		if err != nil {
			return err
		}
	}
	// Every update of the version follows this read, and so a.headerTime and its reservation.
	_, err := c.readUnpublished()
	return err
}

// dateVersion3Retry sets the times of a if it is over a deadline later than its claim, or follows another change of the key.
func (c *Completion) dateVersion3Retry(a *completionAttempt, wallNanos uint64) {
	claimedNanos, changedNanos := max(a.target.WallNanos, a.target.Timestamp), c.predecessor.ID.GetLatestTime().Nanos()
	// A conditional write or a header update sorts below the position, but has a later time.
	followsChange := min(changedNanos, wallNanos) > claimedNanos && c.predecessor.ID.Version.Compare(a.target.getVersion()) < 0 &&
		!mutation.IsDisabled("a retry is not dated before its predecessor")
	date := wallNanos - uint64(FailedChangeWindow)
	if followsChange && date <= changedNanos {
		c.Executor.Sleep(FailedChangeWindow)
		date = wallNanos
	}
	if followsChange || date > claimedNanos+uint64(c.Executor.GetTiming().Deadline) {
		a.headerTime = protocol.NewDataTimestamp(date)
	}
	if followsChange && c.GetDate != nil && c.predecessor.IsLive() {
		a.minDateNanos = min(convertDate(c.GetDate(&c.predecessor)), date)
	}
}

// buildVersion3RetryState is buildRetryState for an attempt with a headerTime.
func (w *Write) buildVersion3RetryState(version protocol.Version) protocol.State {
	headerTime := w.options.attempt.headerTime
	// The date must undo no update of the headers. One that is acknowledged from now on has a later timestamp.
	for slot := range w.FindReporters(version).All() {
		if state := &w.First[slot]; state.ID.Metadata[protocol.RegisterHeaders].Nanos() != 0 && state.Marker != nil {
			return *state
		}
	}
	// An overlapping write may sort above the position with an earlier date, so the reported date then only reaches minDateNanos.
	dated := VersionPosition{headerTime, headerTime.Nanos()}
	if w.isOverlapped() || w.HasNewerVersion(version) {
		dated = *w.options.Position
	}
	state := w.buildState(dated)
	state.ID.Version = version
	state.ID.Metadata[protocol.RegisterHeaders].SetNanos(headerTime.Nanos())
	return state
}
