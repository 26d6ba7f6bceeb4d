package audit

import (
	"fmt"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// sendToTiles sends one request for each of 20 keys at once.
func (c *cluster) sendToTiles(expectedStatus int, send func(index int, key string) *Request) {
	var requests sync.WaitGroup
	for index := range 20 {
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
