package rawsocket

import (
	"net"
	"time"
)

// Stream is the non-blocking I/O of a connection. Its methods behave like those of Socket.
type Stream interface {
	WaitAndRead() error
	ReadAvailable(destination []byte) (int, error)
	WriteChunks(chunks [][]byte, offset int, timeout time.Duration) (int, error)
	CountUnsent() (int, error)
}

// MemoryConn is a connection without a descriptor, with which a test can run in virtual time.
type MemoryConn interface {
	net.Conn
	Stream
	// SetAttemptRead sets the function that WaitAndRead runs.
	SetAttemptRead(attemptRead func() error)
}

// NewStream returns the Stream of a TCP connection or of a MemoryConn. attemptRead is the function that WaitAndRead runs.
func NewStream(connection net.Conn, attemptRead func() error) (Stream, error) {
	if memory, isInMemory := connection.(MemoryConn); isInMemory {
		memory.SetAttemptRead(attemptRead)
		return memory, nil
	}
	socket := new(Socket)
	return socket, socket.Init(connection, attemptRead)
}
