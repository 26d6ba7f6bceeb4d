package control

import (
	"context"
	"log/slog"
	"time"

	"github.com/cenkalti/backoff/v5"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/base/timeout"
	"ecstore/internal/control/health"
)

const (
	// ReplicaTimeout is how long WaitForReplicas waits for a proxy, whose lease is shorter.
	ReplicaTimeout         = timeout.CatalogReplica
	MinReplicaPollInterval = 2 * time.Millisecond
	MaxReplicaPollInterval = 200 * time.Millisecond
)

// WaitForProxies returns once every entry under prefix has confirmed. It deletes those that exceed ReplicaTimeout.
func (d Database) WaitForProxies(ctx context.Context, prefix, subject string, hasConfirmed func(*mvccpb.KeyValue) bool) error {
	deadline := time.Now().Add(ReplicaTimeout)
	intervals := backoff.ExponentialBackOff{InitialInterval: MinReplicaPollInterval, MaxInterval: MaxReplicaPollInterval, Multiplier: 2}
	for {
		response, err := d.ReadKeys(ctx, prefix, clientv3.WithPrefix())
		if err != nil {
			return err
		}
		isWaiting := false
		for _, entry := range response.Kvs {
			if key, isLate := string(entry.Key), !hasConfirmed(entry); isLate && time.Now().After(deadline) {
				slog.Warn("a proxy did not confirm "+subject, "last_report", string(entry.Value))
				if _, err := d.Commit(ctx, []clientv3.Cmp{HasRevision(key, entry.ModRevision)}, clientv3.OpDelete(key)); err != nil {
					return err
				}
			} else if isLate {
				isWaiting = true
			}
		}
		if !isWaiting || !interruptible.Sleep(ctx, intervals.NextBackOff()) {
			return ctx.Err()
		}
	}
}

// ReachabilityAnswer is a proxy's reply to ReachabilityRequestKey.
type ReachabilityAnswer struct {
	// RequestRevision is the revision of ReachabilityRequestKey before the pings.
	RequestRevision int64 `json:"request_revision"`
	// IsServing says that the proxy was ready, or only isolated. It needs format 4.
	IsServing bool `json:"serving,omitempty"`
	health.ProxyReport
}
