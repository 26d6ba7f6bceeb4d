package main

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"ecstore/internal/base/security"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/operator"
	"ecstore/internal/erasure"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine"
)

// loadedBucket has a constant ID, because the servers are loaded independently.
var loadedBucket = catalog.Bucket{Name: bucketName, ID: "BULKLOAD"}

func newLoadCommand(objectCount *int) *cobra.Command {
	var endpoints []string
	var secretFile, name, directory string
	command := &cobra.Command{
		Use: "load", Short: "Create the directory of one storage server, after `ecstore init` and before its first start", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			clusterMap, err := createBucket(command.Context(), endpoints, secretFile)
			if err != nil {
				return err
			}
			return loadServer(clusterMap, name, directory, *objectCount)
		},
	}
	command.Flags().StringSliceVar(&endpoints, "control", nil, "HOST:PORT of each control member, comma-separated")
	command.Flags().StringVar(&secretFile, "secret-file", "", "file that holds the cluster secret")
	command.Flags().StringVar(&name, "name", "", "name of the server in the cluster map")
	command.Flags().StringVar(&directory, "dir", "", "data directory of the server")
	for _, flag := range []string{"control", "secret-file", "name", "dir"} {
		_ = command.MarkFlagRequired(flag) // The flags exist.
	}
	return command
}

// createBucket creates loadedBucket unless it exists, and returns the cluster map.
func createBucket(ctx context.Context, endpoints []string, secretFile string) (*placement.Map, error) {
	credentials, err := security.LoadCredentials(secretFile)
	if err != nil {
		return nil, err
	}
	operator, err := operator.New(control.Access{Endpoints: endpoints, TLS: credentials.NewClientTLSConfig()})
	if err != nil {
		return nil, err
	}
	defer operator.Close()
	if err := operator.InsertBucket(ctx, loadedBucket); err != nil && err != catalog.ErrBucketExists {
		return nil, err
	}
	if err := operator.WaitForReplicas(ctx); err != nil {
		return nil, err
	}
	return operator.ReadMap(ctx)
}

// loadServer gives the server one fragment of every object, so the cluster must have 14 servers.
func loadServer(clusterMap *placement.Map, name, directory string, objectCount int) error {
	node := clusterMap.FindNode(name)
	if node == nil || len(clusterMap.Nodes) != protocol.SlotCount {
		return fmt.Errorf("expected a map of %d nodes that includes name=%q; it has node_count=%d", protocol.SlotCount, name, len(clusterMap.Nodes))
	}
	var fragments erasure.Chunks
	return engine.BulkLoad(engine.Options{Directory: filepath.Join(directory, "store")}, engine.BulkSource{
		Count:  objectCount,
		GetKey: func(index int) string { return loadedBucket.FormatKey(formatObjectKey(index)) },
		GetObject: func(index int, key string) engine.BulkObject {
			partition := clusterMap.GetPartition(key)
			assignment := &clusterMap.Partitions[partition]
			state, body := generateObject(index)
			for slot, holder := range assignment.Nodes {
				// An earlier boot of each server, as long and as incompressible as a real one.
				state.Marker.Holders[slot] = protocol.Holder{Slot: protocol.Slot(slot), Boot: protocol.BootID(uint64(holder) * 0x9e3779b97f4a7c15)}
				fragments[slot] = fragments[slot][:0]
			}
			layout := erasure.NewLayout(state.Marker)
			stripe := layout.GetFirstStripe()
			stripe.Encode(&fragments, body)
			home, _ := assignment.FindSlot(node.ID)
			return engine.BulkObject{Partition: partition, State: state, Home: home, Data: fragments[home]}
		},
	})
}
