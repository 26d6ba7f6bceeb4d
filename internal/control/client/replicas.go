package client

import (
	"context"
	"strconv"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc/metadata"

	"ecstore/internal/base/timeout"
	"ecstore/internal/control"
	"ecstore/internal/control/catalogdb"
)

const (
	LeaseDuration        = timeout.CatalogLease
	leaseRenewalInterval = timeout.CatalogLeaseRenewal
)

// ClockPair is one instant on two clocks. The monotonic one stops while the machine is suspended, and
// the wall clock can be set back, so a lease ends when either says so.
type ClockPair struct{ Monotonic, Wall time.Duration }

func (p ClockPair) AddDuration(duration time.Duration) *ClockPair {
	return &ClockPair{p.Monotonic + duration, p.Wall + duration}
}

// isAfter reports whether p, which may be nil, is more than margin after now on both clocks.
func (p *ClockPair) isAfter(now ClockPair, margin time.Duration) bool {
	return p != nil && now.Monotonic+margin < p.Monotonic && now.Wall+margin < p.Wall
}

func ReadSystemClocks() ClockPair {
	now := time.Now()
	return ClockPair{now.Sub(control.ProcessStart), time.Duration(now.UnixNano())}
}

// reportCatalogRevisions keeps this replica's catalog revision under ReplicaPrefix, and its lease
// renewed, until Close.
func (c *Client) reportCatalogRevisions() {
	key := control.ReplicaPrefix + c.InstanceID
	changes, unsubscribe := c.Subscribe()
	defer unsubscribe()
	for reported := int64(-1); c.Lifetime.Err() == nil; {
		revision := c.State.Load().CatalogRevision
		var probe <-chan singleflight.Result
		if !c.isCopyConfirmed(c.ReadClocks()) {
			probe = c.startProbe()
		}
		var err error
		reported, err = c.RenewLease(key, revision, revision != reported)
		if err != nil || reported == revision {
			select {
			case <-changes:
			case <-probe:
			case <-time.After(leaseRenewalInterval):
			case <-c.Lifetime.Done():
			}
		}
	}
	c.LeaseEnd.Store(nil)
	c.deregister(key)
}

func (c *Client) deregister(key string) {
	ctx, cancel := context.WithTimeout(context.Background(), control.DeregistrationTimeout)
	defer cancel()
	_, _ = c.Commit(ctx, nil, clientv3.OpDelete(key)) // WaitForProxies removes a key that stays.
}

// RenewLease extends the lease if key and the catalog both have revision, after it has stored that in
// key with needsReport. WaitForReplicas then awaits this replica for every later change, for longer
// than the lease. It returns the revision in key, or -1.
func (c *Client) RenewLease(key string, revision int64, needsReport bool) (reported int64, _ error) {
	started := c.ReadClocks()
	var operations []clientv3.Op
	if needsReport {
		operations = append(operations, clientv3.OpPut(key, strconv.FormatInt(revision, 10)))
	}
	var header metadata.MD
	ctx := context.WithValue(c.Lifetime, control.ResponseHeaderKey{}, &header)
	response, err := c.Commit(ctx, nil, append(operations, clientv3.OpGet(key), clientv3.OpGet(control.CatalogRevisionKey))...)
	if err != nil {
		return -1, err
	}
	reports, catalogs := response.Responses[len(operations)].GetResponseRange().Kvs, response.Responses[len(operations)+1].GetResponseRange().Kvs
	if len(reports) == 0 {
		return -1, nil
	}
	reported, _ = strconv.ParseInt(string(reports[0].Value), 10, 64)
	// Members that have restarted on old directories would grant a lease too, so it begins only after this proxy or the member has read the log.
	isConfirmed := c.isCopyConfirmed(started) || len(header.Get(control.CatalogConfirmedHeader)) > 0
	if reported == revision && len(catalogs) == 1 && catalogs[0].ModRevision == revision && isConfirmed {
		c.LeaseEnd.Store(started.AddDuration(LeaseDuration))
	}
	return reported, nil
}

// HasLease implements catalog.Catalog.
func (c *Client) HasLease() bool { return c.hasLeaseFor(0) }

func (c *Client) hasLeaseFor(duration time.Duration) bool {
	if required := c.requiredSequence.Load(); required > 0 && required > c.State.Load().Catalog.LogSequence {
		return false
	}
	return c.LeaseEnd.Load().isAfter(c.ReadClocks(), duration)
}

// WaitForAllProxies implements catalog.Catalog.
func (c *Client) WaitForAllProxies(ctx context.Context) error { return c.WaitForProbes(ctx) }

// StoreEmptyEntry must follow every change of an existing bucket, because Client.lookAhead ignores the last entry of the log. A creation
// needs none: a proxy without a lease reports no entry as missing. The change has taken effect, so its client is not checked again.
// Any later entry can be the second one, so it leaves the queue of writeLogExclusively once another change has stored one.
func (c *Client) StoreEmptyEntry() error {
	storeEntry := func() error {
		_, err := c.ChangeCatalog(c.Lifetime, c.Log, catalogdb.EmptyEdit)
		return err
	}
	if initial, err := c.ReadLogPosition(c.Lifetime); err == nil && initial.Sequence > 0 {
		ctx, cancel := context.WithCancel(c.Lifetime)
		defer cancel()
		go c.cancelAfterSequence(ctx, cancel, initial.Sequence)
		if err := c.writeLogExclusively(ctx, storeEntry); err != context.Canceled {
			return err
		} else if current, err := c.ReadLogPosition(c.Lifetime); err != nil || current.Sequence-current.OutboxCount > initial.Sequence {
			return err
		}
	}
	return c.writeLogExclusively(c.Lifetime, storeEntry)
}

// cancelAfterSequence calls cancel when ctx ends, or once the copy of the catalog has a change after sequence.
func (c *Client) cancelAfterSequence(ctx context.Context, cancel func(), sequence int64) {
	defer cancel()
	changes, unsubscribe := c.Subscribe()
	defer unsubscribe()
	for ctx.Err() == nil && c.State.Load().Catalog.LogSequence <= sequence {
		select {
		case <-changes:
		case <-ctx.Done():
		}
	}
}
