package httpserver

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"
)

// transport moves the bytes of a connection. It is a *rawsocket.Stream, except in tests on virtual time.
type transport interface {
	io.Reader
	WriteChunks(chunks [][]byte, offset int, timeout time.Duration) (int, error)
	CountUnacknowledged() (int, error)
	IsClosedByPeer() bool
}

// deadlineTolerance is the fraction of a timeout by which a read deadline may be early. It lets a busy
// connection keep its deadline for thousands of requests.
const deadlineTolerance = 16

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
	net.Conn
	transport    transport
	stallTimeout time.Duration
	handshakeGate
	// waitStart, if not 0, is the uptime since which the connection has been waiting for its client.
	waitStart atomic.Int64

	// pendingTimeout, if not 0, is applied by the next Read.
	pendingTimeout time.Duration
	renewsTimeout  bool
	readDeadline   time.Duration

	// acknowledgedBytes is the part of writtenBytes that the client had received when a write last blocked.
	writtenBytes, acknowledgedBytes int64

	vector [2][]byte
	// batch, if not nil, receives the data of Write.
	batch []byte
}

var processStart = time.Now()

func getUptime() time.Duration { return time.Since(processStart) }

// getWaitTime returns how long the connection has been waiting for its client. Any goroutine may call it.
func (s *socket) getWaitTime(now time.Duration) time.Duration {
	if start := s.waitStart.Load(); start != 0 {
		return now - time.Duration(start)
	}
	return 0
}

// limitTotalRead gives all following reads together timeout, counted from the first of them.
func (s *socket) limitTotalRead(timeout time.Duration) {
	s.pendingTimeout, s.renewsTimeout = timeout, false
}

// limitEachRead gives each following read the stall timeout.
func (s *socket) limitEachRead() { s.pendingTimeout, s.renewsTimeout = s.stallTimeout, true }

func (s *socket) Read(buffer []byte) (int, error) {
	now := getUptime()
	if err := s.applyTimeout(now); err != nil || len(buffer) == 0 {
		return 0, err
	}
	s.endHandshakeTurn()
	s.waitStart.Store(int64(now))
	count, err := s.transport.Read(buffer)
	s.waitStart.Store(0)
	if err == nil && s.turns != nil {
		if err := s.beginHandshakeTurn(); err != nil {
			return 0, err
		}
	}
	return count, err
}

func (s *socket) applyTimeout(now time.Duration) error {
	timeout := s.pendingTimeout
	if !s.renewsTimeout {
		s.pendingTimeout = 0
	}
	if timeout == 0 {
		return nil
	}
	if remaining := s.readDeadline - now; timeout-timeout/deadlineTolerance <= remaining && remaining <= timeout {
		return nil
	}
	s.readDeadline = now + timeout
	return s.SetReadDeadline(time.Now().Add(timeout))
}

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
	s.endHandshakeTurn()
	interval := s.stallTimeout / deadlineTolerance
	for stall := time.Duration(0); len(first)+len(second) > 0; {
		s.vector = [2][]byte{first, second}
		count, err := s.transport.WriteChunks(s.vector[:], 0, interval)
		s.vector = [2][]byte{}
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		if stall += interval; err == nil || s.hasNewAcknowledgement() {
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
