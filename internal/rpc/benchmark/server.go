package main

import (
	"encoding/binary"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"ecstore/internal/base/security"
	"ecstore/internal/rpc"
)

const (
	// commitDuration stands for the fsync of a group commit.
	commitDuration = 500 * time.Microsecond
	// messageHeaderSize covers the sequence number, the reply size and the write flag.
	messageHeaderSize   = 9
	firstInheritedIndex = 3
)

var padding = make([]byte, rpc.MaxMessageSize)

// message encodes both requests and replies. A reply repeats the request's sequence.
type message struct {
	sequence  uint32
	size      int
	replySize int
	isWrite   bool
}

func (m *message) AppendTo(destination []byte) []byte {
	destination = binary.LittleEndian.AppendUint32(destination, m.sequence)
	destination = binary.LittleEndian.AppendUint32(destination, uint32(m.replySize))
	if destination = append(destination, 0); m.isWrite {
		destination[len(destination)-1] = 1
	}
	return append(destination, padding[:max(0, m.size-messageHeaderSize)]...)
}

type pendingWrite struct {
	call  rpc.Call
	reply message
}

// node replies to reads inline and to writes after a simulated group commit.
type node struct {
	writes   chan pendingWrite
	encoders sync.Pool
}

func (n *node) Handle(call rpc.Call, payload []byte) {
	reply := message{sequence: binary.LittleEndian.Uint32(payload), size: int(binary.LittleEndian.Uint32(payload[4:]))}
	if payload[messageHeaderSize-1] == 1 {
		n.writes <- pendingWrite{call, reply}
		return
	}
	encoder := n.encoders.Get().(*message)
	*encoder = reply
	call.Reply(encoder)
	n.encoders.Put(encoder)
}

func (n *node) runCommits(usesReplyBatch bool) {
	var batch rpc.ReplyBatch
	var group []pendingWrite
	for first := range n.writes {
		group = append(group[:0], first)
		for range len(n.writes) {
			group = append(group, <-n.writes)
		}
		duration := syscall.NsecToTimespec(int64(commitDuration))
		syscall.Nanosleep(&duration, nil)
		for index := range group {
			if usesReplyBatch {
				batch.AddReply(group[index].call, &group[index].reply)
			} else {
				group[index].call.Reply(&group[index].reply)
			}
		}
		batch.Flush()
	}
}

func runServer(w workload, credentials *security.Credentials) (report, error) {
	for index := range w.NodesPerServer {
		listener, err := net.FileListener(os.NewFile(uintptr(firstInheritedIndex+index), "listener"))
		if err != nil {
			return report{}, err
		}
		handler := &node{writes: make(chan pendingWrite, 4096), encoders: sync.Pool{New: func() any { return new(message) }}}
		config := rpc.ServerConfig{NodeID: uint32(w.Index*w.NodesPerServer + index), Credentials: credentials, RequireTLS: w.UsesTLS}
		go handler.runCommits(w.UsesReplyBatch)
		go rpc.NewServer(config, handler).Serve(listener)
	}
	cpuTime := measureCPUTime(w)
	// The servers outlive the clients' measurement.
	time.Sleep(200 * time.Millisecond)
	return report{CPUTime: cpuTime}, nil
}
