package client

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net"
	"net/url"
	"strings"
	"time"

	"ecstore/internal/tools/bench/eventloop"
)

const (
	dialTimeout = 2 * time.Second
	// redialDelay is how long an endpoint is avoided after a failed dial.
	redialDelay = 200 * time.Millisecond
	// maxIdleTime is the default of net/http. It is below the proxy's idle timeout, because a request
	// that is sent just as the server closes the connection is lost.
	maxIdleTime = 90 * time.Second
)

type connection struct {
	socket *eventloop.Connection
	// stream is the socket, or a TLS connection over it.
	stream net.Conn
	// idleSince is on the log's clock.
	idleSince    time.Duration
	requestCount int
}

func (c *connection) usesTLS() bool { return c.stream != net.Conn(c.socket) }

// writeSegments consumes the list segments.
func (c *connection) writeSegments(segments [][]byte) error {
	if !c.usesTLS() {
		return c.socket.WriteSegments(segments)
	}
	for _, segment := range segments {
		if _, err := c.stream.Write(segment); err != nil {
			return err
		}
	}
	return nil
}

// endpoint is a server address with a stack of idle connections. Reusing the
// most recent connection keeps the working set small.
type endpoint struct {
	host, basePath string
	address        *net.TCPAddr
	tlsConfig      *tls.Config
	avoidUntil     time.Duration // on the log's clock
	idle           []*connection
}

func parseEndpoint(rawURL string) (*endpoint, error) {
	parsed, err := url.Parse(rawURL)
	if err != nil || parsed.Hostname() == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return nil, fmt.Errorf("endpoint=%q must be an http:// or https:// URL", rawURL)
	}
	result := &endpoint{host: parsed.Host, basePath: strings.TrimSuffix(parsed.EscapedPath(), "/")}
	if result.address, err = net.ResolveTCPAddr("tcp", net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), parsed.Scheme))); err != nil {
		return nil, fmt.Errorf("endpoint=%q: %w", rawURL, err)
	}
	if parsed.Scheme == "https" {
		result.tlsConfig = &tls.Config{ServerName: parsed.Hostname()}
	}
	return result, nil
}

// acquireConnection skips idle connections that the server has closed or may be
// about to, because a write that fails after it was sent cannot be retried.
func (e *endpoint) acquireConnection(task *eventloop.Task, now time.Duration) (*connection, error) {
	for len(e.idle) > 0 {
		last := e.idle[len(e.idle)-1]
		e.idle = e.idle[:len(e.idle)-1]
		if !last.socket.IsHungUp() && now-last.idleSince < maxIdleTime {
			last.socket.SetTask(task)
			return last, nil
		}
		last.socket.Close()
	}
	socket, err := task.Dial(e.address, dialTimeout)
	if err != nil {
		return nil, err
	}
	if e.tlsConfig != nil {
		return &connection{socket: socket, stream: tls.Client(socket, e.tlsConfig)}, nil
	}
	return &connection{socket: socket, stream: socket}, nil
}
