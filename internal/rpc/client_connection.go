package rpc

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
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

// A connection that is closed with errIdle or errMerged has no calls, so senders use the next one.
var (
	errIdle   = fmt.Errorf("%w: idle timeout", ErrConnectionLost)
	errMerged = fmt.Errorf("%w: another connection reaches the same host", ErrConnectionLost)
)

// clientConnection is one connection of one lane, from dial to close. Whoever
// removes a call from calls, under link.mutex, invokes its receiver.
type clientConnection struct {
	// dialed is the channel whose Peer has the address of the connection.
	dialed *clientChannel
	config *ClientConfig
	stripe int
	// hostID and routes are those of the server's latest hello. Client.mutex protects them.
	hostID uint64
	routes []route
	// reportsUtilization is set before the first reply, if the wire version has that.
	reportsUtilization bool
	// redialTime is the ReadClock value at which the dial back-off ends.
	redialTime atomic.Int64
	// lateReplyEnd is the ReadClock value until which Peer.HasLateReplies is true.
	lateReplyEnd atomic.Int64

	// The fields from link.mutex on are those that every message changes. They change under it.
	link
	calls    callTable
	channels []*clientChannel
	// silentSince is the ReadClock value of the last received byte or the
	// first outstanding call, whichever is later.
	silentSince time.Duration
	// answeredCallTime is the highest pendingCall.earliestStart of the calls with a reply.
	answeredCallTime time.Duration
	// tick counts watchdog periods; the other two are values of it.
	tick            int
	silentSinceTick int
	lastUseTick     int
	load            stripeLoad

	// staged belongs to the stagingQueue of the flusher.
	staged stagedChain
}

func (c *clientConnection) restartSilenceLocked(now time.Duration) {
	c.silentSince, c.silentSinceTick = now, c.tick
}

// runConnection connects, delivers replies until the link closes, and then
// fails the remaining calls.
func (c *clientConnection) runConnection(connect func() error) {
	dialStart := ReadClock()
	if err := connect(); err == errMerged {
		return
	} else if err != nil {
		c.redialTime.Store(int64(dialStart + dialBackoff))
		c.closeLink(fmt.Errorf("%w: node_id=%d address=%s: %w", ErrUnreachable, c.dialed.peer.id, c.dialed.peer.address, err))
	} else {
		c.closeLink(wrapConnectionError(fmt.Errorf("node_id=%d address=%s: %w", c.dialed.peer.id, c.dialed.peer.address, c.receiveReplies())))
		// The Peer retains this connection until the next call on its lane.
		c.socket.reader = frameReader{}
	}
	c.mutex.Lock()
	calls := c.calls.takeCalls(func(*pendingCall) bool { return true })
	c.calls = callTable{}
	c.mutex.Unlock()
	failCalls(calls, context.Cause(c.lifetime))
}

func setSocketOptions(_, _ string, raw syscall.RawConn) (err error) {
	replaceBBR(raw)
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(acknowledgementTimeout.Milliseconds()))
	})
	return errors.Join(controlErr, err)
}

func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	// StallTimeout and IdleTimeout make TCP keep-alive redundant.
	dialer := net.Dialer{Timeout: dialTimeout, KeepAlive: -1, Control: setSocketOptions}
	return dialer.DialContext(ctx, "tcp", address)
}

func (c *clientConnection) connectSocket() error {
	tcp, err := c.config.Dial(c.lifetime, c.dialed.peer.address)
	if err != nil {
		return err
	}
	context.AfterFunc(c.lifetime, func() { tcp.Close() })
	socket, err := newSocket(tcp)
	if err != nil {
		return err
	}
	tcp.SetDeadline(time.Now().Add(c.config.StallTimeout))
	identity := newHelloIdentity(c.config.ClusterID, c.dialed.peer.client.getIncarnation(c.dialed.peer.id))
	server, err := runClientHandshake(socket, c.config.Credentials, hello{lane: c.lane.getWireLane(), nodeID: c.dialed.peer.id, name: c.config.Name, helloIdentity: identity})
	if err != nil {
		return err
	}
	socket.faults = c.config.Faults
	return c.dialed.peer.client.admitConnection(c, socket, server)
}

// enforceTimeouts runs once per watchdog period.
func (c *clientConnection) enforceTimeouts(period time.Duration) {
	c.mutex.Lock()
	c.tick++
	hasCalls := c.calls.countCalls() > 0
	switch {
	case hasCalls && c.tick-c.silentSinceTick > ticksPerStallTimeout:
		c.closeAndUnlock(fmt.Errorf("%w: no byte from node_id=%d address=%s within %v", ErrTimeout, c.dialed.peer.id, c.dialed.peer.address, c.config.StallTimeout))
	case !hasCalls && c.queuedSize.Load() == 0 && c.tick-c.lastUseTick > 1+int(c.config.IdleTimeout/period):
		c.closeAndUnlock(errIdle)
	default:
		oldestTick := c.tick - 1 - int(c.config.CallTimeout/period)
		expired := c.calls.takeCalls(func(call *pendingCall) bool { return call.startTick < oldestTick })
		c.mutex.Unlock()
		for _, call := range expired {
			call.receiver.Receive(call.token, nil, fmt.Errorf("%w: no reply from node_id=%d within %v", ErrTimeout, call.channel.peer.id, c.config.CallTimeout))
		}
	}
}
