package client

import (
	"cmp"
	"context"
	"log/slog"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
)

// WatchLifecycles calls announce with the name of each bucket that has lifecycle rules: at the start, after
// each change of such a bucket, and again after a reconnection. It returns when ctx ends, and needs no WithCatalog.
func (c *Client) WatchLifecycles(ctx context.Context, announce func(bucketName string)) {
	announceEntry := func(entry *mvccpb.KeyValue) {
		if bucket, err := control.DecodeJSON[catalog.Bucket](entry.Key, entry.Value); err == nil && (bucket.Lifecycle != "" || !bucket.StampedMarkersUntil.IsZero()) {
			announce(bucket.Name)
		}
	}
	delays := newRetryBackoff(maxRetryDelay)
	for {
		response, err := c.ReadKeys(ctx, control.BucketPrefix, clientv3.WithPrefix())
		if err == nil {
			delays.Reset()
			for _, entry := range response.Kvs {
				announceEntry(entry)
			}
			err = c.WatchPrefix(ctx, control.BucketPrefix, response.Header.Revision, func(events []*clientv3.Event) error {
				for _, event := range events {
					announceEntry(event.Kv)
				}
				return nil
			})
		}
		if err != nil {
			slog.Debug("not following the lifecycle rules", "error", err) // synchronize warns of the same cause.
		}
		if !interruptible.Sleep(ctx, delays.NextBackOff()) {
			return
		}
	}
}

// GetBucketForExpiry implements catalog.Catalog.
func (c *Client) GetBucketForExpiry(ctx context.Context, name string) (*catalog.Bucket, error) {
	if !c.HasLease() {
		return nil, ErrNoLease
	}
	bucket, err := c.GetBucket(ctx, name)
	// A restore pauses membership before it replaces the catalog, so the settings are read last.
	if c.GetSettings().MembershipPaused {
		return nil, control.ErrMembershipPaused
	}
	return bucket, err
}

// RuleSource gives a storage server the lifecycle rules by which it may delete objects.
type RuleSource struct {
	*Client
	// GetLog is called only for a bucket with rules, so that other servers need not hold the memory of a log's store.
	GetLog func() *mirror.Log
}

// ReadCurrentBucket returns a bucket with rules only if the control plane is known to be current: it belongs
// to this cluster, has the end of the log, and has been resumed after a restore.
func (s RuleSource) ReadCurrentBucket(ctx context.Context, name string) (*catalog.Bucket, error) {
	bucket, err := s.DB.ReadCurrentBucket(ctx, name)
	if err != nil || bucket.Lifecycle == "" {
		return bucket, err
	}
	if identity, err := s.ReadIdentity(ctx); err != nil || identity.ClusterID != s.GetMap().ClusterID {
		return nil, cmp.Or(err, control.ErrClusterMismatch)
	}
	if _, err := s.CheckLogEnd(ctx, s.GetLog()); err != nil {
		return nil, err
	}
	// A replay that has ended since the read of bucket has left membership paused.
	if settings, err := s.ReadSettings(ctx); err != nil || settings.MembershipPaused {
		return nil, cmp.Or(err, control.ErrMembershipPaused)
	}
	return bucket, nil
}
