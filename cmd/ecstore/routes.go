package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"
)

// routingTable tells a load balancer the placement group of each key.
type routingTable struct {
	// KeyPrefixes holds, by bucket name, the text that precedes an object key in the input of the hash.
	KeyPrefixes     map[string]string `json:"key_prefixes"`
	PartitionGroups []uint32          `json:"partition_groups"`
}

func newRoutesCommand() *cobra.Command {
	return newOperatorCommand("routes BUCKET...", "Print the table by which a load balancer finds the placement group of a key", cobra.MinimumNArgs(1), printRoutes)
}

func printRoutes(ctx context.Context, s *operatorSession, bucketNames []string) error {
	clusterMap, err := s.ReadMap(ctx)
	if err != nil {
		return err
	}
	table := routingTable{map[string]string{}, clusterMap.ListPartitionGroups()}
	for _, name := range bucketNames {
		bucket, err := s.ReadBucket(ctx, name)
		if err != nil {
			return fmt.Errorf("bucket %q: %w", name, err)
		}
		table.KeyPrefixes[name] = bucket.FormatKey("")
	}
	return s.printResult(table, table.writeText)
}

// writeText writes a map file of HAProxy.
func (t routingTable) writeText(w io.Writer) {
	for _, name := range slices.Sorted(maps.Keys(t.KeyPrefixes)) {
		fmt.Fprintf(w, "bucket:%s %s\n", name, t.KeyPrefixes[name])
	}
	for partition, group := range t.PartitionGroups {
		fmt.Fprintf(w, "%d group-%d\n", partition, group)
	}
}
