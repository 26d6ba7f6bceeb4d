package proxy

import (
	"bytes"
	"io"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/knownissue"
	"ecstore/internal/testutil/virtualtime"
)

// uploadFault is applied to count servers from firstSlot on, once the body has been read up to offset.
type uploadFault struct {
	offset           int
	firstSlot, count protocol.Slot
	apply            func(*storagetest.Node)
}

func newFaultingReader(cluster *storagetest.Cluster, key string, body []byte, faults ...uploadFault) io.Reader {
	var readers []io.Reader
	offset := 0
	for _, f := range faults {
		readers = append(readers, bytes.NewReader(body[offset:f.offset]), ioFunc(func([]byte) (int, error) {
			for index := range f.count {
				f.apply(cluster.GetHolder(key, f.firstSlot+index))
			}
			return 0, io.EOF
		}))
		offset = f.offset
	}
	return io.MultiReader(append(readers, bytes.NewReader(body[offset:]))...)
}

func TestUploadOutlastsTheFailureOfFourServers(t *testing.T) {
	const key, lastPiece = "b/layer", 3 * blockLength
	body, stopNode := generateBody(lastPiece+100_000), (*storagetest.Node).Stop
	stallNode := func(node *storagetest.Node) {
		node.Faults.SetSettings(fault.Settings{BlockInbound: []string{fault.AllPeers}})
	}
	for name, c := range map[string]struct {
		faults    []uploadFault
		condition *object.Condition
	}{
		"one stopped":                {faults: []uploadFault{{blockLength + 5, 0, 1, stopNode}}},
		"one stalled":                {faults: []uploadFault{{blockLength + 5, 0, 1, stallNode}}},
		"one stalled at the end":     {faults: []uploadFault{{lastPiece + 5, 0, 1, stallNode}}},
		"stopped":                    {faults: []uploadFault{{blockLength + 5, 0, 4, stopNode}}},
		"stalled":                    {faults: []uploadFault{{blockLength + 5, 3, 4, stallNode}}},
		"stopped at the last piece":  {faults: []uploadFault{{lastPiece + 5, 0, 4, stopNode}}},
		"stalled at the last piece":  {faults: []uploadFault{{lastPiece + 5, 8, 4, stallNode}}},
		"conditional":                {faults: []uploadFault{{lastPiece + 5, 0, 4, stopNode}}, condition: &object.Condition{}},
		"restarted and then stopped": {faults: []uploadFault{{blockLength + 5, 0, 3, restartNode}, {lastPiece + 5, 1, 3, stopNode}}},
	} {
		virtualtime.Run(t, name, func(t *testing.T) {
			p, cluster := newSmallProxy(t, t.TempDir())
			if c.faults[0].count > 1 { // These cases have the memory for whole blocks.
				p = newCachingProxy(cluster, 0)
			}
			finishCount := 0
			var digested bytes.Buffer
			info, err := p.Put(object.PutRequest{
				Key: key, Body: newFaultingReader(cluster, key, body, c.faults...), Size: int64(len(body)), Condition: c.condition, Digest: &digested,
				Finish: func(uint64) (string, error) {
					finishCount++
					assert.True(t, bytes.Equal(body, digested.Bytes()), "digested_length=%d", digested.Len())
					return "attributes", nil
				},
			})
			require.NoError(t, err)
			requireFourToleratedLosses(t, p, cluster, key)
			require.Equal(t, 1, finishCount)
			require.Equal(t, "attributes", info.Attributes)
			checkContent(t, p, key, body, func(int) {})
			require.Eventually(t, func() bool {
				state, err := cluster.GetHolder(key, 13).GetStore().GetState(key)
				return err == nil && !slices.ContainsFunc(state.Fragments, func(f protocol.Fragment) bool { return f.Version != info.Version })
			}, time.Minute, time.Millisecond, "the fragments of the abandoned version remain")
		})
	}
}

func TestUploadThatLosesFiveServersIsRefused(t *testing.T) {
	virtualtime.Test(t, testUploadThatLosesFiveServersIsRefused)
}

func testUploadThatLosesFiveServersIsRefused(t *testing.T) {
	const key = "b/layer"
	p, cluster := newSmallProxy(t, t.TempDir())
	body := generateBody(3 * blockLength)
	reader := newFaultingReader(cluster, key, body, uploadFault{blockLength + 5, 0, 5, (*storagetest.Node).Stop})
	require.ErrorIs(t, putBody(p, key, reader, len(body)), object.ErrUnavailable)
	_, err := p.Get(object.GetRequest{Key: key})
	require.ErrorIs(t, err, object.ErrNotFound)
}

func TestKnownIssueUploadFailsAfterFiveRestartsBetweenTwoPieces(t *testing.T) {
	virtualtime.Test(t, testKnownIssueUploadFailsAfterFiveRestartsBetweenTwoPieces)
}

func testKnownIssueUploadFailsAfterFiveRestartsBetweenTwoPieces(t *testing.T) {
	const key = "b/layer"
	p, cluster := newSmallProxy(t, t.TempDir())
	body := generateBody(blockLength + pieceLength)
	// Handoffs of the first piece can make up for some restarts, so all servers restart, one at a time.
	err := putBody(p, key, newFaultingReader(cluster, key, body, uploadFault{blockLength + 5, 0, protocol.SlotCount, restartNode}), len(body))
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
}

func restartNode(node *storagetest.Node) {
	node.Stop()
	node.Start(protocol.ReplicaVoter)
}

// requireFourToleratedLosses checks the fragments that the running servers have of the current version of key.
func requireFourToleratedLosses(t *testing.T, p *Proxy, cluster *storagetest.Cluster, key string) {
	current, err := p.Get(object.GetRequest{Key: key, MetadataOnly: true})
	require.NoError(t, err)
	var placements quorum.Placements
	for slot := range protocol.AllSlots.All() {
		if node := cluster.GetHolder(key, slot); node.Server != nil {
			state, err := node.GetStore().GetState(key)
			require.NoError(t, err)
			placements[slot] = state.GetHeld(current.Version)
		}
	}
	require.True(t, placements.SurvivesFourLosses(), "placements=%v", placements)
}

func TestUploadOutlastsMovedSlots(t *testing.T) {
	virtualtime.Test(t, testUploadOutlastsMovedSlots)
}

func testUploadOutlastsMovedSlots(t *testing.T) {
	const key, moveCount = "b/layer", 3
	cluster := storagetest.StartCluster(t, protocol.SlotCount+moveCount, 1)
	p := New(Config{Cluster: cluster.NewCoordinator(protocol.DefaultTiming), Now: time.Now, Logger: slog.Default()})
	next, slot := cluster.GetMap().Clone(), 0
	for _, node := range cluster.Nodes {
		if _, isHolder := cluster.GetMap().Partitions[0].FindSlot(node.ID); !isHolder {
			next.Partitions[0].Nodes[slot] = node.ID
			next.Partitions[0].Epoch++
			slot++
		}
	}
	moveSlots := func(*storagetest.Node) {
		for _, node := range cluster.Nodes {
			node.PublishMap(next, protocol.ReplicaVoter)
		}
	}
	body := generateBody(3 * blockLength)
	require.NoError(t, putBody(p, key, newFaultingReader(cluster, key, body, uploadFault{blockLength + 5, 0, 1, moveSlots}), len(body)))
	checkContent(t, p, key, body, func(int) {})
}

func TestCopyOfPartsOutlastsTheFailureOfThreeServers(t *testing.T) {
	virtualtime.Test(t, testCopyOfPartsOutlastsTheFailureOfThreeServers)
}

func testCopyOfPartsOutlastsTheFailureOfThreeServers(t *testing.T) {
	p, cluster := newSmallProxy(t, t.TempDir())
	request, whole := putParts(t, p, 2*pieceLength, 2*pieceLength)
	cluster.GetHolder(request.Key, protocol.SlotCount-1).Stop()
	joiner, err := p.newPartJoiner(&request)
	require.NoError(t, err)
	joiner.isLinkable = false
	stopServers := sync.OnceFunc(func() {
		for slot := range protocol.Slot(3) {
			cluster.GetHolder(request.Key, slot).Stop()
		}
	})
	completion := change.Completion{UploadRecord: p.newUploadRecord(request.Key, nil, func() {}), Joiner: faultingJoiner{joiner, stopServers}, Version: generateVersionID()}
	completion.RecordKey = request.RecordKey
	require.NoError(t, completion.Run())
	requireFourToleratedLosses(t, p, cluster, request.Key)
	checkContent(t, p, request.Key, whole, func(int) {})
}

// faultingJoiner calls applyFault before the last piece of a copy.
type faultingJoiner struct {
	*partJoiner
	applyFault func()
}

func (j faultingJoiner) CopyParts(version protocol.VersionID, completeOptions func(change.WriteOptions) (change.WriteOptions, error)) error {
	return j.partJoiner.CopyParts(version, func(options change.WriteOptions) (change.WriteOptions, error) {
		j.applyFault()
		return completeOptions(options)
	})
}

func TestHandoffsEndOnceTheirHomeSlotsKeepUp(t *testing.T) {
	virtualtime.Test(t, testHandoffsEndOnceTheirHomeSlotsKeepUp)
}

func testHandoffsEndOnceTheirHomeSlotsKeepUp(t *testing.T) {
	const key, blockCount, pieceCount = "b/layer", 6, 6 * blockLength / pieceLength
	p, cluster := newSmallProxy(t, t.TempDir())
	for slot := range protocol.Slot(protocol.MaxUnavailableSlots) {
		cluster.GetHolder(key, slot).Faults.SetSettings(fault.Settings{ReplyDelayMilliseconds: 500})
	}
	// The lag ends before the hedge of the first piece, and every server then has time for each block.
	time.AfterFunc(10*time.Millisecond, func() { limitLinks(cluster, 0) })
	var faults []uploadFault
	for index := 1; index < blockCount; index++ {
		faults = append(faults, uploadFault{index * blockLength, 0, protocol.SlotCount, func(node *storagetest.Node) {
			assert.NoError(t, node.Barrier())
			time.Sleep(10 * time.Millisecond)
		}})
	}
	body := generateBody(pieceCount * pieceLength)
	require.NoError(t, putBody(p, key, newFaultingReader(cluster, key, body, faults...), len(body)))
	var requestCount uint64
	for _, node := range cluster.Nodes {
		requestCount += node.GetClientRequestCount()
	}
	require.Greater(t, requestCount, uint64(protocol.SlotCount*(pieceCount+3)), "the first piece had no handoffs")
	require.Less(t, requestCount, uint64(2*protocol.SlotCount*pieceCount), "20 handoffs for the whole body take 34 requests per piece")
	requireFourToleratedLosses(t, p, cluster, key)
	checkContent(t, p, key, body, func(int) {})
}
