package protocol

import "errors"

// ErrNotFound fails an Update of a key that is absent or deleted.
var ErrNotFound = errors.New("key not found")

// ErrSuperseded fails an Update whose UpdateOptions.Amended is no longer current.
var ErrSuperseded = errors.New("the amended value was replaced")

// ErrPreconditionFailed fails a conditional change, which has no effect, because of the key's current object.
var ErrPreconditionFailed = errors.New("the current object does not satisfy the condition")

// ErrAbandoned fails a change whose Client has disconnected. It has sent no commit.
var ErrAbandoned = errors.New("the client has disconnected")

// ErrOtherCompletion means that another completion has published the upload. For an abort it may only have done so.
var ErrOtherCompletion = errors.New("another request has completed the upload")

// Refusal is a retryable failure of an Operation.
type Refusal string

// Error implements error.
func (r Refusal) Error() string { return string(r) }

// The reasons for a refusal.
const (
	ErrNoQuorum     Refusal = "too few servers replied to establish the current state"
	ErrUncommitted  Refusal = "the current state could not be committed"
	ErrFewFragments Refusal = "too few fragments of the current version are reachable"
	ErrNotLanded    Refusal = "too few servers stored a fragment"
	ErrDeadline     Refusal = "the deadline passed"
)

// The refusals of conditional changes. After any error but ErrUndecided, the change never takes effect.
const (
	ErrContended Refusal = "concurrent requests outbid every ballot"
	ErrUndecided Refusal = "the conditional change was proposed, and its outcome is unknown"
	// ErrGuarded is the result of an Update that may not be acknowledged before change.ContinueUpdate.
	ErrGuarded Refusal = "a concurrent conditional change depends on the replaced metadata"
)

// ErrReplaced is the result of an Update that has sent no marker, and that change.ContinueUpdate repeats on a newer version.
const ErrReplaced Refusal = "the version was replaced during each read of the update"

// ErrNoSpace is ErrNotLanded for a Write that full disks have refused.
const ErrNoSpace Refusal = "too many servers have no free disk space"

// ErrClaimed refuses an abort, or a completion with other parts or conditions, until the servers show whether a failed completion takes effect.
const ErrClaimed Refusal = "the outcome of an earlier completion of the upload is unknown"
