package client

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ecstore/internal/control"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

func TestOnlyTheWorseHalfOfTheProxiesCanBeIsolated(t *testing.T) {
	// Partition 0 has the servers 1 to 14, and partition 1 has 2 to 15.
	clusterMap := &placement.Map{Partitions: make([]protocol.Assignment, 2)}
	for index := range clusterMap.Partitions {
		for slot := range protocol.SlotCount {
			clusterMap.Partitions[index].Nodes[slot] = protocol.NodeID(1 + index + slot)
		}
	}
	// Each proxy misses the servers from 1 to its count.
	for _, testCase := range []struct {
		counts     []int
		isIsolated bool
	}{
		{[]int{5}, false}, {[]int{4, 0}, false}, {[]int{5, 0}, true}, {[]int{5, 4}, true}, {[]int{5, 5}, false}, {[]int{5, 6}, false},
		{[]int{6, 5}, true}, {[]int{9, 6, 6}, false}, {[]int{5, 5, 0}, false}, {[]int{5, 5, 0, 0}, true},
	} {
		answers := make([]*control.ReachabilityAnswer, len(testCase.counts))
		for index, count := range testCase.counts {
			answers[index] = new(control.ReachabilityAnswer)
			for id := range count {
				answers[index].Unreachable = append(answers[index].Unreachable, protocol.NodeID(count-id))
			}
		}
		assert.Equal(t, testCase.isIsolated, findIsolation(clusterMap, answers[0], answers[1:]) != nil, "counts=%v", testCase.counts)
	}
}
