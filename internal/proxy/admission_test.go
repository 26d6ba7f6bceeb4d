package proxy

import (
	"bytes"
	"io"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admission"
	"ecstore/internal/testutil/virtualtime"
)

func TestStalledUploadsHoldNoShareOfTheOperations(t *testing.T) {
	virtualtime.Test(t, testStalledUploadsHoldNoShareOfTheOperations)
}

func testStalledUploadsHoldNoShareOfTheOperations(t *testing.T) {
	p, _ := newSmallProxy(t, t.TempDir())
	runWhileStalled(func(index int, stall func()) {
		assert.ErrorIs(t, putBody(p, "b/"+strconv.Itoa(index), ioFunc(func([]byte) (int, error) {
			stall()
			return 0, io.EOF
		}), 100<<(index%2*14)), io.ErrUnexpectedEOF)
	}, func() {
		require.NoError(t, putBody(p, "b/tile", bytes.NewReader(generateBody(100)), 100))
		require.Zero(t, p.limiter.CountPending())
	})
}

func TestBulkUploadsYieldOnlyToViewers(t *testing.T) {
	const size = 4 * transferQuantum
	for _, hasViewers := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			p, uploadEnded := &Proxy{limiter: admission.NewLimiter(nil)}, make(chan struct{})
			var duration time.Duration
			go func() {
				defer close(uploadEnded)
				time.Sleep(2 * time.Second)
				body := &pacedBody{proxy: p, key: "b/layer", pendingBytes: size, Reader: bytes.NewReader(make([]byte, size))}
				startTime := time.Now()
				_, err := io.Copy(io.Discard, body)
				assert.NoError(t, err)
				duration = time.Since(startTime)
			}()
			// The latency of the viewers doubles once the upload has begun.
			for startTime := time.Now(); hasViewers && time.Since(startTime) < 5*time.Second; {
				ticket, err := p.admitRead("b/tile")
				require.NoError(t, err)
				time.Sleep(time.Millisecond << min(time.Since(startTime)/(2*time.Second), 1))
				ticket.CountViewer()
				ticket.Finish()
			}
			<-uploadEnded
			require.Equal(t, hasViewers, duration > time.Second, "duration=%s", duration)
		})
	}
}
