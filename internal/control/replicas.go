package control

import (
	"context"
	"log/slog"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc/metadata"

	"ecstore/internal/base/timeout"
)

const (
	leaseDuration        = timeout.CatalogLease
	leaseRenewalInterval = timeout.CatalogLeaseRenewal
)

// clockPair is one instant on two clocks. The monotonic one stops while the machine is suspended, and
// the wall clock can be set back, so a lease ends when either says so.
type clockPair struct{ monotonic, wall time.Duration }

func (p clockPair) addDuration(duration time.Duration) *clockPair {
	return &clockPair{p.monotonic + duration, p.wall + duration}
}

// isAfter reports whether p, which may be nil, is more than margin after now on both clocks.
func (p *clockPair) isAfter(now clockPair, margin time.Duration) bool {
	return p != nil && now.monotonic+margin < p.monotonic && now.wall+margin < p.wall
}

var processStart = time.Now()

func readSystemClocks() clockPair {
	now := time.Now()
	return clockPair{now.Sub(processStart), time.Duration(now.UnixNano())}
}

// reportCatalogRevisions keeps this replica's catalog revision under replicaPrefix, and its lease
// renewed, until Close.
func (c *Client) reportCatalogRevisions() {
	key := replicaPrefix + c.instanceID
	changes, unsubscribe := c.Subscribe()
	defer unsubscribe()
	for reported := int64(-1); c.lifetime.Err() == nil; {
		revision := c.state.Load().catalogRevision
		var probe <-chan singleflight.Result
		if !c.isCopyConfirmed(c.readClocks()) {
			probe = c.startProbe()
		}
		var err error
		reported, err = c.renewLease(key, revision, revision != reported)
		if err != nil || reported == revision {
			select {
			case <-changes:
			case <-probe:
			case <-time.After(leaseRenewalInterval):
			case <-c.lifetime.Done():
			}
		}
	}
	c.leaseEnd.Store(nil)
	c.deregister(key)
}

func (c *Client) deregister(key string) {
	ctx, cancel := context.WithTimeout(context.Background(), deregistrationTimeout)
	defer cancel()
	_, _ = c.commit(ctx, nil, clientv3.OpDelete(key)) // waitForProxies removes a key that stays.
}

// renewLease extends the lease if key and the catalog both have revision, after it has stored that in
// key with needsReport. WaitForReplicas then awaits this replica for every later change, for longer
// than the lease. It returns the revision in key, or -1.
func (c *Client) renewLease(key string, revision int64, needsReport bool) (reported int64, _ error) {
	started := c.readClocks()
	var operations []clientv3.Op
	if needsReport {
		operations = append(operations, clientv3.OpPut(key, strconv.FormatInt(revision, 10)))
	}
	var header metadata.MD
	ctx := context.WithValue(c.lifetime, responseHeaderKey{}, &header)
	response, err := c.commit(ctx, nil, append(operations, clientv3.OpGet(key), clientv3.OpGet(catalogRevisionKey))...)
	if err != nil {
		return -1, err
	}
	reports, catalogs := response.Responses[len(operations)].GetResponseRange().Kvs, response.Responses[len(operations)+1].GetResponseRange().Kvs
	if len(reports) == 0 {
		return -1, nil
	}
	reported, _ = strconv.ParseInt(string(reports[0].Value), 10, 64)
	// Members that have restarted on old directories would grant a lease too, so it begins only after this proxy or the member has read the log.
	isConfirmed := c.isCopyConfirmed(started) || len(header.Get(catalogConfirmedHeader)) > 0
	if reported == revision && len(catalogs) == 1 && catalogs[0].ModRevision == revision && isConfirmed {
		c.leaseEnd.Store(started.addDuration(leaseDuration))
	}
	return reported, nil
}

// HasLease implements catalog.Catalog.
func (c *Client) HasLease() bool { return c.hasLeaseFor(0) }

func (c *Client) hasLeaseFor(duration time.Duration) bool {
	if required := c.requiredSequence.Load(); required > 0 && required > c.state.Load().catalog.LogSequence {
		return false
	}
	return c.leaseEnd.Load().isAfter(c.readClocks(), duration)
}

// WaitForReplicas implements catalog.Catalog. A replica that exceeds replicaTimeout is not awaited
// again until it reports a revision.
func (d catalogDatabase) WaitForReplicas(ctx context.Context) error {
	_, revision, err := d.readValue(ctx, catalogRevisionKey, ErrNotInitialized)
	if err != nil {
		return err
	}
	return d.waitForProxies(ctx, replicaPrefix, "a catalog change", func(entry *mvccpb.KeyValue) bool {
		reported, _ := strconv.ParseInt(string(entry.Value), 10, 64)
		return reported >= revision
	})
}

// WaitForAllProxies implements catalog.Catalog.
func (c *Client) WaitForAllProxies(ctx context.Context) error { return c.waitForProbes(ctx) }

// storeEmptyEntry must follow every change of an existing bucket, because Client.lookAhead ignores the last entry of the log. A creation
// needs none: a proxy without a lease reports no entry as missing. The change has taken effect, so its client is not checked again.
// Any later entry can be the second one, so it leaves the queue of writeLogExclusively once another change has stored one.
func (c *Client) storeEmptyEntry() error {
	storeEntry := func() error {
		_, err := c.changeCatalog(c.lifetime, c.log, emptyEdit)
		return err
	}
	if initial, err := c.readLogPosition(c.lifetime); err == nil && initial.sequence > 0 {
		ctx, cancel := context.WithCancel(c.lifetime)
		defer cancel()
		go c.cancelAfterSequence(ctx, cancel, initial.sequence)
		if err := c.writeLogExclusively(ctx, storeEntry); err != context.Canceled {
			return err
		} else if current, err := c.readLogPosition(c.lifetime); err != nil || current.sequence-current.outboxCount > initial.sequence {
			return err
		}
	}
	return c.writeLogExclusively(c.lifetime, storeEntry)
}

// cancelAfterSequence calls cancel when ctx ends, or once the copy of the catalog has a change after sequence.
func (c *Client) cancelAfterSequence(ctx context.Context, cancel func(), sequence int64) {
	defer cancel()
	changes, unsubscribe := c.Subscribe()
	defer unsubscribe()
	for ctx.Err() == nil && c.state.Load().catalog.LogSequence <= sequence {
		select {
		case <-changes:
		case <-ctx.Done():
		}
	}
}

// waitForProbes extends WaitForReplicas to the proxies without a lease. It always waits for maxCatalogAge, because a proxy
// that has started from its cache is unknown to the control plane.
func (d catalogDatabase) waitForProbes(ctx context.Context) error {
	deadline := time.Now().Add(maxCatalogAge)
	if err := d.WaitForReplicas(ctx); err != nil {
		return err
	}
	sleep(ctx, time.Until(deadline))
	return ctx.Err()
}

const (
	// replicaTimeout is how long WaitForReplicas waits for a proxy, whose lease is shorter.
	replicaTimeout         = timeout.CatalogReplica
	minReplicaPollInterval = 2 * time.Millisecond
	maxReplicaPollInterval = 200 * time.Millisecond
)

// waitForProxies returns once every entry under prefix has confirmed. It deletes those that exceed replicaTimeout.
func (d database) waitForProxies(ctx context.Context, prefix, subject string, hasConfirmed func(*mvccpb.KeyValue) bool) error {
	deadline := time.Now().Add(replicaTimeout)
	for interval := minReplicaPollInterval; ; interval = min(2*interval, maxReplicaPollInterval) {
		response, err := d.readKeys(ctx, prefix, clientv3.WithPrefix())
		if err != nil {
			return err
		}
		isWaiting := false
		for _, entry := range response.Kvs {
			if key, isLate := string(entry.Key), !hasConfirmed(entry); isLate && time.Now().After(deadline) {
				slog.Warn("a proxy did not confirm "+subject, "last_report", string(entry.Value))
				if _, err := d.commit(ctx, []clientv3.Cmp{hasRevision(key, entry.ModRevision)}, clientv3.OpDelete(key)); err != nil {
					return err
				}
			} else if isLate {
				isWaiting = true
			}
		}
		if !isWaiting || !sleep(ctx, interval) {
			return ctx.Err()
		}
	}
}
