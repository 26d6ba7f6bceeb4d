package control

import (
	"context"
	"crypto/rand"
	"log/slog"
	"strconv"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// replicaTimeout is how long WaitForReplicas waits for a proxy before it counts as stopped.
	replicaTimeout         = 5 * time.Second
	minReplicaPollInterval = 2 * time.Millisecond
	maxReplicaPollInterval = 200 * time.Millisecond
	// deregistrationTimeout bounds the delay of Close while the control plane is down.
	deregistrationTimeout = 200 * time.Millisecond
)

// reportCatalogRevisions keeps this replica's catalog revision under replicaPrefix until Close.
func (c *Client) reportCatalogRevisions() {
	key := replicaPrefix + rand.Text()
	changes, unsubscribe := c.Subscribe()
	defer unsubscribe()
	for reported := int64(-1); c.lifetime.Err() == nil; {
		if revision := c.state.Load().catalogRevision; revision == reported {
			select {
			case <-changes:
			case <-c.lifetime.Done():
			}
		} else if _, err := c.commit(c.lifetime, nil, clientv3.OpPut(key, strconv.FormatInt(revision, 10))); err == nil {
			reported = revision
		} else {
			sleep(c.lifetime, time.Second)
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), deregistrationTimeout)
	defer cancel()
	_, _ = c.commit(ctx, nil, clientv3.OpDelete(key)) // WaitForReplicas removes a key that stays.
}

// WaitForReplicas implements catalog.Catalog. A replica that exceeds replicaTimeout is not awaited
// again until it reports a revision.
func (c *Client) WaitForReplicas(ctx context.Context) error {
	revision, deadline := c.state.Load().catalogRevision, time.Now().Add(replicaTimeout)
	for interval := minReplicaPollInterval; ; interval = min(2*interval, maxReplicaPollInterval) {
		response, err := c.readKeys(ctx, replicaPrefix, clientv3.WithPrefix())
		if err != nil {
			return err
		}
		isWaiting := false
		for _, entry := range response.Kvs {
			reported, _ := strconv.ParseInt(string(entry.Value), 10, 64)
			if key := string(entry.Key); reported < revision && time.Now().After(deadline) {
				slog.Warn("a proxy did not confirm a catalog change", "reported_revision", reported, "revision", revision)
				if _, err := c.commit(ctx, []clientv3.Cmp{hasRevision(key, entry.ModRevision)}, clientv3.OpDelete(key)); err != nil {
					return err
				}
			} else if reported < revision {
				isWaiting = true
			}
		}
		if !isWaiting || !sleep(ctx, interval) {
			return ctx.Err()
		}
	}
}
