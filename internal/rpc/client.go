package rpc

import (
	"cmp"
	"context"
	"maps"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"ecstore/internal/base/fault"
	"ecstore/internal/base/format"
	"ecstore/internal/base/security"
	"ecstore/internal/base/timeout"
)

const (
	// notificationDelay is how long a one-way message waits for a request to share its write.
	// It exceeds the gap between requests on a connection of a large cluster (journal/scale.md).
	notificationDelay = 20 * time.Millisecond
	// ticksPerStallTimeout sets the watchdog period, and so the precision of all timeouts.
	ticksPerStallTimeout = 5
)

// ClientConfig configures a Client. Zero limits and timeouts select the defaults.
type ClientConfig struct {
	// Name identifies this process to servers. It is truncated to 255 bytes.
	Name string
	// ClusterID must equal that of the servers.
	ClusterID string
	// Credentials is required.
	Credentials *security.Credentials
	// Faults may be nil.
	Faults *fault.Injector
	// Dial returns a TCP connection or a rawsocket.MemoryConn. Default: TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// MaxQueuedBytes limits the unsent bytes per peer and lane. The peers of one Host pool
	// their limits. On LaneInteractive they shrink once all peers together have three times as much. Default: 64 MiB.
	MaxQueuedBytes int
	// MaxOutstandingCalls limits the unanswered calls per peer and lane. Default: 32,768.
	MaxOutstandingCalls int
	// MaxReplyRate is the number of replies per second above which LaneInteractive to a Host is striped over more
	// connections. When a peer changes its connection, its messages can overtake earlier ones. Default: no limit.
	MaxReplyRate int
	// StallTimeout closes a connection that has outstanding calls and receives
	// no byte. Default: 10 s.
	StallTimeout time.Duration
	// CallTimeout fails a call that stays unanswered while other replies
	// arrive. Default: 60 s.
	CallTimeout time.Duration
	// IdleTimeout closes an unused connection. Default: 60 s.
	IdleTimeout time.Duration
	// SharedDialTimeout is how long after the start of a dial those of the same machine wait for it. Default: 100 ms.
	SharedDialTimeout time.Duration
}

// Client owns the outbound connections of a process. It is safe for concurrent use.
type Client struct {
	config   ClientConfig
	flushers flusherPool
	queues   [laneCount]queueBudget
	stop     chan struct{}
	// goroutines counts everything that may invoke a Receiver.
	goroutines sync.WaitGroup

	mutex       sync.RWMutex
	peers       map[peerKey]*Peer
	connections map[*clientConnection]struct{}
	// dials holds the dial in progress that others of its machine and lane wait for.
	dials map[dialKey]*pendingDial
	// incarnations holds the newest known incarnation of each server.
	incarnations map[uint32]uint64
	// minVersion is the lowest wire version of a new connection.
	minVersion  format.Version
	hasWatchdog bool
	isClosed    bool
}

type peerKey struct {
	id      uint32
	address string
}

type dialKey struct {
	hostName string
	lane     Lane
	stripe   int
}

type pendingDial struct {
	// done is closed after the handshake or its failure. expiry is a ReadClock value.
	done   chan struct{}
	expiry time.Duration
}

// NewClient returns a Client without connections.
func NewClient(config ClientConfig) *Client {
	if config.Credentials == nil {
		panic("rpc: ClientConfig.Credentials is nil")
	}
	if config.Dial == nil {
		config.Dial = dialTCP
	}
	config.MaxQueuedBytes = cmp.Or(config.MaxQueuedBytes, 64<<20)
	config.MaxOutstandingCalls = cmp.Or(config.MaxOutstandingCalls, 32768)
	config.StallTimeout = cmp.Or(config.StallTimeout, timeout.RPCStall)
	config.CallTimeout = cmp.Or(config.CallTimeout, timeout.RPCCall)
	config.IdleTimeout = cmp.Or(config.IdleTimeout, timeout.RPCIdle)
	config.SharedDialTimeout = cmp.Or(config.SharedDialTimeout, 100*time.Millisecond)
	stop := make(chan struct{})
	return &Client{
		config:       config,
		flushers:     flusherPool{stop: stop},
		stop:         stop,
		dials:        map[dialKey]*pendingDial{},
		incarnations: map[uint32]uint64{},
		peers:        map[peerKey]*Peer{},
		connections:  map[*clientConnection]struct{}{},
	}
}

// GetPeer returns the handle for node id at address, without connecting. Equal
// arguments return the same Peer; callers on a hot path should retain it.
func (c *Client) GetPeer(id uint32, address string) *Peer {
	key := peerKey{id, address}
	c.mutex.RLock()
	peer := c.peers[key]
	c.mutex.RUnlock()
	if peer != nil {
		return peer
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.peers[key] == nil {
		// A malformed address matches no route, and fails in the dial.
		hostName, portText, _ := net.SplitHostPort(address)
		port, _ := strconv.ParseUint(portText, 10, 16)
		c.peers[key] = &Peer{client: c, id: id, address: address, hostName: hostName, port: uint16(port)}
	}
	return c.peers[key]
}

// RaiseMinVersion makes new connections fail if the server supports only wire versions below version.
func (c *Client) RaiseMinVersion(version format.Version) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.minVersion = max(c.minVersion, version)
}

// Close discards unsent messages, fails all outstanding calls with ErrClosed
// and waits for their receivers. A Receiver must not call it.
func (c *Client) Close() {
	c.mutex.Lock()
	if !c.isClosed {
		c.isClosed = true
		close(c.stop)
	}
	connections := slices.Collect(maps.Keys(c.connections))
	c.mutex.Unlock()
	for _, connection := range connections {
		connection.closeLink(ErrClosed)
	}
	c.flushers.closeStagingQueues()
	c.goroutines.Wait()
}

// replaceChannel opens a channel for lane, unless another goroutine has
// already replaced previous, which is nil or closed.
func (c *Client) replaceChannel(peer *Peer, lane Lane, stripe int, previous *clientChannel) (*clientChannel, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return nil, ErrClosed
	}
	if current := peer.getChannelSlot(lane, stripe).Load(); current != previous {
		return current, nil
	}
	channel := c.shareConnectionLocked(peer, lane, stripe)
	if channel == nil {
		channel = c.startConnectionLocked(peer, lane, stripe)
	}
	peer.getChannelSlot(lane, stripe).Store(channel)
	return channel, nil
}

func (c *Client) startConnectionLocked(peer *Peer, lane Lane, stripe int) *clientChannel {
	connection := &clientConnection{config: &c.config, stripe: stripe, load: stripeLoad{windowStartTime: ReadClock(), lastBusyTime: ReadClock()}}
	connection.initializeLink(lane, c.config.StallTimeout)
	connection.budget = &c.queues[lane]
	connection.dialed = connection.addChannelLocked(peer)
	c.connections[connection] = struct{}{}
	connect := c.planDialLocked(connection)
	c.goroutines.Go(func() {
		connection.runConnection(connect)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.connections, connection)
	})
	if !c.hasWatchdog {
		c.hasWatchdog = true
		c.goroutines.Go(c.runWatchdog)
	}
	return connection.dialed
}

// planDialLocked returns the function that connects connection, or merges it into another.
func (c *Client) planDialLocked(connection *clientConnection) func() error {
	key, now := dialKey{connection.dialed.peer.hostName, connection.lane, connection.stripe}, ReadClock()
	if earlier := c.dials[key]; earlier != nil && now < earlier.expiry {
		return func() error {
			if err := c.shareDial(connection, earlier); err != nil {
				return err
			}
			return connection.connectSocket()
		}
	}
	dial := &pendingDial{make(chan struct{}), now + c.config.SharedDialTimeout}
	c.dials[key] = dial
	return func() error {
		err := connection.connectSocket()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		close(dial.done)
		if c.dials[key] == dial {
			delete(c.dials, key)
		}
		return err
	}
}

// runWatchdog enforces the timeouts while any connection exists. They are
// counted in ticks, so a pause of this process does not expire them.
func (c *Client) runWatchdog() {
	period := c.config.StallTimeout / ticksPerStallTimeout
	for {
		select {
		case <-time.After(period):
		case <-c.stop:
			return
		}
		c.mutex.Lock()
		connections := slices.Collect(maps.Keys(c.connections))
		c.hasWatchdog = len(connections) > 0
		c.mutex.Unlock()
		if len(connections) == 0 {
			return
		}
		for _, connection := range connections {
			connection.enforceTimeouts(period)
		}
	}
}
