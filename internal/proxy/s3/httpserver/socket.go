package httpserver

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

// transport moves the bytes of a connection. It is a poller.Socket, except in tests on virtual time.
type transport interface {
	io.Closer
	WatchInput() bool
	ReadAvailable(destination []byte) (int, error)
	HasInput() bool
	WaitForInput(timeout time.Duration) error
	WritePair(first, second []byte, timeout time.Duration) (int, error)
	CountUnacknowledged() (int, error)
	GetSendIdleTime() time.Duration
	IsClosedByPeer() bool
	Interrupt()
}

// A blocked write looks for acknowledgements checksPerTimeout times in each stall timeout.
const checksPerTimeout = 16

// A client that has read quickly has a large receive buffer, and its kernel acknowledges nothing until a sixteenth
// of that is free again. Each bytesPerExtension that the client has received therefore extends the wait for
// its next acknowledgement by one stall timeout, up to the 32 MiB that Linux gives a buffer.
const (
	bytesPerExtension = 2 << 20
	maxExtensionCount = 16
)

// socket applies the timeouts to a TCP connection. It lies below TLS, which cannot continue after
// a write has timed out.
type socket struct {
	// Conn provides only the addresses.
	net.Conn
	transport    transport
	stallTimeout time.Duration
	handshakeGate
	// waitStart, if not 0, is the uptime since which the connection has been waiting for its client.
	waitStart atomic.Int64
	// isWriting is true during a write, which sets waitStart only once the client has acknowledged nothing for a while.
	isWriting atomic.Bool

	// readMode says how long retryRead waits. readDeadline is the uptime for readUntilDeadline.
	readMode     readMode
	readDeadline time.Duration

	// acknowledgedBytes is the part of writtenBytes that the client had received when a write last blocked.
	writtenBytes, acknowledgedBytes int64

	// writeError is the first failure of a write, which the later ones repeat.
	writeError error

	// batch, if not nil, receives the data of Write.
	batch []byte
}

type readMode uint8

const (
	readWithoutWait readMode = iota
	readUntilDeadline
	readUntilStall
)

var processStart = time.Now()

func getUptime() time.Duration { return time.Since(processStart) }

// getWaitTime returns how long the connection has been waiting for its client. Any goroutine may call it.
func (s *socket) getWaitTime(now time.Duration) time.Duration {
	if start := s.waitStart.Load(); start != 0 {
		return now - time.Duration(start)
	}
	return 0
}

// disableReadWait makes the following reads return syscall.EAGAIN without input.
func (s *socket) disableReadWait() { s.readMode = readWithoutWait }

// limitTotalRead gives all following reads together timeout.
func (s *socket) limitTotalRead(timeout time.Duration) {
	s.readMode, s.readDeadline = readUntilDeadline, getUptime()+timeout
}

// limitEachRead gives each following read the stall timeout.
func (s *socket) limitEachRead() { s.readMode = readUntilStall }

// Read waits only during a handshake. Afterwards TLS can continue after syscall.EAGAIN, so connection.Read waits above it.
func (s *socket) Read(buffer []byte) (int, error) {
	switch {
	case len(buffer) == 0:
		return 0, nil
	case s.turns != nil:
		return s.readHandshake(buffer)
	case s.readMode == readWithoutWait && !s.transport.HasInput():
		return 0, syscall.EAGAIN
	}
	return s.transport.ReadAvailable(buffer)
}

// retryRead repeats read while it returns syscall.EAGAIN, for as long as readMode allows.
func (s *socket) retryRead(read func([]byte) (int, error), buffer []byte) (int, error) {
	if s.readMode == readWithoutWait {
		return read(buffer)
	}
	for {
		now, timeout := getUptime(), s.stallTimeout
		if s.readMode == readUntilDeadline {
			timeout = s.readDeadline - now
			if timeout <= 0 {
				return 0, os.ErrDeadlineExceeded
			}
		}
		if count, err := read(buffer); err != syscall.EAGAIN {
			return count, err
		} else if count > 0 {
			return count, nil
		}
		s.waitStart.Store(int64(now))
		err := s.transport.WaitForInput(timeout)
		s.waitStart.Store(0)
		if err != nil {
			return 0, err
		}
	}
}

func (s *socket) Close() error { return s.transport.Close() }

func (s *socket) Write(data []byte) (int, error) {
	if s.batch != nil {
		s.batch = append(s.batch, data...)
	} else if err := s.writePair(data, nil); err != nil {
		return 0, err
	}
	return len(data), nil
}

// writePair writes both buffers with one system call, if the socket has room, and copies neither.
// It fails only after a whole stall timeout without progress.
func (s *socket) writePair(first, second []byte) error {
	// After a stall, the alert that closes a TLS connection would wait for another timeout.
	s.endHandshakeTurn()
	if s.writeError == nil {
		s.isWriting.Store(true)
		s.writeError = s.writeUntilStall(first, second)
		s.isWriting.Store(false)
	}
	return s.writeError
}

func (s *socket) writeUntilStall(first, second []byte) error {
	interval := s.stallTimeout / checksPerTimeout
	for stall := time.Duration(0); len(first)+len(second) > 0; {
		count, err := s.transport.WritePair(first, second, interval)
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		stall += interval
		if err == nil || s.hasNewAcknowledgement() {
			stall = 0
			s.waitStart.Store(0)
		} else if stall >= s.stallTimeout*time.Duration(1+min(s.acknowledgedBytes/bytesPerExtension, maxExtensionCount)) {
			return err
		} else {
			s.waitStart.Store(int64(getUptime() - stall))
		}
		s.writtenBytes += int64(count)
		firstCount := min(count, len(first))
		first, second = first[firstCount:], second[count-firstCount:]
	}
	return nil
}

// hasNewAcknowledgement finds the progress that a blocked write cannot see: the kernel wakes a writer
// only when a third of the send buffer is free.
func (s *socket) hasNewAcknowledgement() bool {
	previous := s.acknowledgedBytes
	if count, err := s.transport.CountUnacknowledged(); err == nil {
		s.acknowledgedBytes = s.writtenBytes - int64(count)
	}
	return s.acknowledgedBytes > previous
}
