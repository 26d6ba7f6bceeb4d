package control

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"ecstore/internal/base/format"
	"ecstore/internal/protocol"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
)

const (
	// registrationTTLSeconds is how long the registration of a killed process remains.
	registrationTTLSeconds = 15
	// upgradeInterval spaces the steps of an upgrade, and the attempts to register.
	upgradeInterval = 500 * time.Millisecond
)

// registration is the range of versions that a running process accepts from its clients. A process
// registers only while it supports more than the cluster version, so one without a registration is
// either old or down.
type registration struct {
	MinVersion format.Version `json:"min_version"`
	MaxVersion format.Version `json:"max_version"`
}

func formatControlKey(memberID uint64) string {
	return fmt.Sprintf("%scontrol/%x", registrationPrefix, memberID)
}

func formatStorageKey(node protocol.NodeID) string {
	return fmt.Sprintf("%sstorage/%d", registrationPrefix, node)
}

func formatProxyKey(instanceID string) string { return registrationPrefix + "proxy/" + instanceID }

// maintainRegistration keeps key registered until ctx ends or the cluster has format.Latest.
// getVersions returns the cluster version, or 0 if that is unknown, and registration.MinVersion.
func (d database) maintainRegistration(ctx context.Context, key string, getVersions func() (cluster, minimum format.Version)) {
	var session *concurrency.Session
	var registered format.Version
	defer func() {
		if session != nil {
			session.Orphan()
			ctx, cancel := context.WithTimeout(context.Background(), deregistrationTimeout)
			defer cancel()
			_, _ = d.etcd.Revoke(ctx, session.Lease()) // Otherwise the lease expires.
		}
	}()
	for isRunning := true; isRunning; isRunning = sleep(ctx, upgradeInterval) {
		cluster, minimum := getVersions()
		if cluster == format.Latest {
			return
		} else if cluster == 0 {
			continue
		}
		var err error
		if session == nil || isClosed(session.Done()) {
			registered = 0
			session, err = concurrency.NewSession(d.etcd, concurrency.WithContext(ctx), concurrency.WithTTL(registrationTTLSeconds))
		}
		if err == nil && registered != minimum {
			value := encodeJSON(registration{minimum, format.Latest})
			if _, err = d.commit(ctx, nil, clientv3.OpPut(key, value, clientv3.WithLease(session.Lease()))); err == nil {
				registered = minimum
			}
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot register for the upgrade", "error", err)
		}
	}
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// RegisterServer tells the control plane, until ctx ends or the upgrade has finished, that node runs
// this program. getMinVersion returns the version below which it durably refuses clients.
func (c *Client) RegisterServer(ctx context.Context, node protocol.NodeID, getMinVersion func() format.Version) {
	c.maintainRegistration(ctx, formatStorageKey(node), func() (_, _ format.Version) { return c.GetClusterVersion(), getMinVersion() })
}

func (c *Client) registerProxy() {
	c.maintainRegistration(c.lifetime, formatProxyKey(c.instanceID), func() (_, _ format.Version) { return c.GetClusterVersion(), format.Version1 })
}

// GetRequiredVersion returns the version below which a server must refuse its clients. It reaches a
// new version before the cluster version does.
func (c *Client) GetRequiredVersion() format.Version {
	current := c.state.Load()
	return max(current.requiredVersion, current.clusterMap.ClusterVersion)
}
