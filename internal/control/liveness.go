package control

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/base/admin"
	"ecstore/internal/placement"
)

const (
	probeTimeout     = 3 * time.Second
	probeConcurrency = 128
)

// runConcurrently calls task for each index below count, probeConcurrency at a time.
func runConcurrently(count int, task func(index int)) {
	var group errgroup.Group
	group.SetLimit(probeConcurrency)
	for index := range count {
		group.Go(func() error {
			task(index)
			return nil
		})
	}
	group.Wait()
}

// probeNodes returns the map version of each node, indexed by protocol.NodeID, or 0 if it is down.
func probeNodes(ctx context.Context, m *placement.Map) []uint64 {
	versions, slotCounts := make([]uint64, len(m.Nodes)+1), m.CountSlots()
	runConcurrently(len(m.Nodes), func(index int) {
		node := &m.Nodes[index]
		if node.State == placement.StateRemoved && slotCounts[node.ID] == 0 {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		if version, err := admin.GetMapVersion(ctx, node.AdminAddress, node.Name); err == nil {
			versions[node.ID] = version
		}
	})
	return versions
}
