package coordinator

import (
	"bytes"
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
)

// A change fails unless its client's access key is confirmed at its last check, which cannot block. While a confirmation
// is pending, a Run therefore postpones the events that may lead to that check. To the Operation that is a pause of the process.

// authorizationPollInterval spaces the calls of IsAuthorizationPending by one waiter.
const authorizationPollInterval = 10 * time.Millisecond

func isAuthorizationPending(client protocol.Client) bool {
	return client != nil && client.IsAuthorizationPending()
}

// AwaitAuthorization returns once the authorization of client, which may be nil, is not pending, or after a deadline.
func AwaitAuthorization(client protocol.Client) {
	for waited := time.Duration(0); waited < protocol.DefaultTiming.Deadline && isAuthorizationPending(client); waited += authorizationPollInterval {
		time.Sleep(authorizationPollInterval)
	}
}

// QueuedClient is Client, which may be nil, for a check that only ends a wait in a queue.
type QueuedClient struct{ Client protocol.Client }

// IsCanceled is false while the authorization is pending.
func (c QueuedClient) IsCanceled() bool {
	return c.Client != nil && !isAuthorizationPending(c.Client) && c.Client.IsCanceled()
}

// postponedOutcome holds the arguments of a call of Run.handleOutcome.
type postponedOutcome struct {
	token   callToken
	payload []byte
	err     error
	arrived time.Duration
}

// postponeEvents reports whether the Operation must get no event now, and then arms the timer for the next poll.
func (r *Run) postponeEvents() bool {
	change, isChange := r.operation.(change.ClientChecker)
	if !isChange || r.resultSent || !isAuthorizationPending(change.GetUncheckedClient()) {
		return false
	}
	now := getUptime()
	if now >= r.schedule.deadline {
		return false
	}
	r.schedule.armed = now + authorizationPollInterval
	r.timer.Reset(authorizationPollInterval)
	return true
}

// postponeOutcome reports whether it kept the outcome of a call for deliverPostponedOutcomes.
func (r *Run) postponeOutcome(token callToken, payload []byte, err error) bool {
	if r.postponed == nil && !r.postponeEvents() {
		return false
	}
	r.postponed = append(r.postponed, postponedOutcome{token, bytes.Clone(payload), err, getUptime()})
	return true
}

func (r *Run) deliverPostponedOutcomes() {
	r.releaseHeldReplies()
	for _, outcome := range r.postponed {
		r.handleOutcome(outcome.token, outcome.payload, outcome.err, outcome.arrived)
	}
	r.postponed = nil
}
