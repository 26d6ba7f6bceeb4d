package faults

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"ecstore/internal/base/security"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/operator"
	"ecstore/internal/placement"
	"ecstore/internal/tools/bench/workload"
	"ecstore/internal/tools/clusterfile"
)

const controlTimeout = 10 * time.Second

func loadCredentials(server *clusterfile.Process) (*security.Credentials, error) {
	secretFile, _ := server.LookupFlag("--secret-file")
	return security.LoadCredentials(secretFile)
}

// callControlPlane connects to the control plane with the flags in a storage server's argv.
func callControlPlane[T any](ctx context.Context, server *clusterfile.Process, call func(context.Context, *operator.Operator) (*T, error)) (*T, error) {
	endpoints, _ := server.LookupFlag("--control")
	credentials, err := loadCredentials(server)
	if err != nil {
		return nil, err
	}
	operator, err := operator.New(control.Access{Endpoints: strings.Split(endpoints, ","), TLS: credentials.NewClientTLSConfig()})
	if err != nil {
		return nil, err
	}
	defer operator.Close()
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	return call(ctx, operator)
}

// requestScrub starts a scrub on every server and returns its generation.
func requestScrub(ctx context.Context, server *clusterfile.Process) (uint64, error) {
	settings, err := callControlPlane(ctx, server, func(ctx context.Context, operator *operator.Operator) (*control.Settings, error) {
		return operator.UpdateSettings(ctx, func(settings *control.Settings) { settings.ScrubGeneration++ })
	})
	if err != nil {
		return 0, fmt.Errorf("request scrub: %w", err)
	}
	return settings.ScrubGeneration, nil
}

func readMap(ctx context.Context, server *clusterfile.Process) (*placement.Map, error) {
	clusterMap, err := callControlPlane(ctx, server, func(ctx context.Context, operator *operator.Operator) (*placement.Map, error) {
		return operator.ReadMap(ctx)
	})
	if err != nil {
		return nil, fmt.Errorf("read cluster map: %w", err)
	}
	return clusterMap, nil
}

// resolveStoreKeys returns a function that formats the store key of a key of dataset.
func resolveStoreKeys(ctx context.Context, server *clusterfile.Process, dataset *workload.Dataset) (func(key uint32) string, error) {
	bucket, err := callControlPlane(ctx, server, func(ctx context.Context, operator *operator.Operator) (*catalog.Bucket, error) {
		return operator.ReadBucket(ctx, dataset.Bucket)
	})
	return func(key uint32) string { return bucket.FormatKey(string(dataset.AppendKeyName(nil, key))) }, err
}

// readPlacement returns a function that lists the processes of a key in the current cluster map.
func readPlacement(ctx context.Context, processes []*target, dataset *workload.Dataset) (func(key uint32) []string, error) {
	server, processIDs := processes[0].getProcess(), map[string]string{}
	for _, process := range processes {
		for _, disk := range process.ListServers() {
			processIDs[disk.Name] = process.ID
		}
	}
	formatStoreKey, err := resolveStoreKeys(ctx, server, dataset)
	if err != nil {
		return nil, err
	}
	clusterMap, err := readMap(ctx, server)
	if err != nil {
		return nil, err
	}
	return func(key uint32) (names []string) {
		for _, id := range clusterMap.Partitions[clusterMap.GetPartition(formatStoreKey(key))].Nodes {
			name := clusterMap.GetNode(id).Name
			names = append(names, cmp.Or(processIDs[name], name))
		}
		return names
	}, nil
}
