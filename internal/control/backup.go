package control

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/security"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/health"
	"ecstore/internal/placement"
)

// resumeVersionIncrement makes the map after a restore newer than any that an unreachable process
// may have cached, so that the process replaces its map instead of uploading it.
const resumeVersionIncrement = placement.VersionsPerGeneration

// getGeneration returns a number that identifies the latest call of ResumeMembership in the history of a map, or 0.
func getGeneration(mapVersion uint64) uint64 { return mapVersion / resumeVersionIncrement }

// generationOriginSeconds is the Unix time of 2026-01-01. It keeps map versions exact as float64 values until 2043.
const generationOriginSeconds = 1_767_225_600

// advanceGeneration returns mapVersion in a later generation. That is the time in seconds unless the clock is behind,
// so that two restores of one backup, such as a rehearsal and the real one, share no generation.
func advanceGeneration(mapVersion uint64, now time.Time) uint64 {
	increment := max(1, now.Unix()-generationOriginSeconds-int64(getGeneration(mapVersion)))
	return mapVersion + uint64(increment)*resumeVersionIncrement
}

// Backup writes the map, the settings and the catalog of one revision to a file with mode 0600.
func (o *Operator) Backup(ctx context.Context, path string) error {
	response, err := o.commit(ctx, nil, clientv3.OpGet(mapKey), clientv3.OpGet(watchedPrefix, clientv3.WithPrefix()))
	if err != nil {
		return err
	}
	mapEntries := response.Responses[0].GetResponseRange().Kvs
	if len(mapEntries) == 0 {
		return ErrNotInitialized
	}
	s := newState()
	if s.clusterMap, err = placement.Decode(mapEntries[0].Value); err != nil {
		return err
	}
	for _, entry := range response.Responses[1].GetResponseRange().Kvs {
		if err := s.applyKey(entry); err != nil {
			return err
		}
	}
	return writeSnapshot(path, s)
}

// CheckBackup fails if the replay of the file at path is known to end with mirror.ErrUnknownSeries. It precedes Restore,
// after which the processes adopt the file's map. It accepts the file if the log cannot be read with that map.
func CheckBackup(path string, openLog func(*placement.Map) *mirror.Log) error {
	s, err := readSnapshot(path)
	if err != nil {
		return err
	}
	if sequence := s.catalog.LogSequence; mirror.IsSeriesStart(sequence) && openLog(s.clusterMap).CheckSeries(sequence) == mirror.ErrUnknownSeries {
		return newUnknownSeriesError(sequence)
	}
	return nil
}

func newUnknownSeriesError(sequence int64) error {
	return fmt.Errorf("the backup has log_sequence=%d from a `control resume --force` without the storage servers, as in a rehearsal: repeat the restore with another backup: %w",
		sequence, mirror.ErrUnknownSeries)
}

// Restore loads a backup, or the cache file of a proxy, into an empty control plane. The servers
// may have adopted newer epochs than the file has, so membership stays paused while they upload
// their maps (see Client.reconcileMap). No node can claim a first start afterwards. Proxies ignore the
// catalog until ReplayCatalogLog has brought it up to date.
func (o *Operator) Restore(ctx context.Context, path string) error {
	s, err := readSnapshot(path)
	if err != nil {
		return err
	}
	replay, err := o.loadCatalog(ctx, path, s, s.clusterMap)
	if err != nil {
		return err
	}
	s.settings.MembershipPaused = true
	return o.createCluster(ctx, s.clusterMap, s.settings, append(replay, clientv3.OpPut(restoreKey, ""))...)
}

// ResumeMembership ends the pause after Restore. Every server that holds a slot must confirm that it uses
// the map in etcd, which proves that none has a newer epoch. force excuses those that are down or have an older map.
// Without a pause it changes nothing, and requires only that no server has a newer map, which would begin one.
func (o *Operator) ResumeMembership(ctx context.Context, credentials *security.Credentials, force bool) error {
	answer, err := o.QueryHealth(ctx, credentials, HealthQuery{})
	if err != nil {
		return err
	}
	// The upload of a map pauses membership, so the map is read first.
	current, err := o.readMap(ctx)
	if err != nil {
		return err
	}
	settings, err := o.readSettings(ctx)
	if err != nil {
		return err
	} else if !settings.MembershipPaused {
		return checkMapVersions(answer.Nodes, current, 1, force)
	}
	settings.MembershipPaused = false
	_, err = o.updateMap(ctx, func(m *placement.Map) error {
		if err := checkMapVersions(answer.Nodes, m, m.Version, force); err != nil {
			return err
		}
		m.Version = advanceGeneration(m.Version, time.Now())
		return nil
	}, clientv3.OpPut(settingsKey, encodeJSON(settings)), clientv3.OpDelete(restoreKey))
	return err
}

func findNewestMapVersion(nodes []health.Node) (version uint64) {
	for index := range nodes {
		version = max(version, nodes[index].MapVersion)
	}
	return version
}

// checkMapVersions requires that no server has a newer map than m and, without force, that each holder has minVersion.
func checkMapVersions(nodes []health.Node, m *placement.Map, minVersion uint64, force bool) error {
	if newest := findNewestMapVersion(nodes); newest > m.Version {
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
		return fmt.Errorf("%d servers are down or do not use map version %d yet: %v", len(unconfirmed), m.Version, unconfirmed[:min(len(unconfirmed), 20)])
	}
	return nil
}
