package httpserver

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"runtime/debug"
	"sync/atomic"
	"time"
)

const (
	// MaxHeadLength bounds the request line and headers together.
	MaxHeadLength = 16 << 10
	// lingerTimeout bounds the wait for a client to notice a response that refuses its body.
	lingerTimeout = 2 * time.Second
)

// connection serves the requests of one client in order. All its buffers are reused.
type connection struct {
	server        *Server
	socket        socket
	remoteAddress string
	// stream is socket, or the TLS connection on top of it.
	stream net.Conn
	// isIdle is true between requests. Whoever resets it, the connection's goroutine, an eviction
	// or a shutdown, decides whether another request is served.
	isIdle atomic.Bool
	// isRefused marks a connection above the limit, whose first request is refused.
	isRefused bool

	exchange  Exchange
	body      requestBody
	keepAlive bool
	isHTTP11  bool
	input     input
}

func newConnection(server *Server, accepted net.Conn, transport transport) *connection {
	c := &connection{
		server: server, remoteAddress: accepted.RemoteAddr().String(),
		socket: socket{Conn: accepted, transport: transport, stallTimeout: server.config.StallTimeout},
	}
	if c.stream = &c.socket; server.config.TLS != nil {
		c.stream = tls.Server(&c.socket, server.config.TLS)
	}
	c.input.stream = c.stream
	return c
}

func (c *connection) serveRequests() {
	defer c.stream.Close()
	defer func() {
		if cause := recover(); cause != nil {
			c.server.config.Logger.Error("request handler panicked", "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	defer context.AfterFunc(c.server.aborting, func() { c.socket.Close() })()
	defer context.AfterFunc(c.server.stopping, func() {
		if c.isIdle.Swap(false) {
			c.socket.Close()
		}
	})()
	timeout := c.getHeadTimeout()
	if !c.runHandshake(timeout) {
		return
	}
	for c.waitWhileIdle(timeout, c.input.waitForData) && c.serveRequest() {
		timeout = c.server.config.IdleTimeout
	}
}

func (c *connection) getHeadTimeout() time.Duration {
	if c.isRefused {
		return lingerTimeout
	}
	return c.server.config.StallTimeout
}

func (c *connection) waitWhileIdle(timeout time.Duration, wait func() error) bool {
	c.isIdle.Store(true)
	if c.server.stopping.Err() != nil {
		return false
	}
	c.socket.limitTotalRead(timeout)
	err := wait()
	return c.isIdle.Swap(false) && err == nil
}

// serveRequest reports whether the connection is at the start of the next request.
func (c *connection) serveRequest() bool {
	c.socket.limitTotalRead(c.getHeadTimeout())
	if err := c.readHead(); err != nil {
		c.rejectHead(err)
		c.lingerBeforeClose()
		return false
	}
	c.socket.limitEachRead()
	c.exchange.ExceedsConnectionLimit, c.keepAlive = c.isRefused, c.keepAlive && !c.isRefused
	c.server.config.Handler(&c.exchange)
	if c.exchange.Status == 0 || c.exchange.unsentLength != 0 {
		return false
	}
	if c.keepAlive {
		return c.body.discardRemainder() == nil
	}
	if !c.body.isConsumed() || c.input.hasData() {
		c.lingerBeforeClose()
	}
	return false
}

// lingerBeforeClose discards input for a moment. Closing a socket with unread input resets the
// connection, which can destroy the response before the client has read it.
func (c *connection) lingerBeforeClose() {
	if halfCloser, supported := c.socket.Conn.(interface{ CloseWrite() error }); supported && halfCloser.CloseWrite() == nil {
		c.socket.limitTotalRead(lingerTimeout)
		_, _ = io.Copy(io.Discard, &c.socket) // Every outcome leads to Close.
	}
}
