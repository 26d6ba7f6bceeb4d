package control

import (
	"context"
	"log/slog"
	"maps"
	"time"

	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog/mirror"
)

const (
	logPollInterval = time.Second
	// logTimeout bounds a wait for another goroutine's use of the log, whose every call can last a deadline.
	logTimeout = 10 * time.Second
	// ProxyReplayDelay is the time in which a running proxy notices a restore and uploads its copy of the catalog.
	ProxyReplayDelay = 2*maxRetryDelay + 2*logTimeout
)

// FollowCatalogLog must precede any change of a bucket. Until Close, the client then reads log once per
// logPollInterval while it has no lease, and otherwise completes the flushes of processes that have failed.
// FollowCatalogLog returns once the catalog is current, or after logTimeout.
func (c *Client) FollowCatalogLog(ctx context.Context, log *mirror.Log) {
	c.log = log
	startCtx, reportStart := context.WithTimeout(ctx, logTimeout)
	c.goroutines.Go(func() {
		if c.state.Load().catalogRevision == 0 {
			c.pollLog()
		} else {
			c.waitForFirstLease()
		}
		reportStart()
		for flushedSequence := int64(-1); sleep(c.lifetime, logPollInterval); {
			sequence := c.state.Load().catalog.LogSequence
			if !c.HasLease() {
				c.pollLog()
			} else if sequence != flushedSequence && c.GetClusterVersion() >= format.Version2 && c.flushLog(c.lifetime) == nil {
				flushedSequence = sequence
			}
		}
	})
	<-startCtx.Done()
}

func (c *Client) waitForFirstLease() {
	ctx, cancel := context.WithTimeout(c.lifetime, leaseRenewalInterval)
	defer cancel()
	for !c.HasLease() && sleep(ctx, minReplicaPollInterval) {
	}
}

// flushLog admits one flush at a time, because concurrent ones would each store all entries.
func (c *Client) flushLog(ctx context.Context) error {
	waitCtx, cancel := context.WithTimeout(ctx, logTimeout)
	defer cancel()
	if err := c.flushSemaphore.Acquire(waitCtx, 1); err != nil {
		return err
	}
	defer c.flushSemaphore.Release(1)
	return c.flushOutbox(ctx, c.log, c.GetClusterVersion())
}

func (c *Client) pollLog() {
	if err := c.applyLog(); err != nil {
		slog.Debug("cannot update the catalog from the storage servers", "error", err)
	}
	if current := c.state.Load(); current.isReplayPending {
		if err := c.replayCatalogLog(c.lifetime, c.log, current.catalog, false); err != nil {
			slog.Warn("cannot complete the restore of the catalog", "error", err)
		}
	}
}

// applyLog changes only the client's copy of the catalog, and yields to a concurrent change from etcd.
func (c *Client) applyLog() error {
	current := c.state.Load()
	next := current.clone()
	err := c.log.UpdateContents(&next.catalog)
	if err != nil && len(current.catalog.AccessKeys)+len(current.catalog.Buckets) == 0 {
		return err // A part of the log would give a new proxy a catalog of any age.
	}
	if next.catalog.LogSequence == 0 {
		fencedBuckets, recordError := c.log.ApplyVersion1Records(&next.catalog)
		// The name may belong to a new bucket by now, which the old policy must not open.
		for _, bucket := range fencedBuckets {
			delete(next.catalog.Buckets, bucket.Name)
		}
		err = recordError
	}
	isUnchanged := next.catalog.LogSequence == current.catalog.LogSequence &&
		maps.Equal(next.catalog.Buckets, current.catalog.Buckets) && maps.Equal(next.catalog.AccessKeys, current.catalog.AccessKeys)
	if next.catalogRevision = 0; !isUnchanged && c.state.CompareAndSwap(current, next) {
		c.notifySubscribers()
		c.RequestRefresh()
	}
	return err
}
