package testnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// latency delays every byte. Without it, a loop of requests would never let virtual time advance.
	latency = 250 * time.Microsecond
	// pipeCapacity stands for the send buffer and the receive buffer of a TCP connection together.
	pipeCapacity = 2 << 20
)

// pipe carries the bytes of one direction of a connection.
type pipe struct {
	mutex sync.Mutex
	// changed is broadcast after every change of the fields below, and when a deadline passes.
	changed  sync.Cond
	segments []segment
	// size is the number of bytes in segments.
	size           int
	reader, writer pipeEnd
}

type segment struct {
	data        []byte
	arrivalTime time.Time
}

type pipeEnd struct {
	isClosed bool
	// deadline is zero if there is none.
	deadline time.Time
}

func (e *pipeEnd) getError() error {
	switch {
	case e.isClosed:
		return net.ErrClosed
	case !e.deadline.IsZero() && !time.Now().Before(e.deadline):
		return os.ErrDeadlineExceeded
	}
	return nil
}

func newPipe() *pipe {
	p := new(pipe)
	p.changed.L = &p.mutex
	return p
}

// update runs change with the mutex held, and wakes the goroutines that wait.
func (p *pipe) update(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change()
	p.changed.Broadcast()
}

// waitLocked returns after the next change, and at the latest at deadline unless that is zero.
func (p *pipe) waitLocked(deadline time.Time) {
	if !deadline.IsZero() {
		timer := time.AfterFunc(time.Until(deadline), func() { p.update(func() {}) })
		defer timer.Stop()
	}
	p.changed.Wait()
}

// waitUntilReadable returns nil once readAvailable has bytes or io.EOF to return.
func (p *pipe) waitUntilReadable() error {
	p.mutex.Lock()
	for p.reader.getError() == nil && len(p.segments) == 0 && !p.writer.isClosed {
		p.waitLocked(p.reader.deadline)
	}
	err := p.reader.getError()
	var delay time.Duration
	if len(p.segments) > 0 {
		delay = time.Until(p.segments[0].arrivalTime)
	}
	p.mutex.Unlock()
	if err == nil {
		time.Sleep(delay)
	}
	return err
}

// readAvailable returns syscall.EAGAIN instead of waiting.
func (p *pipe) readAvailable(destination []byte) (count int, _ error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.reader.getError(); err != nil {
		return 0, err
	}
	if len(p.segments) == 0 && p.writer.isClosed {
		return 0, io.EOF
	}
	now := time.Now()
	for count < len(destination) && len(p.segments) > 0 && !now.Before(p.segments[0].arrivalTime) {
		first := &p.segments[0]
		copied := copy(destination[count:], first.data)
		count += copied
		first.data = first.data[copied:]
		if len(first.data) == 0 {
			first.data, p.segments = nil, p.segments[1:]
		}
	}
	if count == 0 {
		return 0, syscall.EAGAIN
	}
	p.size -= count
	p.changed.Broadcast()
	return count, nil
}

// writePrefix writes as much of data as fits. If the pipe is full, it waits only if mayWait is set.
func (p *pipe) writePrefix(data []byte, mayWait bool) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for mayWait && p.size == pipeCapacity && p.writer.getError() == nil && !p.reader.isClosed {
		p.waitLocked(p.writer.deadline)
	}
	if err := p.writer.getError(); err != nil {
		return 0, err
	}
	if p.reader.isClosed {
		return 0, syscall.EPIPE
	}
	count := min(len(data), pipeCapacity-p.size)
	if count > 0 {
		p.segments = append(p.segments, segment{bytes.Clone(data[:count]), time.Now().Add(latency)})
		p.size += count
		p.changed.Broadcast()
	}
	return count, nil
}
