package proxy

import (
	"bytes"
	"io"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/erasure"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/storagetest"
)

// pieceLength is the part of a body that one piece of each fragment holds.
const pieceLength = 4 * erasure.MaxStripeLength

func limitLinks(cluster *storagetest.Cluster, megabits int) {
	for _, node := range cluster.Nodes {
		node.Faults.SetSettings(fault.Settings{LinkMegabitsPerSecond: megabits})
	}
}

func TestUploadsThatTogetherOutlastTheDeadlineSucceed(t *testing.T) {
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
	p, cluster := newSmallProxy(t, t.TempDir())
	p.streamBudget.PieceKeepAlive = 20 * time.Millisecond
	body := generateBody(3 * pieceLength)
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
	reader := io.MultiReader(bytes.NewReader(body[:pieceLength+5]), waitForKeepAlives, bytes.NewReader(body[pieceLength+5:len(body)-5]), waitForKeepAlives, bytes.NewReader(body[len(body)-5:]))
	require.NoError(t, putBody(p, "b/layer", reader, len(body)))
	checkContent(t, p, "b/layer", body, func(int) {})
}

func TestSmallUploadsWaitOnASaturatedLink(t *testing.T) {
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
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	p, body := newCachingProxy(cluster, 0), generateBody(pieceLength+1000)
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
	require.NoError(t, putBody(p, "b/layer", io.MultiReader(bytes.NewReader(body[:pieceLength]), endDelay, bytes.NewReader(body[pieceLength:])), len(body)))
	checkContent(t, p, "b/layer", body, func(int) {})
}
