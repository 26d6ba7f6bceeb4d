package httpserver

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"ecstore/internal/base/descriptor"

	"github.com/stretchr/testify/require"
)

const (
	idleTimeout  = time.Minute
	stallTimeout = 10 * time.Second
)

// handleTestRequest echoes the target and the body, except on the paths that it names.
func handleTestRequest(e *Exchange) {
	if e.ExceedsConnectionLimit || e.ExceedsHeadMemory {
		e.Send(http.StatusServiceUnavailable, nil)
		return
	}
	if e.Headers.Get("authorization") != "" {
		e.MarkAuthenticated()
	}
	switch e.RawPath {
	case "/refuse":
		e.Send(http.StatusForbidden, []byte("refused"))
	case "/short":
		fmt.Fprint(e.Stream(http.StatusOK, 10), "12345")
	case "/panic":
		panic("handler defect")
	default:
		body, err := io.ReadAll(e.Body)
		if err != nil {
			e.Send(http.StatusBadRequest, []byte(err.Error()))
			return
		}
		e.AddHeader("x-echo", e.Headers.Get("x-echo")+"\r\nExtra: 1")
		e.Send(http.StatusOK, fmt.Appendf(nil, "%s?%s %s", e.RawPath, e.RawQuery, body))
	}
}

// pipeListener accepts in-memory connections, which work with the virtual time of synctest.
type pipeListener struct {
	net.Listener
	accepted chan net.Conn
	closing  sync.Once
}

func (l *pipeListener) Accept() (net.Conn, error) {
	if accepted, isOpen := <-l.accepted; isOpen {
		return accepted, nil
	}
	return nil, net.ErrClosed
}

func (l *pipeListener) Close() error {
	l.closing.Do(func() { close(l.accepted) })
	return nil
}

// pipeTransport gives a pipe the semantics of a poller.Socket.
type pipeTransport struct {
	net.Conn
	reader    *bufio.Reader
	peekError error
	owner     *connection
}

func (p *pipeTransport) WatchInput() bool {
	p.SetReadDeadline(time.Time{})
	go func() {
		_, p.peekError = p.reader.Peek(1)
		p.owner.server.workers.submitConnections([]*connection{p.owner})
	}()
	return true
}

func (p *pipeTransport) ReadAvailable(destination []byte) (int, error) {
	if p.reader.Buffered() == 0 {
		return 0, cmp.Or[error](p.peekError, syscall.EAGAIN)
	}
	return p.reader.Read(destination)
}

func (*pipeTransport) HasInput() bool { return true }

func (p *pipeTransport) WaitForInput(timeout time.Duration) error {
	p.SetReadDeadline(time.Now().Add(timeout))
	_, err := p.reader.Peek(1)
	return err
}

func (p *pipeTransport) WritePair(first, second []byte, timeout time.Duration) (int, error) {
	p.SetWriteDeadline(time.Now().Add(timeout))
	count, err := p.Write(bytes.Join([][]byte{first, second}, nil))
	if count > 0 {
		return count, nil
	}
	return 0, err
}

func (*pipeTransport) CountUnacknowledged() (int, error) { return 0, nil }

func (*pipeTransport) GetSendIdleTime() time.Duration { return 0 }

func (*pipeTransport) IsClosedByPeer() bool { return false }

func (p *pipeTransport) Interrupt() { p.Close() }

type client struct {
	*testing.T
	server *Server
	socket net.Conn
	reader *bufio.Reader
}

func runWithClient(t *testing.T, test func(*client)) {
	runWithServer(t, descriptor.ClientQuota, func(connect func() *client) { test(connect()) })
}

func runWithServer(t *testing.T, descriptors *descriptor.Quota, test func(connect func() *client)) {
	synctest.Test(t, func(t *testing.T) {
		server := NewServer(Config{Handler: handleTestRequest, Logger: slog.New(slog.DiscardHandler), IdleTimeout: idleTimeout, StallTimeout: stallTimeout})
		server.table = newConnectionTable(descriptors)
		server.openTransport = func(accepted net.Conn, c *connection) (transport, error) {
			return &pipeTransport{Conn: accepted, reader: bufio.NewReader(accepted), owner: c}, nil
		}
		listener := &pipeListener{accepted: make(chan net.Conn)}
		served := make(chan error)
		go func() { served <- server.Serve(listener) }()
		t.Cleanup(func() {
			require.NoError(t, server.Shutdown(context.Background()))
			require.NoError(t, <-served)
		})
		test(func() *client {
			clientSocket, serverSocket := net.Pipe()
			t.Cleanup(func() { clientSocket.Close() })
			synctest.Wait()
			listener.accepted <- serverSocket
			return &client{t, server, clientSocket, bufio.NewReader(clientSocket)}
		})
	})
}

// sendText returns once the server has read what it is going to read. "\n" stands for CRLF.
func (c *client) sendText(text string) {
	go io.WriteString(c.socket, strings.ReplaceAll(text, "\n", "\r\n"))
	synctest.Wait()
}

func (c *client) requireResponse(status int, body string) *http.Response {
	c.Helper()
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(c, err)
	actual, err := io.ReadAll(response.Body)
	require.NoError(c, err)
	require.Equal(c, status, response.StatusCode)
	require.Contains(c, string(actual), body)
	return response
}

func (c *client) requireClosedAfter(expected time.Duration) {
	c.Helper()
	start := time.Now()
	_, err := c.reader.ReadByte()
	require.Equal(c, io.EOF, err)
	require.Equal(c, expected, time.Since(start))
}

func TestPipelinedRequestsKeepTheirFraming(t *testing.T) {
	runWithClient(t, func(c *client) {
		const innerRequest = "GET /inner HTTP/1.1\nHost: h\n\n"
		c.sendText("PUT //a/../%2F+?x=%20 HTTP/1.1\nHost: h\nX-ECHO: v\nContent-Length: 2\n\nab" +
			fmt.Sprintf("PUT /refuse HTTP/1.1\nHost: h\nContent-Length: %d\n\n%s", len(innerRequest)+3, innerRequest) +
			"PUT /chunked HTTP/1.1\nHost: h\nTransfer-Encoding: chunked\n\n1\na\n2;x=y\nbc\n0\nName: value\n\n" +
			"\nHEAD /refuse HTTP/1.1\nHost: h\n\n" +
			"GET http://h/absolute HTTP/1.0\nHost: h\nConnection: keep-alive\n\n" +
			"GET /last HTTP/1.0\n\n")
		first := c.requireResponse(200, "//a/../%2F+?x=%20 ab")
		require.Equal(c, "v  Extra: 1", first.Header.Get("x-echo"))
		c.requireResponse(403, "refused")
		c.requireResponse(200, "/chunked? abc")
		head, err := http.ReadResponse(c.reader, &http.Request{Method: "HEAD"})
		require.NoError(c, err)
		require.EqualValues(c, len("refused"), head.ContentLength)
		require.False(c, c.requireResponse(200, "/absolute?").Close)
		require.True(c, c.requireResponse(200, "/last?").Close)
		c.requireClosedAfter(0)
	})
}

func TestContinueIsSentOnFirstRead(t *testing.T) {
	runWithClient(t, func(c *client) {
		for _, body := range []string{"abc", ""} {
			c.sendText(fmt.Sprintf("PUT / HTTP/1.1\nHost: h\nExpect: 100-continue\nContent-Length: %d\n\n", len(body)))
			c.requireResponse(100, "")
			c.sendText(body)
			c.requireResponse(200, body)
		}
		c.sendText("PUT /refuse HTTP/1.1\nHost: h\nExpect: 100-continue\nContent-Length: 3\n\n")
		require.True(c, c.requireResponse(403, "").Close)
	})
}

func TestHeadAboveThePooledBufferKeepsTheFollowingInput(t *testing.T) {
	runWithClient(t, func(c *client) {
		head := "PUT / HTTP/1.1\r\nHost: h\r\nName: " + strings.Repeat("a", pooledReaderSize) + "\r\n"
		go io.WriteString(c.socket, strings.Repeat(head+"Content-Length: 3\r\n\r\nabc"+head+"Transfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n0\r\n\r\n", 2))
		for range 4 {
			c.requireResponse(200, "abc")
		}
	})
}

func TestUnusableFramingClosesTheConnection(t *testing.T) {
	for request, status := range map[string]int{
		"PUT / HTTP/1.1\nHost: h\nContent-Length: 1\nContent-Length: 2\n\nab":             400,
		"PUT / HTTP/1.1\nHost: h\nContent-Length: -1\n\n":                                 400,
		"PUT / HTTP/1.1\nHost: h\nContent-Length : 1\n\na":                                400,
		"PUT / HTTP/1.1\nHost: h\nTransfer-Encoding: gzip\n\n":                            400,
		"PUT / HTTP/1.1\nHost: h\nTransfer-Encoding: chunked\n\nz\n":                      400,
		"PUT / HTTP/1.1\nHost: h\nTransfer-Encoding: chunked\nContent-Length: 1\n\n0\n\n": 200,
		"PUT /refuse HTTP/1.1\nHost: h\nContent-Length: 9999999\n\n":                      403,
		"PUT /refuse HTTP/1.1\nHost: h\nTransfer-Encoding: chunked\n\n":                   403,
		"GET /" + strings.Repeat("a", MaxHeadLength):                                      431,
		"GET / HTTP/1.1\n\n":                                                        400,
		"GET http://other/ HTTP/1.1\nHost: h\n\n":                                   400,
		"GET / HTTP/1.1\nHost: h\nName: a\x00\n\n":                                  400,
		"GET / HTTP/1.1\nHost: h\nName: " + strings.Repeat("a", MaxHeadLength):      431,
		"GET / HTTP/1.1\nHost: h\n" + strings.Repeat("a:\n", maxHeaderCount) + "\n": 431,
	} {
		runWithClient(t, func(c *client) {
			c.sendText(request)
			require.True(c, c.requireResponse(status, "").Close, request)
			c.requireClosedAfter(0)
		})
	}
}

// A proxy in front of the server may find other request boundaries in these heads.
func TestAmbiguousHeadsAreRefused(t *testing.T) {
	const innerRequest = "GET /inner HTTP/1.1\r\nHost: h\r\n\r\n"
	const start = "PUT / HTTP/1.1\r\nHost: h\r\n"
	for _, lines := range []string{
		start + "Transfer-Encoding: identity\r\n\r\n",
		start + "Name: a\nContent-Length: 0\r\n\r\n",
		start + "Name: a\r\n\n",
		start + "Name: a\r\n Content-Length: 32\r\n\r\n",
		start + "Content Length: 32\r\n\r\n",
		start + "Name : a\r\n\r\n",
		"PUT / HTTP/1.1\nHost: h\r\n\r\n",
		"\r\n\n" + start + "\r\n",
	} {
		runWithClient(t, func(c *client) {
			go io.WriteString(c.socket, lines+innerRequest)
			require.True(c, c.requireResponse(400, "").Close, lines)
			c.requireClosedAfter(0)
		})
	}
}

func TestFailedHandlerAbortsTheConnection(t *testing.T) {
	runWithClient(t, func(c *client) {
		c.sendText("GET /short HTTP/1.1\nHost: h\n\n")
		response, err := http.ReadResponse(c.reader, nil)
		require.NoError(c, err)
		start := time.Now()
		_, err = io.ReadAll(response.Body)
		require.ErrorIs(c, err, io.ErrUnexpectedEOF)
		require.Zero(c, time.Since(start))
	})
	runWithClient(t, func(c *client) {
		c.sendText("GET /panic HTTP/1.1\nHost: h\n\n")
		c.requireClosedAfter(0)
	})
}

func TestSlowTransfersSurvive(t *testing.T) {
	runWithClient(t, func(c *client) {
		c.sendText("PUT / HTTP/1.1\nHost: h\nContent-Length: 100\n\n")
		for range 100 {
			time.Sleep(stallTimeout - time.Second)
			c.sendText("a")
		}
		var received []byte
		for character := make([]byte, 1); !strings.HasSuffix(string(received), strings.Repeat("a", 100)); received = append(received, character...) {
			time.Sleep(stallTimeout - time.Second)
			_, err := c.socket.Read(character)
			require.NoError(c, err)
		}
		c.requireClosedAfter(idleTimeout)
	})
}

func TestStalledClientsAreDisconnected(t *testing.T) {
	runWithClient(t, func(c *client) { c.requireClosedAfter(stallTimeout) })
	runWithClient(t, func(c *client) {
		// The head has one timeout, which progress does not renew.
		start := time.Now()
		for _, piece := range []string{"GET / HTTP/1.1\n", "Host: h\n", "Name: "} {
			c.sendText(piece)
			time.Sleep(stallTimeout / 4)
		}
		c.requireResponse(408, "")
		require.Equal(c, stallTimeout, time.Since(start))
	})
	runWithClient(t, func(c *client) {
		c.sendText("GET / HTTP/1.1\nHost: h\n\n")
		time.Sleep(stallTimeout + time.Second)
		c.requireClosedAfter(0)
	})
}

func TestShutdown(t *testing.T) {
	const partialRequest = "PUT / HTTP/1.1\nHost: h\nContent-Length: 2\n\na"
	runWithClient(t, func(c *client) {
		synctest.Wait()
		start := time.Now()
		require.NoError(c, c.server.Shutdown(c.Context()))
		require.Zero(c, time.Since(start))
		c.requireClosedAfter(0)
	})
	runWithClient(t, func(c *client) {
		c.sendText(partialRequest)
		stopped := make(chan error)
		go func() { stopped <- c.server.Shutdown(c.Context()) }()
		synctest.Wait()
		c.sendText("b")
		require.True(c, c.requireResponse(200, "ab").Close)
		require.NoError(c, <-stopped)
	})
	runWithClient(t, func(c *client) {
		c.sendText(partialRequest)
		ctx, cancel := context.WithTimeout(c.Context(), time.Second)
		defer cancel()
		require.ErrorIs(c, c.server.Shutdown(ctx), context.DeadlineExceeded)
		c.requireClosedAfter(0)
	})
}
