package httpserver

import (
	"errors"
	"net"
	"os"
	"time"
)

// socket applies the timeouts to a TCP connection. It lies below TLS, which cannot continue after
// a write has timed out. It sets a deadline only when a system call is about to be made.
type socket struct {
	net.Conn
	stallTimeout time.Duration

	// pendingTimeout, if not 0, is applied by the next Read.
	pendingTimeout time.Duration
	renewsTimeout  bool

	// batch, if not nil, receives the data of Write.
	batch *[]byte

	vector  [2][]byte
	buffers net.Buffers
}

// limitTotalRead gives all following reads together timeout, counted from the first of them.
func (s *socket) limitTotalRead(timeout time.Duration) {
	s.pendingTimeout, s.renewsTimeout = timeout, false
}

// limitEachRead gives each following read the stall timeout.
func (s *socket) limitEachRead() { s.pendingTimeout, s.renewsTimeout = s.stallTimeout, true }

func (s *socket) Read(buffer []byte) (int, error) {
	if s.pendingTimeout != 0 {
		if err := s.SetReadDeadline(time.Now().Add(s.pendingTimeout)); err != nil {
			return 0, err
		}
		if !s.renewsTimeout {
			s.pendingTimeout = 0
		}
	}
	return s.Conn.Read(buffer)
}

func (s *socket) Write(data []byte) (int, error) {
	if s.batch != nil {
		*s.batch = append(*s.batch, data...)
	} else if err := s.writePair(data, nil); err != nil {
		return 0, err
	}
	return len(data), nil
}

// writePair writes both buffers with one system call, if the socket has room, and copies neither.
// It fails only after a whole stall timeout without progress.
func (s *socket) writePair(first, second []byte) error {
	s.vector = [2][]byte{first, second}
	for s.buffers = s.vector[:]; ; {
		if err := s.SetWriteDeadline(time.Now().Add(s.stallTimeout)); err != nil {
			return err
		}
		if count, err := s.buffers.WriteTo(s.Conn); err == nil || count == 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
	}
}
