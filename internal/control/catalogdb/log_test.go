package catalogdb

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control"
)

func TestLargeBucketsAreSplitIntoSeveralRequests(t *testing.T) {
	operations := make([]clientv3.Op, CatalogBatchSize+4)
	for index := range 3 {
		operations[index] = clientv3.OpPut("key", strings.Repeat("x", control.MaxValueSize/4))
	}
	var lengths []int
	for _, batch := range SplitOperations(operations) {
		lengths = append(lengths, len(batch))
	}
	require.Equal(t, []int{2, CatalogBatchSize, 2}, lengths)
}
