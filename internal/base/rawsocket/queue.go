package rawsocket

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// negligibleDelay is a wait in a send queue that no request notices.
const negligibleDelay = 250 * time.Microsecond

// CountUnsent returns the number of written bytes that the kernel has yet to send, less those that the path delivers within
// negligibleDelay. On a fast path, any large write leaves bytes unsent for a moment.
func (s *Socket) CountUnsent() (count int, err error) {
	controlError := s.raw.Control(func(descriptor uintptr) { count, err = countUnsent(int(descriptor)) })
	return count, errors.Join(controlError, err)
}

func countUnsent(descriptor int) (int, error) {
	count, err := unix.IoctlGetInt(descriptor, unix.SIOCOUTQNSD)
	if count == 0 {
		return 0, err
	}
	// This call takes the socket's lock, and so follows a write in progress.
	if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
		count = getLastingBacklog(info)
	}
	return count, err
}

func getLastingBacklog(info *unix.TCPInfo) int {
	return max(int(info.Notsent_bytes)-int(float64(info.Delivery_rate)*negligibleDelay.Seconds()), 0)
}
