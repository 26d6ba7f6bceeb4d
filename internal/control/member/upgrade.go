package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/format"
	"ecstore/internal/base/fsutil"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/control/operator"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// An upgrade has three steps. Once every process has registered and no old one sends requests, the required version rises, and servers
// and control members refuse older clients. Once every server has made that durable, the cluster version rises to 3, at which the
// catalog's log can be written. Once the log has a snapshot of the catalog, the cluster version rises to the latest. A cluster that
// had a version below 3 also waits for repair before that last step, as upgrade_repair.go explains.

// runUpgrade registers this member and, while it leads, advances the upgrade. Once the cluster
// has format.Latest, it keeps older members out until ctx ends.
func (s *Server) runUpgrade(ctx context.Context) {
	u := upgrader{DB: catalogdb.DB{Database: s.local}, openLog: s.openLog, monitor: &s.monitor}
	u.MaintainRegistration(ctx, control.FormatControlKey(uint64(s.etcd.Server.MemberID())), func() (_, _ format.Version) {
		if !s.GetStatus().Leader {
			u.silentSteps = nil
		}
		if !s.GetStatus().HasQuorum {
			return 0, 0
		}
		status, oldProxies, err := operator.ReadUpgradeStatus(ctx, u.DB.Database)
		if err == nil && status.ClusterVersion < format.Latest && s.GetStatus().Leader {
			err = u.advanceUpgrade(ctx, status, oldProxies)
		}
		if err != nil && !errors.Is(err, control.ErrNotInitialized) && ctx.Err() == nil {
			slog.Warn("upgrade step failed", "error", err)
		}
		return status.ClusterVersion, format.Version1
	}, s.filter.takeOldClient)
	if ctx.Err() == nil {
		if err := blockOlderReleases(s.directory); err != nil {
			slog.Warn("an older release could still start this member", "error", err)
		}
		s.runMemberChecks(ctx)
	}
}

// blockOlderReleases keeps the releases of versions 1 to 4, which would admit old clients, from starting a member in
// directory. They check no version there, but exit if they cannot write their ca.pem.
func blockOlderReleases(directory string) error {
	for _, releasePath := range []string{"ca.pem", "3/ca.pem", "4/ca.pem"} {
		path := filepath.Join(directory, tlsDirectoryName, releasePath)
		if info, err := os.Stat(path); err == nil && !info.IsDir() {
			if err := os.Remove(path); err != nil {
				return err
			}
		}
		if err := fsutil.CreateDirectory(path); err != nil {
			return err
		}
	}
	return nil
}

// LogOpener connects to the catalog's log on the storage servers of the map that GetMap returns.
type LogOpener func(getMap func() *placement.Map) (log *mirror.Log, disconnect func())

type upgrader struct {
	catalogdb.DB
	openLog LogOpener
	// silentSteps counts the steps for which each reset of a proxy's report has been unanswered, by its revision.
	silentSteps map[int64]int
	// monitor points to Server.monitor.
	monitor *atomic.Pointer[monitor]
	// settledPartitions holds those in which this member has seen no failed change of versions 1 and 2.
	settledPartitions map[protocol.PartitionID]bool
}

func (u *upgrader) advanceUpgrade(ctx context.Context, status operator.UpgradeStatus, oldProxies []*mvccpb.KeyValue) error {
	settings, err := u.ReadSettings(ctx)
	switch {
	case err != nil || settings.MembershipPaused || len(status.AwaitedProcesses) > len(oldProxies):
		return err
	case len(oldProxies) > 0:
		return u.removeStoppedProxies(ctx, oldProxies)
	case status.ClusterVersion < format.Version3 && !status.AwaitsRepair:
		// Every process thus has the setting well before it has a map of version 3.
		return u.setAwaitsRepair(ctx, true)
	case status.RequiredVersion < format.Latest:
		slog.Info("every process is upgraded; refusing older ones", "required_version", format.Latest)
		_, err = u.Commit(ctx, nil, control.PutMaximum(control.VersionKey, uint64(format.Latest)))
	case status.ClusterVersion < format.Version3:
		return u.raiseClusterVersion(ctx, format.Version3)
	case status.AwaitsRepair:
		return u.checkRepair(ctx)
	case status.ClusterVersion < format.Version4:
		if err := u.storeLogSnapshot(ctx); err != nil {
			return fmt.Errorf("store a snapshot of the catalog on the storage servers: %w", err)
		}
		fallthrough
	default:
		return u.raiseClusterVersion(ctx, format.Latest)
	}
	return err
}

func (u *upgrader) raiseClusterVersion(ctx context.Context, version format.Version) error {
	slog.Info("raising the cluster version", "cluster_version", version)
	_, err := u.UpdateMap(ctx, func(m *placement.Map) error {
		m.ClusterVersion = max(m.ClusterVersion, version)
		return nil
	})
	return err
}

// storeLogSnapshot lets a reader of the log reach the current catalog without a copy of an older format, which version 4 does not trust.
func (u *upgrader) storeLogSnapshot(ctx context.Context) error {
	m, err := u.ReadMap(ctx)
	if err != nil {
		return err
	}
	log, disconnect := u.openLog(func() *placement.Map { return m })
	defer disconnect()
	if err := u.ReplayCatalogLog(ctx, log, false); err != nil {
		return err
	}
	if err := u.FlushChanges(ctx, log); err != nil {
		return err
	}
	if _, err := u.CheckLogEnd(ctx, log); err != nil {
		return err
	}
	current, err := u.ReadCurrentContents(ctx)
	if err != nil {
		return err
	}
	return log.StoreSnapshot(current)
}

// removeStoppedProxies deletes the reports that killed proxies have left. It first resets each one to
// revision 0, which a running proxy corrects at its next contact, and which renews no lease.
func (u *upgrader) removeStoppedProxies(ctx context.Context, reports []*mvccpb.KeyValue) error {
	silentSteps := map[int64]int{}
	var operations []clientv3.Op
	for _, entry := range reports {
		key := string(entry.Key)
		operation := clientv3.OpPut(key, "0")
		if string(entry.Value) == "0" {
			silentSteps[entry.ModRevision] = u.silentSteps[entry.ModRevision] + 1
			if silentSteps[entry.ModRevision] < control.OldProcessSilenceSteps {
				continue
			}
			operation = clientv3.OpDelete(key)
		}
		operations = append(operations, clientv3.OpTxn([]clientv3.Cmp{control.HasRevision(key, entry.ModRevision)}, []clientv3.Op{operation}, nil))
	}
	u.silentSteps = silentSteps
	_, err := u.Commit(ctx, nil, operations...)
	return err
}
