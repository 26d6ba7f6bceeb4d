package httpserver

import (
	"crypto/tls"
	"errors"
	"runtime"
	"time"

	"ecstore/internal/base/admission"
)

// maxHandshakeInput bounds what a client sends in a handshake, which has no client certificate. Two ClientHellos with
// post-quantum key shares and a ticket take about 5 KiB. By itself crypto/tls buffers a message of up to 256 KiB.
const maxHandshakeInput = 16 << 10

var (
	errAbandonedHandshake = errors.New("the client closed the connection before its handshake began")
	errLongHandshake      = errors.New("the client's handshake messages exceed their size limit")
)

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
	waiting *handshakeList
	// handshakeInput counts the bytes read.
	handshakeInput int
}

func (s *socket) readHandshake(buffer []byte) (int, error) {
	s.endHandshakeTurn()
	if s.handshakeInput == maxHandshakeInput {
		return 0, errLongHandshake
	}
	// The first request may follow the last message, so only a further read is an error.
	buffer = buffer[:min(len(buffer), maxHandshakeInput-s.handshakeInput)]
	element := s.waiting.addTransport(s.transport)
	count, err := s.retryRead(s.transport.ReadAvailable, buffer)
	s.waiting.removeTransport(element)
	s.handshakeInput += count
	if err == nil {
		err = s.beginHandshakeTurn()
	}
	if err != nil {
		return 0, err
	}
	return count, nil
}

func (s *socket) beginHandshakeTurn() error {
	hasStarted := s.writtenBytes > 0
	if err := s.turns.Acquire(admission.Request{HasStarted: hasStarted}); err != nil {
		return err
	}
	// With a turn for every processor, the backlog would otherwise stay in the run queue and the listener's
	// queue, which cannot shed.
	runtime.Gosched()
	s.hasTurn = true
	if !hasStarted && s.transport.IsClosedByPeer() {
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

// runHandshake does nothing after its first call. The connection counts as idle meanwhile.
func (c *connection) runHandshake() (isOpen bool) {
	stream, usesTLS := c.stream.(*tls.Conn)
	if !usesTLS || c.tlsInput != nil {
		return true
	}
	c.socket.turns, c.socket.waiting = c.server.handshakes, &c.server.waitingHandshakes
	defer func() {
		c.socket.endHandshakeTurn()
		c.socket.turns = nil
	}()
	c.socket.limitTotalRead(c.getHeadTimeout())
	if stream.Handshake() != nil {
		return false
	}
	c.tlsInput = newTLSInput(stream)
	return c.isIdle.Swap(false) && c.markIdle(c.getHeadTimeout())
}
