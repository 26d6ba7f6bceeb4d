package httpserver

import (
	"crypto/tls"
	"errors"
	"runtime"
	"time"

	"ecstore/internal/base/admission"
)

var errAbandonedHandshake = errors.New("the client closed the connection before its handshake began")

// handshakePolicy keeps the wait of a handshake below the timeouts of clients. Otherwise each would finish
// just as its client gives up and starts another.
var handshakePolicy = admission.Policy{Target: 50 * time.Millisecond, Interval: 750 * time.Millisecond, MinLength: 512}

// newHandshakeSemaphore leaves a quarter of the processors to established connections.
func newHandshakeSemaphore(timeout time.Duration) *admission.Semaphore {
	processorCount := int64(runtime.GOMAXPROCS(0))
	return admission.NewSemaphore(admission.Config{Policy: handshakePolicy, Capacity: processorCount - processorCount/4, Timeout: timeout})
}

// handshakeGate makes a TLS handshake take a turn for the computation that follows each read, such as a
// signature of a millisecond. The turn ends before it waits for its client again.
type handshakeGate struct {
	// turns is nil outside a handshake.
	turns   *admission.Semaphore
	hasTurn bool
}

func (s *socket) beginHandshakeTurn() error {
	hasStarted := s.writtenBytes > 0
	if err := s.turns.Acquire(admission.Request{HasStarted: hasStarted}); err != nil {
		return err
	}
	// With a turn for every processor, the backlog would otherwise stay in the run queue and the listener's
	// queue, which cannot shed.
	runtime.Gosched()
	if s.hasTurn = true; !hasStarted && s.transport.IsClosedByPeer() {
		return errAbandonedHandshake
	}
	return nil
}

func (g *handshakeGate) endHandshakeTurn() {
	if g.hasTurn {
		g.hasTurn = false
		g.turns.Release(admission.Request{})
	}
}

func (c *connection) runHandshake(timeout time.Duration) bool {
	stream, usesTLS := c.stream.(*tls.Conn)
	if !usesTLS {
		return true
	}
	c.socket.turns = c.server.handshakes
	defer func() {
		c.socket.endHandshakeTurn()
		c.socket.turns = nil
	}()
	return c.waitWhileIdle(timeout, stream.Handshake)
}
