package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"ecstore/internal/base/fault"
	"ecstore/internal/base/format"
	"ecstore/internal/base/security"
)

const (
	// maxConcurrentHandshakes bounds the resources of unauthenticated connections.
	maxConcurrentHandshakes = 1024
	acceptRetryDelay        = 50 * time.Millisecond
	// keepAliveIdle exceeds the clients' default IdleTimeout, so only a
	// connection whose client has disappeared is probed.
	keepAliveIdle = 2 * time.Minute
)

// ServerConfig configures a Server. Zero limits and timeouts select the defaults.
type ServerConfig struct {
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
	// MinVersion is the lowest accepted wire version. Default: format.Version1.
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
	handler        Handler
	flushers       flusherPool
	lifetime       context.Context
	endLifetime    context.CancelFunc
	handshakeSlots chan struct{}
	logLimiter     rate.Sometimes

	// mutex orders additions to goroutines before the Wait in Close. It protects connections and
	// config.MinVersion.
	mutex       sync.Mutex
	connections map[*serverConnection]struct{}
	goroutines  sync.WaitGroup
}

// NewServer returns a Server without listeners.
func NewServer(config ServerConfig, handler Handler) *Server {
	if config.Credentials == nil {
		panic("rpc: ServerConfig.Credentials is nil")
	}
	config.Name = cmp.Or(config.Name, fmt.Sprintf("storage-%d", config.NodeID))
	config.MinVersion = cmp.Or(config.MinVersion, format.Version1)
	config.MaxQueuedBytes = cmp.Or(config.MaxQueuedBytes, 128<<20)
	config.StallTimeout = cmp.Or(config.StallTimeout, defaultStallTimeout)
	lifetime, endLifetime := context.WithCancel(context.Background())
	return &Server{
		config:         config,
		handler:        handler,
		connections:    map[*serverConnection]struct{}{},
		flushers:       flusherPool{stop: lifetime.Done(), deferDelay: blockedHandlerFlushDelay},
		lifetime:       lifetime,
		endLifetime:    endLifetime,
		handshakeSlots: make(chan struct{}, maxConcurrentHandshakes),
		logLimiter:     rate.Sometimes{Interval: 5 * time.Second},
	}
}

// Serve accepts connections from a TCP listener, which it closes on return.
// It returns nil after Close, and an error if the listener is closed otherwise.
func (s *Server) Serve(listener net.Listener) error {
	if !s.registerGoroutine() {
		listener.Close()
		return nil
	}
	defer s.goroutines.Done()
	defer listener.Close()
	defer context.AfterFunc(s.lifetime, func() { listener.Close() })()
	usesTLS := s.config.RequireTLS || !isLoopback(listener.Addr())
	for {
		tcp, err := listener.Accept()
		switch {
		case err == nil:
			s.handshakeSlots <- struct{}{}
			s.goroutines.Go(func() { s.serveConnection(tcp, usesTLS) })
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

// Close closes all listeners and connections, discards unsent replies and
// waits for running Handle calls to return. A Handler must not call it.
func (s *Server) Close() {
	s.mutex.Lock()
	s.endLifetime()
	s.mutex.Unlock()
	s.goroutines.Wait()
}

func (s *Server) registerGoroutine() (isOpen bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lifetime.Err() != nil {
		return false
	}
	s.goroutines.Add(1)
	return true
}

func (s *Server) serveConnection(tcp net.Conn, usesTLS bool) {
	defer tcp.Close()
	connection, err := s.acceptConnection(tcp, usesTLS)
	<-s.handshakeSlots
	if err == nil {
		defer context.AfterFunc(s.lifetime, func() { connection.closeLink(ErrClosed) })()
		err = connection.receiveRequests()
		connection.closeLink(err)
		s.mutex.Lock()
		delete(s.connections, connection)
		s.mutex.Unlock()
	}
	if errors.Is(err, ErrProtocol) || errors.Is(err, ErrAuthentication) || errors.Is(err, ErrWrongNode) {
		s.logWarning("RPC connection rejected", tcp.RemoteAddr(), err)
	}
}

func (s *Server) acceptConnection(tcp net.Conn, usesTLS bool) (*serverConnection, error) {
	defer context.AfterFunc(s.lifetime, func() { tcp.Close() })()
	if tcp, ok := tcp.(*net.TCPConn); ok {
		tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: keepAliveIdle})
	}
	socket, err := newSocket(tcp)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrProtocol, err)
	}
	tcp.SetDeadline(time.Now().Add(s.config.StallTimeout))
	client, err := runServerHandshake(socket, &s.config, s.getMinVersion(), usesTLS)
	if err != nil {
		return nil, err
	}
	connection := &serverConnection{server: s, clientName: client.name, version: client.version}
	connection.initializeLink(client.lane, s.flushers.assignFlusher(), s.config.StallTimeout)
	connection.socket = socket
	connection.blocker.initializeBlocker(&connection.link, s.config.Faults, client.name)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if client.version < s.config.MinVersion {
		connection.closeLink(errVersionRaised)
		return nil, errVersionRaised
	}
	s.connections[connection] = struct{}{}
	return connection, nil
}

var errVersionRaised = fmt.Errorf("%w: the server no longer accepts the connection's wire version", ErrProtocol)

func (s *Server) getMinVersion() format.Version {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.config.MinVersion
}

// RaiseMinVersion closes the connections with a wire version below version, and refuses new ones.
func (s *Server) RaiseMinVersion(version format.Version) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.config.MinVersion = max(s.config.MinVersion, version)
	for connection := range s.connections {
		if connection.version < version {
			connection.closeLink(errVersionRaised)
		}
	}
}

func (s *Server) logWarning(message string, address net.Addr, err error) {
	s.logLimiter.Do(func() { slog.Warn(message, "address", address.String(), "error", err) })
}
