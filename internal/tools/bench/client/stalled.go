package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"ecstore/internal/tools/bench/history"
	"ecstore/internal/tools/bench/workload"
)

// With the defaults of loopback, each stalled download would take megabytes of socket buffers.
const stalledBufferSize, stalledSegmentSize = 16 << 10, 1400

// OpenStalledConnection connects to the endpoint at endpointIndex modulo the endpoint count, sends the head of request
// unless that is nil, and then neither sends nor reads. It is safe for concurrent use. The caller must close any
// connection that it returns, even with an error.
func (c *Client) OpenStalledConnection(ctx context.Context, endpointIndex int, request *workload.Request) (net.Conn, error) {
	endpoint := c.endpoints[endpointIndex%len(c.endpoints)]
	dialer := net.Dialer{Timeout: c.timeout, Control: shrinkBuffers}
	socket, err := dialer.DialContext(ctx, "tcp", endpoint.address.String())
	if err != nil || request == nil {
		return socket, err
	}
	stream, session := socket, &Session{client: &Client{dataset: c.dataset, log: c.log, dialect: newDialect(c.cluster)}}
	if endpoint.tlsConfig != nil {
		stream = tls.Client(socket, endpoint.tlsConfig)
	}
	session.encodeRequest(*request, endpoint, new(history.Operation))
	err = socket.SetDeadline(time.Now().Add(c.timeout))
	if err == nil {
		_, err = stream.Write(session.message)
	}
	return socket, err
}

func shrinkBuffers(_, _ string, raw syscall.RawConn) (err error) {
	controlError := raw.Control(func(descriptor uintptr) {
		err = errors.Join(unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, stalledBufferSize),
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, stalledSegmentSize))
	})
	return errors.Join(controlError, err)
}
