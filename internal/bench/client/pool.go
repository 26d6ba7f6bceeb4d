package client

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	dialTimeout = 2 * time.Second
	// redialDelay is how long an endpoint is avoided after a failed dial.
	redialDelay = 200 * time.Millisecond
	// probeAfterIdle is the idle time after which a connection is probed before
	// reuse. A write cannot be retried, so it must not go to a closed connection.
	probeAfterIdle = 20 * time.Millisecond
)

type connection struct {
	net.Conn
	socket    syscall.RawConn
	idleSince time.Duration
}

// isOpen reports whether the peer has neither closed the connection nor sent data on it.
func (c *connection) isOpen() bool {
	var peekErr error
	err := c.socket.Control(func(descriptor uintptr) {
		var buffer [1]byte
		_, _, peekErr = syscall.Recvfrom(int(descriptor), buffer[:], syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
	})
	return err == nil && errors.Is(peekErr, syscall.EAGAIN)
}

// endpoint is a server address with a stack of idle connections. Reusing the
// most recent connection keeps the working set small.
type endpoint struct {
	host, address, basePath string
	tlsConfig               *tls.Config
	avoidUntil              atomic.Int64 // a time.Duration on the log's clock

	mutex sync.Mutex
	idle  []*connection
}

func parseEndpoint(rawURL string) (*endpoint, error) {
	parsed, err := url.Parse(rawURL)
	if err != nil || parsed.Hostname() == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return nil, fmt.Errorf("endpoint=%q must be an http:// or https:// URL", rawURL)
	}
	result := &endpoint{host: parsed.Host, address: parsed.Host, basePath: strings.TrimSuffix(parsed.EscapedPath(), "/")}
	if parsed.Port() == "" {
		result.address = net.JoinHostPort(parsed.Hostname(), parsed.Scheme)
	}
	if parsed.Scheme == "https" {
		result.tlsConfig = &tls.Config{ServerName: parsed.Hostname()}
	}
	return result, nil
}

func (e *endpoint) acquireConnection(now time.Duration) (*connection, error) {
	for idle := e.popIdle(); idle != nil; idle = e.popIdle() {
		if now-idle.idleSince < probeAfterIdle || idle.isOpen() {
			return idle, nil
		}
		idle.Close()
	}
	dialed, err := (&net.Dialer{Timeout: dialTimeout, KeepAlive: -1}).Dial("tcp", e.address)
	if err != nil {
		e.avoidUntil.Store(int64(now + redialDelay))
		return nil, err
	}
	socket, err := dialed.(*net.TCPConn).SyscallConn()
	if err != nil {
		return nil, errors.Join(err, dialed.Close())
	}
	if e.tlsConfig != nil {
		dialed = tls.Client(dialed, e.tlsConfig)
	}
	return &connection{Conn: dialed, socket: socket}, nil
}

func (e *endpoint) popIdle() *connection {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.idle) == 0 {
		return nil
	}
	last := e.idle[len(e.idle)-1]
	e.idle = e.idle[:len(e.idle)-1]
	return last
}

func (e *endpoint) releaseConnection(released *connection, now time.Duration) {
	released.idleSince = now
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.idle = append(e.idle, released)
}
