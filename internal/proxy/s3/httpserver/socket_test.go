package httpserver

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The rate is that of a client that reads 12 KiB/s with the default stall timeout of 30 s.
func TestFastThenSlowReaderIsServedUntilItStops(t *testing.T) {
	const timeout, bytesPerTimeout, readsPerTimeout = 500 * time.Millisecond, 360 << 10, 10
	writeErrors := make(chan error, 1)
	server := NewServer(Config{Logger: slog.New(slog.DiscardHandler), IdleTimeout: time.Minute, StallTimeout: timeout, Handler: func(e *Exchange) {
		body, block := e.Stream(http.StatusOK, 1<<40), make([]byte, 64<<10)
		var err error
		for err == nil {
			_, err = body.Write(block)
		}
		writeErrors <- err
	}})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer server.Shutdown(context.Background())
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, "GET / HTTP/1.1\r\nHost: h\r\n\r\n")
	require.NoError(t, err)
	go server.Serve(listener)

	_, err = io.CopyN(io.Discard, connection, 16<<20)
	for index := 0; index < 6*readsPerTimeout && err == nil; index++ {
		time.Sleep(timeout / readsPerTimeout)
		_, err = io.CopyN(io.Discard, connection, bytesPerTimeout/readsPerTimeout)
	}
	require.NoError(t, err)
	require.Empty(t, writeErrors)
	require.ErrorIs(t, <-writeErrors, ErrClientWrite)
}
