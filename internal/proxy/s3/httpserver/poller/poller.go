// Package poller watches TCP sockets with an epoll instance of its own. Unlike with the runtime's poller, a socket
// needs no goroutine to wait for input, and a drained socket is not read again before its next event. All its sockets
// together are one event of the runtime's poller, so thousands of requests do not queue there ahead of a server's reply.
package poller

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"ecstore/internal/base/prefetch"
)

const (
	maxBatchLength = 256
	hangUpEvents   = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
)

// Poller delivers the events of Sockets, each of which has an owner of type T.
type Poller[T any] struct {
	file        *os.File
	descriptor  int
	handleInput func(owners []T)

	mutex sync.Mutex
	// sockets is indexed by descriptor.
	sockets []*Socket[T]

	lastGeneration atomic.Int32

	// The goroutine of New owns the other fields.
	events  [maxBatchLength]unix.EpollEvent
	targets [maxBatchLength]*Socket[T]
	owners  [maxBatchLength]T
}

// New starts a Poller. handleInput gets the owners of the sockets that have input after Socket.WatchInput. It must neither
// block nor retain owners.
func New[T any](handleInput func(owners []T)) (*Poller[T], error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	// os.NewFile registers only a non-blocking descriptor with the runtime's poller.
	modeError := unix.SetNonblock(descriptor, true)
	p := &Poller[T]{file: os.NewFile(uintptr(descriptor), "epoll"), descriptor: descriptor, handleInput: handleInput}
	raw, err := p.file.SyscallConn()
	if err != nil || modeError != nil {
		return nil, errors.Join(modeError, err, p.Close())
	}
	go raw.Read(func(uintptr) (isDone bool) {
		for p.deliverEvents() == maxBatchLength {
		}
		return false
	})
	return p, nil
}

// Close must follow the Close of all sockets.
func (p *Poller[T]) Close() error { return p.file.Close() }

func (p *Poller[T]) deliverEvents() (eventCount int) {
	// Without a timeout, the call fails only for an invalid argument.
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor), uintptr(unsafe.Pointer(&p.events[0])), maxBatchLength, 0, 0, 0)
	if errno != 0 {
		panic(os.NewSyscallError("epoll_pwait", errno))
	}
	targets, owners := p.targets[:count], p.owners[:0]
	p.mutex.Lock()
	for index := range targets {
		targets[index] = p.sockets[p.events[index].Fd]
		prefetch.OwnValue(targets[index])
	}
	p.mutex.Unlock()
	for index, socket := range targets {
		if event := &p.events[index]; socket != nil && socket.generation == event.Pad && socket.recordEvents(event.Events) {
			owners = append(owners, socket.owner)
		}
	}
	if len(owners) > 0 {
		p.handleInput(owners)
	}
	return len(targets)
}

// AdoptConnection returns a Socket with a duplicate of the descriptor of connection, which the caller must close.
func (p *Poller[T]) AdoptConnection(connection any, owner T) (*Socket[T], error) {
	descriptor, err := duplicateDescriptor(connection)
	if err != nil {
		return nil, err
	}
	s := &Socket[T]{poller: p, descriptor: descriptor, generation: p.lastGeneration.Add(1), owner: owner}
	p.setSocket(descriptor, s)
	// Fd and Pad are the two halves of epoll_data.
	registration := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(descriptor), Pad: s.generation}
	if err := unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &registration); err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_ctl", err), s.Close())
	}
	return s, nil
}

func (p *Poller[T]) setSocket(descriptor int, socket *Socket[T]) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.sockets) <= descriptor {
		p.sockets = append(p.sockets, nil)
	}
	p.sockets[descriptor] = socket
}

func duplicateDescriptor(connection any) (duplicate int, err error) {
	provider, hasDescriptor := connection.(syscall.Conn)
	if !hasDescriptor {
		return 0, fmt.Errorf("connection of type %T has no file descriptor", connection)
	}
	raw, err := provider.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlError := raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	return duplicate, errors.Join(controlError, os.NewSyscallError("fcntl", err))
}
