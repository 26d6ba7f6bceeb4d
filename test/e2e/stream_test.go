package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

func TestSizesAndRangesAreExactAtEveryBoundary(t *testing.T) {
	h := startHarness(t)
	const chunk, stripe = erasure.MaxChunkLength, erasure.MaxStripeLength
	sizes := []int{0, 1, 9, 10, 11}
	for _, multiple := range []int{1, 2, 4, 8} {
		sizes = append(sizes, multiple*stripe-1, multiple*stripe, multiple*stripe+1)
	}
	for _, size := range sizes {
		h.putObject(fmt.Sprint(size), generateBody(1, size))
		h.waitUntilComplete(fmt.Sprint(size))
	}
	for _, dead := range [][]string{nil, {"storage-1", "storage-4", "storage-7", "storage-8"}} {
		h.Kill(dead...)
		for _, size := range sizes {
			key, body := fmt.Sprint(size), generateBody(1, size)
			h.requireObject(key, body, "")
			for _, boundary := range []int{1, chunk, stripe, 4 * stripe, size - 1} {
				if boundary < 1 || boundary >= size {
					continue
				}
				last := min(boundary+1, size-1)
				data, header, err := h.tryGet(0, key, fmt.Sprintf("bytes=%d-%d", boundary-1, boundary+1))
				require.NoError(t, err)
				require.Equal(t, body[boundary-1:last+1], data)
				require.Equal(t, fmt.Sprintf("bytes %d-%d/%d", boundary-1, last, size), header.Get("Content-Range"))
			}
		}
	}
	_, _, err := h.tryGet(0, "0", "bytes=0-99")
	require.Equal(t, http.StatusRequestedRangeNotSatisfiable, getStatusCode(err))
	data, _, err := h.tryGet(0, "0", "bytes=-99")
	require.Contains(t, []int{http.StatusOK, http.StatusRequestedRangeNotSatisfiable}, getStatusCode(err))
	require.Empty(t, data)
}

func TestDownloadOutlivesStalledServersAndAnOverwrite(t *testing.T) {
	h := startHarness(t)
	const key, start = "layer", 12345
	body := generateBody(1, 64<<20)
	h.putObject(key, body)
	h.waitUntilComplete(key)

	resume := h.pauseServers(h.getServers(key, 0)...)
	h.requireObject(key, body, "")
	resume()

	var readers []io.Reader
	for _, byteRange := range []string{"", fmt.Sprintf("bytes=%d-", start)} {
		reader, _, err := h.openObject(0, key, byteRange)
		require.NoError(t, err)
		defer reader.Close()
		readers = append(readers, reader)
	}
	h.putObject(key, generateBody(2, 1000))
	time.Sleep(protocol.DefaultTiming.GetGracePeriod() + 2*time.Second)
	h.pauseServers(h.getServers(key, 1, 2)...)
	h.Kill(h.getServers(key, 3)...)
	for i, expected := range [][]byte{body, body[start:]} {
		data, err := io.ReadAll(readers[i])
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, data))
	}
}

func TestDownloadThatLosesFiveServersEndsWithAnError(t *testing.T) {
	h := startHarness(t)
	const key = "layer"
	body := generateBody(1, 64<<20)
	h.putObject(key, body)
	// Nine servers can have 10 indexes until their handoff fragments are retired and have expired.
	h.waitUntilComplete(key)
	time.Sleep(protocol.DefaultTiming.GetGracePeriod() + 2*time.Second)
	reader, _, err := h.openObject(0, key, "")
	require.NoError(t, err)
	defer reader.Close()
	h.Kill(h.getServers(key, 0, 1, 2, 3, 4)...)
	data, err := io.ReadAll(reader)
	require.Error(t, err)
	require.True(t, bytes.HasPrefix(body, data))
}

func TestInterruptedUploadChangesNothing(t *testing.T) {
	h := startHarness(t)
	const key = "cut"
	h.putObject(key, generateBody(1, 1000))
	store, body := h.newProxy(0), generateBody(2, 10*erasure.MaxStripeLength)
	for _, length := range []int{0, 1, erasure.MaxStripeLength, 4 * erasure.MaxStripeLength, len(body) - 1, len(body)} {
		_, err := store.Put(object.PutRequest{
			Key: h.bucket.FormatKey(key), Body: bytes.NewReader(body[:length]), Size: int64(len(body)),
			Finish: func(uint64) (string, error) { return "", io.ErrUnexpectedEOF },
		})
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		h.requireObject(key, generateBody(1, 1000), "")
	}
}

// Replies that come after their operation has ended must not touch a buffer that another uses.
func TestLateRepliesDoNotCorruptOtherObjects(t *testing.T) {
	h := startHarness(t)
	h.SetFaults(fault.Settings{ReplyDelayMilliseconds: 150}, "storage-0", "storage-5")
	store := h.newProxy(100_000)
	var group sync.WaitGroup
	for worker, size := range []int{100, 30_000, 30_001, 600_000, 2 << 20, 2<<20 + 1, 6 << 20} {
		group.Go(func() {
			for round := range byte(8) {
				key, body := fmt.Sprint("internal/", worker), generateBody(round, size)
				_, err := store.Put(object.PutRequest{
					Key: key, Body: bytes.NewReader(body), Size: int64(size), Finish: func(uint64) (string, error) { return "", nil },
				})
				if !assert.NoError(t, err) {
					return
				}
				result, err := store.Get(object.GetRequest{Key: key})
				if !assert.NoError(t, err, "Get of size=%d round=%d", size, round) {
					return
				}
				received := bytes.NewBuffer(bytes.Clone(result.Bytes.GetBytes()))
				if result.Body != nil {
					err = result.Body.WriteRange(received, 0, result.Size)
				}
				result.Close()
				if assert.NoError(t, err, "WriteRange of size=%d round=%d", size, round) {
					assert.True(t, bytes.Equal(body, received.Bytes()), "wrong bytes for size=%d round=%d", size, round)
				}
			}
		})
	}
	group.Wait()
}
