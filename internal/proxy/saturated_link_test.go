package proxy

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/virtualtime"
)

// fillBulkConnections queues 16 s of bytes on the connection that carries the pieces to each server.
func fillBulkConnections(t *testing.T, p *Proxy, cluster *storagetest.Cluster) {
	limitLinks(cluster, 1)
	for index := range cluster.Nodes {
		assert.NoError(t, p.cluster.GetNode(protocol.NodeID(index+1)).Peer.Notify(rpc.LaneBulk, rpc.Bytes(make([]byte, 2<<20))))
	}
}

func delayAllReplies(cluster *storagetest.Cluster, milliseconds int64) {
	for _, node := range cluster.Nodes {
		node.Faults.SetSettings(fault.Settings{ReplyDelayMilliseconds: milliseconds})
	}
}

// putBeforeFullConnections uploads two pieces, and calls fillBulkConnections before the last land.
func putBeforeFullConnections(t *testing.T, p *Proxy, cluster *storagetest.Cluster) (body []byte, err error) {
	body = generateBody(pieceLength + 1000)
	_, err = p.Put(object.PutRequest{Key: "b/layer", Body: bytes.NewReader(body), Size: int64(len(body)), Finish: func(uint64) (string, error) {
		fillBulkConnections(t, p, cluster)
		return "", nil
	}})
	return body, err
}

func TestListingDoesNotWaitBehindPieces(t *testing.T) {
	virtualtime.Test(t, testListingDoesNotWaitBehindPieces)
}

func testListingDoesNotWaitBehindPieces(t *testing.T) {
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	p := newCachingProxy(cluster, 0)
	defer limitLinks(cluster, 0)
	fillBulkConnections(t, p, cluster)
	_, err := p.List(object.ListRequest{Prefix: "b/", Limit: 1})
	require.NoError(t, err)
}

func TestQueuedLastPieceIsShedWithoutEffect(t *testing.T) {
	virtualtime.Test(t, testQueuedLastPieceIsShedWithoutEffect)
}

func testQueuedLastPieceIsShedWithoutEffect(t *testing.T) {
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	p := newCachingProxy(cluster, 0)
	defer limitLinks(cluster, 0)
	_, err := putBeforeFullConnections(t, p, cluster)
	require.ErrorIs(t, err, object.ErrOverloaded)
	_, err = p.Get(object.GetRequest{Key: "b/layer", MetadataOnly: true})
	require.ErrorIs(t, err, object.ErrNotFound)
}

func TestEmptyLastPiecePassesOtherPieces(t *testing.T) {
	virtualtime.Test(t, testEmptyLastPiecePassesOtherPieces)
}

func testEmptyLastPiecePassesOtherPieces(t *testing.T) {
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	p := newCachingProxy(cluster, 0)
	delayAllReplies(cluster, 1100)
	body, err := putBeforeFullConnections(t, p, cluster)
	limitLinks(cluster, 0)
	require.NoError(t, err)
	checkContent(t, p, "b/layer", body, func(int) {})
}

func TestConditionalPutRepeatsALatePiece(t *testing.T) {
	virtualtime.Test(t, testConditionalPutRepeatsALatePiece)
}

func testConditionalPutRepeatsALatePiece(t *testing.T) {
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	p, body := newCachingProxy(cluster, 0), generateBody(erasure.MaxStripeLength+1)
	require.NoError(t, putBody(p, "b/layer", bytes.NewReader(body), maxInteractiveUpload+1))
	var checkCount atomic.Int32
	// The check of the condition directly precedes the lands and the prepare.
	delayFirstAttempt := func(object.Info) bool {
		if checkCount.Add(1) == 1 {
			delayAllReplies(cluster, 5100)
			time.AfterFunc(1500*time.Millisecond, func() { delayAllReplies(cluster, 0) })
		}
		return true
	}
	_, err := p.Put(object.PutRequest{
		Key: "b/layer", Body: bytes.NewReader(body), Size: int64(len(body)), Condition: &object.Condition{Matches: delayFirstAttempt},
		Finish: func(uint64) (string, error) { return "", nil },
	})
	require.NoError(t, err)
	checkContent(t, p, "b/layer", body, func(int) {})
}

func TestWritesThatSharedALateLandingTakeAnotherRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(sharer)
		var writes sync.WaitGroup
		// The second and the third share a round, which the third runs.
		for _, expected := range []error{nil, nil, errLateLanding} {
			writes.Go(func() {
				assert.Equal(t, expected, s.shareChange("key", nil, func(object.Client) error {
					time.Sleep(time.Millisecond)
					return expected
				}))
			})
			synctest.Wait()
		}
		writes.Wait()
	})
}

func TestTileReadsOnASaturatedLinkSucceedOrAreShed(t *testing.T) {
	virtualtime.Test(t, testTileReadsOnASaturatedLinkSucceedOrAreShed)
}

func testTileReadsOnASaturatedLinkSucceedOrAreShed(t *testing.T) {
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	p, tile := newCachingProxy(cluster, 0), generateBody(erasure.MaxStripeLength)
	require.NoError(t, putBody(p, "b/tile", bytes.NewReader(tile), len(tile)))
	limitLinks(cluster, 2)
	defer limitLinks(cluster, 0)
	var readers sync.WaitGroup
	// The links need over 10 s.
	for range 60 {
		readers.Go(func() {
			result, err := p.Get(object.GetRequest{Key: "b/tile", BypassesCache: true})
			result.Close()
			assert.True(t, err == nil || errors.Is(err, object.ErrOverloaded), "error=%v", err)
		})
	}
	readers.Wait()
}

// The link carries one reply per transferTime, also that of a read which has timed out.
func TestFetchLimitFollowsTheLink(t *testing.T) {
	const deadline, clientCount = 5 * time.Second, 40
	for _, link := range []struct {
		transferTime, lag time.Duration
		minRate           int64
	}{{200 * time.Millisecond, 0, 4}, {time.Millisecond, 1800 * time.Millisecond, 20}} {
		synctest.Test(t, func(t *testing.T) {
			limiter, start := newFetchLimiter(deadline), time.Now()
			var clients sync.WaitGroup
			var mutex sync.Mutex
			var busyEnd time.Time
			var answerCount atomic.Int64
			for range clientCount {
				clients.Go(func() {
					for time.Since(start) < 200*time.Second {
						releasePermit, err := limiter.acquirePermit("b/tile")
						if !assert.NoError(t, err) {
							return
						}
						mutex.Lock()
						delay := max(time.Until(busyEnd), 0) + link.transferTime
						busyEnd = time.Now().Add(delay)
						mutex.Unlock()
						assert.Less(t, delay+link.lag, deadline)
						time.Sleep(delay + link.lag)
						releasePermit()
						answerCount.Add(1)
					}
				})
			}
			clients.Wait()
			assert.GreaterOrEqual(t, answerCount.Load()/200, link.minRate)
			time.Sleep(time.Second)
		})
	}
}

func TestFetchLimitFallsAfterASlowRead(t *testing.T) {
	limiter := newFetchLimiter(5 * time.Second)
	limiter.adjustLimit(initialFetchLimit, 4*time.Second) // The target is 2 s.
	require.EqualValues(t, initialFetchLimit/2, limiter.running.GetCapacity())
}
