package proxy

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/virtualtime"
)

// putParts returns the request that joins parts of the given sizes, and the bytes of the result.
func putParts(t *testing.T, p *Proxy, sizes ...int) (request object.ComposeRequest, whole []byte) {
	return putPartsWithLayout(t, p, true, sizes...)
}

func putPartsWithLayout(t *testing.T, p *Proxy, hasBlocks bool, sizes ...int) (request object.ComposeRequest, whole []byte) {
	request = object.ComposeRequest{Key: "b/layer", RecordKey: object.FormatUploadKey("b/layer", "")}
	require.NoError(t, putBody(p, request.RecordKey, bytes.NewReader(nil), 0))
	for _, size := range sizes {
		whole = append(whole, putPart(t, p, &request, hasBlocks, size)...)
	}
	return request, whole
}

// putPart adds a part to request, and returns its bytes.
func putPart(t *testing.T, p *Proxy, request *object.ComposeRequest, hasBlocks bool, size int) []byte {
	index := len(request.Sources)
	data, key := generateBody(size), object.FormatPartKey(request.Key, fmt.Sprint(index))
	info, err := p.Put(object.PutRequest{
		Key: key, Body: bytes.NewReader(data), Size: int64(size), Part: object.PartIdentity{UploadSeed: 7, Number: 2*index + 1, HasBlocks: hasBlocks},
		Finish: func(uint64) (string, error) { return "", nil },
	})
	require.NoError(t, err)
	request.Sources = append(request.Sources, object.Source{Key: key, Size: info.Size, Checksum: info.Checksum})
	return data
}

// flipStoredBit changes the first bit of content, which is a part of key, in every fragment on a running server.
func flipStoredBit(t *testing.T, cluster *storagetest.Cluster, key string, content []byte) (flippedCount int) {
	const directory = "store/segments/"
	for _, node := range cluster.Nodes {
		if node.Server == nil {
			continue
		}
		require.Eventually(t, func() bool {
			state, err := node.GetStore().GetState(key)
			return err == nil && state.State.IsLive()
		}, time.Minute, time.Millisecond, "the commit, which follows the fragments, did not arrive")
		names, err := node.FS.List(directory)
		require.NoError(t, err)
		for _, name := range names {
			file, err := node.FS.OpenReadWrite(directory+name, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			defer file.Close()
			stored, err := io.ReadAll(file)
			require.NoError(t, err)
			if offset := bytes.Index(stored, content); offset >= 0 {
				_, err = file.WriteAt([]byte{content[0] ^ 1}, int64(offset))
				require.NoError(t, err)
				flippedCount++
			}
		}
	}
	return flippedCount
}

func TestCompletionKeepsTheIntactChunksOfStoppedServers(t *testing.T) {
	virtualtime.Test(t, testCompletionKeepsTheIntactChunksOfStoppedServers)
}

func testCompletionKeepsTheIntactChunksOfStoppedServers(t *testing.T) {
	p, cluster := newSmallProxy(t, t.TempDir())
	const runLength = 2 * erasure.MaxChunkLength
	request, whole := putParts(t, p, protocol.DataFragmentCount*runLength)
	for slot := range protocol.Slot(3) {
		require.Positive(t, flipStoredBit(t, cluster, request.Sources[0].Key, whole[int(slot)*runLength:][:32]))
	}
	stopped := []*storagetest.Node{cluster.GetHolder(request.Key, 3), cluster.GetHolder(request.Key, 4)}
	for _, node := range stopped {
		node.Stop()
	}
	// A slow upload leaves handoff fragments, which would replace those of the stopped servers.
	for _, index := range []int{3, 4} {
		flipStoredBit(t, cluster, request.Sources[0].Key, whole[index*runLength:][:32])
	}
	require.ErrorIs(t, p.Compose(request), object.ErrUnavailable)
	for _, node := range stopped {
		node.Start(protocol.ReplicaVoter)
	}
	require.NoError(t, p.Compose(request))
	require.NoError(t, p.Delete(request.Sources[0].Key, nil))
	checkContent(t, p, request.Key, whole, func(int) {})
}

func TestLinkOfADamagedPartKeepsTheCopy(t *testing.T) {
	virtualtime.Test(t, testLinkOfADamagedPartKeepsTheCopy)
}

func testLinkOfADamagedPartKeepsTheCopy(t *testing.T) {
	p, cluster := newSmallProxy(t, t.TempDir())
	request, whole := putParts(t, p, 2*erasure.MaxStripeLength)
	joiner, err := p.newPartJoiner(&request)
	require.NoError(t, err)
	version, holder := generateVersionID(), cluster.GetHolder(request.Key, 0)
	require.NoError(t, joiner.CopyParts(version, func(options change.WriteOptions) (change.WriteOptions, error) {
		require.Positive(t, flipStoredBit(t, cluster, request.Sources[0].Key, whole[:32]))
		return options, nil
	}))
	require.NoError(t, joiner.LinkParts(change.WriteOptions{Version: version, NeedsAllSlots: true, LandOnly: true}))
	state, err := holder.GetStore().GetState(request.Key)
	require.NoError(t, err)
	home := slices.IndexFunc(state.Fragments, func(f protocol.Fragment) bool { return f.Index == 0 })
	require.NoError(t, holder.GetStore().VerifyFragment(request.Key, &state.Fragments[home]))
}

// Attempts to complete one upload share a version, so a read may combine linked and copied fragments.
func TestCopiedPartsHaveTheFragmentsOfLinkedOnes(t *testing.T) {
	virtualtime.Test(t, testCopiedPartsHaveTheFragmentsOfLinkedOnes)
}

func testCopiedPartsHaveTheFragmentsOfLinkedOnes(t *testing.T) {
	p, cluster := newSmallProxy(t, t.TempDir())
	request, whole := putParts(t, p, erasure.MaxStripeLength+5, 5*erasure.MaxStripeLength, 0)
	joiner, err := p.newPartJoiner(&request)
	require.NoError(t, err)
	version := generateVersionID()
	require.NoError(t, joiner.LinkParts(change.WriteOptions{Version: version, NeedsAllSlots: true, LandOnly: true}))
	for _, node := range cluster.Nodes[:2] {
		node.Stop()
	}
	require.NoError(t, joiner.CopyParts(version, nil))
	for _, node := range cluster.Nodes[:2] {
		node.Start(protocol.ReplicaVoter)
	}
	for _, node := range cluster.Nodes[2:6] {
		node.Stop()
	}
	checkContent(t, p, request.Key, whole, func(int) {})
}

func TestLinkRequestAboveTheMessageLimitMarksNoServerDown(t *testing.T) {
	virtualtime.Test(t, testLinkRequestAboveTheMessageLimitMarksNoServerDown)
}

func testLinkRequestAboveTheMessageLimitMarksNoServerDown(t *testing.T) {
	p, _ := newSmallProxy(t, t.TempDir())
	request, _ := putParts(t, p, 100)
	joiner, err := p.newPartJoiner(&request)
	require.NoError(t, err)
	joiner.sources = slices.Repeat(sourceList{{Key: strings.Repeat("k", 1024)}}, 10000)
	require.ErrorIs(t, joiner.LinkParts(change.WriteOptions{Version: generateVersionID(), NeedsAllSlots: true, LandOnly: true}), protocol.ErrNotLanded)
	require.False(t, p.cluster.IsUnresponsive(request.Key))
}
