package protocol

import "time"

// Client is the requester of a change. A change that outlives its client must not replace a write that has begun since
// the client gave up; docs/design/client-liveness.md has the rules. No method may block, and none is called once the
// Operation is done.
type Client interface {
	// IsCanceled reports whether the change must not be made: the client is known to have stopped waiting, or its
	// authorization is revoked or unconfirmed.
	IsCanceled() bool
	// IsAuthorizationPending reports whether the confirmation of that authorization has expired or is about to, and is
	// being renewed. A coordinator then postpones the events that may lead to IsCanceled.
	IsAuthorizationPending() bool
	// PollProbe reports whether the client is known to have waited at *startTime or later, and otherwise probes it, because
	// the network can hide a disconnection. If *startTime is 0, it first stores its own monotonic time there.
	PollProbe(startTime *time.Duration) (isAnswered bool)
	// HasReceivedVersion reports whether the client had received a response with the version id, which is not zero,
	// before it sent its request.
	HasReceivedVersion(id VersionID) bool
}
