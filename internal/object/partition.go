package object

import "github.com/cespare/xxhash/v2"

// GetPartitionIndex returns the partition of a store key. The result is part of the stored format.
func GetPartitionIndex(key string, partitionCount int) int {
	return int(xxhash.Sum64String(GetPlacementKey(key)) % uint64(partitionCount))
}
