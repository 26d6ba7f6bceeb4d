package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"ecstore/internal/base/admission"
	"ecstore/internal/base/descriptor"
	"ecstore/internal/proxy/s3/httpserver/poller"
)

const acceptRetryDelay = 100 * time.Millisecond

// Config configures a Server. Only TLS is optional.
type Config struct {
	Handler func(*Exchange)
	// TLS, if not nil, makes the server speak HTTPS.
	TLS    *tls.Config
	Logger *slog.Logger
	// IdleTimeout bounds the wait for the next request on a connection.
	IdleTimeout time.Duration
	// StallTimeout bounds the transfer of a request's head, and the time in which a body makes no
	// progress. The duration of a body is unlimited.
	StallTimeout time.Duration
}

// Server is an HTTP/1.1 server.
type Server struct {
	config            Config
	openTransport     func(net.Conn, *connection) (transport, error)
	workers           *workerPool
	table             *connectionTable
	handshakes        *admission.Semaphore
	waitingHandshakes handshakeList
	// stopping ends when Shutdown starts, and aborting when it stops waiting for requests.
	stopping, aborting context.Context
	stop, abort        context.CancelFunc

	// mutex orders the start of Serve before or after the start of Shutdown, so that active is
	// never raised from zero while Shutdown waits for it.
	mutex  sync.Mutex
	active sync.WaitGroup
	// poller is nil until the first connection.
	poller *poller.Poller[*connection]

	headUsage [headResourceCount]atomic.Int64
	// nextHeadScan is guarded by table.mutex.
	nextHeadScan    [headResourceCount]time.Time
	incompleteHeads handshakeList
}

// NewServer returns a Server that is ready for Serve.
func NewServer(config Config) *Server {
	s := &Server{config: config, table: newConnectionTable(descriptor.ClientQuota), handshakes: newHandshakeSemaphore(config.StallTimeout)}
	s.waitingHandshakes.limit, s.incompleteHeads.limit = maxWaitingHandshakes, maxIncompleteHeads
	s.openTransport, s.workers = s.moveToPoller, newWorkerPool()
	s.stopping, s.stop = context.WithCancel(context.Background())
	s.aborting, s.abort = context.WithCancel(context.Background())
	return s
}

// Serve accepts TCP connections until Shutdown, and then returns nil. It closes listener.
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	if !s.registerListener() {
		return nil
	}
	defer s.active.Done()
	defer context.AfterFunc(s.stopping, func() { listener.Close() })()
	for {
		socket, err := listener.Accept()
		if err == nil {
			s.startConnection(socket)
			continue
		}
		if s.stopping.Err() != nil {
			return nil
		} else if errors.Is(err, net.ErrClosed) {
			return err
		}
		// The usual cause is a limit on open files that was lowered below the number of connections.
		s.config.Logger.Warn("accept failed", "error", err)
		s.table.evictExcess()
		time.Sleep(acceptRetryDelay)
	}
}

func (s *Server) startConnection(accepted net.Conn) {
	if c, err := newConnection(s, accepted); err != nil {
		s.config.Logger.Warn("connection refused", "error", err)
	} else if s.table.addConnection(c) {
		c.startServing()
	} else {
		c.socket.Close()
	}
}

// moveToPoller closes accepted, which removes its socket from the runtime's poller.
func (s *Server) moveToPoller(accepted net.Conn, c *connection) (_ transport, err error) {
	defer accepted.Close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.poller == nil {
		if s.poller, err = poller.New(s.workers.submitConnections); err != nil {
			return nil, err
		}
	}
	return s.poller.AdoptConnection(accepted, c)
}

func (s *Server) registerListener() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stopping.Err() != nil {
		return false
	}
	s.active.Add(1)
	return true
}

// Shutdown closes the listeners and idle connections, and waits for the requests in progress. If
// ctx ends first, it closes their connections and returns the error of ctx.
func (s *Server) Shutdown(ctx context.Context) error {
	s.mutex.Lock()
	s.stop()
	s.mutex.Unlock()
	defer s.abort()
	finished := make(chan struct{})
	go func() {
		s.active.Wait()
		s.workers.endAllWorkers()
		if s.poller != nil {
			s.poller.Close()
		}
		close(finished)
	}()
	select {
	case <-finished:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
