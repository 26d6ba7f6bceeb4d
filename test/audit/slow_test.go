package audit

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fsutil"
)

// limitSocketBuffers keeps the kernel from absorbing a response that its client does not read.
func limitSocketBuffers(_, _ string, socket syscall.RawConn) (err error) {
	socket.Control(func(descriptor uintptr) {
		err = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 32<<10)
		if err == nil {
			err = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1400)
		}
	})
	return err
}

// countSpoolFiles counts the unlinked files of its data directory that the named process has open.
func (c *cluster) countSpoolFiles(name string) (count int) {
	directory, err := filepath.EvalSymlinks(c.GetProcess(name).DataDirectory)
	require.NoError(c.t, err)
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", fsutil.FindLockHolder(directory)))
	require.NoError(c.t, err)
	for _, path := range paths {
		if target, _ := os.Readlink(path); strings.HasPrefix(target, directory) && strings.HasSuffix(target, "(deleted)") {
			count++
		}
	}
	return count
}

// The stalled transfers exceed both buffer budgets of proxy 0. Meanwhile their objects are overwritten,
// the retention ends and four servers die. No request may be refused.
func TestSlowClientsTransferTheRightBytes(t *testing.T) {
	requireAllScenarios(t)
	c := startCluster(t, 14)
	defer c.checkHistory()
	const tileSize, layerSize, stalledCount = 600 << 10, 3 << 20, 200
	quick := c.clients[0]
	quick.PutObject("tile", tileSize)
	quick.PutObject("layer", layerSize)
	c.waitUntilRepaired()

	var clients sync.WaitGroup
	resumed := make(chan struct{})
	resume := sync.OnceFunc(func() {
		close(resumed)
		clients.Wait()
	})
	defer resume()
	startTransfer := func(transfer func(stall func())) {
		stalled := make(chan struct{})
		reportStall := sync.OnceFunc(func() { close(stalled) })
		clients.Go(func() {
			defer reportStall()
			transfer(func() {
				reportStall()
				<-resumed
				time.Sleep(rand.N(3 * time.Second))
			})
		})
		<-stalled
	}
	transport := &http.Transport{DialContext: (&net.Dialer{Control: limitSocketBuffers}).DialContext}
	defer transport.CloseIdleConnections()
	reader := c.newClient(0, bucketName, transport, c.Recorder)
	for index := range stalledCount {
		for key, size := range map[string]int64{"tile": tileSize, "layer": layerSize} {
			startTransfer(func(stall func()) { reader.GetObject(key, GetOptions{BeforeBody: func(io.Reader) { stall() }}) })
			if index%5 == 4 {
				startTransfer(func(stall func()) {
					c.newClient(0, bucketName, stallingTransport{stall}, c.Recorder).PutObject(fmt.Sprint(key, "/", index), size)
				})
			}
		}
	}
	spoolCount := c.countSpoolFiles("proxy-0")
	t.Logf("RESULT spool_files=%d", spoolCount)
	require.Positive(t, spoolCount)
	quick.PutObject("tile", tileSize)
	quick.PutObject("layer", layerSize)
	c.readAllKeys(quick)
	time.Sleep(faultDuration)
	c.Kill(c.servers[:4]...)
	resume()
	c.readAllKeys(c.clients[uncachedProxy])
	require.Eventually(t, func() bool { return c.countSpoolFiles("proxy-0") == 0 }, waitTimeout, signalDelay)
}
