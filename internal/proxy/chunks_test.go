package proxy

import (
	"bytes"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/coordinator"
	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy/transfer"
	"ecstore/internal/rpc"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/virtualtime"
)

const layerKey = "b/layer"

func newCachingProxy(cluster *storagetest.Cluster, cacheBytes int64) *Proxy {
	return New(Config{Cluster: cluster.NewCoordinator(protocol.DefaultTiming), CacheBytes: cacheBytes, Now: time.Now, Logger: slog.Default()})
}

// checkRange reports whether the read of layerKey needed no stream.
func checkRange(t *testing.T, p *Proxy, content []byte, offset, length int) (isCached bool) {
	result, err := p.Get(object.GetRequest{Key: layerKey, SelectRange: func(object.Info) (int64, int64) { return int64(offset), int64(length) }})
	if !assert.NoError(t, err) {
		return false
	}
	defer result.Close()
	for _, skipped := range []int{0, length / 3} {
		var actual bytes.Buffer
		assert.NoError(t, result.Body.WriteRange(&actual, int64(offset+skipped), int64(length-2*skipped)))
		assert.True(t, bytes.Equal(content[offset+skipped:offset+length-skipped], actual.Bytes()), "offset=%d length=%d", offset, length)
	}
	_, isCached = result.Body.(*transfer.CachedRange)
	return isCached
}

func TestCachedRangesFollowOverwritesThroughAnotherProxy(t *testing.T) {
	virtualtime.Test(t, testCachedRangesFollowOverwritesThroughAnotherProxy)
}

func testCachedRangesFollowOverwritesThroughAnotherProxy(t *testing.T) {
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	writer, reader, evictingReader := newCachingProxy(cluster, 0), newCachingProxy(cluster, 64<<20), newCachingProxy(cluster, 1<<20)
	source := rand.NewChaCha8([32]byte{})
	random, content := rand.New(source), make([]byte, 2*erasure.MaxStripeLength+12345)
	for range 3 {
		source.Read(content)
		require.NoError(t, putBody(writer, layerKey, bytes.NewReader(content), len(content)))
		for index := range 20 {
			offset := random.IntN(len(content))
			length := min(1+random.IntN(1<<random.IntN(21)), len(content)-offset)
			if index == 19 {
				offset, length = 0, len(content)
			}
			require.False(t, checkRange(t, reader, content, offset, length) && index == 0)
			require.True(t, checkRange(t, reader, content, offset, length))
			checkRange(t, evictingReader, content, offset, length)
		}
	}
}

// countingChunkStore counts the chunks that were fetched.
type countingChunkStore struct {
	*cache
	insertCount atomic.Int64
}

func (s *countingChunkStore) InsertChunk(stripe transfer.StripeID, index protocol.Slot, chunk []byte) {
	s.insertCount.Add(1)
	s.cache.InsertChunk(stripe, index, chunk)
}

func TestConcurrentDownloadsShareTheirFetches(t *testing.T) {
	virtualtime.Test(t, testConcurrentDownloadsShareTheirFetches)
}

func testConcurrentDownloadsShareTheirFetches(t *testing.T) {
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	p, content := newCachingProxy(cluster, 64<<20), generateBody(2*erasure.MaxStripeLength)
	store := &countingChunkStore{cache: p.cache}
	p.stripes = transfer.NewStripeCache(store)
	require.NoError(t, putBody(p, layerKey, bytes.NewReader(content), len(content)))
	for _, node := range cluster.Nodes {
		node.Faults.SetSettings(fault.Settings{DiskLatencyMilliseconds: 300})
		for range 1000 { // The proxy learns that all disks are slow.
			p.cluster.GetNode(node.ID).ObserveWindowLatency(time.Second)
		}
	}
	var readers sync.WaitGroup
	for range 16 {
		readers.Go(func() { checkRange(t, p, content, 0, len(content)) })
	}
	readers.Wait()
	require.EqualValues(t, 2*protocol.DataFragmentCount, store.insertCount.Load())
}

func TestReadsAvoidASlowDiskUntilProbesFindItRecovered(t *testing.T) {
	virtualtime.Test(t, testReadsAvoidASlowDiskUntilProbesFindItRecovered)
}

func testReadsAvoidASlowDiskUntilProbesFindItRecovered(t *testing.T) {
	for _, size := range []int{erasure.MaxStripeLength, 2 * erasure.MaxStripeLength} {
		cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
		p, content := newCachingProxy(cluster, 0), generateBody(size)
		putWithoutCopy(t, p, layerKey, content)
		for _, latency := range []int64{1000, 0} {
			cluster.GetHolder(layerKey, 0).Faults.SetSettings(fault.Settings{DiskLatencyMilliseconds: latency})
			require.Eventually(t, func() bool {
				result, err := p.Get(object.GetRequest{Key: layerKey})
				assert.NoError(t, err)
				if result.Body != nil {
					assert.NoError(t, result.Body.WriteRange(io.Discard, 0, result.Size))
				}
				result.Close()
				// Only a slow disk is avoided although the server is not slow.
				var run coordinator.Run
				isAvoided := run.Prepare(p.cluster, layerKey, rpc.LaneInteractive, coordinator.PurposeRead).Slow.Contains(0)
				return isAvoided == (latency > 0) && !run.Nodes[0].IsSlow()
			}, time.Minute, 5*time.Millisecond, "size=%d latency=%d", size, latency)
		}
	}
}
