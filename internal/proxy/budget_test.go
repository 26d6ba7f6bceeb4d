package proxy

import (
	"bytes"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy/transfer"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/virtualtime"
)

// slowClientCount transfers would need several times the budgets of newSmallProxy.
const slowClientCount = 40

func newSmallProxy(t *testing.T, spoolDirectory string) (*Proxy, *storagetest.Cluster) {
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	p := New(Config{Cluster: cluster.NewCoordinator(protocol.DefaultTiming), Now: time.Now, Logger: slog.Default()})
	p.streamBudget, p.inlineBudget = transfer.NewBudget(16<<20, spoolDirectory), transfer.NewBudget(6<<20, spoolDirectory)
	return p, cluster
}

func generateBody(size int) []byte {
	body := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(size)}).Read(body)
	return body
}

func putBody(p *Proxy, key string, body io.Reader, size int) error {
	_, err := p.Put(object.PutRequest{Key: key, Body: body, Size: int64(size), Finish: func(uint64) (string, error) { return "", nil }})
	return err
}

// putWithoutCopy stores body as a part, which is read from ten fragments at every size.
func putWithoutCopy(t *testing.T, p *Proxy, key string, body []byte) {
	_, err := p.Put(object.PutRequest{
		Key: key, Body: bytes.NewReader(body), Size: int64(len(body)), Part: object.PartIdentity{Number: 1, HasBlocks: true},
		Finish: func(uint64) (string, error) { return "", nil },
	})
	require.NoError(t, err)
}

// checkContent reads key through a client that calls beforeWrite with the length that it has so far.
func checkContent(t *testing.T, p *Proxy, key string, expected []byte, beforeWrite func(offset int)) {
	result, err := p.Get(object.GetRequest{Key: key})
	if !assert.NoError(t, err) {
		return
	}
	defer result.Close()
	if result.Body == nil {
		beforeWrite(len(expected))
		assert.True(t, bytes.Equal(expected, result.Bytes.GetBytes()), key)
		return
	}
	offset := 0
	assert.NoError(t, result.Body.WriteRange(ioFunc(func(data []byte) (int, error) {
		beforeWrite(offset)
		assert.True(t, bytes.Equal(expected[offset:][:len(data)], data), "key=%s offset=%d", key, offset)
		offset += len(data)
		return len(data), nil
	}), 0, result.Size))
	assert.Equal(t, len(expected), offset)
}

// ioFunc is an io.Reader and an io.Writer.
type ioFunc func([]byte) (int, error)

func (f ioFunc) Read(data []byte) (int, error)  { return f(data) }
func (f ioFunc) Write(data []byte) (int, error) { return f(data) }

// runWhileStalled runs slowClientCount clients up to their call of stall, then action, and then the
// rest of the clients.
func runWhileStalled(client func(index int, stall func()), action func()) {
	var clients sync.WaitGroup
	resume := make(chan struct{})
	defer clients.Wait()
	defer close(resume)
	for index := range slowClientCount {
		stalled := make(chan struct{})
		reportStall := sync.OnceFunc(func() { close(stalled) })
		clients.Go(func() {
			defer reportStall()
			client(index, func() {
				reportStall()
				<-resume
			})
		})
		<-stalled
	}
	action()
}

func checkRoundTrips(t *testing.T, p *Proxy) {
	for _, size := range []int{0, 100, erasure.MaxStripeLength, 9*erasure.MaxStripeLength + 7} {
		body := generateBody(size)
		require.NoError(t, putBody(p, "b/other", bytes.NewReader(body), size))
		checkContent(t, p, "b/other", body, func(int) {})
	}
}

func TestStalledDownloadsBlockNoTransfer(t *testing.T) {
	virtualtime.Test(t, testStalledDownloadsBlockNoTransfer)
}

func testStalledDownloadsBlockNoTransfer(t *testing.T) {
	p, cluster := newSmallProxy(t, t.TempDir())
	layer := generateBody(4*erasure.MaxStripeLength + 12345)
	require.NoError(t, putBody(p, "b/layer", bytes.NewReader(layer), len(layer)))
	runWhileStalled(func(index int, stall func()) {
		checkContent(t, p, "b/layer", layer, func(offset int) {
			if offset >= index*40_000 {
				stall()
			}
		})
	}, func() {
		checkRoundTrips(t, p)
		// The dropped bytes are then fetched again from a superseded version, and in part decoded.
		require.NoError(t, putBody(p, "b/layer", bytes.NewReader(nil), 0))
		cluster.GetHolder("b/layer", 3).Stop()
	})
}

func TestStalledUploadsBlockNoTransfer(t *testing.T) {
	virtualtime.Test(t, testStalledUploadsBlockNoTransfer)
}

func testStalledUploadsBlockNoTransfer(t *testing.T) {
	for _, size := range []int{erasure.MaxStripeLength, 4*erasure.MaxStripeLength + 12345} {
		spoolDirectory := t.TempDir()
		p, _ := newSmallProxy(t, spoolDirectory)
		body := generateBody(size)
		runWhileStalled(func(index int, stall func()) {
			key, stallOffset := "b/"+strconv.Itoa(index), (size-1)*index/(slowClientCount-1)
			remainder := bytes.NewReader(body[stallOffset:])
			assert.NoError(t, putBody(p, key, io.MultiReader(bytes.NewReader(body[:stallOffset]), ioFunc(func(data []byte) (int, error) {
				stall()
				return remainder.Read(data)
			})), size))
		}, func() {
			checkRoundTrips(t, p)
			require.ErrorIs(t, putBody(p, "b/short", bytes.NewReader(body), size+1), io.ErrUnexpectedEOF)
			entries, err := os.ReadDir(spoolDirectory)
			require.NoError(t, err)
			require.Empty(t, entries)
		})
		for index := range slowClientCount {
			checkContent(t, p, "b/"+strconv.Itoa(index), body, func(int) {})
		}
	}
}

func TestUnreadInlineResponsesHoldBoundedMemory(t *testing.T) {
	virtualtime.Test(t, testUnreadInlineResponsesHoldBoundedMemory)
}

func testUnreadInlineResponsesHoldBoundedMemory(t *testing.T) {
	p, _ := newSmallProxy(t, t.TempDir())
	tile := generateBody(erasure.MaxStripeLength - 1)
	require.NoError(t, putBody(p, "b/tile", bytes.NewReader(tile), len(tile)))
	for range 2 {
		var results []object.Object
		heldLength := 0
		for index := range slowClientCount {
			result, err := p.Get(object.GetRequest{Key: "b/tile"})
			require.NoError(t, err)
			results, heldLength = append(results, result), heldLength+len(result.Bytes.GetBytes())
			if result.Body != nil {
				var actual bytes.Buffer
				require.NoError(t, result.Body.WriteRange(&actual, int64(index*1000), 50_000))
				require.True(t, bytes.Equal(tile[index*1000:][:50_000], actual.Bytes()))
			}
		}
		require.Equal(t, 6*len(tile), heldLength, "two thirds of the budget")
		checkRoundTrips(t, p)
		for _, result := range results {
			result.Close()
		}
	}
}

func TestUncachedReadsWaitForAssemblyMemory(t *testing.T) {
	virtualtime.Test(t, testUncachedReadsWaitForAssemblyMemory)
}

func testUncachedReadsWaitForAssemblyMemory(t *testing.T) {
	p, _ := newSmallProxy(t, t.TempDir())
	body := generateBody(erasure.MaxStripeLength)
	const keyCount = 32
	for index := range keyCount {
		require.NoError(t, putBody(p, strconv.Itoa(index), bytes.NewReader(body), len(body)))
	}
	p.assemblyBudget = transfer.NewAssemblyBudget(6*protocol.SlotCount*erasure.MaxChunkLength, t.TempDir())
	var group sync.WaitGroup
	for index := range 2 * keyCount {
		group.Go(func() { checkContent(t, p, strconv.Itoa(index%keyCount), body, func(int) {}) })
	}
	group.Wait()
}
