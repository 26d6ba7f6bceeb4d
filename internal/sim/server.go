package sim

import (
	"fmt"
	"slices"
	"time"

	"ecstore/internal/protocol"
)

// server is one storage server with its disk.
type server struct {
	process
	node   protocol.NodeID
	bootID protocol.BootID

	// partition is nil while the server knows no assignment.
	partition *protocol.Partition
	// partitionHistory has every value of partition.
	partitionHistory []partitionRecord
	// records and retired are indexed by key.
	records []*record
	retired [][]retiredFragment

	log          []logEntry
	stalledUntil time.Duration
	isDiskFull   bool
	// waiting holds the admitted calls whose connections a crash resets.
	waiting []*call

	// faultAt is the last time at which the server stopped, started or lost a fragment.
	faultAt time.Duration
	// hasLostData is set until the server has caught up on every key.
	hasLostData bool
}

type partitionRecord struct {
	since     time.Duration
	partition *protocol.Partition
}

func newServer(c *cluster, index int) *server {
	s := &server{process: process{cluster: c, index: index, name: fmt.Sprint("s", index)}, node: protocol.NodeID(index + 1)}
	s.retired = make([][]retiredFragment, len(c.keys))
	for range c.keys {
		s.records = append(s.records, &record{isSynced: true})
	}
	s.boot()
	s.bootID, s.faultAt = protocol.BootID(c.random.Uint64()|1), -1
	slot, isHolder := c.assignment.FindSlot(s.node)
	s.publishPartition(&protocol.Partition{Assignment: c.assignment, IsHolder: isHolder, Slot: slot})
	return s
}

func (s *server) publishPartition(partition *protocol.Partition) {
	s.partition = partition
	s.partitionHistory = append(s.partitionHistory, partitionRecord{s.cluster.now, partition})
}

func (s *server) findPartitionAt(at time.Duration) *protocol.Partition {
	index := len(s.partitionHistory) - 1
	for index > 0 && s.partitionHistory[index].since > at {
		index--
	}
	return s.partitionHistory[index].partition
}

func (s *server) getInstant() protocol.Instant {
	return protocol.Instant{Boot: s.bootID, Uptime: s.getUptime()}
}

func (s *server) crash(isSilent bool) {
	if !s.isUp {
		return
	}
	c := s.cluster
	c.log("%v crashes, silent=%t", s, isSilent)
	s.loseUnsyncedChanges()
	s.halt(isSilent)
	for _, call := range s.waiting {
		if !isSilent {
			c.schedule(c.config.baseLatency, call.refuse)
		}
	}
	s.waiting, s.faultAt = nil, c.now
}

func (s *server) restart() {
	if s.isUp {
		return
	}
	c := s.cluster
	c.log("%v restarts", s)
	s.boot()
	s.bootID, s.faultAt = protocol.BootID(c.random.Uint64()|1), c.now
	partition := *s.partition
	partition.Standing = max(partition.Standing, protocol.StandingStale)
	s.publishPartition(&partition)
}

// replaceDisk gives a stopped server its disk of time at, or an empty disk if at is negative.
func (s *server) replaceDisk(at time.Duration) {
	c := s.cluster
	c.log("%v gets its disk of %v", s, at)
	partition := *s.findPartitionAt(at)
	if at < 0 {
		partition.Standing = protocol.StandingEmpty
	}
	s.publishPartition(&partition)
	for _, k := range c.keys {
		s.putRecord(k, s.records[k.index].findAt(at).KeyState, true)
	}
	s.hasLostData = true
}

func (s *server) handleRequest(call *call) {
	request, k := &call.request, call.driver.key
	status := s.partition.Admit(request, s.getInstant())
	if status == protocol.StatusOK && request.Kind != protocol.RequestRead && s.isDiskFull {
		status = protocol.StatusFailed
	}
	if status != protocol.StatusOK || request.Kind == protocol.RequestRead {
		s.sendReply(call, status)
		return
	}
	mutation := request.GetMutation(s.partition.Slot, s.getInstant())
	if request.Kind == protocol.RequestConfirm && !s.cluster.config.queuesConfirms {
		s.applyMutation(k, &mutation)
		return
	}
	entry := logEntry{apply: func() { s.applyMutation(k, &mutation) }}
	if request.Kind == protocol.RequestLand {
		s.storePayload(k, &mutation.Fragment, request.Fragment.Data)
	}
	if request.Kind != protocol.RequestConfirm {
		s.waiting = append(s.waiting, call)
		entry.acknowledge = func() {
			s.waiting = slices.Delete(s.waiting, 0, 1)
			s.sendReply(call, protocol.StatusOK)
		}
	}
	s.appendToLog(entry)
}

// storePayload sets the location of fragment.
func (s *server) storePayload(k *key, fragment *protocol.Fragment, data []byte) {
	c := s.cluster
	if !hasIdentity(data, fragment.Version, fragment.Index) {
		c.fail(CheckBytes, "%v stores data=%x as %s v%d index=%d", s, data, k.name, getRequestID(fragment.Version), fragment.Index)
	}
	fragment.Location.Offset = uint32(len(c.payloads))
	c.payloads = append(c.payloads, data)
}

func (s *server) sendReply(call *call, status protocol.Status) {
	request, k := &call.request, call.driver.key
	if status != protocol.StatusOK {
		s.cluster.counters.add(statusCounters[status])
	}
	if request.Kind == protocol.RequestConfirm {
		return
	}
	reply := new(protocol.Reply)
	s.partition.BeginReply(reply, request.Epoch, status, s.getInstant())
	if status == protocol.StatusOK {
		state := &s.records[k.index].KeyState
		state.Report(request, reply)
		if version, isSelected := state.SelectVersion(&request.Fetch); isSelected {
			s.readFragments(k, version, reply)
		}
	}
	servedAt := s.cluster.now
	s.cluster.transmit(&message{from: &s.process, to: call.driver.owner, call: call, isReply: true,
		deliver: func() { call.driver.handleReply(call, reply, servedAt) }})
}

var statusCounters = map[protocol.Status]string{
	protocol.StatusExpired:    "server: refused an expired change",
	protocol.StatusStaleEpoch: "server: refused a stale epoch",
	protocol.StatusNotHolder:  "server: refused as no holder",
	protocol.StatusFailed:     "server: refused with a full disk",
}
