package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"ecstore/internal/control"
	"ecstore/internal/placement"
)

func newInitCommand() *cobra.Command {
	var nodesFile string
	var partitionCount int
	command := newOperatorCommand("init", "Create the first cluster map and the first access key", cobra.NoArgs, func(ctx context.Context, s *operatorSession, _ []string) error {
		nodes, err := readNodesFile(nodesFile)
		if err != nil {
			return err
		}
		key := control.GenerateAccessKey("created by ecstore init")
		m, err := s.Initialize(ctx, nodes, partitionCount, key)
		if err != nil {
			return err
		}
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
