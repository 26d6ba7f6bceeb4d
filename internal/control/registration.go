package control

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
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
	// oldProcessSilenceSteps is the number of upgradeIntervals without a request after which an old process counts as stopped.
	// They last twice its longest delay before a reconnection. Unlike a clock, they do not advance while the observer hangs.
	oldProcessSilenceSteps = 60
	// deregistrationTimeout bounds the delay of Close while the control plane is down.
	deregistrationTimeout = 200 * time.Millisecond
)

// registration is the range of versions that a running process accepts from its clients. A process
// registers only while it supports more than the cluster version, so one without a registration is
// either old or down.
type registration struct {
	MinVersion format.Version `json:"min_version"`
	MaxVersion format.Version `json:"max_version"`
}

// oldClientTracker remembers whether an old process has sent a request in the last oldProcessSilenceSteps.
type oldClientTracker struct {
	// name is empty if none has. It changes at most once in as many steps, since each change is a write to etcd.
	name                   string
	nameSteps, silentSteps int
}

// recordStep takes the name of an old process that has sent a request since the previous step, or "".
func (t *oldClientTracker) recordStep(sender string) {
	t.nameSteps, t.silentSteps = t.nameSteps+1, t.silentSteps+1
	if sender != "" {
		t.silentSteps = 0
		if t.name == "" || t.nameSteps >= oldProcessSilenceSteps {
			t.name, t.nameSteps = sender, 0
		}
	} else if t.silentSteps >= oldProcessSilenceSteps {
		t.name = ""
	}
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
// takeOldClient supplies the argument of oldClientTracker.recordStep.
func (d database) maintainRegistration(ctx context.Context, key string, getVersions func() (cluster, minimum format.Version), takeOldClient func() string) {
	var session *concurrency.Session
	var registered format.Version
	var oldClient oldClientTracker
	var reportedClient string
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
		oldClient.recordStep(takeOldClient())
		var err error
		if session == nil || isClosed(session.Done()) {
			registered = 0
			session, err = concurrency.NewSession(d.etcd, concurrency.WithContext(ctx), concurrency.WithTTL(registrationTTLSeconds))
		}
		if err == nil && (registered != minimum || reportedClient != oldClient.name) {
			value := encodeJSON(registration{minimum, format.Latest})
			lease, oldClientKey := clientv3.WithLease(session.Lease()), oldClientPrefix+strings.TrimPrefix(key, registrationPrefix)
			registered = 0 // A commit that fails may take effect.
			_, err = d.commit(ctx, nil, clientv3.OpPut(key, value, lease), clientv3.OpPut(oldClientKey, oldClient.name, lease))
			if err == nil {
				registered, reportedClient = minimum, oldClient.name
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
// this program. getMinVersion returns the version below which it durably refuses clients, and takeOldClient is
// rpc.Server.TakeOldClient.
func (c *Client) RegisterServer(ctx context.Context, node protocol.NodeID, getMinVersion func() format.Version, takeOldClient func() string) {
	c.maintainRegistration(ctx, formatStorageKey(node), func() (_, _ format.Version) { return c.GetClusterVersion(), getMinVersion() }, takeOldClient)
}

func (c *Client) registerProxy() {
	c.maintainRegistration(c.lifetime, formatProxyKey(c.instanceID), func() (_, _ format.Version) { return c.GetClusterVersion(), format.Version1 }, func() string { return "" })
}

// GetRequiredVersion returns the version below which a server must refuse its clients. It reaches a
// new version before the cluster version does.
func (c *Client) GetRequiredVersion() format.Version {
	current := c.state.Load()
	return max(current.requiredVersion, current.clusterMap.ClusterVersion)
}
