package proxy

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
)

// UpdateTags implements history.Keys.
func (k *historyKeys) UpdateTags(key, tags string, bound protocol.MetadataTimestamp, check, confirm func(*protocol.State) error) (*protocol.State, error) {
	entry := k.proxy.cache.find(key)
	var reserved atomic.Pointer[protocol.State]
	options := change.UpdateOptions{Register: protocol.RegisterTags, Known: entry.getState(), Writer: k.proxy.generateTagWriter(key), TagBound: bound}
	options.ComputeValue = func(current *protocol.State) (string, error) { return tags, check(current) }
	options.OnReserve = func(state protocol.State) { reserved.Store(&state) }
	var update *change.Update
	err := k.runConfirmed(k.client, func() error { return confirm(reserved.Load()) }, func(executor executor) (err error) {
		update, err = change.RunUpdate(executor, key, options)
		return err
	})
	if err != nil {
		return nil, err
	}
	k.hasTakenEffect = true
	k.proxy.cache.validate(key, entry, update.Result())
	return update.Result(), nil
}

// MergeTags implements history.Keys.
func (k *historyKeys) MergeTags(merge *change.TagMerge, confirm func() error) error {
	return k.runConfirmed(nil, confirm, func(executor executor) error { return merge.Commit(executor) })
}

// MergeOwnTags implements history.Keys.
func (k *historyKeys) MergeOwnTags(merge *change.TagMerge, confirm func() error) error {
	err := k.runConfirmed(k.client, confirm, func(executor executor) error { return merge.Commit(executor) })
	k.hasTakenEffect = k.hasTakenEffect || err == nil
	return err
}

// runConfirmed calls run with an executor whose changes call confirm and then probe client, between their reservation and their commit.
// Both may be nil.
func (k *historyKeys) runConfirmed(client object.Client, confirm func() error, run func(executor) error) error {
	if confirm == nil {
		return run(executor{k.proxy, client})
	}
	confirming := &confirmingClient{confirm: confirm, client: client}
	err := run(executor{k.proxy, confirming})
	confirming.calls.Wait() // confirm must not outlive the request.
	switch {
	case !errors.Is(err, protocol.ErrAbandoned):
		return err
	case confirming.err != nil:
		return confirming.err
	case confirming.result != nil:
		return protocol.ErrDeadline
	}
	return err
}

// confirmingClient is the client of a change that calls confirm before each probe of client, which may be nil.
type confirmingClient struct {
	confirm func() error
	client  object.Client
	calls   sync.WaitGroup
	// result receives that of the running call of confirm, and is nil without one. err is the last that was received.
	result chan error
	err    error
	// isCurrent says that the running call has begun after the start of the present probe, and isConfirmed that such a call has ended.
	isCurrent, isConfirmed bool
	// probeTime is the startTime of the probe of client.
	probeTime time.Duration
}

// PollProbe implements object.Client. Each new probe, whose *startTime is 0, calls confirm once. The calls do not overlap.
func (c *confirmingClient) PollProbe(startTime *time.Duration) (isAnswered bool) {
	if *startTime == 0 {
		*startTime, c.probeTime, c.isCurrent, c.isConfirmed = 1, 0, false, false
	}
	select {
	case c.err = <-c.result:
		c.result, c.isConfirmed = nil, c.isCurrent
	default:
	}
	if c.result == nil && c.err == nil && !c.isConfirmed {
		result := make(chan error, 1)
		c.result, c.isCurrent = result, true
		c.calls.Go(func() { result <- c.confirm() })
	}
	return c.err != nil || c.isConfirmed && (c.client == nil || c.client.PollProbe(&c.probeTime))
}

// mayUseClient is false while confirm may be using the client.
func (c *confirmingClient) mayUseClient() bool { return c.client != nil && c.result == nil }

// IsCanceled implements object.Client.
func (c *confirmingClient) IsCanceled() bool {
	return c.err != nil || c.mayUseClient() && c.client.IsCanceled()
}

// IsAuthorizationPending implements object.Client.
func (c *confirmingClient) IsAuthorizationPending() bool {
	return c.mayUseClient() && c.client.IsAuthorizationPending()
}

// GetProofAge implements object.Client.
func (*confirmingClient) GetProofAge() (age time.Duration, hasProof bool) { return 0, false }

// HasReceivedVersion implements object.Client.
func (*confirmingClient) HasReceivedVersion(protocol.VersionID) bool { return false }
