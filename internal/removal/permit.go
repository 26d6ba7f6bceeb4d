package removal

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"ecstore/internal/protocol"
)

// Request describes one removal.
type Request struct {
	StoreKey string
	Rules    *RuleReader
	// ReadClock returns a time that the clocks of most servers of storeKey have reached.
	ReadClock func(storeKey string) (time.Time, error)
	// IsDue may block, and is never called concurrently. It must read again whatever the condition of the change does not cover.
	IsDue func(rules *Rules, now time.Time) (bool, error)
}

// Permit is the protocol.Client of the change that makes one removal. Where a change probes its client, just before its first
// irrevocable step, the Permit checks the Request again, and cancels the change unless that is still due.
type Permit struct {
	request Request
	context context.Context
	// now is zero until the first check. A time that the clocks have reached needs no second query.
	now time.Time

	// mutex guards the remaining fields.
	mutex sync.Mutex
	// pending receives the result of the running check of a probe, and is nil without one.
	pending chan verdict
	// refusal is the verdict that has canceled the change, and isUsed says that a probe has succeeded.
	refusal *verdict
	isUsed  bool
}

// verdict is the result of a check. It has rules if the removal is due by them.
type verdict struct {
	rules *Rules
	err   error
}

var _ protocol.Client = (*Permit)(nil)

// NewPermit must be followed by Finish if a change gets the result.
func NewPermit(ctx context.Context, request Request) *Permit {
	return &Permit{request: request, context: ctx}
}

// IsDue checks the Request before its change, to save that. It must follow the read of the state that the change requires.
func (p *Permit) IsDue() (bool, error) {
	result := p.checkRequest()
	return result.rules != nil, result.err
}

// checkRequest reads the clocks first, so that the wait for a slow server does not use up RuleLifetime.
func (p *Permit) checkRequest() verdict {
	if p.now.IsZero() {
		now, err := p.request.ReadClock(p.request.StoreKey)
		if err != nil {
			return verdict{err: fmt.Errorf("read the clocks of the servers of key %q: %w", p.request.StoreKey, err)}
		}
		p.now = now
	}
	rules, err := p.request.Rules.GetRules(p.context)
	if err != nil {
		return verdict{err: err}
	}
	if isDue, err := p.request.IsDue(rules, p.now); err != nil || !isDue {
		return verdict{err: err}
	}
	return verdict{rules: rules}
}

// PollProbe implements protocol.Client. It succeeds once for each check, and repeats one whose rules have exceeded RuleLifetime.
func (p *Permit) PollProbe(*time.Duration) (isAnswered bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	select {
	case result := <-p.pending:
		p.pending = nil
		if result.rules == nil {
			p.refusal = &result
		} else if result.rules.isYoungerThan(RuleLifetime) {
			p.isUsed = true
			return true
		}
	default:
	}
	if p.pending == nil && p.refusal == nil {
		pending := make(chan verdict, 1)
		p.pending = pending
		go func() { pending <- p.checkRequest() }()
	}
	return false
}

// IsCanceled implements protocol.Client.
func (p *Permit) IsCanceled() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.refusal != nil
}

// IsAuthorizationPending implements protocol.Client.
func (*Permit) IsAuthorizationPending() bool { return false }

// GetProofAge implements protocol.Client.
func (*Permit) GetProofAge() (age time.Duration, hasProof bool) { return 0, false }

// HasReceivedVersion implements protocol.Client.
func (*Permit) HasReceivedVersion(protocol.VersionID) bool { return false }

// Outcome is the effect of a removal.
type Outcome int

const (
	// OutcomeKept has had no effect.
	OutcomeKept Outcome = iota
	// OutcomeRemoved has taken effect.
	OutcomeRemoved
	// OutcomeUnconfirmed has failed after its proposal, and may have taken effect, or still may.
	OutcomeUnconfirmed
)

// Finish takes the result of the change, whose changeErr must be nil if only its condition has failed. It waits for a running check.
func (p *Permit) Finish(isRemoved bool, changeErr error) (Outcome, error) {
	if p.pending != nil {
		<-p.pending
	}
	switch {
	case p.refusal != nil && errors.Is(changeErr, protocol.ErrAbandoned):
		return OutcomeKept, p.refusal.err
	case changeErr != nil && p.isUsed:
		return OutcomeUnconfirmed, changeErr
	case changeErr == nil && isRemoved:
		return OutcomeRemoved, nil
	}
	return OutcomeKept, changeErr
}
