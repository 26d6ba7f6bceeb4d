package rawsocket

import (
	"errors"
	"net"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Stream is a Socket that reads as an io.Reader.
type Stream struct {
	Socket
	// destination and count are the argument and the result of readDestination.
	destination []byte
	count       int
	// pollCallback is pollPeer, bound once.
	pollCallback   func(uintptr)
	isClosedByPeer atomic.Bool
}

// NewStream returns the Stream of a TCP connection.
func NewStream(tcp net.Conn) (*Stream, error) {
	s := new(Stream)
	s.pollCallback = s.pollPeer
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
func (s *Socket) CountUnacknowledged() (int, error) { return s.queryCount(unix.SIOCOUTQ) }

// CountUnsent returns the number of written bytes that the kernel has yet to send.
func (s *Socket) CountUnsent() (int, error) { return s.queryCount(unix.SIOCOUTQNSD) }

func (s *Socket) queryCount(request uint) (count int, err error) {
	controlError := s.raw.Control(func(descriptor uintptr) { count, err = unix.IoctlGetInt(int(descriptor), request) })
	return count, errors.Join(controlError, err)
}

// IsClosedByPeer reports whether a FIN or a reset has arrived, even behind unread data. It is safe
// for concurrent use.
func (s *Stream) IsClosedByPeer() bool {
	return s.raw.Control(s.pollCallback) != nil || s.isClosedByPeer.Load()
}

func (s *Stream) pollPeer(descriptor uintptr) {
	request, timeout := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLRDHUP}, unix.Timespec{}
	// A signal fails the call only if the descriptor has no event.
	unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	if request.Revents != 0 {
		s.isClosedByPeer.Store(true)
	}
}
