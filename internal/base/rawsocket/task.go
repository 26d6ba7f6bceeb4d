package rawsocket

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"ecstore/internal/base/eventloop"
)

// TaskSocket is a TCP connection that a task of an event loop reads, and that one other goroutine at a time may write. The
// poller of the runtime does not have its descriptor, and so wakes no thread for its packets.
type TaskSocket struct {
	task        *eventloop.Task
	attemptRead func() error
	writeVector Vector
	// isDrained says that the latest read has left no byte in the socket.
	isDrained bool

	// mutex is held shared during each use of descriptor, which is -1 after Close.
	mutex      sync.RWMutex
	descriptor int
}

// MoveToTask closes tcp, and returns its connection as a socket whose input wakes task. tcp stays open after an error. attemptRead
// is the function that WaitAndRead runs.
func MoveToTask(tcp *net.TCPConn, task *eventloop.Task, attemptRead func() error) (*TaskSocket, error) {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &TaskSocket{task: task, attemptRead: attemptRead}
	controlErr := raw.Control(func(descriptor uintptr) { s.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(controlErr, err); err != nil {
		return nil, err
	}
	if err := task.WatchDescriptor(s.descriptor); err != nil {
		return nil, errors.Join(err, unix.Close(s.descriptor))
	}
	tcp.Close()
	return s, nil
}

// WaitAndRead runs attemptRead, and again whenever the task is woken, until that returns something other than syscall.EAGAIN.
// The other tasks run between two reads of the socket.
func (s *TaskSocket) WaitAndRead() error {
	if !s.isDrained {
		s.task.Yield()
	}
	for {
		if err := s.attemptRead(); err != syscall.EAGAIN {
			return err
		}
		s.task.Wait()
	}
}

// ReadAvailable returns syscall.EAGAIN instead of waiting. destination must not be empty.
func (s *TaskSocket) ReadAvailable(destination []byte) (int, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.descriptor < 0 {
		return 0, net.ErrClosed
	}
	if !s.task.TakeInput() && s.isDrained {
		return 0, syscall.EAGAIN
	}
	count, err := receiveUntilEOF(uintptr(s.descriptor), destination)
	s.isDrained = count < len(destination)
	return count, err
}

// WriteChunks is that of Socket. A task must not pass a timeout.
func (s *TaskSocket) WriteChunks(chunks [][]byte, offset int, timeout time.Duration) (int, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.descriptor < 0 {
		return 0, net.ErrClosed
	}
	s.writeVector.SetChunks(chunks[:min(len(chunks), maxChunksPerWrite)], offset)
	defer clear(s.writeVector)
	count, err := s.writeVector.SendBytes(uintptr(s.descriptor))
	switch {
	case err != syscall.EAGAIN:
		return count, os.NewSyscallError("sendmsg", err)
	case timeout == 0:
		return 0, nil
	}
	return s.waitAndSend(timeout)
}

// waitAndSend lends a duplicate of the descriptor to the poller of the runtime, for the time of one write.
func (s *TaskSocket) waitAndSend(timeout time.Duration) (count int, sendErr error) {
	file, raw, err := eventloop.DuplicateForRuntime(s.descriptor)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	_ = file.SetWriteDeadline(time.Now().Add(timeout)) // DuplicateForRuntime has checked that the file accepts a deadline.
	err = raw.Write(func(descriptor uintptr) bool {
		count, sendErr = s.writeVector.SendBytes(descriptor)
		return sendErr != syscall.EAGAIN
	})
	if err != nil {
		return 0, err
	}
	return count, os.NewSyscallError("sendmsg", sendErr)
}

// CountUnsent is that of Socket.
func (s *TaskSocket) CountUnsent() (int, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return countUnsent(s.descriptor)
}

// Close ends a write that waits, and wakes the task. It may be called repeatedly.
func (s *TaskSocket) Close() error {
	s.mutex.RLock()
	if s.descriptor >= 0 {
		_ = unix.Shutdown(s.descriptor, unix.SHUT_RDWR) // The call fails only if the connection has ended, and then no write waits.
	}
	s.mutex.RUnlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	descriptor := s.descriptor
	if descriptor < 0 {
		return nil
	}
	s.descriptor = -1
	s.task.UnwatchDescriptor(descriptor)
	s.task.Wake()
	return unix.Close(descriptor)
}
