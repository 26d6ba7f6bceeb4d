package operator

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/format"
	"ecstore/internal/base/security"
	"ecstore/internal/control"
	"ecstore/internal/control/health"
	"ecstore/internal/placement"
)

// generationOriginSeconds is the Unix time of 2026-01-01. It keeps map versions exact as float64 values until 2043.
const generationOriginSeconds = 1_767_225_600

// advanceGeneration returns mapVersion in a later generation. That is the time in seconds unless the clock is behind, so
// that it is also later than a generation which only unreachable processes have. They then replace their maps.
func advanceGeneration(mapVersion uint64, now time.Time) uint64 {
	increment := max(1, now.Unix()-generationOriginSeconds-int64(placement.GetGeneration(mapVersion)))
	return mapVersion + uint64(increment)*placement.VersionsPerGeneration
}

// Backup writes the map, the settings and the catalog of one revision to a file with mode 0600.
func (o *Operator) Backup(ctx context.Context, path string) error {
	response, err := o.Commit(ctx, nil, clientv3.OpGet(control.MapKey), clientv3.OpGet(control.WatchedPrefix, clientv3.WithPrefix()))
	if err != nil {
		return err
	}
	mapEntries := response.Responses[0].GetResponseRange().Kvs
	if len(mapEntries) == 0 {
		return control.ErrNotInitialized
	}
	s := control.NewState()
	if s.ClusterMap, err = placement.Decode(mapEntries[0].Value); err != nil {
		return err
	}
	for _, entry := range response.Responses[1].GetResponseRange().Kvs {
		if err := s.ApplyKey(entry); err != nil {
			return err
		}
	}
	return control.WriteSnapshot(path, s)
}

// Restore loads a backup, or the cache file of a proxy, into an empty control plane. The map comes from a majority of the
// storage servers, which are found through the file and through movedNodes. Membership stays paused while the others upload
// their maps (see Client.ReconcileMap). No node can claim a first start afterwards. Proxies ignore the
// catalog until ReplayCatalogLog has brought it up to date.
func (o *Operator) Restore(ctx context.Context, path string, movedNodes ...placement.Node) error {
	file, err := control.ReadSnapshot(path)
	if err != nil {
		return err
	}
	m, err := o.fetchMajorityMap(ctx, file.ClusterMap, movedNodes)
	if err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	replay, err := o.loadCatalog(ctx, path, file, m)
	if err != nil {
		return err
	}
	file.Settings.MembershipPaused = true
	// The file may precede the rise to version 3, or the end of the repair after it.
	file.Settings.AwaitsUpgradeRepair = m.ClusterVersion == format.Version3 && (file.Settings.AwaitsUpgradeRepair || file.ClusterMap.ClusterVersion < format.Version3)
	return o.CreateCluster(ctx, m, file.Settings, append(replay, clientv3.OpPut(control.RestoreKey, ""))...)
}

// RestoreRehearsal loads a file into an empty control plane under a new cluster ID, which it returns. It needs no storage
// server. The real cluster refuses the connections, directories and backups of the result, as it does those of any other cluster.
func (o *Operator) RestoreRehearsal(ctx context.Context, path string) (clusterID string, _ error) {
	file, err := control.ReadSnapshot(path)
	if err != nil {
		return "", err
	}
	m := file.ClusterMap
	m.ClusterID, m.ClusterVersion = rand.Text(), format.Latest
	if err := o.storeCatalog(ctx, path, file, m); err != nil {
		return "", err
	}
	file.Settings.MembershipPaused, file.Settings.AwaitsUpgradeRepair = true, false
	return m.ClusterID, o.CreateCluster(ctx, m, file.Settings)
}

// ResumeMembership ends the pause after Restore, and begins a new generation. Every server that holds a slot must confirm that it
// uses the map in etcd, which proves that none has a newer epoch. With force a majority suffices.
// Without a pause it changes nothing, and requires only that no server has a newer map, which would begin one.
func (o *Operator) ResumeMembership(ctx context.Context, credentials *security.Credentials, force bool) error {
	answer, err := o.QueryHealth(ctx, credentials, HealthQuery{})
	if err != nil {
		return err
	}
	// resume must follow the read of m, because the upload of a map pauses membership.
	resume := func(m *placement.Map) error {
		settings, err := o.ReadSettings(ctx)
		if err != nil {
			return err
		} else if !settings.MembershipPaused {
			return checkMapVersions(answer.Nodes, m, 1, force)
		}
		err = checkMapVersions(answer.Nodes, m, m.Version, force)
		m.Version = advanceGeneration(m.Version, time.Now())
		return err
	}
	_, err = o.ChangeMembership(ctx, resume, func(*MembershipChange) (*placement.Map, error) {
		settings, err := o.ReadSettings(ctx)
		if err != nil {
			return nil, err
		}
		if !settings.MembershipPaused {
			return o.ReadMap(ctx)
		}
		settings.MembershipPaused = false
		return o.UpdateMap(ctx, resume, clientv3.OpPut(control.SettingsKey, control.EncodeJSON(settings)), clientv3.OpDelete(control.RestoreKey))
	})
	return err
}

func FindNewestMapVersion(nodes []health.Node) (version uint64) {
	for index := range nodes {
		version = max(version, nodes[index].MapVersion)
	}
	return version
}

// checkMapVersions requires that no server has a newer map than m and, without force, that each holder has minVersion.
func checkMapVersions(nodes []health.Node, m *placement.Map, minVersion uint64, force bool) error {
	if newest := FindNewestMapVersion(nodes); newest > m.Version {
		return fmt.Errorf("a running server has map_version=%d and has not uploaded it yet: the control plane has map_version=%d", newest, m.Version)
	}
	slotCounts := m.CountSlots()
	var unconfirmed []string
	for _, node := range m.Nodes {
		if slotCounts[node.ID] > 0 && (int(node.ID) > len(nodes) || nodes[node.ID-1].MapVersion < minVersion) {
			unconfirmed = append(unconfirmed, node.Name)
		}
	}
	if len(unconfirmed) > 0 && !force {
		return fmt.Errorf("%d servers are down or do not use map version %d yet: %s", len(unconfirmed), m.Version, formatServerNames(unconfirmed))
	}
	return nil
}
