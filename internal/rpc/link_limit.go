package rpc

import (
	"time"

	"ecstore/internal/base/fault"
)

// limitedTransferSize is the turn of one connection on a link with an injected limit. Connections thus share
// the link equally, and their backlog stays in their own buffers, as with TCP on a real one.
const limitedTransferSize = 32 << 10

// WaitAndRead is that of rawsocket.Socket, at the speed of an injected link limit.
func (s *socket) WaitAndRead() error {
	s.limitedReadCount = 0
	err := s.Stream.WaitAndRead()
	if s.limitedReadCount != 0 {
		s.task.RunBlocking(func() { s.faults.WaitForLink(fault.Inbound, s.limitedReadCount) })
	}
	return err
}

// ReadAvailable is that of rawsocket.Socket. On a limited link it reads one turn.
func (s *socket) ReadAvailable(destination []byte) (int, error) {
	if !s.faults.IsLinkLimited() {
		return s.Stream.ReadAvailable(destination)
	}
	count, err := s.Stream.ReadAvailable(destination[:min(len(destination), limitedTransferSize)])
	s.limitedReadCount += count
	return count, err
}

// sendChunks is rawsocket.Socket.WriteChunks. A limited link counts as a full socket until it is this connection's turn.
func (s *socket) sendChunks(chunks [][]byte, offset int, timeout time.Duration) (int, error) {
	if s.faults.IsLinkLimited() {
		if timeout == 0 {
			return 0, nil
		}
		end := min(len(chunks[0]), offset+limitedTransferSize)
		s.faults.WaitForLink(fault.Outbound, end-offset)
		chunks = [][]byte{chunks[0][:end]}
	}
	return s.Stream.WriteChunks(chunks, offset, timeout)
}
