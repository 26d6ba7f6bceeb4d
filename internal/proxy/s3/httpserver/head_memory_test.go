package httpserver

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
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
	server := new(Server)
	// runRequest calls nested, unless it is nil, while its request is in progress.
	runRequest := func(headLength int, nested func()) (isRefused bool) {
		server.config.Handler = func(exchange *Exchange) {
			isRefused = exchange.ExceedsHeadMemory
			if nested != nil {
				nested()
			}
		}
		w := &worker{connection: &connection{server: server}, head: make([]byte, headLength)}
		w.callHandler()
		w.releaseHead()
		return isRefused
	}
	require.False(t, runRequest(maxChargedHeadBytes, func() {
		require.True(t, runRequest(maxUnchargedHeadLength+1, nil))
		require.False(t, runRequest(maxUnchargedHeadLength, nil))
	}))
	require.Zero(t, server.chargedHeadBytes.Load())
}
