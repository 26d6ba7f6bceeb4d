package eventloop

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"ecstore/internal/base/rawsocket"
)

// yieldQuantum is the number of bytes that a task may move without letting the others run.
const yieldQuantum = 256 << 10

const hangUpEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR

// Connection is a TCP connection that suspends its task instead of blocking. It
// implements net.Conn, with one deadline for both directions.
type Connection struct {
	task       *Task
	descriptor int
	remote     *net.TCPAddr
	deadline   time.Time
	// readyEvents holds the edge-triggered events that have not been used up, so
	// no system call is spent on learning that a response has not arrived yet.
	readyEvents     uint32
	awaitedEvents   uint32
	bytesSinceYield int
}

// Dial connects to address. The connection belongs to t until SetTask.
func (t *Task) Dial(address *net.TCPAddr, timeout time.Duration) (*Connection, error) {
	family, socketAddress := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Port: address.Port, Addr: [16]byte(address.IP.To16())})
	if ipv4 := address.IP.To4(); ipv4 != nil {
		family, socketAddress = unix.AF_INET, &unix.SockaddrInet4{Port: address.Port, Addr: [4]byte(ipv4)}
	}
	descriptor, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", address, err)
	}
	connection := &Connection{task: t, descriptor: descriptor, remote: address, deadline: time.Now().Add(timeout)}
	for len(t.loop.connections) <= descriptor {
		t.loop.connections = append(t.loop.connections, nil)
	}
	t.loop.connections[descriptor] = connection
	if err := connection.connect(socketAddress); err != nil {
		connection.Close()
		return nil, fmt.Errorf("dial %s: %w", address, err)
	}
	return connection, nil
}

func (c *Connection) connect(address unix.Sockaddr) error {
	if err := unix.Connect(c.descriptor, address); err != nil && err != unix.EINPROGRESS {
		return err
	}
	registration := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(c.descriptor)}
	if err := errors.Join(unix.SetsockoptInt(c.descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
		unix.EpollCtl(c.task.loop.epoll, unix.EPOLL_CTL_ADD, c.descriptor, &registration)); err != nil {
		return err
	}
	if err := c.awaitEvent(unix.EPOLLOUT); err != nil {
		return err
	}
	errno, err := unix.GetsockoptInt(c.descriptor, unix.SOL_SOCKET, unix.SO_ERROR)
	if errno != 0 {
		return unix.Errno(errno)
	}
	return err
}

// SetTask hands the connection to another task of the same loop.
func (c *Connection) SetTask(task *Task) { c.task, c.bytesSinceYield = task, 0 }

// IsHungUp reports whether the loop has seen the peer close or reset the connection.
func (c *Connection) IsHungUp() bool { return c.readyEvents&hangUpEvents != 0 }

func (c *Connection) recordEvents(events uint32) {
	c.readyEvents |= events
	if c.awaitedEvents&events != 0 {
		c.awaitedEvents = 0
		c.task.loop.runnable = append(c.task.loop.runnable, c.task)
	}
}

// awaitEvent returns once event is ready or the peer has hung up.
func (c *Connection) awaitEvent(event uint32) error {
	if c.readyEvents&(event|hangUpEvents) != 0 {
		if c.bytesSinceYield >= yieldQuantum {
			c.bytesSinceYield = 0
			c.task.Yield()
		}
		return nil
	}
	c.awaitedEvents, c.bytesSinceYield = event|hangUpEvents, 0
	if !c.task.waitUntil(c.deadline) {
		c.awaitedEvents = 0
		return os.ErrDeadlineExceeded
	}
	return nil
}

// AwaitReadable returns once a Read has data or an error to return.
func (c *Connection) AwaitReadable() error { return c.awaitEvent(unix.EPOLLIN) }

// Read implements io.Reader.
func (c *Connection) Read(buffer []byte) (int, error) {
	for len(buffer) > 0 {
		if err := c.awaitEvent(unix.EPOLLIN); err != nil {
			return 0, err
		}
		count, err := rawsocket.ReceiveBytes(uintptr(c.descriptor), buffer)
		if count < len(buffer) {
			c.readyEvents &^= unix.EPOLLIN // the socket is drained
		}
		switch {
		case count > 0:
			c.bytesSinceYield += count
			return count, nil
		case err == nil:
			return 0, io.EOF
		case err != unix.EAGAIN:
			return 0, os.NewSyscallError("read", err)
		}
	}
	return 0, nil
}

// Write implements io.Writer.
func (c *Connection) Write(buffer []byte) (int, error) {
	if err := c.WriteSegments([][]byte{buffer}); err != nil {
		return 0, err
	}
	return len(buffer), nil
}

// WriteSegments writes the concatenation of at most 1,024 segments. It modifies
// the list, but not the bytes.
func (c *Connection) WriteSegments(segments [][]byte) error {
	for len(segments) > 0 {
		if err := c.awaitEvent(unix.EPOLLOUT); err != nil {
			return err
		}
		vectors := &c.task.loop.vectors
		vectors.SetChunks(segments, 0)
		count, err := vectors.SendBytes(uintptr(c.descriptor))
		if err == unix.EAGAIN {
			c.readyEvents &^= unix.EPOLLOUT
			continue
		} else if err != nil {
			return os.NewSyscallError("write", err)
		}
		c.bytesSinceYield += count
		for len(segments) > 0 && count >= len(segments[0]) {
			count, segments = count-len(segments[0]), segments[1:]
		}
		if count > 0 {
			segments[0] = segments[0][count:]
		}
	}
	return nil
}

// Close implements io.Closer. It must be called at most once.
func (c *Connection) Close() error {
	loop := c.task.loop
	loop.connections[c.descriptor] = nil
	// A forked child can keep the socket, and with it the registration, alive until its exec.
	_ = unix.EpollCtl(loop.epoll, unix.EPOLL_CTL_DEL, c.descriptor, nil)
	return unix.Close(c.descriptor)
}

// ResetOnClose makes Close send a reset, so that the local port is free at once instead of after TIME-WAIT.
func (c *Connection) ResetOnClose() {
	_ = unix.SetsockoptLinger(c.descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}) // fails only if c is closed
}

// LocalAddr implements net.Conn. The local address is not tracked.
func (c *Connection) LocalAddr() net.Addr { return &net.TCPAddr{} }

// RemoteAddr implements net.Conn.
func (c *Connection) RemoteAddr() net.Addr { return c.remote }

// SetDeadline implements net.Conn. The deadline must not be zero.
func (c *Connection) SetDeadline(deadline time.Time) error {
	c.deadline = deadline
	return nil
}

// SetReadDeadline is SetDeadline.
func (c *Connection) SetReadDeadline(deadline time.Time) error { return c.SetDeadline(deadline) }

// SetWriteDeadline is SetDeadline.
func (c *Connection) SetWriteDeadline(deadline time.Time) error { return c.SetDeadline(deadline) }
