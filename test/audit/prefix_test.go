package audit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// listCommonPrefixes uses pages of a random size.
func (c *cluster) listCommonPrefixes() (prefixes []string, _ error) {
	pages := s3.NewListObjectsV2Paginator(c.pickClient().S3, &s3.ListObjectsV2Input{Bucket: aws.String(bucketName), Delimiter: aws.String("/"), MaxKeys: new(4 + rand.Int32N(40))})
	for pages.HasMorePages() {
		page, err := pages.NextPage(c.t.Context())
		if err != nil {
			return nil, err
		}
		for _, entry := range page.CommonPrefixes {
			prefixes = append(prefixes, *entry.Prefix)
		}
	}
	return prefixes, nil
}

// From 42 servers on, a listing proves a common prefix by one sampled key. Each worker deletes the keys of its
// prefix in order, so that the sampled key is the one that it has just deleted.
func TestCommonPrefixIsListedExactlyWhileItHasAKey(t *testing.T) {
	requireAllScenarios(t)
	const keysPerPrefix = 8
	c := startCluster(t, 44)
	var constant []string
	for index := range 20 {
		constant = append(constant, generateValue()+"/")
		for range 1 + index {
			require.True(t, c.pickClient().PutObject(constant[index]+generateValue(), minSmallSize).isSuccess())
		}
	}
	var emptyCount, nonemptyCount atomic.Int64
	checkListing := func(prefix string, keyCount int) {
		listed, err := c.listCommonPrefixes()
		if err != nil {
			return
		} else if keyCount == 0 {
			emptyCount.Add(1)
		} else {
			nonemptyCount.Add(1)
		}
		assert.IsIncreasing(t, listed)
		assert.Subset(t, listed, constant)
		assert.Equal(t, keyCount > 0, slices.Contains(listed, prefix), "prefix=%s key_count=%d", prefix, keyCount)
	}
	workers := newWorkerGroup()
	defer workers.stopWorkers()
	workers.startWorkers(6, 100*time.Millisecond, func() {
		prefix := generateValue() + "/"
		for index := range 2 * keysPerPrefix {
			key := fmt.Sprint(prefix, index%keysPerPrefix)
			if index < keysPerPrefix && !c.pickClient().PutObject(key, minSmallSize).isSuccess() || index >= keysPerPrefix && !c.pickClient().DeleteObject(key).isSuccess() {
				return
			}
			checkListing(prefix, min(index+1, 2*keysPerPrefix-index-1))
		}
	})
	for range 12 {
		c.shuffleServers()
		undo := c.injectRandomFault(c.servers[:1+c.faultRandom.IntN(maxOutageCount)])
		time.Sleep(c.pickDuration(4 * time.Second))
		undo()
		time.Sleep(c.pickDuration(2 * time.Second))
	}
	workers.stopWorkers()
	t.Logf("RESULT listings of empty prefixes=%d, of others=%d", emptyCount.Load(), nonemptyCount.Load())
	require.Positive(t, emptyCount.Load())
}
