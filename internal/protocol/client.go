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
	// GetProofAge returns the time since the client was last known to be connected, without a probe.
	GetProofAge() (age time.Duration, hasProof bool)
	// HasReceivedVersion reports whether the client is known to have been connected after a response with the
	// version id, which is not zero.
	HasReceivedVersion(id VersionID) bool
}

// GetConnectedTime returns a time at or after which client, which may be nil, is known to have been connected, or else 0. now
// is the present time of the same clock. It precedes the age, so a pause in between only makes the result earlier.
func GetConnectedTime(client Client, now time.Duration) time.Duration {
	if client == nil {
		return 0
	}
	age, hasProof := client.GetProofAge()
	if !hasProof {
		return 0
	}
	return max(now-age, 0)
}
