package httpserver

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/descriptor"
)

const simpleRequest = "GET / HTTP/1.1\nHost: h\n\n"

func (c *client) requireStatus(status int) {
	c.Helper()
	c.sendText(simpleRequest)
	c.requireResponse(status, "")
}

func (c *client) requireClosed() {
	c.Helper()
	_, err := c.reader.ReadByte()
	require.ErrorIs(c, err, io.EOF)
}

func TestIdleAndThenStalledConnectionsMakeRoom(t *testing.T) {
	runWithServer(t, &descriptor.Quota{Limit: 3}, func(connect func() *client) {
		stalled, oldest := connect(), connect()
		stalled.sendText("PUT / HTTP/1.1\nHost: h\nContent-Length: 1\n\n")
		oldest.requireStatus(http.StatusOK)
		time.Sleep(time.Second)
		newer := connect()
		time.Sleep(stallTimeout / 2)

		start, first := time.Now(), connect()
		first.requireStatus(http.StatusOK)
		oldest.requireClosed()
		newer.requireStatus(http.StatusOK)
		connect().requireStatus(http.StatusOK)
		stalled.requireClosed()
		require.Less(first, time.Since(start), 10*scanInterval)
		require.NoError(first, first.server.CheckReady())
	})
}

func TestBusyConnectionsStayAndNewOnesAreRefused(t *testing.T) {
	runWithServer(t, &descriptor.Quota{Limit: 1}, func(connect func() *client) {
		busy, late := connect(), connect()
		for range 4 {
			busy.requireStatus(http.StatusOK)
			time.Sleep(minIdleTime / 2)
		}
		late.requireStatus(http.StatusServiceUnavailable)
		late.requireClosed()
		start := time.Now()
		connect().requireStatus(http.StatusServiceUnavailable)
		require.Zero(busy, time.Since(start))
		require.ErrorContains(busy, busy.server.CheckReady(), "all 1 are busy")

		busy.socket.Close()
		connect().requireStatus(http.StatusOK)
		require.NoError(busy, busy.server.CheckReady())
	})
}
