package control

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"ecstore/internal/base/format"
	"ecstore/internal/base/interruptible"
	"ecstore/internal/protocol"
)

const (
	// RegistrationTTLSeconds is how long the registration of a killed process remains.
	RegistrationTTLSeconds = 15
	// upgradeInterval spaces the steps of an upgrade, and the attempts to register.
	upgradeInterval = 500 * time.Millisecond
	// OldProcessSilenceSteps is the number of upgradeIntervals without a request after which an old process counts as stopped.
	// They last twice its longest delay before a reconnection. Unlike a clock, they do not advance while the observer hangs.
	OldProcessSilenceSteps = 60
	// DeregistrationTimeout bounds the delay of Close while the control plane is down.
	DeregistrationTimeout = 200 * time.Millisecond
)

// Registration is the range of versions that a running process accepts from its clients. A process
// registers only while it supports more than the cluster version, so one without a registration is
// either old or down.
type Registration struct {
	MinVersion format.Version `json:"min_version"`
	MaxVersion format.Version `json:"max_version"`
}

// oldClientTracker remembers whether an old process has sent a request in the last OldProcessSilenceSteps.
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
		if t.name == "" || t.nameSteps >= OldProcessSilenceSteps {
			t.name, t.nameSteps = sender, 0
		}
	} else if t.silentSteps >= OldProcessSilenceSteps {
		t.name = ""
	}
}

// FormatControlKey returns the key of the Registration of a control member.
func FormatControlKey(memberID uint64) string {
	return fmt.Sprintf("%scontrol/%x", RegistrationPrefix, memberID)
}

// FormatStorageKey returns the key of the Registration of a storage server.
func FormatStorageKey(node protocol.NodeID) string {
	return fmt.Sprintf("%sstorage/%d", RegistrationPrefix, node)
}

// FormatProxyKey returns the key of the Registration of a proxy.
func FormatProxyKey(instanceID string) string { return RegistrationPrefix + "proxy/" + instanceID }

// MaintainRegistration keeps key registered until ctx ends or the cluster has format.Latest.
// getVersions returns the cluster version, or 0 if that is unknown, and registration.MinVersion.
// takeOldClient supplies the argument of oldClientTracker.recordStep.
func (d Database) MaintainRegistration(ctx context.Context, key string, getVersions func() (cluster, minimum format.Version), takeOldClient func() string) {
	var session *concurrency.Session
	var registered format.Version
	var oldClient oldClientTracker
	var reportedClient string
	defer func() {
		if session != nil {
			session.Orphan()
			ctx, cancel := context.WithTimeout(context.Background(), DeregistrationTimeout)
			defer cancel()
			_, _ = d.Etcd.Revoke(ctx, session.Lease()) // Otherwise the lease expires.
		}
	}()
	for isRunning := true; isRunning; isRunning = interruptible.Sleep(ctx, upgradeInterval) {
		cluster, minimum := getVersions()
		if cluster == format.Latest {
			return
		} else if cluster == 0 {
			continue
		}
		oldClient.recordStep(takeOldClient())
		var err error
		if session == nil || IsClosed(session.Done()) {
			registered = 0
			session, err = concurrency.NewSession(d.Etcd, concurrency.WithContext(ctx), concurrency.WithTTL(RegistrationTTLSeconds))
		}
		if err == nil && (registered != minimum || reportedClient != oldClient.name) {
			value := EncodeJSON(Registration{minimum, format.Latest})
			lease, oldClientKey := clientv3.WithLease(session.Lease()), OldClientPrefix+strings.TrimPrefix(key, RegistrationPrefix)
			registered = 0 // A commit that fails may take effect.
			_, err = d.Commit(ctx, nil, clientv3.OpPut(key, value, lease), clientv3.OpPut(oldClientKey, oldClient.name, lease))
			if err == nil {
				registered, reportedClient = minimum, oldClient.name
			}
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot register for the upgrade", "error", err)
		}
	}
}

func IsClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
