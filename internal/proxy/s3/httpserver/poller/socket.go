package poller

import (
	"io"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"ecstore/internal/base/rawsocket"
)

// Socket allows one goroutine to read while one other writes. Any goroutine may call Interrupt at any time. No other
// method may be called during or after Close.
type Socket[T any] struct {
	descriptor int
	owner      T
	// generation tells the events of this socket from those of a closed one that had its descriptor.
	generation int32
	// isHungUp keeps the socket readable, because the end of the stream may share its event with the last bytes.
	isHungUp      atomic.Bool
	input, output readiness

	poller *Poller[T]
	// closeMutex keeps Interrupt from using the descriptor of another socket.
	closeMutex sync.Mutex
}

func (s *Socket[T]) recordEvents(events uint32) (wasWatched bool) {
	if events&hangUpEvents != 0 {
		s.isHungUp.Store(true)
	}
	if events&(unix.EPOLLOUT|hangUpEvents) != 0 {
		s.output.recordEvent()
	}
	return events&(unix.EPOLLIN|hangUpEvents) != 0 && s.input.recordEvent()
}

// WatchInput passes the owner to the Poller's handler once there is input. It returns false instead if there may be some already.
func (s *Socket[T]) WatchInput() bool {
	return s.input.state.CompareAndSwap(stateDrained, stateWatched)
}

// HasInput reports whether an event has followed the read that drained the socket.
func (s *Socket[T]) HasInput() bool { return s.input.state.Load() == stateReady }

// WaitForInput returns once HasInput is true, or with os.ErrDeadlineExceeded after timeout.
func (s *Socket[T]) WaitForInput(timeout time.Duration) error { return s.input.waitForEvent(timeout) }

// ReadAvailable returns syscall.EAGAIN instead of waiting. destination must not be empty.
func (s *Socket[T]) ReadAvailable(destination []byte) (int, error) {
	s.input.state.Store(stateDrained)
	count, err := rawsocket.ReceiveBytes(uintptr(s.descriptor), destination)
	if count == len(destination) || s.isHungUp.Load() {
		s.input.state.Store(stateReady)
	}
	switch {
	case count > 0 || err == syscall.EAGAIN:
		return count, err
	case err == nil:
		return 0, io.EOF
	}
	return 0, os.NewSyscallError("recvfrom", err)
}

// WritePair writes a prefix of the concatenation of first and second, which must not be empty. It waits up to timeout for buffer space.
func (s *Socket[T]) WritePair(first, second []byte, timeout time.Duration) (int, error) {
	vector := [...]syscall.Iovec{{Base: unsafe.SliceData(first)}, {Base: unsafe.SliceData(second)}}
	vector[0].SetLen(len(first))
	vector[1].SetLen(len(second))
	for deadline := (time.Time{}); ; {
		s.output.state.Store(stateDrained)
		if count, err := rawsocket.Vector(vector[:]).SendBytes(uintptr(s.descriptor)); err != syscall.EAGAIN {
			return count, os.NewSyscallError("sendmsg", err)
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(timeout)
		}
		if err := s.output.waitForEvent(time.Until(deadline)); err != nil {
			return 0, err
		}
	}
}

// CountUnacknowledged returns the number of written bytes that the peer has yet to acknowledge.
func (s *Socket[T]) CountUnacknowledged() (int, error) {
	var count int32
	_, _, errno := unix.RawSyscall(unix.SYS_IOCTL, uintptr(s.descriptor), unix.SIOCOUTQ, uintptr(unsafe.Pointer(&count)))
	if errno != 0 {
		return 0, os.NewSyscallError("ioctl", errno)
	}
	return int(count), nil
}

// GetSendIdleTime returns the time since the last transmission of data or, before the first, since the kernel established
// the connection. It returns 0 if the kernel does not tell.
func (s *Socket[T]) GetSendIdleTime() time.Duration {
	info, err := unix.GetsockoptTCPInfo(s.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(info.Last_data_sent) * time.Millisecond
}

// IsClosedByPeer reports whether a FIN or a reset has arrived, even behind unread data. It is safe for concurrent use.
// It asks the kernel, because isHungUp is late after a pause of the process.
func (s *Socket[T]) IsClosedByPeer() bool {
	request, timeout := unix.PollFd{Fd: int32(s.descriptor), Events: unix.POLLRDHUP}, unix.Timespec{}
	// A signal fails the call only if the descriptor has no event.
	unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return request.Revents != 0
}

// Interrupt shuts down both directions, which ends every wait and counts as input.
func (s *Socket[T]) Interrupt() {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	_ = unix.Shutdown(s.descriptor, unix.SHUT_RDWR) // It fails only after Close or a reset.
}

// Close releases the descriptor.
func (s *Socket[T]) Close() error {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	descriptor := s.descriptor
	s.descriptor = -1
	s.poller.setSocket(descriptor, nil)
	// A forked child keeps the socket, and with it the registration, until its exec.
	_ = unix.EpollCtl(s.poller.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil)
	return os.NewSyscallError("close", unix.Close(descriptor))
}

// CloseWrite sends the end of the stream.
func (s *Socket[T]) CloseWrite() error {
	return os.NewSyscallError("shutdown", unix.Shutdown(s.descriptor, unix.SHUT_WR))
}
