package member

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

	"ecstore/internal/base/format"
	"ecstore/internal/base/fsutil"
	"ecstore/internal/control"
	"ecstore/internal/control/health"
	"ecstore/internal/control/operator"
	"ecstore/internal/placement"
)

// supersededFileName is in etcd's directory, so that it lasts as long as the state that it describes.
const supersededFileName = "SUPERSEDED"

// generationFence stops a member for good once a process shows it a map of a later generation. Only a control plane that a
// majority of the servers follows can begin a generation, so the member has missed a restore, and would act beside the restored one.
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

// checkServers calls checkGeneration with the map of each of nodes that has reported a later generation than m.
func (f *generationFence) checkServers(ctx context.Context, local control.Database, servers *operator.Prober, m *placement.Map, nodes []health.Node) (lastError error) {
	for index := range nodes {
		node := &nodes[index]
		if placement.GetGeneration(node.MapVersion) <= m.GetGeneration() {
			continue
		}
		fetched, err := control.FetchMap(ctx, servers.GetClient(m.ClusterID), &node.Node, nil)
		if fetched != nil {
			err = f.checkGeneration(ctx, local, fetched)
		}
		if err != nil {
			lastError = fmt.Errorf("server %q has map_version=%d, and the control plane has %d: %w", node.Name, node.MapVersion, m.Version, err)
		}
	}
	return lastError
}

// checkGeneration decides whether the member serves a process that has processMap. Its refusal makes the process ask the next member.
func (f *generationFence) checkGeneration(ctx context.Context, local control.Database, processMap *placement.Map) error {
	if f.superseded.Err() != nil {
		return rpctypes.ErrGRPCNoLeader
	} else if processMap.GetGeneration() <= f.confirmed.Load() {
		return nil
	}
	identity, err := local.ReadIdentity(ctx)
	if errors.Is(err, control.ErrNotInitialized) {
		return nil
	} else if err != nil || identity.ClusterID != processMap.ClusterID {
		return err
	}
	if generation := placement.GetGeneration(identity.Version); generation >= processMap.GetGeneration() {
		f.confirmed.Store(generation)
		return nil
	}
	response, err := local.Commit(ctx, nil, clientv3.OpGet(control.MapKey), clientv3.OpGet(control.RestoreKey))
	if err != nil {
		return err
	}
	stored, err := placement.Decode(response.Responses[0].GetResponseRange().Kvs[0].Value)
	switch {
	case err != nil || stored.GetGeneration() >= processMap.GetGeneration():
		return err
	case processMap.IsExcludedBy(stored):
		return nil // The process will discard its map.
	case processMap.ClusterVersion < format.Version4:
		// This format proves no restore, because a rehearsal may have begun the generation.
		f.logLimiter.Do(func() {
			slog.Warn("refusing a process with a map from another restore of this cluster: empty its directory if that was a rehearsal, and otherwise remove this member's state",
				"map_version", processMap.Version)
		})
		return rpctypes.ErrGRPCNoLeader
	case response.Responses[1].GetResponseRange().Count > 0:
		return nil // The restore has not reached the servers that have this generation. The process will upload its map.
	}
	f.supersede(errors.Join(f.newSupersededError(), fsutil.WriteFile(f.path, nil, 0o600)))
	return rpctypes.ErrGRPCNoLeader
}
