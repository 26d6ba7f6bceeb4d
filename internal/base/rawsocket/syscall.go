package rawsocket

import (
	"syscall"
	"unsafe"
)

// ReceiveBytes is one recvfrom call on a non-blocking descriptor. destination must not be empty. A
// count of 0 without an error is the end of the stream.
func ReceiveBytes(descriptor uintptr, destination []byte) (int, error) {
	count, _, errno := syscall.RawSyscall6(syscall.SYS_RECVFROM, descriptor,
		uintptr(unsafe.Pointer(&destination[0])), uintptr(len(destination)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// Vector is the reusable argument of a sendmsg call.
type Vector []syscall.Iovec

// SetChunks makes v refer to chunks, less offset bytes of the first.
func (v *Vector) SetChunks(chunks [][]byte, offset int) {
	*v = (*v)[:0]
	for _, chunk := range chunks {
		element := syscall.Iovec{Base: unsafe.SliceData(chunk[offset:])}
		element.SetLen(len(chunk) - offset)
		*v, offset = append(*v, element), 0
	}
}

// SendBytes is one sendmsg call on a non-blocking descriptor. v must not be empty.
func (v Vector) SendBytes(descriptor uintptr) (int, error) {
	message := syscall.Msghdr{Iov: &v[0], Iovlen: uint64(len(v))}
	count, _, errno := syscall.RawSyscall(syscall.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&message)), syscall.MSG_NOSIGNAL)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
