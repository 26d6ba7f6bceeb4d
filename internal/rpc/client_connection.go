package rpc

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"ecstore/internal/base/buffer"
)

const (
	// dialBackoff is how long after the start of a failed dial calls fail immediately. A dial that
	// timed out says nothing about the present, so the next one may follow at once.
	dialBackoff = 50 * time.Millisecond
	// The kernel retransmits a SYN or a segment about 3 s after its first transmission, and
	// ever more rarely afterwards. Both timeouts end just after that, so a call that follows
	// the end of a network outage neither waits for a late retransmission, nor is likely to
	// fail with a connection that had no further attempt (journal/fault-runs.md).
	dialTimeout            = 3250 * time.Millisecond
	acknowledgementTimeout = 3500 * time.Millisecond
)

var errIdle = fmt.Errorf("%w: idle timeout", ErrConnectionLost)

// clientConnection is one connection of one lane, from dial to close. Whoever
// removes a call from calls, under link.mutex, invokes its receiver.
type clientConnection struct {
	peer   *Peer
	config *ClientConfig
	// incarnation is the server's. Client.mutex protects it.
	incarnation uint64
	// redialTime is the readClock value at which the dial back-off ends.
	redialTime atomic.Int64
	// blocker is inactive until the handshake supplies the server's name. link.mutex protects it.
	blocker blocker

	// The fields from link.mutex on are those that every message changes. They change under it.
	link
	calls callTable
	// silentSince is the readClock value of the last received byte or the
	// first outstanding call, whichever is later; 0 without outstanding calls.
	silentSince atomic.Int64
	// tick counts watchdog periods; the other two are values of it.
	tick            int
	silentSinceTick int
	lastUseTick     int
}

// enqueueMessage takes ownership of draft unless it returns an error.
func (c *clientConnection) enqueueMessage(draft draftFrame, receiver Receiver, token uint32) error {
	c.mutex.Lock()
	if c.isClosed {
		c.mutex.Unlock()
		return context.Cause(c.lifetime)
	}
	if c.queuedSize.Load() >= int64(c.config.MaxQueuedBytes) || (receiver != nil && c.calls.countCalls() >= c.config.MaxOutstandingCalls) {
		c.mutex.Unlock()
		return ErrQueueFull
	}
	c.lastUseTick = c.tick
	kind, callID := kindNotification, uint64(0)
	if receiver != nil {
		if c.calls.countCalls() == 0 {
			c.restartSilenceLocked()
		}
		kind, callID = kindRequest, c.calls.addCall(receiver, token, c.tick)
	}
	if c.blocker.shouldDropOutbound() {
		c.mutex.Unlock()
		buffer.Put(draft.data)
		return nil
	}
	c.enqueueLocked(draft.finishFrame(kind, callID))
	if receiver == nil && c.queuedSize.Load() < maxSweepSize {
		c.deferFlushAndUnlock()
	} else {
		c.scheduleFlushAndUnlock()
	}
	return nil
}

func (c *clientConnection) restartSilenceLocked() {
	c.silentSince.Store(int64(readClock()))
	c.silentSinceTick = c.tick
}

// runConnection connects, delivers replies until the link closes, and then
// fails the remaining calls.
func (c *clientConnection) runConnection() {
	dialStart := readClock()
	if err := c.connectSocket(); err != nil {
		c.redialTime.Store(int64(dialStart + dialBackoff))
		c.closeLink(fmt.Errorf("%w: node_id=%d address=%s: %w", ErrUnreachable, c.peer.id, c.peer.address, err))
	} else {
		c.closeLink(wrapConnectionError(fmt.Errorf("node_id=%d address=%s: %w", c.peer.id, c.peer.address, c.receiveReplies())))
		// The Peer retains this connection until the next call on its lane.
		c.socket.reader = frameReader{}
	}
	c.mutex.Lock()
	calls := c.calls.takeCallsBefore(math.MaxInt)
	c.calls = callTable{}
	c.silentSince.Store(0)
	c.mutex.Unlock()
	failCalls(calls, context.Cause(c.lifetime))
}

func setAcknowledgementTimeout(_, _ string, raw syscall.RawConn) (err error) {
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(acknowledgementTimeout.Milliseconds()))
	})
	return errors.Join(controlErr, err)
}

func (c *clientConnection) connectSocket() error {
	// StallTimeout and IdleTimeout make TCP keep-alive redundant.
	dialer := net.Dialer{Timeout: dialTimeout, KeepAlive: -1, Control: setAcknowledgementTimeout}
	tcp, err := dialer.DialContext(c.lifetime, "tcp", c.peer.address)
	if err != nil {
		return err
	}
	context.AfterFunc(c.lifetime, func() { tcp.Close() })
	socket, err := newSocket(tcp)
	if err != nil {
		return err
	}
	tcp.SetDeadline(time.Now().Add(c.config.StallTimeout))
	identity := newHelloIdentity(c.config.ClusterID, c.peer.client.getIncarnation(c.peer.id))
	server, err := runClientHandshake(socket, c.config.Credentials, hello{lane: c.lane, nodeID: c.peer.id, name: c.config.Name, helloIdentity: identity})
	if err == nil {
		err = c.peer.client.admitConnection(c, server.Incarnation)
	}
	if err != nil {
		return err
	}
	c.mutex.Lock()
	c.socket = socket
	c.blocker.initializeBlocker(&c.link, c.config.Faults, server.name)
	if c.blocker.shouldDropOutbound() {
		c.discardFramesLocked()
		c.queuedSize.Store(0)
	}
	c.flushAndUnlock()
	return nil
}

// enforceTimeouts runs once per watchdog period.
func (c *clientConnection) enforceTimeouts(period time.Duration) {
	c.mutex.Lock()
	c.tick++
	hasCalls := c.calls.countCalls() > 0
	switch {
	case hasCalls && c.tick-c.silentSinceTick > ticksPerStallTimeout:
		c.closeAndUnlock(fmt.Errorf("%w: no byte from node_id=%d address=%s within %v", ErrTimeout, c.peer.id, c.peer.address, c.config.StallTimeout))
	case !hasCalls && c.queuedSize.Load() == 0 && c.tick-c.lastUseTick > 1+int(c.config.IdleTimeout/period):
		c.closeAndUnlock(errIdle)
	default:
		expired := c.calls.takeCallsBefore(c.tick - 1 - int(c.config.CallTimeout/period))
		if c.calls.countCalls() == 0 {
			c.silentSince.Store(0)
		}
		c.mutex.Unlock()
		if len(expired) > 0 {
			failCalls(expired, fmt.Errorf("%w: no reply from node_id=%d within %v", ErrTimeout, c.peer.id, c.config.CallTimeout))
		}
	}
}
