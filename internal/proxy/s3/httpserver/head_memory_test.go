package httpserver

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/descriptor"
)

// pipeInterrupter is a transport whose Interrupt fails the reads of a pipe.
type pipeInterrupter struct {
	transport
	writer *io.PipeWriter
}

func (p pipeInterrupter) Interrupt() { p.writer.Close() }

func TestOldestIncompleteHeadMakesRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := NewServer(Config{})
		server.incompleteHeads.limit = 2
		results := make(chan error, 4)
		startHead := func(head string) *io.PipeWriter {
			reader, writer := io.Pipe()
			w := &worker{connection: &connection{server: server}, input: input{stream: io.MultiReader(strings.NewReader(head), reader)}}
			w.socket.transport = pipeInterrupter{writer: writer}
			require.NoError(t, w.input.fillBuffer())
			go func() { results <- w.readHead() }()
			t.Cleanup(w.socket.transport.Interrupt)
			synctest.Wait()
			return writer
		}
		const lines = "GET / HTTP/1.1\r\nHost: h\r\n"
		startHead("\r\n\r\n" + lines)
		second := startHead(lines)
		startHead(lines + "\r\n")
		require.Len(t, results, 1, "a complete head needs no room")
		require.NoError(t, <-results)
		startHead(lines)
		require.Len(t, results, 1)
		require.ErrorIs(t, <-results, io.EOF)
		io.WriteString(second, "\r\n")
		require.NoError(t, <-results)
	})
}

func TestBytesOfLongHeadsInProgressAreBounded(t *testing.T) {
	server := NewServer(Config{})
	// runRequest calls nested, unless it is nil, while its request is in progress.
	runRequest := func(headLength int, nested func()) (isRefused bool) {
		server.config.Handler = func(exchange *Exchange) {
			isRefused = exchange.ExceedsHeadMemory
			if nested != nil {
				nested()
			}
		}
		w := &worker{connection: &connection{server: server}, head: make([]byte, headLength)}
		w.exchange.worker = w
		w.callHandler()
		w.releaseHead()
		return isRefused
	}
	require.False(t, runRequest(maxChargedHeadBytes, func() {
		require.True(t, runRequest(maxUnchargedHeadLength+1, nil))
		require.False(t, runRequest(maxUnchargedHeadLength, nil))
	}))
	require.Zero(t, server.headUsage[headBytes].Load())
}

func formatLongHead(path string, cookieLength int, lines string) string {
	return fmt.Sprintf("PUT %s HTTP/1.1\nHost: h\nCookie: %s\n%s\n", path, strings.Repeat("a", cookieLength), lines)
}

// leaveHeadRoom uses up both limits, except for two heads with cookieLength.
func (c *client) leaveHeadRoom(cookieLength int) {
	c.server.headUsage[headBytes].Add(maxChargedHeadBytes - int64(5*cookieLength/2))
	c.server.headUsage[largeHeads].Add(maxLargeHeadCount - 2)
}

func TestAnonymousClientsCannotHoldTheHeadMemory(t *testing.T) {
	for _, cookieLength := range []int{8 << 10, 20 << 10} {
		for name, holdMemory := range map[string]func(*client){
			"withheld body of a refusal": func(c *client) {
				c.sendText(formatLongHead("/refuse", cookieLength, "Content-Length: 1\n"))
				c.requireResponse(403, "refused")
			},
			"incomplete body": func(c *client) { c.sendText(formatLongHead("/", cookieLength, "Content-Length: 1\n")) },
			"unread response": func(c *client) { c.sendText(formatLongHead("/", cookieLength, "")) },
		} {
			t.Run(fmt.Sprint(name, "/", cookieLength), func(t *testing.T) {
				runWithServer(t, descriptor.ClientQuota, func(connect func() *client) {
					upload, anonymous, viewer := connect(), connect(), connect()
					upload.leaveHeadRoom(cookieLength)
					upload.sendText(formatLongHead("/", cookieLength, "Authorization: valid\nContent-Length: 1\n"))
					time.Sleep(time.Millisecond)
					holdMemory(anonymous)
					synctest.Wait()
					viewer.sendText(formatLongHead("/tile", cookieLength, ""))
					viewer.requireResponse(200, "/tile")
					anonymous.requireClosedAfter(0)
					upload.sendText("a")
					upload.requireResponse(200, "a")
				})
			})
		}
	}
}

func TestAuthenticatedRequestKeepsItsHeadMemoryUntilItStalls(t *testing.T) {
	const cookieLength = 8 << 10
	runWithServer(t, descriptor.ClientQuota, func(connect func() *client) {
		stalled, active, viewer := connect(), connect(), connect()
		viewer.leaveHeadRoom(cookieLength)
		for _, upload := range []*client{active, stalled} {
			upload.sendText(formatLongHead("/", cookieLength, "Authorization: valid\nContent-Length: 2\n"))
		}
		viewer.sendText(formatLongHead("/tile", cookieLength, ""))
		viewer.requireResponse(503, "")
		time.Sleep(stallTimeout / stallDivisor)
		active.sendText("a")
		viewer.sendText(formatLongHead("/tile", cookieLength, ""))
		viewer.requireResponse(200, "/tile")
		stalled.requireClosedAfter(0)
		active.sendText("b")
		active.requireResponse(200, "ab")
	})
}
