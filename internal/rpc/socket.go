package rpc

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"ecstore/internal/buffer"
)

// maxChunksPerWrite bounds the vector of one writev call.
const maxChunksPerWrite = 32

// socket does non-blocking I/O on a TCP connection, optionally through TLS.
// One goroutine may read while one other writes.
//
// It uses raw system calls, which is valid because the descriptor is
// non-blocking. An ordinary system call in a mostly idle process also wakes
// the runtime's monitor thread; journal/rpc-batching.md has the cost.
type socket struct {
	tcp    net.Conn
	raw    syscall.RawConn
	tls    *tls.Conn
	bridge *tlsBridge

	// The callbacks of raw are bound once and exchange values through the
	// fields below, because a closure per call would allocate.
	reader         frameReader
	readCallback   func(uintptr) bool
	readDescriptor uintptr
	readError      error

	writeCallback func(uintptr) bool
	writeVector   []syscall.Iovec
	writeTimeout  time.Duration
	writeCount    int
	writeError    syscall.Errno
	hasDeadline   bool
}

func newSocket(tcp net.Conn) (*socket, error) {
	provider, ok := tcp.(syscall.Conn)
	if !ok {
		return nil, fmt.Errorf("connection of type %T has no file descriptor", tcp)
	}
	raw, err := provider.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{tcp: tcp, raw: raw}
	s.readCallback, s.writeCallback = s.tryRead, s.tryWrite
	return s, nil
}

// startTLS layers TLS over the socket and returns the stream for the rest of
// the handshake. wrap is tls.Client or tls.Server.
func (s *socket) startTLS(wrap func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) (net.Conn, error) {
	config.DynamicRecordSizingDisabled = true
	s.bridge = &tlsBridge{Conn: s.tcp}
	s.tls = wrap(s.bridge, config)
	if err := s.tls.Handshake(); err != nil {
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	return s.tls, nil
}

// finishHandshake switches from blocking I/O to receiveBytes and writeChunks.
func (s *socket) finishHandshake() error {
	if s.bridge != nil {
		s.bridge.socket = s
	}
	return s.tcp.SetDeadline(time.Time{})
}

// receiveBytes blocks until it has added bytes to s.reader.
func (s *socket) receiveBytes() error {
	if err := s.raw.Read(s.readCallback); err != nil {
		return err
	}
	return s.readError
}

func (s *socket) tryRead(descriptor uintptr) (isDone bool) {
	s.readDescriptor = descriptor
	if s.tls != nil {
		s.readError = s.reader.fillBuffer(s.readRecords)
	} else {
		s.readError = s.reader.fillBuffer(s.readRaw)
	}
	return s.readError != syscall.EAGAIN
}

// readRaw may be called only within tryRead, which keeps the descriptor open.
func (s *socket) readRaw(destination []byte) (int, error) {
	count, _, errno := syscall.RawSyscall6(syscall.SYS_RECVFROM, s.readDescriptor,
		uintptr(unsafe.Pointer(&destination[0])), uintptr(len(destination)), 0, 0, 0)
	switch {
	case errno != 0:
		return 0, errno
	case count == 0:
		return 0, io.EOF
	}
	return int(count), nil
}

// readRecords decrypts all available records. crypto/tls treats EAGAIN as
// temporary and repeats any other error on the next call.
func (s *socket) readRecords(destination []byte) (total int, err error) {
	for err == nil && total < len(destination) {
		var count int
		count, err = s.tls.Read(destination[total:])
		total += count
	}
	if total > 0 {
		return total, nil
	}
	return 0, err
}

// encryptChunks replaces each pooled chunk with its TLS records, if TLS is in use.
func (s *socket) encryptChunks(chunks [][]byte) error {
	if s.tls == nil {
		return nil
	}
	for index, chunk := range chunks {
		if _, err := s.tls.Write(chunk); err != nil {
			return err
		}
		chunks[index] = s.bridge.takeRecords()
		buffer.Put(chunk)
	}
	return nil
}

// writeChunks writes a prefix of chunks, skipping offset bytes of the first,
// and returns its length. If the socket is full, it waits up to timeout; with
// a zero timeout it returns 0 without an error.
func (s *socket) writeChunks(chunks [][]byte, offset int, timeout time.Duration) (int, error) {
	s.writeVector = s.writeVector[:0]
	for _, chunk := range chunks[:min(len(chunks), maxChunksPerWrite)] {
		element := syscall.Iovec{Base: &chunk[offset]}
		element.SetLen(len(chunk) - offset)
		s.writeVector = append(s.writeVector, element)
		offset = 0
	}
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
	case s.writeError != 0:
		return 0, os.NewSyscallError("sendmsg", s.writeError)
	}
	return s.writeCount, nil
}

func (s *socket) tryWrite(descriptor uintptr) (isDone bool) {
	message := syscall.Msghdr{Iov: &s.writeVector[0], Iovlen: uint64(len(s.writeVector))}
	count, _, errno := syscall.RawSyscall(syscall.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&message)), syscall.MSG_NOSIGNAL)
	s.writeCount, s.writeError = int(count), errno
	if errno != syscall.EAGAIN || s.writeTimeout == 0 {
		return true
	}
	if !s.hasDeadline {
		s.hasDeadline = true
		s.tcp.SetWriteDeadline(time.Now().Add(s.writeTimeout))
	}
	return false
}

// tlsBridge is the connection beneath crypto/tls. After the handshake its
// reads do not block and its writes go to memory, which lets TLS connections
// share the non-blocking write path and send many records per system call.
type tlsBridge struct {
	net.Conn
	// socket is nil during the handshake.
	socket *socket
	// mutex protects records, because the reading goroutine can write an alert.
	mutex   sync.Mutex
	records []byte
}

func (b *tlsBridge) Read(destination []byte) (int, error) {
	if b.socket == nil {
		return b.Conn.Read(destination)
	}
	return b.socket.readRaw(destination)
}

func (b *tlsBridge) Write(record []byte) (int, error) {
	if b.socket == nil {
		return b.Conn.Write(record)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.records = append(buffer.Grow(b.records, len(record)), record...)
	return len(record), nil
}

func (b *tlsBridge) takeRecords() []byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	records := b.records
	b.records = nil
	return records
}
