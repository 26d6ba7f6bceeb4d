package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"ecstore/internal/base/eventloop"
	"ecstore/internal/base/fault"
	"ecstore/internal/base/format"
	"ecstore/internal/base/security"
	"ecstore/internal/base/timeout"
)

const (
	// maxConcurrentHandshakes bounds the resources of unauthenticated connections.
	maxConcurrentHandshakes = 1024
	acceptRetryDelay        = 50 * time.Millisecond
)

// ServerConfig configures a Server. Zero limits and timeouts select the defaults.
type ServerConfig struct {
	// Host is shared by the Servers of one process. If it is nil, the Server has its own.
	Host *Host
	// NodeID is the id that clients must expect.
	NodeID uint32
	// ClusterID must equal that of each client.
	ClusterID string
	// Incarnation, unless it is 0, is higher than that of every earlier boot of the server.
	Incarnation uint64
	// OnSuperseded is called when a client knows a higher Incarnation, and required with one. The
	// server may then lack acknowledged writes, and must stop. It must not block.
	OnSuperseded func(incarnation uint64)
	// Name identifies this process in the fault settings of clients. It is
	// truncated to 255 bytes. Default: "storage-" followed by NodeID.
	Name string
	// MinVersion is the lowest accepted wire version. Values below minWireVersion count as that.
	MinVersion format.Version
	// Credentials is required.
	Credentials *security.Credentials
	// Faults may be nil.
	Faults *fault.Injector
	// RequireTLS enables TLS on loopback listeners too; all others always use
	// it. It is off by default because loopback traffic never leaves the host
	// and TLS costs CPU (journal/rpc-batching.md). Enable it to test or measure
	// the production path on one host.
	RequireTLS bool
	// IsDeferrable, unless it is nil, selects the messages on LaneInteractive that later ones of another kind may overtake
	// when many have arrived. It must be the same for all Servers of a Host.
	IsDeferrable func(payload []byte) bool
	// Loops, unless it is nil, reads the TCP connections of LaneInteractive. It must be the same for all Servers of a Host.
	Loops *eventloop.Pool
	// MaxQueuedBytes limits the unsent replies per connection. Further replies
	// are discarded and their calls fail with ErrQueueFull. Default: 128 MiB.
	MaxQueuedBytes int
	// StallTimeout closes a connection whose client does not complete the
	// handshake or accepts no byte of a pending reply. Default: 10 s.
	StallTimeout time.Duration
}

// Server accepts connections and passes their messages to a Handler.
type Server struct {
	config         ServerConfig
	host           *Host
	channelID      channelID
	lifetime       context.Context
	endLifetime    context.CancelFunc
	handshakeSlots chan struct{}
	logLimiter     rate.Sometimes
	// oldClient is the sender of the latest request with a wire version below format.Latest.
	oldClient atomic.Pointer[string]

	// listeners counts the calls of Serve. Host.mutex orders additions before the Wait in Close.
	listeners sync.WaitGroup

	// Host.mutex protects the fields below, and config.MinVersion.
	handler  Handler
	port     uint16
	channels map[*serverChannel]struct{}
}

// NewServer returns a Server without listeners.
func NewServer(config ServerConfig, handler Handler) *Server {
	if config.Credentials == nil {
		panic("rpc: ServerConfig.Credentials is nil")
	}
	config.Name = cmp.Or(config.Name, fmt.Sprintf("storage-%d", config.NodeID))
	config.MinVersion = max(config.MinVersion, minWireVersion)
	config.MaxQueuedBytes = cmp.Or(config.MaxQueuedBytes, 128<<20)
	config.StallTimeout = cmp.Or(config.StallTimeout, timeout.RPCStall)
	lifetime, endLifetime := context.WithCancel(context.Background())
	server := &Server{
		config:         config,
		handler:        handler,
		host:           config.Host,
		channels:       map[*serverChannel]struct{}{},
		lifetime:       lifetime,
		endLifetime:    endLifetime,
		handshakeSlots: make(chan struct{}, maxConcurrentHandshakes),
		logLimiter:     rate.Sometimes{Interval: 5 * time.Second},
	}
	if server.host == nil {
		server.host = NewHost()
	}
	server.host.addServer(server)
	return server
}

// Serve accepts connections from a TCP listener, which it closes on return.
// It returns nil after Close, and an error if the listener is closed otherwise.
func (s *Server) Serve(listener net.Listener) error {
	if !s.registerListener(listener) {
		listener.Close()
		return nil
	}
	defer s.listeners.Done()
	defer listener.Close()
	defer context.AfterFunc(s.lifetime, func() { listener.Close() })()
	// Accepted connections inherit the algorithm.
	if socket, isSocket := listener.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			replaceBBR(raw)
		}
	}
	usesTLS := s.config.RequireTLS || !isLoopback(listener.Addr())
	for {
		tcp, err := listener.Accept()
		switch {
		case err == nil:
			s.handshakeSlots <- struct{}{}
			go s.serveConnection(tcp, usesTLS)
		case s.lifetime.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			// Errors such as EMFILE end when other connections close.
			s.logWarning("RPC accept failed", listener.Addr(), err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

// Close closes the listeners, fails the outstanding calls and waits for running
// Handle calls to return. A Handler must not call it.
func (s *Server) Close() {
	s.host.mutex.Lock()
	s.endLifetime()
	delete(s.host.servers, s.channelID)
	channels, connections := slices.Collect(maps.Keys(s.channels)), slices.Collect(maps.Keys(s.host.connections))
	// The connections that s has accepted retain it.
	s.handler, s.channels = nil, nil
	s.host.mutex.Unlock()
	if s.config.Host == nil {
		s.host.Close()
	}
	for _, channel := range channels {
		channel.detachHandler()
	}
	for _, connection := range connections {
		connection.announceClosedChannel(s.channelID)
	}
	s.listeners.Wait()
}

func (s *Server) registerListener(listener net.Listener) (isOpen bool) {
	s.host.mutex.Lock()
	defer s.host.mutex.Unlock()
	if s.lifetime.Err() != nil {
		return false
	}
	if address, isTCP := listener.Addr().(*net.TCPAddr); isTCP {
		s.port = uint16(address.Port)
	}
	s.listeners.Add(1)
	return true
}

func (s *Server) serveConnection(tcp net.Conn, usesTLS bool) {
	defer tcp.Close()
	connection, err := s.acceptConnection(tcp, usesTLS)
	<-s.handshakeSlots
	if err == nil {
		connection.task.Run(func() { err = connection.receiveRequests() })
		connection.closeLink(err)
		s.host.removeConnection(connection)
	}
	if errors.Is(err, ErrProtocol) || errors.Is(err, ErrAuthentication) || errors.Is(err, ErrWrongNode) {
		s.logWarning("RPC connection rejected", tcp.RemoteAddr(), err)
	}
}

func (s *Server) acceptConnection(tcp net.Conn, usesTLS bool) (*serverConnection, error) {
	defer context.AfterFunc(s.lifetime, func() { tcp.Close() })()
	if tcp, ok := tcp.(*net.TCPConn); ok {
		tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: timeout.RPCKeepAlive})
	}
	socket, err := newSocket(tcp)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrProtocol, err)
	}
	tcp.SetDeadline(time.Now().Add(s.config.StallTimeout))
	client, err := runServerHandshake(socket, s, usesTLS)
	if err != nil {
		return nil, err
	}
	connection := &serverConnection{dialed: s, clientName: client.name, version: client.version}
	connection.initializeLink(client.lane, s.config.StallTimeout)
	socket.faults = s.config.Faults
	err = connection.createTask(socket)
	connection.attachSocketLocked(socket, &s.host.flushers)
	if err == nil {
		err = s.host.addConnection(connection)
	}
	if err != nil {
		connection.closeLink(err)
		return nil, err
	}
	return connection, nil
}

var errVersionRaised = fmt.Errorf("%w: the server no longer accepts the connection's wire version", ErrProtocol)

func (s *Server) getMinVersion() format.Version {
	s.host.mutex.Lock()
	defer s.host.mutex.Unlock()
	return s.config.MinVersion
}

// TakeOldClient returns the name of a client of an older release that has sent a request since the previous call, or "".
func (s *Server) TakeOldClient() string { return *cmp.Or(s.oldClient.Swap(nil), new(string)) }

// RaiseMinVersion closes the connections with a wire version below version, and refuses new ones.
func (s *Server) RaiseMinVersion(version format.Version) {
	s.host.mutex.Lock()
	defer s.host.mutex.Unlock()
	s.config.MinVersion = max(s.config.MinVersion, version)
	for connection := range s.host.connections {
		if connection.version < version {
			connection.closeLink(errVersionRaised)
		}
	}
}

func (s *Server) logWarning(message string, address net.Addr, err error) {
	s.logLimiter.Do(func() { slog.Warn(message, "address", address.String(), "error", err) })
}
