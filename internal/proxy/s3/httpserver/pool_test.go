package httpserver

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// segmentingConnection divides each write, and so each TLS record, at random offsets.
type segmentingConnection struct {
	net.Conn
	random *rand.Rand
}

func (c segmentingConnection) Write(data []byte) (total int, err error) {
	for count := 0; total < len(data) && err == nil; total += count {
		count, err = c.Conn.Write(data[total:][:1+c.random.IntN(len(data)-total)])
		runtime.Gosched()
	}
	return total, err
}

// startServer returns a server on a real socket.
func startServer(t *testing.T, config Config) (server *Server, connect func(seed uint64) net.Conn) {
	config.Logger, config.StallTimeout = slog.New(slog.DiscardHandler), time.Minute
	server = NewServer(config)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go server.Serve(listener)
	t.Cleanup(func() { require.NoError(t, server.Shutdown(context.Background())) })
	return server, func(seed uint64) net.Conn {
		socket, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { socket.Close() })
		socket.SetDeadline(time.Now().Add(time.Minute))
		stream := segmentingConnection{socket, rand.New(rand.NewPCG(seed, 0))}
		if config.TLS != nil {
			return tls.Client(stream, &tls.Config{InsecureSkipVerify: true})
		}
		return stream
	}
}

// exchangeBodies pipelines one request for each body.
func exchangeBodies(stream net.Conn, bodies ...string) error {
	var requests []byte
	for _, body := range bodies {
		requests = fmt.Appendf(requests, "PUT / HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	}
	if _, err := stream.Write(requests); err != nil {
		return err
	}
	reader := bufio.NewReader(stream)
	for _, body := range bodies {
		response, err := http.ReadResponse(reader, nil)
		if err != nil {
			return err
		}
		if actual, err := io.ReadAll(response.Body); err != nil || string(actual) != "/? "+body {
			return fmt.Errorf("response %.64q does not echo %.64q: %v", actual, body, err)
		}
	}
	return nil
}

func TestNoInputIsMissedBetweenWorkerAndPoller(t *testing.T) {
	for _, tlsConfig := range []*tls.Config{nil, {Certificates: []tls.Certificate{createCertificate(t)}}} {
		server, connect := startServer(t, Config{Handler: handleTestRequest, TLS: tlsConfig, IdleTimeout: time.Hour})
		var group errgroup.Group
		for seed := range uint64(16) {
			stream, random := connect(seed), rand.New(rand.NewPCG(seed, 1))
			group.Go(func() (err error) {
				for step := 0; step < 150 && err == nil; step++ {
					// Some requests fill the read buffer exactly.
					bodies := []string{fmt.Sprint(seed, step), strings.Repeat("a", pooledReaderSize-48-random.IntN(4)), ""}
					err = exchangeBodies(stream, bodies[random.IntN(2):][:1+random.IntN(2)]...)
				}
				return err
			})
		}
		require.NoError(t, group.Wait())
		require.NoError(t, server.Shutdown(t.Context()))
	}
}

func TestOnlyBlockedRequestsHoldGoroutines(t *testing.T) {
	const connectionCount = 200
	arrived, resumed := make(chan struct{}), make(chan struct{})
	server, connect := startServer(t, Config{IdleTimeout: time.Hour, Handler: func(e *Exchange) {
		arrived <- struct{}{}
		<-resumed
		handleTestRequest(e)
	}})
	initialCount := runtime.NumGoroutine()
	var group errgroup.Group
	for seed := range uint64(connectionCount) {
		stream := connect(seed)
		group.Go(func() error { return exchangeBodies(stream, "") })
	}
	for range connectionCount {
		<-arrived
	}
	close(resumed)
	require.NoError(t, group.Wait())
	require.Eventually(t, func() bool {
		server.workers.endUnusedWorkers()
		return runtime.NumGoroutine() < initialCount+connectionCount/10
	}, time.Minute, time.Millisecond)
}

func TestIdleTimeoutAndEndOfInputCloseASocket(t *testing.T) {
	_, connect := startServer(t, Config{Handler: handleTestRequest, IdleTimeout: 20 * time.Millisecond})
	stream := connect(0)
	require.NoError(t, exchangeBodies(stream, "a"))
	_, err := stream.Read(make([]byte, 1))
	require.Equal(t, io.EOF, err)

	_, connect = startServer(t, Config{Handler: handleTestRequest, IdleTimeout: time.Hour})
	// The request and the end of the stream often arrive as one event.
	for seed := range uint64(100) {
		socket := connect(seed).(segmentingConnection).Conn.(*net.TCPConn)
		io.WriteString(socket, "GET / HTTP/1.1\r\nHost: h\r\n\r\n")
		socket.CloseWrite()
		response, err := io.ReadAll(socket)
		require.NoError(t, err)
		require.Contains(t, string(response), "200 OK")
	}
}
