package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"ecstore/internal/base/format"
	"ecstore/internal/base/fsutil"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// An upgrade has three steps. Once every process has registered and no old one sends requests, the required version rises, and servers
// and control members refuse older clients. Once every server has made that durable, the cluster version rises to 3, at which the
// catalog's log can be written. Once the log has a snapshot of the catalog, the cluster version rises to 4.

// UpgradeStatus is the progress towards the newest version that this program supports.
type UpgradeStatus struct {
	ClusterVersion format.Version `json:"cluster_version"`
	// RequiredVersion is the lowest version to which a process can be rolled back.
	RequiredVersion format.Version `json:"required_version"`
	// AwaitedProcesses describes the processes that hold the upgrade, because they are old or down.
	AwaitedProcesses []string `json:"awaited_processes,omitempty"`
}

// String returns one line for an operator.
func (s UpgradeStatus) String() string {
	const maxListedCount = 5
	if s.ClusterVersion == format.Latest {
		return fmt.Sprint(s.ClusterVersion)
	}
	text := fmt.Sprintf("%d, upgrading to %d", s.ClusterVersion, format.Latest)
	if s.ClusterVersion < format.Version3 {
		text += ", and no request is served until then"
	} else if s.RequiredVersion == format.Latest && len(s.AwaitedProcesses) == 0 {
		text += "; waiting until the storage servers have stored a snapshot of the catalog"
	}
	if count := len(s.AwaitedProcesses); count > 0 {
		text += fmt.Sprintf("; waiting for %d old or stopped processes: %s", count, strings.Join(s.AwaitedProcesses[:min(count, maxListedCount)], ", "))
	}
	return text
}

// ReadUpgradeStatus returns the cluster version, and what keeps it from rising.
func (o *Operator) ReadUpgradeStatus(ctx context.Context) (UpgradeStatus, error) {
	status, _, err := o.readUpgradeStatus(ctx)
	return status, err
}

// readUpgradeStatus also returns the entries under replicaPrefix of the awaited proxies.
func (d database) readUpgradeStatus(ctx context.Context) (status UpgradeStatus, oldProxies []*mvccpb.KeyValue, _ error) {
	m, err := d.ReadMap(ctx)
	if err != nil {
		return status, nil, err
	}
	status.ClusterVersion, status.RequiredVersion = m.ClusterVersion, m.ClusterVersion
	if m.ClusterVersion == format.Latest {
		return status, nil, nil
	}
	if status.RequiredVersion, err = d.readRequiredVersion(ctx); err != nil {
		return status, nil, err
	}
	response, err := d.commit(ctx, nil, clientv3.OpGet(registrationPrefix, clientv3.WithPrefix()), clientv3.OpGet(replicaPrefix, clientv3.WithPrefix()),
		clientv3.OpGet(oldClientPrefix, clientv3.WithPrefix()))
	if err != nil {
		return status, nil, err
	}
	minVersions := map[string]format.Version{}
	for _, entry := range response.Responses[0].GetResponseRange().Kvs {
		registered, err := decodeJSON[registration](entry.Key, entry.Value)
		if err != nil {
			return status, nil, err
		} else if registered.MaxVersion >= format.Latest {
			minVersions[string(entry.Key)] = registered.MinVersion
		}
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	members, err := d.etcd.MemberList(ctx)
	if err != nil {
		return status, nil, d.wrapError(err)
	}
	for _, member := range members.Members {
		if minVersions[formatControlKey(member.ID)] == 0 {
			status.AwaitedProcesses = append(status.AwaitedProcesses, "control member "+member.Name)
		}
	}
	for _, node := range m.Nodes {
		// The slots of a lost server can move only after the upgrade.
		if !node.State.IsLost() && minVersions[formatStorageKey(node.ID)] < status.RequiredVersion {
			status.AwaitedProcesses = append(status.AwaitedProcesses, "server "+node.Name)
		}
	}
	for _, entry := range response.Responses[1].GetResponseRange().Kvs {
		if minVersions[formatProxyKey(strings.TrimPrefix(string(entry.Key), replicaPrefix))] == 0 {
			// A proxy of version 1 does not report its name.
			status.AwaitedProcesses, oldProxies = append(status.AwaitedProcesses, "a proxy"), append(oldProxies, entry)
		}
	}
	// These are mostly the same processes. Once old ones are refused, they hold nothing.
	if len(status.AwaitedProcesses) == 0 && status.RequiredVersion < format.Latest {
		status.AwaitedProcesses = listOldClients(response.Responses[2].GetResponseRange().Kvs)
	}
	return status, oldProxies, nil
}

func listOldClients(entries []*mvccpb.KeyValue) (descriptions []string) {
	for _, entry := range entries {
		if len(entry.Value) > 0 {
			descriptions = append(descriptions, "the recent client "+string(entry.Value))
		}
	}
	slices.Sort(descriptions)
	return slices.Compact(descriptions)
}

func (d database) readRequiredVersion(ctx context.Context) (format.Version, error) {
	response, err := d.readKeys(ctx, versionKey)
	if err != nil || len(response.Kvs) == 0 {
		return format.Version1, err
	}
	return decodeVersion(response.Kvs[0].Value)
}

func decodeVersion(value []byte) (format.Version, error) {
	version, err := strconv.ParseUint(string(value), 10, 16)
	if err != nil {
		return 0, fmt.Errorf("decode %s: %w", versionKey, err)
	}
	return format.Version(version), nil
}

// runUpgrade registers this member and, while it leads, advances the upgrade. It returns when ctx
// ends or the cluster has format.Latest.
func (s *Server) runUpgrade(ctx context.Context) {
	u := upgrader{catalogDatabase: catalogDatabase{s.local}, openLog: s.openLog}
	u.maintainRegistration(ctx, formatControlKey(uint64(s.etcd.Server.MemberID())), func() (_, _ format.Version) {
		if !s.GetStatus().Leader {
			u.silentSteps = nil
		}
		if !s.GetStatus().HasQuorum {
			return 0, 0
		}
		status, oldProxies, err := u.readUpgradeStatus(ctx)
		if err == nil && status.ClusterVersion < format.Latest && s.GetStatus().Leader {
			err = u.advanceUpgrade(ctx, status, oldProxies)
		}
		if err != nil && !errors.Is(err, ErrNotInitialized) && ctx.Err() == nil {
			slog.Warn("upgrade step failed", "error", err)
		}
		return status.ClusterVersion, format.Version1
	}, s.filter.takeOldClient)
	if ctx.Err() == nil {
		if err := blockOlderReleases(s.directory); err != nil {
			slog.Warn("an older release could still start this member", "error", err)
		}
	}
}

// blockOlderReleases keeps the releases of versions 1 to 3, which would admit old clients, from starting a member in
// directory. They check no version there, but exit if they cannot write their ca.pem.
func blockOlderReleases(directory string) error {
	for _, releasePath := range []string{"ca.pem", "3/ca.pem"} {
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

// LogOpener connects to the catalog's log on the storage servers of the map that getMap returns.
type LogOpener func(getMap func() *placement.Map) (log *mirror.Log, disconnect func())

type upgrader struct {
	catalogDatabase
	openLog LogOpener
	// silentSteps counts the steps for which each reset of a proxy's report has been unanswered, by its revision.
	silentSteps map[int64]int
}

func (u *upgrader) advanceUpgrade(ctx context.Context, status UpgradeStatus, oldProxies []*mvccpb.KeyValue) error {
	settings, err := u.readSettings(ctx)
	switch {
	case err != nil || settings.MembershipPaused || len(status.AwaitedProcesses) > len(oldProxies):
		return err
	case len(oldProxies) > 0:
		return u.removeStoppedProxies(ctx, oldProxies)
	case status.RequiredVersion < format.Latest:
		slog.Info("every process is upgraded; refusing older ones", "required_version", format.Latest)
		_, err = u.commit(ctx, nil, putMaximum(versionKey, uint64(format.Latest)))
	case status.ClusterVersion < format.Version3:
		return u.raiseClusterVersion(ctx, format.Version3)
	default:
		if err := u.storeLogSnapshot(ctx); err != nil {
			return fmt.Errorf("store a snapshot of the catalog on the storage servers: %w", err)
		}
		return u.raiseClusterVersion(ctx, format.Version4)
	}
	return err
}

func (u *upgrader) raiseClusterVersion(ctx context.Context, version format.Version) error {
	slog.Info("raising the cluster version", "cluster_version", version)
	_, err := u.updateMap(ctx, func(m *placement.Map) error {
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
	if err := u.flushChanges(ctx, log); err != nil {
		return err
	}
	if _, err := u.checkLogEnd(ctx, log); err != nil {
		return err
	}
	current, err := u.readCurrentContents(ctx)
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
			if silentSteps[entry.ModRevision] < oldProcessSilenceSteps {
				continue
			}
			operation = clientv3.OpDelete(key)
		}
		operations = append(operations, clientv3.OpTxn([]clientv3.Cmp{hasRevision(key, entry.ModRevision)}, []clientv3.Op{operation}, nil))
	}
	u.silentSteps = silentSteps
	_, err := u.commit(ctx, nil, operations...)
	return err
}

// validateMapChange refuses what the cluster version does not allow. No holder changes below version 3, at which the holders
// begin to vote on each epoch.
func validateMapChange(current, next *placement.Map) error {
	if err := next.Validate(); err != nil || next.ClusterVersion == format.Latest {
		return err
	}
	hasSameHolders := slices.EqualFunc(current.Partitions, next.Partitions, func(a, b protocol.Assignment) bool { return a.Nodes == b.Nodes })
	if next.ClusterVersion < format.Version3 && (!hasSameHolders || len(next.Moves) > len(current.Moves)) {
		return next.ClusterVersion.Require(format.Version3, "moving a slot")
	}
	decoded, err := placement.Decode(next.Encode())
	if err == nil && !decoded.HasSameContent(next) {
		return next.ClusterVersion.Require(format.Latest, "this change of the map")
	}
	return err
}
