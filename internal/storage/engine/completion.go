package engine

import "ecstore/internal/protocol"

// Completion receives the outcome of a submitted change.
type Completion interface {
	// Complete is called exactly once, in submission order unless Submit calls it itself. It runs on
	// the task that commits, so it must not block; it may call Submit, ViewState without ViewMayBlock,
	// AppendFragments and TryReadFragment.
	//
	// state is the state of the key after the change. It is valid only during the call, and nil with
	// an error, a barrier, a named record or a piece that has More. A change that failed with an I/O
	// error may still take effect at the next Open.
	//
	// If the result is not nil, its Flush is called once after the last completion of the group.
	Complete(state *protocol.KeyState, err error) Flusher
}

// Flusher sends the replies that the completions of one group have buffered. Implementations must
// be comparable, such as pointers.
type Flusher interface {
	// Flush must not block.
	Flush()
}

// Waiter is a Completion for callers that block. It can be reused after Wait returns.
type Waiter chan error

// NewWaiter returns a Waiter for one change at a time.
func NewWaiter() Waiter { return make(Waiter, 1) }

// Complete implements Completion.
func (w Waiter) Complete(_ *protocol.KeyState, err error) Flusher {
	w <- err
	return nil
}

// Wait takes the result of the call that was given w, and returns the outcome of the change:
//
//	err := waiter.Wait(store.Barrier(waiter))
func (w Waiter) Wait(submitErr error) error {
	if submitErr != nil {
		return submitErr
	}
	return <-w
}
