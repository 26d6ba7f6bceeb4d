package rawsocket

import (
	"errors"

	"golang.org/x/sys/unix"
)

// CountUnsent returns the number of written bytes that the kernel has yet to send.
func (s *Socket) CountUnsent() (count int, err error) {
	controlError := s.raw.Control(func(descriptor uintptr) { count, err = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQNSD) })
	return count, errors.Join(controlError, err)
}
