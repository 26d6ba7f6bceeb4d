package rpc

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"ecstore/internal/base/buffer"
	"ecstore/internal/base/eventloop"
	"ecstore/internal/base/fault"
	"ecstore/internal/base/rawsocket"
)

// socket does non-blocking I/O on a TCP connection, optionally through TLS.
// One goroutine may read while one other writes.
type socket struct {
	rawsocket.Stream
	tcp net.Conn
	// closer is tcp, until the connection moves to an event loop.
	closer io.Closer
	// task is that of the reader on a server, and nil on a client.
	task   *eventloop.Task
	tls    *tls.Conn
	bridge *tlsBridge
	reader frameReader
	// encrypted belongs to the goroutine that writes.
	encrypted encryptedWrite
	faults    *fault.Injector
	// limitedReadCount is the bytes of the current WaitAndRead, while faults limits the link.
	limitedReadCount int
	// skipsWait is set during readWithoutWaiting.
	skipsWait bool
}

func newSocket(tcp net.Conn) (s *socket, err error) {
	s = &socket{tcp: tcp, closer: tcp}
	s.Stream, err = rawsocket.NewStream(tcp, s.fillReader)
	return s, err
}

func (s *socket) isInMemory() bool {
	_, isInMemory := s.tcp.(rawsocket.MemoryConn)
	return isInMemory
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

// finishHandshake switches from blocking I/O to WaitAndRead and WriteChunks.
func (s *socket) finishHandshake() error {
	if s.bridge != nil {
		s.bridge.socket = s
	}
	return s.tcp.SetDeadline(time.Time{})
}

// fillReader is what WaitAndRead runs.
func (s *socket) fillReader() (err error) {
	if s.tls != nil {
		err = s.reader.fillBuffer(s.readRecords)
	} else {
		err = s.reader.fillBuffer(s.ReadAvailable)
	}
	if s.skipsWait && errors.Is(err, syscall.EAGAIN) {
		return nil
	}
	return err
}

// readWithoutWaiting is WaitAndRead that returns nil if no byte has arrived.
func (s *socket) readWithoutWaiting() error {
	s.skipsWait = true
	err := s.WaitAndRead()
	s.skipsWait = false
	return err
}

// readRecords decrypts all available records. crypto/tls treats EAGAIN as
// temporary and repeats any other error on the next call.
func (s *socket) readRecords(destination []byte) (total int, err error) {
	s.bridge.isDrained = false
	for err == nil && total < len(destination) {
		var count int
		count, err = s.tls.Read(destination[total:])
		total += count
		s.bridge.isDrained = total > 0 && s.bridge.wasReadShort
	}
	if total > 0 {
		return total, nil
	}
	return 0, err
}

// WriteChunks is that of rawsocket.Socket. With TLS, a call that has returned 0 must be repeated with the same chunks and offset.
func (s *socket) WriteChunks(chunks [][]byte, offset int, timeout time.Duration) (int, error) {
	if s.tls == nil {
		return s.sendChunks(chunks, offset, timeout)
	}
	w := &s.encrypted
	if w.records[0] == nil {
		if err := s.encryptPrefix(chunks, offset); err != nil {
			return 0, err
		}
	}
	for w.sentSize < len(w.records[0]) {
		count, err := s.sendChunks(w.records[:], w.sentSize, timeout)
		if count == 0 {
			return 0, err
		}
		w.sentSize += count
	}
	buffer.Put(w.records[0])
	w.records[0] = nil
	return w.plaintextSize, nil
}

// maxEncryptedSize bytes are encrypted and sent at a time, so that their records stay in the processor's cache.
const maxEncryptedSize = 128 << 10

// encryptedWrite is the TLS records of plaintextSize bytes, of which the socket has accepted sentSize bytes.
type encryptedWrite struct {
	records                 [1][]byte
	plaintextSize, sentSize int
}

// encryptPrefix fills s.encrypted with the first bytes of chunks, after offset bytes of the first.
func (s *socket) encryptPrefix(chunks [][]byte, offset int) error {
	size := -offset
	for index := 0; index < len(chunks) && size < maxEncryptedSize; index++ {
		size += len(chunks[index])
	}
	size = min(size, maxEncryptedSize)
	s.bridge.reserveRecords(size)
	for remainingSize := size; remainingSize > 0; chunks, offset = chunks[1:], 0 {
		count, err := s.tls.Write(chunks[0][offset:min(len(chunks[0]), offset+remainingSize)])
		if err != nil {
			return err
		}
		remainingSize -= count
	}
	s.encrypted = encryptedWrite{records: [1][]byte{s.bridge.takeRecords()}, plaintextSize: size}
	return nil
}

// tlsBridge is the connection beneath crypto/tls. After the handshake its
// reads do not block and its writes go to memory, which lets TLS connections
// share the non-blocking write path and send many records per system call.
type tlsBridge struct {
	net.Conn
	// socket is nil during the handshake.
	socket *socket
	// isDrained saves the system call that would return EAGAIN after a short read, if readRecords has a result anyway.
	isDrained, wasReadShort bool
	// mutex protects records, because the reading goroutine can write an alert.
	mutex   sync.Mutex
	records []byte
}

func (b *tlsBridge) Read(destination []byte) (int, error) {
	if b.socket == nil {
		return b.Conn.Read(destination)
	}
	if b.isDrained {
		return 0, syscall.EAGAIN
	}
	count, err := b.socket.ReadAvailable(destination)
	b.wasReadShort = count < len(destination)
	return count, err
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

// reserveRecords saves the reallocations for the records of plaintextSize bytes, unless they are in very many chunks.
func (b *tlsBridge) reserveRecords(plaintextSize int) {
	const overheadSize = 512
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.records = buffer.Grow(b.records, plaintextSize+overheadSize)
}

func (b *tlsBridge) takeRecords() []byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	records := b.records
	b.records = nil
	return records
}
