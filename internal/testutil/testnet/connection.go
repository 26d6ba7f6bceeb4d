package testnet

import (
	"net"
	"syscall"
	"time"

	"ecstore/internal/base/rawsocket"
)

// connection is one end of a connection in memory. It implements rawsocket.MemoryConn.
type connection struct {
	inbound, outbound           *pipe
	localAddress, remoteAddress net.Addr
	attemptRead                 func() error
}

var _ rawsocket.MemoryConn = (*connection)(nil)

func newConnectionPair(serverAddress net.Addr) (client, server *connection) {
	requests, replies := newPipe(), newPipe()
	clientAddress := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}
	client = &connection{inbound: replies, outbound: requests, localAddress: clientAddress, remoteAddress: serverAddress}
	server = &connection{inbound: requests, outbound: replies, localAddress: serverAddress, remoteAddress: clientAddress}
	return client, server
}

func (c *connection) Read(destination []byte) (count int, err error) {
	if len(destination) == 0 {
		return 0, nil
	}
	err = c.repeatRead(func() (err error) {
		count, err = c.ReadAvailable(destination)
		return err
	})
	return count, err
}

// repeatRead runs attemptRead until it returns something other than syscall.EAGAIN.
func (c *connection) repeatRead(attemptRead func() error) error {
	for {
		if err := attemptRead(); err != syscall.EAGAIN {
			return err
		}
		if err := c.inbound.waitUntilReadable(); err != nil {
			return err
		}
	}
}

func (c *connection) Write(data []byte) (total int, err error) {
	for err == nil && total < len(data) {
		var count int
		count, err = c.outbound.writePrefix(data[total:], true)
		total += count
	}
	return total, err
}

func (c *connection) Close() error {
	c.inbound.update(func() { c.inbound.reader.isClosed = true })
	c.outbound.update(func() { c.outbound.writer.isClosed = true })
	return nil
}

func (c *connection) LocalAddr() net.Addr { return c.localAddress }

func (c *connection) RemoteAddr() net.Addr { return c.remoteAddress }

func (c *connection) SetDeadline(deadline time.Time) error {
	c.SetReadDeadline(deadline)
	return c.SetWriteDeadline(deadline)
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.inbound.update(func() { c.inbound.reader.deadline = deadline })
	return nil
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	c.outbound.update(func() { c.outbound.writer.deadline = deadline })
	return nil
}

func (c *connection) SetAttemptRead(attemptRead func() error) { c.attemptRead = attemptRead }

func (c *connection) WaitAndRead() error { return c.repeatRead(c.attemptRead) }

func (c *connection) ReadAvailable(destination []byte) (int, error) {
	return c.inbound.readAvailable(destination)
}

// WriteChunks writes from the first chunk only, which is a valid prefix.
func (c *connection) WriteChunks(chunks [][]byte, offset int, timeout time.Duration) (int, error) {
	if timeout > 0 {
		c.SetWriteDeadline(time.Now().Add(timeout))
		defer c.SetWriteDeadline(time.Time{})
	}
	return c.outbound.writePrefix(chunks[0][offset:], timeout > 0)
}

// CountUnsent returns 0, because the network has no limit on its bandwidth.
func (c *connection) CountUnsent() (int, error) { return 0, nil }
