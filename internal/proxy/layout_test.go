package proxy

import (
	"bytes"
	"flag"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/virtualtime"
)

var layoutSeedCount = flag.Uint64("layout-seeds", 16, "number of objects of TestRangesOfEveryLayoutHaveTheirBytes")

func setClusterVersion(cluster *storagetest.Cluster, version format.Version) {
	clusterMap := cluster.GetMap().Clone()
	clusterMap.ClusterVersion = version
	cluster.SetMap(clusterMap)
}

func readMarker(t *testing.T, p *Proxy, key string) *protocol.Marker {
	var marker protocol.Marker
	require.NoError(t, p.readObject(&object.GetRequest{Key: key, MetadataOnly: true}, new(object.Object), &marker))
	return &marker
}

func TestOnlyStreamedObjectsOfClusterVersion4HaveBlocks(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		p, cluster := newSmallProxy(t, t.TempDir())
		for _, version := range []format.Version{format.Version3, format.Version4} {
			setClusterVersion(cluster, version)
			for _, size := range []int{erasure.MaxStripeLength, erasure.MaxStripeLength + 1} {
				require.NoError(t, putBody(p, layerKey, bytes.NewReader(generateBody(size)), size))
				var expected []protocol.PartRun
				if version == format.Version4 && size > erasure.MaxStripeLength {
					expected = []protocol.PartRun{{FirstNumber: protocol.BlockLayoutFlag, Count: 1, Size: int64(size)}}
				}
				require.Equal(t, expected, readMarker(t, p, layerKey).Parts, "version=%d size=%d", version, size)
			}
		}
	})
}

func TestLongWholeCopiesNeedClusterVersion4AndQuickLinks(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := newCopyFixture(t)
		requireCopies := func(hasLongCopy bool) {
			for size, isExpected := range map[int]bool{protocol.MaxShortCopySize: true, protocol.MaxShortCopySize + 1: hasLongCopy} {
				key := "b/" + strconv.Itoa(size)
				body := f.putObject(key, size)
				f.waitForCopy(key, isExpected)
				checkContent(t, f.Proxy, key, body, func(int) {})
			}
		}
		setClusterVersion(f.servers, format.Version3)
		requireCopies(false)
		setClusterVersion(f.servers, format.Version4)
		requireCopies(true)
		f.lanes.saturationEnd.Store(new(time.Now().Add(time.Hour)))
		requireCopies(false)
	})
}

// drawStreamedSize prefers the sizes around the ends of stripes and blocks.
func drawStreamedSize(random *rand.Rand) int {
	unit, jitter := []int{erasure.MaxStripeLength, blockLength / 2}[random.IntN(2)], []int{11, erasure.MaxStripeLength}[random.IntN(2)]
	return max((1+random.IntN(5))*unit+random.IntN(2*jitter+1)-jitter, erasure.MaxStripeLength+1)
}

// stopRandomServers stops up to maxCount servers, and returns them.
func stopRandomServers(cluster *storagetest.Cluster, random *rand.Rand, maxCount int) (stopped []*storagetest.Node) {
	for _, index := range random.Perm(len(cluster.Nodes))[:random.IntN(maxCount+1)] {
		cluster.Nodes[index].Stop()
		stopped = append(stopped, cluster.Nodes[index])
	}
	return stopped
}

// storeRandomLayer writes layerKey by a PUT, or by parts that are linked or copied, in either layout.
func storeRandomLayer(t *testing.T, p *Proxy, cluster *storagetest.Cluster, random *rand.Rand) (content []byte) {
	hasBlocks := random.IntN(4) > 0
	if random.IntN(2) == 0 {
		if !hasBlocks {
			setClusterVersion(cluster, format.Version3)
		}
		content = generateBody(drawStreamedSize(random))
		require.NoError(t, putBody(p, layerKey, bytes.NewReader(content), len(content)))
		setClusterVersion(cluster, format.Version4)
		return content
	}
	lastSize := []int{0, 1 + random.IntN(erasure.MaxStripeLength), drawStreamedSize(random)}[random.IntN(3)]
	request, content := putPartsWithLayout(t, p, hasBlocks, drawStreamedSize(random), drawStreamedSize(random), lastSize)
	stopped := stopRandomServers(cluster, random, 2)
	joiner, err := p.newPartJoiner(&request)
	require.NoError(t, err)
	joiner.isLinkable = random.IntN(3) > 0
	completion := change.Completion{UploadRecord: p.newUploadRecord(request.Key, nil, func() {}), Joiner: joiner, Version: generateVersionID()}
	completion.RecordKey = request.RecordKey
	require.NoError(t, completion.Run())
	for _, node := range stopped {
		node.Start(protocol.ReplicaVoter)
	}
	require.Equal(t, hasBlocks, readMarker(t, p, layerKey).Parts[2].HasBlocks())
	return content
}

func TestRangesOfEveryLayoutHaveTheirBytes(t *testing.T) {
	for seed := range *layoutSeedCount {
		virtualtime.Run(t, strconv.FormatUint(seed, 10), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			small, cluster := newSmallProxy(t, t.TempDir())
			proxies := []*Proxy{small, newCachingProxy(cluster, 0), newCachingProxy(cluster, 64<<20)}
			content := storeRandomLayer(t, proxies[random.IntN(len(proxies))], cluster, random)
			stopRandomServers(cluster, random, protocol.MaxUnavailableSlots)
			for _, p := range proxies {
				offset := random.IntN(len(content))
				// The ranges overlap, so the cache has some of their chunks.
				for range 6 {
					offset = min(max(offset+random.IntN(erasure.MaxRunLength)-erasure.MaxRunLength/2, 0), len(content)-1)
					length := min(1+random.IntN(1<<(10+random.IntN(14))), len(content)-offset)
					checkRange(t, p, content, offset, length)
					checkRange(t, p, content, offset, length)
				}
				checkContent(t, p, layerKey, content, func(int) {})
			}
		})
	}
}

func TestPiecesGrowToWholeRunsOnlyOnQuickLinks(t *testing.T) {
	for _, megabits := range []int{0, 4} {
		virtualtime.Run(t, strconv.Itoa(megabits), func(t *testing.T) {
			const blockCount = 4
			cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
			limitLinks(cluster, megabits)
			body := generateBody(blockCount * blockLength)
			p := newCachingProxy(cluster, 0)
			// The count includes up to three requests of the commit.
			countRequestsOfPut := func() int {
				initialCount := cluster.Nodes[0].GetClientRequestCount()
				require.NoError(t, putBody(p, layerKey, bytes.NewReader(body), len(body)))
				return int(cluster.Nodes[0].GetClientRequestCount() - initialCount)
			}
			firstCount := countRequestsOfPut()
			if megabits != 0 {
				require.GreaterOrEqual(t, firstCount, 3*blockCount)
				return
			}
			// How soon the pieces of the first PUT grow depends on the order of its acknowledgements.
			time.Sleep(50 * time.Millisecond)
			require.LessOrEqual(t, countRequestsOfPut(), blockCount+3)
		})
	}
}
