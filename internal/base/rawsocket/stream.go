package rawsocket

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// Stream is a Socket that reads as an io.Reader.
type Stream struct {
	Socket
	// destination and count are the argument and the result of readDestination.
	destination []byte
	count       int
}

// NewStream returns the Stream of a TCP connection.
func NewStream(tcp net.Conn) (*Stream, error) {
	s := new(Stream)
	return s, s.Init(tcp, s.readDestination)
}

// Read waits for at least one byte. destination must not be empty.
func (s *Stream) Read(destination []byte) (int, error) {
	s.destination, s.count = destination, 0
	err := s.WaitAndRead()
	s.destination = nil
	return s.count, err
}

func (s *Stream) readDestination() (err error) {
	s.count, err = s.ReadAvailable(s.destination)
	return err
}

// CountUnacknowledged returns the number of written bytes that the peer has yet to acknowledge.
func (s *Stream) CountUnacknowledged() (count int, err error) {
	controlError := s.raw.Control(func(descriptor uintptr) { count, err = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
	return count, errors.Join(controlError, err)
}
