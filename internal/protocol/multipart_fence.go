package protocol

import (
	"errors"

	"ecstore/internal/base/mutation"
)

// A repeated completion keeps the position of its first attempt, and so sorts below a PUT or DELETE that has failed in
// between. Before it succeeds, it makes its version a fence against that. See docs/design/conditional-writes.md.

// ConfirmPublication precedes the success of a request that has found the object current without a Completion. It returns nil once
// no change that has failed can replace the object. While the record exists, the object must also have enough fragments.
func (r *UploadRecord) ConfirmPublication() error {
	current, err := readState(r.Executor, r.Key)
	if err != nil {
		return err
	}
	claim, err := r.readClaim()
	if claim != nil {
		err = r.checkFragments(claim)
	}
	if err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	return r.restoreFences(current)
}

// restoreFences returns nil once published has the fences that a ConditionalChange has which begins now and succeeds. Its marker
// may be current although its writer has failed for the lack of them.
func (r *UploadRecord) restoreFences(published *State) error {
	if published.ID.Version.Rank != 0 && !mutation.IsDisabled("a repeated completion counts the fences of its version") {
		err := r.Executor.Execute(r.Key, func(route Route) Operation {
			commit := new(adoptedCommit)
			commit.Route, commit.state, commit.needsFence = route, *published, true
			return commit
		})
		if err != nil {
			return err
		}
	}
	return r.fenceFailedChanges(published.ID.Version.ID)
}

// fenceFailedChanges returns nil once the committed version with the suffix of published is replaced, or fences every reserved version.
func (r *UploadRecord) fenceFailedChanges(published VersionID) error {
	if mutation.IsDisabled("a repeated completion fences the changes that have failed since its claim") {
		return nil
	}
	return r.Executor.Execute(r.Key, func(route Route) Operation {
		origin := r.Executor.GetOrigin()
		origin.Client = nil // The fence publishes nothing.
		return NewResolution(route, ResolutionOptions{Origin: origin, Nonce: r.Executor.GenerateNonce(), fencing: &published})
	})
}

// raisesFence reports whether c is the resolution in fenceFailedChanges.
func (c *ConditionalChange) raisesFence() bool {
	return c.resolution != nil && c.resolution.fencing != nil
}

// isFenceRequired requires raisesFence. It reports whether the base is the published version, and a reserved one sorts above it.
func (c *ConditionalChange) isFenceRequired() bool {
	version := c.base.ID.Version
	return c.base.IsLive() && version.ID.hasSameSuffix(*c.resolution.fencing) && c.reservationWait.reserved.Version.Compare(version) > 0
}

// commitFence commits the base with a write time that fences the reserved versions.
func (c *ConditionalChange) commitFence() {
	state := c.base
	state.ID.raiseWriteTime(c.reservationWait.getFenceTime(&state.ID).dataNanos)
	c.write.needsFence = true
	c.write.startCommit(state)
}
