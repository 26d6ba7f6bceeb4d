package rawsocket

import (
	"errors"
	"unsafe"

	"golang.org/x/sys/unix"
)

// CountUnsent returns the number of written bytes that the kernel has yet to send.
func (s *Socket) CountUnsent() (count int, err error) {
	controlError := s.raw.Control(func(descriptor uintptr) { count, err = readQueueLength(descriptor, unix.SIOCOUTQNSD) })
	return count, errors.Join(controlError, err)
}

// CountUnacknowledged returns the number of bytes written to descriptor that the peer has yet to acknowledge.
func CountUnacknowledged(descriptor uintptr) (int, error) {
	return readQueueLength(descriptor, unix.SIOCOUTQ)
}

func readQueueLength(descriptor, request uintptr) (int, error) {
	var length int32
	if _, _, errno := unix.RawSyscall(unix.SYS_IOCTL, descriptor, request, uintptr(unsafe.Pointer(&length))); errno != 0 {
		return 0, errno
	}
	return int(length), nil
}
