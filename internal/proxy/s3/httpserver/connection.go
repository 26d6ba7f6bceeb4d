package httpserver

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"time"
)

// lingerTimeout bounds the wait for a client to notice a response that refuses its body.
const lingerTimeout = 2 * time.Second

// connection is the state that outlasts a request. It has neither a goroutine nor a buffer.
type connection struct {
	server        *Server
	remoteAddress string
	// stream is socket, or the TLS connection on top of it.
	stream net.Conn
	// tlsInput is nil until the end of a handshake.
	tlsInput *tlsInput
	// isIdle is true between requests. Whoever resets it, a worker, the idle timer, an eviction
	// or a shutdown, decides whether another request is served.
	isIdle atomic.Bool
	// isRefused marks a connection above the limit, whose first request is refused.
	isRefused bool
	// idleDeadline is an uptime. It is valid while isIdle is true.
	idleDeadline atomic.Int64
	socket       socket
	headCharges  headCharges
	// previousVersion is the result of Exchange.GetPreviousVersion.
	previousVersion [16]byte
	// previousResponse is zero before the first response has ended.
	previousResponse sentResponse

	isClosed                atomic.Bool
	idleTimer               *time.Timer
	cancelStop, cancelAbort func() bool
}

func newConnection(server *Server, accepted net.Conn) (c *connection, err error) {
	c = &connection{
		server: server, remoteAddress: accepted.RemoteAddr().String(),
		socket: socket{Conn: accepted, stallTimeout: server.config.StallTimeout},
	}
	c.stream = &c.socket
	if server.config.TLS != nil {
		c.stream = tls.Server(&c.socket, server.config.TLS)
	}
	c.socket.transport, err = server.openTransport(accepted, c)
	return c, err
}

// startServing does not block. A worker ends the connection with releaseResources.
func (c *connection) startServing() {
	c.server.active.Add(1)
	c.cancelAbort = context.AfterFunc(c.server.aborting, c.socket.transport.Interrupt)
	c.cancelStop = context.AfterFunc(c.server.stopping, c.interruptIfIdle)
	c.idleTimer = time.AfterFunc(time.Hour, c.checkIdleDeadline)
	if !c.markIdle(c.getHeadTimeout()) {
		c.interruptIfIdle()
	}
	c.checkIdleDeadline()
	if !c.socket.transport.WatchInput() {
		c.server.workers.submitConnections([]*connection{c})
	}
}

func (c *connection) releaseResources() {
	c.stream.Close()
	c.isClosed.Store(true)
	c.idleTimer.Stop()
	c.cancelStop()
	c.cancelAbort()
	c.server.table.removeConnection(c)
	c.server.active.Done()
}

// Read returns decrypted input.
func (c *connection) Read(buffer []byte) (int, error) {
	if c.socket.readMode == readUntilDeadline {
		// This is the rest of a head, or discarded input. Any client can supply it without a pause.
		runtime.Gosched()
	}
	if c.tlsInput != nil {
		return c.socket.retryRead(c.tlsInput.readAvailable, buffer)
	}
	return c.socket.retryRead(c.socket.Read, buffer)
}

func (c *connection) getHeadTimeout() time.Duration {
	if c.isRefused {
		return lingerTimeout
	}
	return c.server.config.StallTimeout
}

// markIdle gives the client timeout to start a request. It returns false during a shutdown.
func (c *connection) markIdle(timeout time.Duration) bool {
	now := getUptime()
	c.socket.waitStart.Store(int64(now))
	c.idleDeadline.Store(int64(now + timeout))
	c.isIdle.Store(true)
	return c.server.stopping.Err() == nil
}

// checkIdleDeadline repeats within the shortest timeout of markIdle, so that a request needs no timer operation.
func (c *connection) checkIdleDeadline() {
	delay := min(c.getHeadTimeout(), c.server.config.IdleTimeout)
	if c.isIdle.Load() {
		if remaining := time.Duration(c.idleDeadline.Load()) - getUptime(); remaining > 0 {
			delay = min(delay, remaining)
		} else {
			c.interruptIfIdle()
		}
	}
	if !c.isClosed.Load() {
		c.idleTimer.Reset(delay)
	}
}

func (c *connection) interruptIfIdle() {
	if c.isIdle.Swap(false) {
		c.socket.transport.Interrupt()
	}
}

// lingerBeforeClose discards input for a moment. Closing a socket with unread input resets the
// connection, which can destroy the response before the client has read it.
func (c *connection) lingerBeforeClose() {
	if halfCloser, supported := c.socket.transport.(interface{ CloseWrite() error }); supported && halfCloser.CloseWrite() == nil {
		c.socket.limitTotalRead(lingerTimeout)
		c.tlsInput = nil
		_, _ = io.Copy(io.Discard, c) // Every outcome leads to Close.
	}
}
