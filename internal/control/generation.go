package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"

	"ecstore/internal/base/fsutil"
	"ecstore/internal/control/health"
	"ecstore/internal/placement"
)

// supersededFileName is in etcd's directory, so that it lasts as long as the state that it describes.
const supersededFileName = "SUPERSEDED"

// generationFence stops a member for good once a holder of a slot shows it a map of a later generation: the member has
// missed a restore, and its control plane would act beside the restored one.
type generationFence struct {
	path string
	// confirmed is a generation that the control plane has reached.
	confirmed atomic.Uint64
	// superseded ends with the error of the member.
	superseded context.Context
	supersede  context.CancelCauseFunc
	logLimiter rate.Sometimes
}

// openGenerationFence fails if the member in etcdDirectory is superseded.
func openGenerationFence(etcdDirectory string) (*generationFence, error) {
	fence := &generationFence{path: filepath.Join(etcdDirectory, supersededFileName), logLimiter: rate.Sometimes{Interval: time.Minute}}
	if _, err := os.Stat(fence.path); err == nil {
		return nil, fence.newSupersededError()
	}
	fence.superseded, fence.supersede = context.WithCancelCause(context.Background())
	return fence, nil
}

func (f *generationFence) newSupersededError() error {
	return fmt.Errorf("this member has missed a restore of the control plane: remove %s, and add the member again or repeat the restore", filepath.Dir(f.path))
}

// checkServers calls checkGeneration for each of nodes that has reported a newer map than m.
func (f *generationFence) checkServers(ctx context.Context, local database, m *placement.Map, nodes []health.Node) (lastError error) {
	for index := range nodes {
		if node := &nodes[index]; node.MapVersion > m.Version {
			if err := f.checkGeneration(ctx, local, m.ClusterID, node.Name, node.MapVersion, false); err != nil {
				lastError = fmt.Errorf("server %q has map_version=%d, and the control plane has %d: %w", node.Name, node.MapVersion, m.Version, err)
			}
		}
	}
	return lastError
}

// checkGeneration takes the map of a process. Its error for a superseded member makes a client ask the next one.
// A proxy or a server without slots is only refused for a later generation, because its directory may be from the rehearsal of a restore.
func (f *generationFence) checkGeneration(ctx context.Context, local database, clusterID, processName string, mapVersion uint64, isProxy bool) error {
	if f.superseded.Err() != nil {
		return rpctypes.ErrGRPCNoLeader
	} else if getGeneration(mapVersion) <= f.confirmed.Load() {
		return nil
	}
	conditions := []clientv3.Cmp{hasKey(mapVersionKey)}
	if !isProxy {
		// A backup may be of any generation, until the storage servers have uploaded their maps.
		conditions = append(conditions, hasRevision(restoreKey, 0))
	}
	response, err := local.commit(ctx, conditions, clientv3.OpGet(mapVersionKey))
	if err != nil || !response.Succeeded {
		return err
	}
	identity, err := decodeJSON[mapIdentity]([]byte(mapVersionKey), response.Responses[0].GetResponseRange().Kvs[0].Value)
	if err != nil || identity.ClusterID != clusterID {
		return err
	}
	if generation := getGeneration(identity.Version); generation >= getGeneration(mapVersion) {
		f.confirmed.Store(generation)
		return nil
	}
	isHolder := !isProxy
	if isHolder && processName != "" {
		m, err := local.readMap(ctx)
		if err != nil {
			return err
		}
		node := m.FindNode(processName)
		isHolder = node != nil && m.CountSlots()[node.ID] > 0
	}
	if !isHolder {
		f.logLimiter.Do(func() {
			slog.Warn("refusing a process whose directory is from another restore of this cluster: empty it, unless this member has missed that restore", "name", processName, "map_version", mapVersion)
		})
		return rpctypes.ErrGRPCNoLeader
	}
	f.supersede(errors.Join(f.newSupersededError(), fsutil.WriteFile(f.path, nil, 0o600)))
	return rpctypes.ErrGRPCNoLeader
}
