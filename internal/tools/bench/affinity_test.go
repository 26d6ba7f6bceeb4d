package bench

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/tools/bench/workload"
	"ecstore/internal/tools/clusterfile"
)

func TestAffinityGivesEachEndpointTheKeysOfOneGroup(t *testing.T) {
	const groupCount = 4
	clusterMap, bucket := &placement.Map{Partitions: make([]protocol.Assignment, groupCount)}, &catalog.Bucket{Name: "bench", ID: "ID"}
	for index := range groupCount * protocol.SlotCount {
		partition, id := index/protocol.SlotCount, protocol.NodeID(index+1)
		clusterMap.Nodes = append(clusterMap.Nodes, placement.Node{ID: id, Group: uint32(3 * partition)})
		clusterMap.Partitions[partition].Nodes[index%protocol.SlotCount] = id
	}
	for _, shape := range [][2]int{{1, 8}, {8, 1}, {2, 2}} {
		generatorCount, endpointCount := shape[0], shape[1]
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			for generatorIndex := range generatorCount {
				tiles, err := workload.Lookup("tiles")
				require.NoError(t, err)
				r := &runner{config: Config{Workload: tiles, Cluster: &clusterfile.Cluster{Endpoints: make([]string, endpointCount)}}}
				r.config.Group.Count, r.config.Group.Index = generatorCount, generatorIndex
				r.sampler, r.affinity = workload.NewSampler(&tiles), newAffinity(clusterMap, bucket, &r.config)
				usedEndpoints := map[int]bool{}
				for sequence := range uint64(500) {
					key := r.drawRequest(sequence).Key
					endpoint := generatorIndex*endpointCount + int(r.affinity.chooseEndpoint(key, sequence))
					require.EqualValues(t, endpoint%groupCount, clusterMap.GetPartition(bucket.FormatKey(string(tiles.AppendKeyName(nil, key)))))
					usedEndpoints[endpoint] = true
				}
				require.Len(t, usedEndpoints, endpointCount)
			}
		})
	}
}
