package proxy

import (
	"errors"
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
)

// MergeTags implements history.Keys.
func (k *historyKeys) MergeTags(merge *change.TagMerge, confirm func() error) error {
	if confirm == nil {
		return merge.Commit(executor{proxy: k.proxy})
	}
	client := &confirmingClient{confirm: confirm}
	err := merge.Commit(executor{k.proxy, client})
	switch {
	case !errors.Is(err, protocol.ErrAbandoned):
		return err
	case client.err != nil:
		return client.err
	}
	return protocol.ErrDeadline
}

// confirmingClient is the client of a change that calls confirm between its reservation and its commit, where others probe their client.
type confirmingClient struct {
	confirm func() error
	// result receives that of the running call of confirm, and err is the last that was received.
	result chan error
	err    error
}

// PollProbe implements object.Client. Each new probe, whose *startTime is 0, calls confirm once.
func (c *confirmingClient) PollProbe(startTime *time.Duration) (isAnswered bool) {
	if *startTime == 0 {
		*startTime = 1
		result := make(chan error, 1)
		c.result = result
		go func() { result <- c.confirm() }()
	}
	select {
	case c.err = <-c.result:
		return true
	default:
		return false
	}
}

// IsCanceled implements object.Client.
func (c *confirmingClient) IsCanceled() bool { return c.err != nil }

// IsAuthorizationPending implements object.Client.
func (*confirmingClient) IsAuthorizationPending() bool { return false }

// GetProofAge implements object.Client.
func (*confirmingClient) GetProofAge() (age time.Duration, hasProof bool) { return 0, false }

// HasReceivedVersion implements object.Client.
func (*confirmingClient) HasReceivedVersion(protocol.VersionID) bool { return false }
