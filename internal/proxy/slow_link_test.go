package proxy

import (
	"bytes"
	"io"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/virtualtime"
)

const (
	// pieceLength is the part of a body that one piece of each fragment holds on a slow link.
	pieceLength = 4 * erasure.MaxStripeLength
	// blockLength is the part of a body that an upload reads before it sends any piece of it.
	blockLength = erasure.MaxBlockLength
)

func limitLinks(cluster *storagetest.Cluster, megabits int) {
	for _, node := range cluster.Nodes {
		node.Faults.SetSettings(fault.Settings{LinkMegabitsPerSecond: megabits})
	}
}

func TestUploadsThatTogetherOutlastTheDeadlineSucceed(t *testing.T) {
	virtualtime.Test(t, testUploadsThatTogetherOutlastTheDeadlineSucceed)
}

func testUploadsThatTogetherOutlastTheDeadlineSucceed(t *testing.T) {
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	p, body := newCachingProxy(cluster, 0), generateBody(2*pieceLength+1000)
	limitLinks(cluster, 4)
	var uploads sync.WaitGroup
	// The links need 8 s. The uploads have one, two or three pieces.
	for index := range 12 {
		size := index%3*pieceLength + 1000
		if index%3 == 0 {
			size = pieceLength
		}
		uploads.Go(func() { assert.NoError(t, putBody(p, "b/"+strconv.Itoa(index), bytes.NewReader(body[:size]), size)) })
	}
	uploads.Wait()
	limitLinks(cluster, 0)
	checkContent(t, p, "b/2", body, func(int) {})
}

func TestUploadDoesNotWaitBehindTheRepliesOfDownloads(t *testing.T) {
	virtualtime.Test(t, testUploadDoesNotWaitBehindTheRepliesOfDownloads)
}

func testUploadDoesNotWaitBehindTheRepliesOfDownloads(t *testing.T) {
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	p, layer := newCachingProxy(cluster, 0), generateBody(6*erasure.MaxStripeLength)
	require.NoError(t, putBody(p, "b/layer", bytes.NewReader(layer), len(layer)))
	// The links need 12 s for the downloads.
	limitLinks(cluster, 2)
	var downloads sync.WaitGroup
	started := make(chan struct{})
	reportStart := sync.OnceFunc(func() { close(started) })
	for range 8 {
		downloads.Go(func() {
			defer reportStart()
			checkContent(t, p, "b/layer", layer, func(int) { reportStart() })
		})
	}
	<-started
	assert.NoError(t, putBody(p, "b/tile", bytes.NewReader(layer), 2*maxInteractiveUpload))
	limitLinks(cluster, 0)
	downloads.Wait()
}

func TestSlowClientKeepsItsPiecesAlive(t *testing.T) {
	virtualtime.Test(t, testSlowClientKeepsItsPiecesAlive)
}

func testSlowClientKeepsItsPiecesAlive(t *testing.T) {
	p, cluster := newSmallProxy(t, t.TempDir())
	p.streamBudget.PieceKeepAlive = 20 * time.Millisecond
	body := generateBody(2*blockLength + 1000)
	countRequests := func() (count uint64) {
		for _, node := range cluster.Nodes {
			count += node.GetClientRequestCount()
		}
		return count
	}
	waitForKeepAlives := ioFunc(func([]byte) (int, error) {
		expected := countRequests() + 8*protocol.SlotCount
		require.Eventually(t, func() bool { return countRequests() >= expected }, time.Minute, time.Millisecond)
		return 0, io.EOF
	})
	reader := io.MultiReader(bytes.NewReader(body[:blockLength+5]), waitForKeepAlives, bytes.NewReader(body[blockLength+5:len(body)-5]), waitForKeepAlives, bytes.NewReader(body[len(body)-5:]))
	require.NoError(t, putBody(p, "b/layer", reader, len(body)))
	checkContent(t, p, "b/layer", body, func(int) {})
}

func TestSmallUploadsWaitOnASaturatedLink(t *testing.T) {
	virtualtime.Test(t, testSmallUploadsWaitOnASaturatedLink)
}

func testSmallUploadsWaitOnASaturatedLink(t *testing.T) {
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	p, body := newCachingProxy(cluster, 0), generateBody(maxSaturatedUpload)
	p.lanes.saturationEnd.Store(new(time.Now().Add(time.Hour)))
	limitLinks(cluster, 1)
	var uploads sync.WaitGroup
	// Each of the three requests of a write has the key, so the links need 9 s.
	for index := range 300 {
		key := "b/" + strings.Repeat("k", 1000) + strconv.Itoa(index)
		uploads.Go(func() { assert.NoError(t, putBody(p, key, bytes.NewReader(body), len(body))) })
	}
	uploads.Wait()
}

func TestFirstPieceOutlastsItsDeadlineWhileServersAcknowledge(t *testing.T) {
	virtualtime.Test(t, testFirstPieceOutlastsItsDeadlineWhileServersAcknowledge)
}

func testFirstPieceOutlastsItsDeadlineWhileServersAcknowledge(t *testing.T) {
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	p, body := newCachingProxy(cluster, 0), generateBody(blockLength+1000)
	for _, node := range cluster.Nodes[:protocol.MaxUnavailableSlots] {
		node.Faults.SetSettings(fault.Settings{BlockInbound: []string{fault.AllPeers}})
	}
	setReplyDelay := func(milliseconds int64) {
		for _, node := range cluster.Nodes[protocol.MaxUnavailableSlots:] {
			node.Faults.SetSettings(fault.Settings{ReplyDelayMilliseconds: milliseconds})
		}
	}
	// The handoffs follow the tenth acknowledgement, so the first piece needs 6 s.
	setReplyDelay(3000)
	endDelay := ioFunc(func([]byte) (int, error) {
		setReplyDelay(0)
		return 0, io.EOF
	})
	require.NoError(t, putBody(p, "b/layer", io.MultiReader(bytes.NewReader(body[:blockLength]), endDelay, bytes.NewReader(body[blockLength:])), len(body)))
	checkContent(t, p, "b/layer", body, func(int) {})
}

func TestUploadOfOnePieceOutlastsASuddenLossOfBandwidth(t *testing.T) {
	virtualtime.Test(t, testUploadOfOnePieceOutlastsASuddenLossOfBandwidth)
}

func testUploadOfOnePieceOutlastsASuddenLossOfBandwidth(t *testing.T) {
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	p, body := newCachingProxy(cluster, 0), generateBody(pieceLength/2)
	putConcurrently := func() {
		var uploads sync.WaitGroup
		for index := range 16 {
			uploads.Go(func() { assert.NoError(t, putBody(p, "b/"+strconv.Itoa(index), bytes.NewReader(body), len(body))) })
		}
		uploads.Wait()
	}
	// The windows grow until they admit all uploads at once, for which the slow links need 8 s.
	for range 4 {
		putConcurrently()
	}
	limitLinks(cluster, 2)
	body = body[1:]
	putConcurrently()
	limitLinks(cluster, 0)
	require.False(t, t.Failed())
	for index := range 16 {
		checkContent(t, p, "b/"+strconv.Itoa(index), body, func(int) {})
	}
}

func TestRepeatedPieceIsReadableAtEverySize(t *testing.T) {
	virtualtime.Test(t, testRepeatedPieceIsReadableAtEverySize)
}

func testRepeatedPieceIsReadableAtEverySize(t *testing.T) {
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	p, body := newCachingProxy(cluster, 0), generateBody(pieceLength)
	p.lanes.saturationEnd.Store(new(time.Now().Add(time.Hour)))
	for range 4 {
		require.NoError(t, putBody(p, "b/first", bytes.NewReader(body), len(body)))
	}
	for _, node := range cluster.Nodes {
		node.Faults.SetSettings(fault.Settings{ReplyDelayMilliseconds: 3500})
	}
	time.AfterFunc(2*time.Second, func() { limitLinks(cluster, 0) })
	var uploads sync.WaitGroup
	for _, size := range []int{0, 1000, maxInteractiveUpload + 1, erasure.MaxStripeLength, erasure.MaxStripeLength + 1} {
		uploads.Go(func() {
			key := "b/" + strconv.Itoa(size)
			assert.NoError(t, putBody(p, key, bytes.NewReader(body[:size]), size))
			if size > erasure.MaxStripeLength {
				checkContent(t, p, key, body[:size], func(int) {})
			} else if result, err := p.Get(object.GetRequest{Key: key}); assert.NoError(t, err) {
				assert.True(t, bytes.Equal(body[:size], result.Bytes.GetBytes()), "size=%d", size)
				result.Close()
			}
		})
	}
	uploads.Wait()
}

func TestChangeDoesNotWaitBehindTheRepliesOfTileReads(t *testing.T) {
	virtualtime.Test(t, testChangeDoesNotWaitBehindTheRepliesOfTileReads)
}

func testChangeDoesNotWaitBehindTheRepliesOfTileReads(t *testing.T) {
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	p, tile := newCachingProxy(cluster, 0), generateBody(erasure.MaxStripeLength)
	const readerCount = 20
	for index := range readerCount {
		require.NoError(t, putBody(p, "b/"+strconv.Itoa(index), bytes.NewReader(tile), len(tile)))
	}
	// The links need 2.6 s for one read of every reader.
	limitLinks(cluster, 4)
	var readers sync.WaitGroup
	var isStopped atomic.Bool
	for index := range readerCount {
		readers.Go(func() {
			for !isStopped.Load() {
				result, _ := p.Get(object.GetRequest{Key: "b/" + strconv.Itoa(index)})
				result.Close()
			}
		})
	}
	time.Sleep(time.Second)
	assert.NoError(t, putBody(p, "b/tile", bytes.NewReader(tile), 1000))
	assert.NoError(t, p.UpdateTags("b/tile", "a=b", nil))
	assert.NoError(t, p.Delete("b/tile", nil))
	isStopped.Store(true)
	limitLinks(cluster, 0)
	readers.Wait()
}
