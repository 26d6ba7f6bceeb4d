package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"ecstore/internal/control/catalog"
	"ecstore/internal/placement"
	"ecstore/internal/tools/bench/workload"
)

// PlacementSource is the part of the control plane that tells the placement group of a key.
type PlacementSource interface {
	ReadMap(context.Context) (*placement.Map, error)
	ReadBucket(ctx context.Context, name string) (*catalog.Bucket, error)
}

// affinity stands for a load balancer that divides the proxies into pools, one for each placement group.
// The endpoints of all generators join the pools in turn. A nil affinity prefers no endpoint.
type affinity struct {
	keyPools []uint16
	// poolEndpoints holds the indexes of this generator's endpoints in each pool.
	poolEndpoints [][]uint64
}

// loadAffinity requires that the bucket exists, because its ID is part of the placement.
func (r *runner) loadAffinity(ctx context.Context) error {
	source, dataset := r.config.GroupAffinity, &r.config.Workload.Dataset
	if source == nil {
		return nil
	}
	clusterMap, mapErr := source.ReadMap(ctx)
	bucket, err := source.ReadBucket(ctx, dataset.Bucket)
	if err = errors.Join(mapErr, err); err != nil {
		return fmt.Errorf("--group-affinity: %w", err)
	}
	r.affinity = newAffinity(clusterMap, bucket, &r.config)
	for key := range uint32(dataset.KeyCount) {
		if r.affinity.servesKey(key) {
			return nil
		}
	}
	return fmt.Errorf("--group-affinity: none of key_count=%d keys belongs to this generator's endpoints", dataset.KeyCount)
}

func newAffinity(clusterMap *placement.Map, bucket *catalog.Bucket, config *Config) *affinity {
	partitionGroups, dataset := clusterMap.ListPartitionGroups(), &config.Workload.Dataset
	groups, endpointCount := slices.Compact(slices.Sorted(slices.Values(partitionGroups))), len(config.Cluster.Endpoints)
	poolCount := min(len(groups), endpointCount*max(config.Group.Count, 1))
	a := &affinity{make([]uint16, dataset.CountKeys()), make([][]uint64, poolCount)}
	for index := range endpointCount {
		pool := (config.Group.Index*endpointCount + index) % poolCount
		a.poolEndpoints[pool] = append(a.poolEndpoints[pool], uint64(index))
	}
	var name []byte
	for key := range a.keyPools {
		name = dataset.AppendKeyName(name[:0], uint32(key))
		group := partitionGroups[clusterMap.GetPartition(bucket.FormatKey(string(name)))]
		a.keyPools[key] = uint16(slices.Index(groups, group) % poolCount)
	}
	return a
}

func (a *affinity) servesKey(key uint32) bool {
	return a == nil || len(a.poolEndpoints[a.keyPools[key]]) > 0
}

// chooseEndpoint returns the preferredEndpoint of client.Session.Execute.
func (a *affinity) chooseEndpoint(key uint32, sequence uint64) uint64 {
	if a == nil || !a.servesKey(key) {
		return sequence
	}
	endpoints := a.poolEndpoints[a.keyPools[key]]
	return endpoints[sequence%uint64(len(endpoints))]
}

// redrawStride is odd and large, so that the redraws of different requests do not coincide.
const redrawStride = 0x9e3779b97f4a7c15

// drawRequest skips the requests that the load balancer would send to the endpoints of other generators.
func (r *runner) drawRequest(sequence uint64) workload.Request {
	for ; ; sequence += redrawStride {
		if request := r.sampler.DrawRequest(sequence); r.affinity.servesKey(request.Key) {
			return request
		}
	}
}
