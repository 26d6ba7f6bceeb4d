package change

import (
	"errors"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// A repeated completion keeps the position of its first attempt, and so sorts below a PUT or DELETE that has failed in
// between. Before it succeeds, it settles that change as a conditional change does. See docs/design/conditional-writes.md.

// ConfirmPublication precedes the success of a request that has found the object current without a Completion. It returns nil once
// no change that has failed can replace the object. While the record exists, the object must also have enough fragments.
func (r *UploadRecord) ConfirmPublication() error {
	current, err := ReadState(r.Executor, r.Key)
	if err != nil {
		return err
	}
	claim, err := r.readClaim()
	if claim != nil {
		err = r.checkFragments(claim)
	}
	if err != nil && !errors.Is(err, protocol.ErrNotFound) {
		return err
	}
	return r.settleFailedChanges(current.ID.Version.ID)
}

// settleFailedChanges returns nil once the committed version with the suffix of published is replaced, or no change that has
// failed before the call can replace it.
func (r *UploadRecord) settleFailedChanges(published protocol.VersionID) error {
	if mutation.IsDisabled("a repeated completion settles the changes that have failed since its claim") {
		return nil
	}
	var resolution *ConditionalChange
	buildResolution := func(route quorum.Route) quorum.Operation {
		origin := r.Executor.GetOrigin()
		origin.Client = nil // The resolution publishes nothing of this request.
		resolution = NewResolution(route, ResolutionOptions{Origin: origin, Nonce: r.Executor.GenerateNonce(), published: &published})
		return resolution
	}
	err := r.Executor.Execute(r.Key, buildResolution)
	if err == errWriterRunning && !mutation.IsDisabled("a repeated completion outlasts its own reservation") {
		// The reservation of the completion itself can be the running one. The resolution has already waited maxWriterWait for it.
		r.Executor.Sleep(r.Executor.GetTiming().GetDeadlineWait() - maxWriterWait)
		err = r.Executor.Execute(r.Key, buildResolution)
	}
	if err != nil || resolution.settlement.minTimestamp.IsZero() || r.RewriteObject == nil {
		return err
	}
	// The write watermark protects the version only while five servers vote. A copy sorts above the settled change.
	return r.RewriteObject(resolution.Result())
}

// confirmsPublication reports whether c is the resolution in settleFailedChanges.
func (c *ConditionalChange) confirmsPublication() bool {
	return c.resolution != nil && c.resolution.published != nil
}

// isPublicationExposed requires confirmsPublication. It reports whether the base is the published version, and a reserved one sorts above it.
func (c *ConditionalChange) isPublicationExposed() bool {
	version := c.base.ID.Version
	return c.base.IsLive() && version.ID.HasSameSuffix(*c.resolution.published) && c.settlement.reserved.Version.Compare(version) > 0
}

// finishConfirmation follows a prepare without a pending proposal. The published version keeps its position.
func (c *ConditionalChange) finishConfirmation() {
	if !c.write.origin.UsesFormat4 {
		c.accept(nil, c.commitFence)
		return
	}
	c.settleReservations(c.acceptEmpty)
}
