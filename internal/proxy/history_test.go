package proxy

import (
	"bytes"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/history"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/virtualtime"
)

func putVersion(p *Proxy, key string, body io.Reader, size int, versioning object.Versioning) (object.HistoryID, error) {
	info, err := p.Put(object.PutRequest{
		Key: key, Body: body, Size: int64(size), Versioning: &versioning, MayBeSuperseded: true, Finish: func(uint64) (string, error) { return "", nil },
	})
	return info.GetEnvelope().HistoryID, err
}

func requireVersion(t *testing.T, p *Proxy, key string, body []byte) object.HistoryID {
	id, err := putVersion(p, key, bytes.NewReader(body), len(body), object.Versioning{})
	require.NoError(t, err)
	return id
}

// checkVersion also reads a range, which depends on the layout in the marker.
func checkVersion(t *testing.T, p *Proxy, key string, id object.HistoryID, expected []byte) {
	for _, offset := range []int{0, len(expected) * 2 / 3} {
		result, err := p.GetVersion(object.GetRequest{Key: key, BypassesCache: true}, id)
		require.NoError(t, err)
		var actual bytes.Buffer
		if result.Body == nil {
			actual.Write(result.Bytes.GetBytes()[offset:])
		} else {
			require.NoError(t, result.Body.WriteRange(&actual, int64(offset), result.Size-int64(offset)))
		}
		result.Close()
		require.True(t, bytes.Equal(expected[offset:], actual.Bytes()), "id=%v offset=%d", id, offset)
	}
}

func listVersionIDs(t *testing.T, p *Proxy, prefix string) (ids []object.HistoryID) {
	for version, err := range history.ListVersions(p, history.ListRequest{ListRequest: object.ListRequest{Prefix: prefix, Limit: 100}}) {
		require.NoError(t, err)
		ids = append(ids, version.Info.GetEnvelope().HistoryID)
	}
	return ids
}

func deleteVersion(t *testing.T, p *Proxy, key string, id object.HistoryID) {
	_, err := p.DeleteVersion(key, id, nil, nil)
	require.NoError(t, err)
}

func TestVersionsOfEverySizeSurviveReplacementAndPromotion(t *testing.T) {
	for _, stoppedCount := range []protocol.Slot{0, protocol.MaxUnavailableSlots} {
		for _, size := range []int{0, 20 << 10, erasure.MaxStripeLength + 1, maxUnlinkedSize + 1} {
			virtualtime.Run(t, fmt.Sprint(stoppedCount, " stopped, size ", size), func(t *testing.T) {
				const key = "b/tile"
				p, cluster := newSmallProxy(t, t.TempDir())
				old, second, third := generateBody(size), generateBody(size+1), generateBody(size+2)
				require.NoError(t, putBody(p, key, bytes.NewReader(old), size))
				require.NoError(t, p.UpdateTags(key, "old tags", nil))
				stopCopyHolderAndOthers(cluster, key, stoppedCount)
				secondID, thirdID := requireVersion(t, p, key, second), requireVersion(t, p, key, third)
				require.Equal(t, []object.HistoryID{thirdID, secondID, {}}, listVersionIDs(t, p, "b/"))
				checkVersion(t, p, key, secondID, second)
				deleteVersion(t, p, key, secondID)
				checkVersion(t, p, key, thirdID, third)
				deleteVersion(t, p, key, thirdID)
				checkContent(t, p, key, old, func(int) {})
				promoted, err := p.Get(object.GetRequest{Key: key, MetadataOnly: true})
				require.NoError(t, err)
				require.Equal(t, "old tags", promoted.Tags)
				deleteVersion(t, p, key, object.HistoryID{})
				require.Empty(t, listVersionIDs(t, p, "b/"))
			})
		}
	}
}

func TestReadsOfNoncurrentVersionsNeitherStoreNorExpectWholeCopies(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const key = "b/tile"
		f, body := newCopyFixture(t), generateBody(5000)
		id := requireVersion(t, f.Proxy, key, body)
		requireVersion(t, f.Proxy, key, nil)
		for range 50 {
			checkVersion(t, f.Proxy, key, id, body)
		}
		f.waitForCopy(object.FormatEntryKey(key, id), false)
		require.Zero(t, f.copies.missRate.getMean())
	})
}

func TestOverwriteOfALargeObjectCopiesNoBytes(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		p, cluster := newSmallProxy(t, t.TempDir())
		request, composed := putParts(t, p, pieceLength+1, pieceLength+2)
		var composedID object.HistoryID
		request.Versioning, request.ReportID = new(object.Versioning), func(id object.HistoryID) { composedID = id }
		require.NoError(t, p.Compose(request))
		for _, part := range request.Sources {
			require.NoError(t, p.Delete(part.Key, nil))
		}
		uploaded := generateBody(2 * pieceLength)
		uploadedID := requireVersion(t, p, request.Key, uploaded)
		previousBytes := countLiveBytes(t, cluster)
		deleteVersion(t, p, request.Key, requireVersion(t, p, request.Key, nil))
		requireVersion(t, p, request.Key, nil)
		require.Less(t, countLiveBytes(t, cluster)-previousBytes, int64(erasure.MaxChunkLength))
		require.Less(t, previousBytes, int64(len(composed)+len(uploaded))*3/2)

		// The fragments of the parts, of the staged body and of the replaced heads are released by now.
		time.Sleep(time.Minute)
		for slot := range protocol.Slot(protocol.MaxUnavailableSlots) {
			cluster.GetHolder(request.Key, slot).Stop()
		}
		checkVersion(t, p, request.Key, composedID, composed)
		checkVersion(t, p, request.Key, uploadedID, uploaded)
	})
}

func TestConcurrentWritersLoseNoVersion(t *testing.T) {
	for _, size := range []int{1000, 2 * erasure.MaxStripeLength, maxUnlinkedSize + 1} {
		virtualtime.Run(t, fmt.Sprint(size), func(t *testing.T) {
			const key, writerCount, writeCount = "b/tile", 3, 2
			first, cluster := newSmallProxy(t, t.TempDir())
			var ids [writerCount * writeCount]object.HistoryID
			var writers sync.WaitGroup
			for writer := range writerCount {
				writers.Go(func() {
					for p, index := newSecondProxy(cluster), writer; index < len(ids); index += writerCount {
						var err error
						ids[index], err = putVersion(p, key, bytes.NewReader(generateBody(size+index)), size+index, object.Versioning{})
						assert.NoError(t, err)
					}
				})
			}
			writers.Wait()
			require.ElementsMatch(t, ids[:], listVersionIDs(t, first, key))
			for index, id := range ids {
				checkVersion(t, first, key, id, generateBody(size+index))
			}
		})
	}
}

func TestVersionedUploadOutlastsTheFailureOfServers(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const key = "b/layer"
		p, cluster := newSmallProxy(t, t.TempDir())
		body, stop := generateBody(3*pieceLength), func(data []byte) (int, error) {
			cluster.GetHolder(key, 0).Stop()
			cluster.GetHolder(key, 7).Stop()
			return 0, io.EOF
		}
		reader := io.MultiReader(bytes.NewReader(body[:len(body)-1]), ioFunc(stop), bytes.NewReader(body[len(body)-1:]))
		id, err := putVersion(p, key, reader, len(body), object.Versioning{})
		require.NoError(t, err)
		requireFourToleratedLosses(t, p, cluster, key)
		checkVersion(t, p, key, id, body)
	})
}

func TestIntervalKeepsTheLastVersionOfEach(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const interval = 10 * time.Second
		p, _ := newSmallProxy(t, t.TempDir())
		var expected []object.HistoryID
		for range 3 {
			time.Sleep(time.Until(time.Now().Truncate(interval).Add(interval + time.Second)))
			var id object.HistoryID
			for range 3 {
				var err error
				id, err = putVersion(p, "b/tile", bytes.NewReader(nil), 0, object.Versioning{Interval: interval})
				require.NoError(t, err)
			}
			expected = append([]object.HistoryID{id}, expected...)
		}
		require.Equal(t, expected, listVersionIDs(t, p, "b/"))
	})
}

// The writes hold all memory of their budgets while they copy the versions that they replace.
func TestOverwritesBeyondTheBudgetsSucceed(t *testing.T) {
	for _, size := range []int{erasure.MaxStripeLength, 2 * erasure.MaxStripeLength} {
		virtualtime.Run(t, fmt.Sprint(size), func(t *testing.T) {
			p, _ := newSmallProxy(t, t.TempDir())
			body := generateBody(size)
			var writers sync.WaitGroup
			for index := range 12 {
				writers.Go(func() {
					for range 2 {
						_, err := putVersion(p, fmt.Sprint("b/", index), bytes.NewReader(body), size, object.Versioning{})
						assert.NoError(t, err)
					}
				})
			}
			writers.Wait()
		})
	}
}

func TestKeyWithALostVersionStaysWritable(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		p, cluster := newSmallProxy(t, t.TempDir())
		// An object of two stripes has no whole copy.
		body := generateBody(2 * erasure.MaxStripeLength)
		deletedID := requireVersion(t, p, "b/deleted", body)
		requireVersion(t, p, "b/discarded", body)
		for _, node := range cluster.Nodes[:protocol.MaxUnavailableSlots+1] {
			node.Stop()
			node.FS = storagetest.NewMemoryFS()
			node.Start(protocol.ReplicaEmpty)
		}
		time.Sleep(time.Minute)
		_, err := putVersion(p, "b/deleted", bytes.NewReader(nil), 0, object.Versioning{})
		require.ErrorIs(t, err, object.ErrNotArchived)
		deleteVersion(t, p, "b/deleted", deletedID)
		markerID, err := p.DiscardHead("b/discarded", "", nil)
		require.NoError(t, err)
		expected := []object.HistoryID{requireVersion(t, p, "b/deleted", nil), requireVersion(t, p, "b/discarded", nil), markerID}
		require.Equal(t, expected, listVersionIDs(t, p, "b/"))
	})
}
