// Package rawsocket reads and writes a TCP connection with raw system calls, which is valid because
// its descriptor is non-blocking. An ordinary system call wakes the runtime's monitor thread, and
// one that lasts 20 µs loses its processor to another thread; journal/rpc-batching.md has the cost.
package rawsocket

import (
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"time"
)

// maxChunksPerWrite bounds the vector of one sendmsg call.
const maxChunksPerWrite = 32

// Socket allows one goroutine to read while one other writes. It must not be copied after Init.
type Socket struct {
	tcp net.Conn
	raw syscall.RawConn

	// The callbacks of raw are bound once and exchange values through the fields below, because a
	// closure per call would allocate.
	readCallback   func(uintptr) bool
	attemptRead    func() error
	readDescriptor uintptr
	readError      error

	writeCallback func(uintptr) bool
	writeVector   Vector
	writeTimeout  time.Duration
	writeCount    int
	writeError    error
	hasDeadline   bool
	firstVector   [2]syscall.Iovec
}

// Init binds s to tcp. attemptRead is the function that WaitAndRead runs.
func (s *Socket) Init(tcp net.Conn, attemptRead func() error) (err error) {
	provider, ok := tcp.(syscall.Conn)
	if !ok {
		return fmt.Errorf("connection of type %T has no file descriptor", tcp)
	}
	s.tcp, s.attemptRead, s.writeVector = tcp, attemptRead, s.firstVector[:0]
	s.readCallback, s.writeCallback = s.tryRead, s.tryWrite
	s.raw, err = provider.SyscallConn()
	return err
}

// WaitAndRead runs attemptRead, and again whenever the socket becomes readable, until it returns
// something other than syscall.EAGAIN. The connection's read deadline applies.
func (s *Socket) WaitAndRead() error {
	if err := s.raw.Read(s.readCallback); err != nil {
		return err
	}
	return s.readError
}

func (s *Socket) tryRead(descriptor uintptr) (isDone bool) {
	s.readDescriptor = descriptor
	s.readError = s.attemptRead()
	return s.readError != syscall.EAGAIN
}

// ReadAvailable returns syscall.EAGAIN instead of waiting. destination must not be empty. Only
// attemptRead may call it, because the descriptor stays open while that runs.
func (s *Socket) ReadAvailable(destination []byte) (int, error) {
	return receiveUntilEOF(s.readDescriptor, destination)
}

func receiveUntilEOF(descriptor uintptr, destination []byte) (int, error) {
	count, err := ReceiveBytes(descriptor, destination)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

// WriteChunks writes a prefix of chunks, skipping offset bytes of the first, and returns its length.
// Some byte must remain to be written. If the socket is full, it waits up to timeout; with a zero
// timeout it returns 0 without an error.
func (s *Socket) WriteChunks(chunks [][]byte, offset int, timeout time.Duration) (int, error) {
	s.writeVector.SetChunks(chunks[:min(len(chunks), maxChunksPerWrite)], offset)
	s.writeTimeout = timeout
	err := s.raw.Write(s.writeCallback)
	clear(s.writeVector)
	if s.hasDeadline {
		s.hasDeadline = false
		s.tcp.SetWriteDeadline(time.Time{})
	}
	switch {
	case err != nil || s.writeError == syscall.EAGAIN:
		return 0, err
	case s.writeError != nil:
		return 0, os.NewSyscallError("sendmsg", s.writeError)
	}
	return s.writeCount, nil
}

func (s *Socket) tryWrite(descriptor uintptr) (isDone bool) {
	s.writeCount, s.writeError = s.writeVector.SendBytes(descriptor)
	if s.writeError != syscall.EAGAIN || s.writeTimeout == 0 {
		return true
	}
	if !s.hasDeadline {
		s.hasDeadline = true
		s.tcp.SetWriteDeadline(time.Now().Add(s.writeTimeout))
	}
	return false
}
