package control

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/fsutil"
)

// supersededFileName is in etcd's directory, so that it lasts as long as the state that it describes.
const supersededFileName = "SUPERSEDED"

// generationFence stops a member for good once a process shows it a map of a later generation: the member has
// missed a restore, and its control plane would act beside the restored one.
type generationFence struct {
	path string
	// confirmed is a generation that the control plane has reached.
	confirmed atomic.Uint64
	// superseded ends with the error of the member.
	superseded context.Context
	supersede  context.CancelCauseFunc
}

// openGenerationFence fails if the member in etcdDirectory is superseded.
func openGenerationFence(etcdDirectory string) (*generationFence, error) {
	fence := &generationFence{path: filepath.Join(etcdDirectory, supersededFileName)}
	if _, err := os.Stat(fence.path); err == nil {
		return nil, fence.newSupersededError()
	}
	fence.superseded, fence.supersede = context.WithCancelCause(context.Background())
	return fence, nil
}

func (f *generationFence) newSupersededError() error {
	return fmt.Errorf("this member has missed a restore of the control plane: remove %s, and add the member again or repeat the restore", filepath.Dir(f.path))
}

// checkGeneration takes the map of a process. Its error for a superseded member makes a client ask the next one.
func (f *generationFence) checkGeneration(ctx context.Context, local database, clusterID string, mapVersion uint64) error {
	if f.superseded.Err() != nil {
		return rpctypes.ErrGRPCNoLeader
	} else if getGeneration(mapVersion) <= f.confirmed.Load() {
		return nil
	}
	// A backup may be of any generation, until the processes have uploaded their maps.
	response, err := local.commit(ctx, []clientv3.Cmp{hasKey(mapVersionKey), hasRevision(restoreKey, 0)}, clientv3.OpGet(mapVersionKey))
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
	f.supersede(errors.Join(f.newSupersededError(), fsutil.WriteFile(f.path, nil, 0o600)))
	return rpctypes.ErrGRPCNoLeader
}
