package operator

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/format"
	"ecstore/internal/control"
)

// UpgradeStatus is the progress towards the newest version that this program supports.
type UpgradeStatus struct {
	ClusterVersion format.Version `json:"cluster_version"`
	// RequiredVersion is the lowest version to which a process can be rolled back.
	RequiredVersion format.Version `json:"required_version"`
	// AwaitedProcesses describes the processes that hold the upgrade, because they are old or down.
	AwaitedProcesses []string `json:"awaited_processes,omitempty"`
	// AwaitsRepair says that a server may still have the marker of a change that failed below cluster version 3.
	AwaitsRepair bool `json:"awaits_repair,omitempty"`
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
	} else if s.AwaitsRepair {
		text += "; waiting until repair has settled every partition, and until then a write needs all 14 servers of its key"
	} else if s.ClusterVersion < format.Version4 && s.RequiredVersion == format.Latest && len(s.AwaitedProcesses) == 0 {
		text += "; waiting until the storage servers have stored a snapshot of the catalog"
	}
	if count := len(s.AwaitedProcesses); count > 0 {
		text += fmt.Sprintf("; waiting for %d old or stopped processes: %s", count, strings.Join(s.AwaitedProcesses[:min(count, maxListedCount)], ", "))
	}
	return text
}

// ReadUpgradeStatus returns the cluster version, and what keeps it from rising.
func (o *Operator) ReadUpgradeStatus(ctx context.Context) (UpgradeStatus, error) {
	status, _, err := ReadUpgradeStatus(ctx, o.DB.Database)
	return status, err
}

// ReadUpgradeStatus also returns the entries under ReplicaPrefix of the awaited proxies.
func ReadUpgradeStatus(ctx context.Context, d control.Database) (status UpgradeStatus, oldProxies []*mvccpb.KeyValue, _ error) {
	m, err := d.ReadMap(ctx)
	if err != nil {
		return status, nil, err
	}
	status.ClusterVersion, status.RequiredVersion = m.ClusterVersion, m.ClusterVersion
	if m.ClusterVersion == format.Latest {
		return status, nil, nil
	}
	if status.RequiredVersion, err = d.ReadRequiredVersion(ctx); err != nil {
		return status, nil, err
	}
	response, err := d.Commit(ctx, nil, clientv3.OpGet(control.RegistrationPrefix, clientv3.WithPrefix()), clientv3.OpGet(control.ReplicaPrefix, clientv3.WithPrefix()),
		clientv3.OpGet(control.OldClientPrefix, clientv3.WithPrefix()))
	if err != nil {
		return status, nil, err
	}
	settings, err := d.ReadSettings(ctx)
	if err != nil {
		return status, nil, err
	}
	status.AwaitsRepair = settings.AwaitsUpgradeRepair
	minVersions := map[string]format.Version{}
	for _, entry := range response.Responses[0].GetResponseRange().Kvs {
		registered, err := control.DecodeJSON[control.Registration](entry.Key, entry.Value)
		if err != nil {
			return status, nil, err
		} else if registered.MaxVersion >= format.Latest {
			minVersions[string(entry.Key)] = registered.MinVersion
		}
	}
	ctx, cancel := context.WithTimeout(ctx, control.RequestTimeout)
	defer cancel()
	members, err := d.Etcd.MemberList(ctx)
	if err != nil {
		return status, nil, d.WrapError(err)
	}
	for _, member := range members.Members {
		if minVersions[control.FormatControlKey(member.ID)] == 0 {
			status.AwaitedProcesses = append(status.AwaitedProcesses, "control member "+member.Name)
		}
	}
	for _, node := range m.Nodes {
		// The slots of a lost server can move only after the upgrade.
		if !node.State.IsLost() && minVersions[control.FormatStorageKey(node.ID)] < status.RequiredVersion {
			status.AwaitedProcesses = append(status.AwaitedProcesses, "server "+node.Name)
		}
	}
	for _, entry := range response.Responses[1].GetResponseRange().Kvs {
		if minVersions[control.FormatProxyKey(strings.TrimPrefix(string(entry.Key), control.ReplicaPrefix))] == 0 {
			// A proxy of version 1 does not report its name.
			status.AwaitedProcesses, oldProxies = append(status.AwaitedProcesses, "a proxy"), append(oldProxies, entry)
		}
	}
	// These are mostly the same processes. Once old ones are refused, they hold nothing.
	if len(status.AwaitedProcesses) == 0 && status.RequiredVersion < format.Latest {
		status.AwaitedProcesses = ListOldClients(response.Responses[2].GetResponseRange().Kvs)
	}
	return status, oldProxies, nil
}

func ListOldClients(entries []*mvccpb.KeyValue) (descriptions []string) {
	for _, entry := range entries {
		if len(entry.Value) > 0 {
			descriptions = append(descriptions, "the recent client "+string(entry.Value))
		}
	}
	slices.Sort(descriptions)
	return slices.Compact(descriptions)
}
