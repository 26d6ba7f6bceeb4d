package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"ecstore/internal/control"
	"ecstore/internal/control/client"
	"ecstore/internal/control/operator"
	"ecstore/internal/placement"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

func newInitCommand() *cobra.Command {
	var nodesFile string
	var partitionCount int
	command := newOperatorCommand("init", "Create the first cluster map and the first access key", cobra.NoArgs, func(ctx context.Context, s *operatorSession, _ []string) error {
		nodes, err := readNodesFile(nodesFile)
		if err != nil {
			return err
		}
		if m, err := s.ReadMap(ctx); err == nil {
			return s.confirmInitialized(m, nodes, partitionCount)
		} else if !errors.Is(err, control.ErrNotInitialized) {
			return err
		}
		if err := s.checkServersAreUnused(ctx, nodes); err != nil {
			return err
		}
		key := operator.GenerateAccessKey("created by ecstore init")
		m, err := s.Initialize(ctx, nodes, partitionCount, key)
		if err != nil {
			return err
		}
		s.recordAction(ctx, key.ID)
		tolerances := m.GetDomainTolerances()
		result := map[string]any{"domain_tolerances": tolerances, "cluster_id": m.ClusterID, "access_key": key.ID, "secret_key": key.Secret}
		return s.printResult(result, func(w io.Writer) {
			fmt.Fprintf(w, "Cluster:\t%s\nNodes:\t%d\nPartitions:\t%d\n", m.ClusterID, len(m.Nodes), len(m.Partitions))
			fmt.Fprintf(w, "Fullest node:\t%.0f%% of its share by weight\n", 100*m.GetMaxRelativeLoad())
			fmt.Fprintf(w, "Can lose:\t%s\n", tolerances)
			fmt.Fprintf(w, "Access key:\t%s\nSecret key:\t%s\n", key.ID, key.Secret)
		})
	})
	command.Flags().StringVar(&nodesFile, "nodes-file", "", "JSON array of nodes with name, address, admin_address, zone, rack, host and weight")
	command.Flags().IntVar(&partitionCount, "partitions", placement.DefaultPartitionCount, "number of partitions, which cannot be changed later")
	markFlagsRequired(command, "nodes-file")
	return command
}

// confirmInitialized lets init be repeated. It succeeds if m is what init would create, and prints no access key.
func (s *operatorSession) confirmInitialized(m *placement.Map, nodes []placement.Node, partitionCount int) error {
	if len(m.Partitions) != partitionCount {
		return fmt.Errorf("%w, with %d partitions instead of %d", control.ErrAlreadyInitialized, len(m.Partitions), partitionCount)
	}
	if plan, err := operator.PlanInventory(m, nodes, false); err != nil || len(plan.Steps)+len(plan.Unlisted) > 0 {
		return fmt.Errorf("%w, whose servers differ from the file: see `ecstore node apply --dry-run`", control.ErrAlreadyInitialized)
	}
	return s.printMessage(map[string]any{"cluster_id": m.ClusterID, "domain_tolerances": m.GetDomainTolerances()},
		"Cluster %s already has these servers, and is unchanged. `ecstore key create` makes another access key.", m.ClusterID)
}

// checkServersAreUnused keeps a second cluster from being created over one whose control plane was lost.
// A server opens its RPC port only once it belongs to a cluster.
func (s *operatorSession) checkServersAreUnused(ctx context.Context, nodes []placement.Node) error {
	rpcClient := rpc.NewClient(rpc.ClientConfig{Name: "init", Credentials: s.credentials})
	defer rpcClient.Close()
	probes, ctx := errgroup.WithContext(ctx)
	for _, node := range nodes {
		probes.Go(func() error {
			// No server has the ID 0.
			_, err := rpcClient.GetPeer(0, node.Address).Exchange(ctx, rpc.LaneRepair, rpc.Bytes(wire.AppendPing(nil)))
			if !errors.Is(err, rpc.ErrWrongNode) {
				return nil
			}
			return fmt.Errorf("server %q at %s belongs to an existing cluster: recover that with `ecstore control restore` from a backup or a proxy's %s, "+
				"or stop its processes and empty their directories first", node.Name, node.Address, client.CacheFileName)
		})
	}
	return probes.Wait()
}
