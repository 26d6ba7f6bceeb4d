package audit

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/tools/inspect"
)

const tileCount = 20

// sendToTiles sends one request for each of tileCount keys at once.
func (c *cluster) sendToTiles(expectedStatus int, send func(index int, key string) *Request) {
	var requests sync.WaitGroup
	for index := range tileCount {
		requests.Go(func() {
			r := send(index, fmt.Sprint("tile/", index))
			assert.Equal(c.t, expectedStatus, r.Status, r)
		})
	}
	requests.Wait()
}

func (c *cluster) putTiles() {
	c.sendToTiles(http.StatusOK, func(_ int, key string) *Request { return c.clients[0].PutObject(key, 1000) })
}

func TestResumedProxyExecutesNoDeadRequest(t *testing.T) {
	requireAllScenarios(t)
	c := startCluster(t, 14)
	defer c.checkHistory()
	c.putTiles()
	const pausedProxy = 2
	client := c.newClient(pausedProxy, bucketName, &http.Transport{ResponseHeaderTimeout: time.Second}, c.Recorder)
	c.PermitRefusals("paused proxy", pausedProxy, func() {
		c.sendSignal(syscall.SIGSTOP, formatProxyName(pausedProxy))
		defer c.sendSignal(syscall.SIGCONT, formatProxyName(pausedProxy))
		c.sendToTiles(StatusIncomplete, func(index int, key string) *Request {
			if index%2 == 0 {
				return client.DeleteObject(key)
			}
			return client.PutObject(key, 1000)
		})
		time.Sleep(2 * failedChangeWindow)
		c.putTiles()
	})
	c.waitUntilRepaired()
	c.readAllKeys(c.clients[pausedProxy])
}

func TestFailedDeleteOfAFastProxyRemovesNoLaterWrite(t *testing.T) {
	runAfterFailedDeletes(t, (*cluster).putTiles)
}

// runAfterFailedDeletes calls overwrite while the only two servers with the tombstones of the tiles are down.
func runAfterFailedDeletes(t *testing.T, overwrite func(*cluster)) {
	runScript(t, 14, func(c *cluster) {
		c.putTiles()
		c.waitUntilHealthy()
		const fastProxy = 2
		reached, failing := c.servers[:2], c.servers[2:]
		c.setFaults(fault.Settings{ClockSkewMilliseconds: 60_000}, formatProxyName(fastProxy))
		c.exceedTolerance(func() {
			// The DELETEs have 9 reservations until the paused server resumes, and send no tombstone before that.
			c.setFaults(fault.Settings{SyncError: true}, failing[:4]...)
			reservationCounts := map[string]int{}
			for _, name := range failing[4:] {
				reservationCounts[name] = c.scrapeRequestCounts(name)["reserve"]
			}
			c.sendSignal(syscall.SIGSTOP, reached[1])
			var deletes sync.WaitGroup
			deletes.Go(func() {
				c.sendToTiles(http.StatusServiceUnavailable, func(_ int, key string) *Request { return c.clients[fastProxy].DeleteObject(key) })
			})
			for name, previousCount := range reservationCounts {
				c.waitUntil("the server has the reservations", func() bool { return c.scrapeRequestCounts(name)["reserve"] >= previousCount+tileCount })
			}
			c.setFaults(fault.Settings{SyncError: true}, failing...)
			c.sendSignal(syscall.SIGCONT, reached[1])
			deletes.Wait()
			c.waitUntil("a server has a tombstone", func() bool {
				return slices.ContainsFunc(c.inspectKeys([]string{"tile/0"})[0].Slots, func(s inspect.SlotReport) bool { return s.Marker != nil && s.Marker.Deleted })
			})
			c.Kill(reached...)
			c.clearFaults(failing...)
		})
		overwrite(c)
		c.Restart(reached...)
	})
}

// changeKey overwrites, deletes or tags key, by index.
func (c *cluster) changeKey(index int, key string) {
	switch client := c.clients[0]; index % 3 {
	case 0:
		client.PutObject(key, 1000)
	case 1:
		client.DeleteObject(key)
	default:
		client.UpdateTag(key)
	}
}

func TestSelfCopyUndoesNoConcurrentChange(t *testing.T) {
	runScript(t, 14, func(c *cluster) {
		for index := range 300 {
			put := c.clients[0].PutObject(fmt.Sprint("tile/", index), 20_000)
			var rival sync.WaitGroup
			rival.Go(func() { c.changeKey(index, put.Key) })
			if index%2 == 0 {
				c.clients[2].UpdateMetadata(put.Key, put.ETag)
			} else {
				c.clients[2].UpdateChecksum(put.Key)
			}
			rival.Wait()
		}
	})
}

// Slow replies keep the proxy between the publication and the removal of the upload's record.
func TestCompletionThatIsRetriedAfterACrashUndoesNothing(t *testing.T) {
	runScript(t, 14, func(c *cluster) {
		const crashingProxy = 2
		c.setFaults(fault.Settings{ReplyDelayMilliseconds: 50}, c.servers...)
		interruptedCount := 0
		for index := range 12 {
			key := fmt.Sprint("tile/", index)
			upload, first := UploadParts(c.pickClient, key, 1000), make(chan *Request, 1)
			go func() { first <- c.clients[crashingProxy].CompleteUpload(upload) }()
			for !c.clients[0].HeadObject(key).isSuccess() && len(first) == 0 {
			}
			c.crashProxy(crashingProxy)
			if (<-first).isRefused() {
				interruptedCount++
			}
			c.changeKey(index, key)
			c.clients[0].CompleteUpload(upload)
		}
		t.Logf("RESULT interrupted_completions=%d", interruptedCount)
		require.Positive(t, interruptedCount)
		c.clearFaults(c.servers...)
	})
}

func TestExactlyOneOfCompletionAndAbortSucceeds(t *testing.T) {
	runScript(t, 14, func(c *cluster) {
		completedCount := 0
		for index := range 200 {
			started := time.Now()
			upload, completion := UploadParts(c.pickClient, fmt.Sprint("tile/", index), 1000), make(chan *Request)
			go func() { completion <- c.clients[2].CompleteUpload(upload) }()
			time.Sleep(rand.N(2 * time.Since(started)))
			isAborted := c.clients[0].AbortUpload(upload).isSuccess()
			require.NotEqual(t, isAborted, (<-completion).isSuccess())
			if !isAborted {
				completedCount++
			}
		}
		t.Logf("RESULT completed_uploads=%d", completedCount)
	})
}
