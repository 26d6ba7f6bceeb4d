package storage

import (
	"strings"

	"ecstore/internal/base/buffer"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/storage/background"
	"ecstore/internal/storage/engine"
)

// A scan ends early at either limit, and says so in its End.
const (
	maxScanRecords    = 50_000
	maxListReplyBytes = 2 << 20
	// spareEntryBytes lets nearly every entry be appended within a pooled buffer.
	spareEntryBytes = 4 << 10
)

// scan is one protocol.ListRequest in progress.
type scan struct {
	server  *Server
	call    rpc.Call
	request protocol.ListRequest
	views   map[protocol.PartitionID]*protocol.Partition
	// reply has no Entries: entries holds the encoding of entryCount of them, up to lastKey.
	reply      protocol.ListReply
	entries    []byte
	entryCount int
	lastKey    string
	processor  *background.Processor
	stepCount  int
}

func (s *Server) handleList(call rpc.Call, payload []byte) error {
	c := &scan{server: s, call: call}
	if err := wire.DecodeListRequest(payload, &c.request); err != nil {
		return err
	}
	s.workers.submitTask(c, buildAdmissionRequest(getScheduling(call, payload), c.request.Prefix))
	return nil
}

// shed implements task.
func (c *scan) shed() { c.finish(protocol.StatusOverloaded) }

// run implements task.
func (c *scan) run() {
	c.views = make(map[protocol.PartitionID]*protocol.Partition, len(c.request.Partitions))
	for _, requested := range c.request.Partitions {
		c.views[requested.Partition] = c.server.GetPartition(requested.Partition)
	}
	c.processor = background.NewListingProcessor()
	c.processor.Acquire()
	defer c.processor.Release()
	keys, err := c.server.store.NewListingIterator(c.request.Start)
	if err == nil {
		c.collectEntries(keys)
		err = keys.Close()
	}
	for _, requested := range c.request.Partitions {
		exception, exists := protocol.FindListException(requested, c.views[requested.Partition], c.server.GetPartition(requested.Partition))
		if exception.Status == protocol.StatusOK {
			exception.ReplicaState = c.server.GetMemory(requested.Partition).LimitReplicaState(exception.ReplicaState, exception.Epoch)
			exists = exists || exception.ReplicaState != protocol.ReplicaVoter
		}
		if unstored := c.server.FindUnstoredAssignment(requested.Partition, requested.Epoch, exception.Epoch); unstored != nil {
			exception.Assignment, exists = unstored, true
		}
		if exists {
			c.reply.Exceptions = append(c.reply.Exceptions, exception)
		}
	}
	c.finish(c.server.classifyError(c.request.Start, err))
}

// collectEntries sets the entries and the end of the reply.
func (c *scan) collectEntries(keys *engine.KeyIterator) {
	remainingCount := c.request.Limit
	for recordCount := 1; ; recordCount++ {
		c.countStep()
		key, exists := "", c.skipPrefixes(keys)
		if exists {
			key, exists = keys.NextKey()
		}
		if !c.addExampleKeys(keys, protocol.Bound(key)) || !exists || !strings.HasPrefix(key, c.request.Prefix) {
			return
		}
		// The scan continues at next, or at the following key if next is empty.
		var next protocol.Bound
		if isAdded, isFinal := c.addEntry(keys, key); isAdded {
			remainingCount--
			if prefix, isFolded := c.request.FindCommonPrefix(key); isFolded && isFinal {
				next = protocol.GetPrefixEnd(prefix)
				if next == "" {
					return
				}
			}
		}
		if remainingCount == 0 || c.isFull() || recordCount == maxScanRecords {
			c.reply.End = max(next, protocol.GetKeyEnd(key))
			return
		}
		if next != "" {
			keys.Seek(string(next))
		}
	}
}

// countStep renews the processor's permit before a scan from memory could outlast it.
func (c *scan) countStep() {
	const stepsPerPermit = 128
	c.stepCount++
	if c.stepCount%stepsPerPermit == 0 {
		c.processor.Release()
		c.processor.Acquire()
	}
}

// addEntry encodes the entry of key, if it is listed and in a requested partition.
func (c *scan) addEntry(keys *engine.KeyIterator, key string) (isAdded, isFinal bool) {
	keys.ViewKey(key, func(partition protocol.PartitionID, state *protocol.KeyState) {
		if c.views[partition] != nil {
			entry := state.GetListEntry(key)
			c.entries = wire.AppendListEntry(buffer.Grow(c.entries, spareEntryBytes), &entry)
			c.entryCount++
			c.lastKey, isAdded, isFinal = key, true, entry.IsFinal()
		}
	})
	return isAdded, isFinal
}

func (c *scan) isFull() bool {
	return len(c.entries) > maxListReplyBytes || c.entryCount == wire.MaxListEntries
}

// addExampleKeys adds the request's remaining ExampleKeys below end. If they fill the reply, it ends that and returns false.
func (c *scan) addExampleKeys(keys *engine.KeyIterator, end protocol.Bound) bool {
	for examples := &c.request.ExampleKeys; len(*examples) > 0 && end.Includes((*examples)[0]); *examples = (*examples)[1:] {
		if key := (*examples)[0]; key >= c.request.Start && key > c.lastKey {
			c.addEntry(keys, key)
			if c.isFull() {
				c.reply.End = protocol.GetKeyEnd(key)
				return false
			}
		}
	}
	return true
}

// skipPrefixes moves keys to the next key outside the request's SkippedPrefixes, and reports whether there can be one.
func (c *scan) skipPrefixes(keys *engine.KeyIterator) bool {
	for skipped := &c.request.SkippedPrefixes; len(*skipped) > 0; *skipped = (*skipped)[1:] {
		c.countStep()
		key, exists := keys.PeekKey()
		if !exists || key < (*skipped)[0] {
			return exists
		}
		if strings.HasPrefix(key, (*skipped)[0]) {
			end := protocol.GetPrefixEnd((*skipped)[0])
			if end == "" {
				return false
			}
			keys.Seek(string(end))
		}
	}
	return true
}

func (c *scan) finish(status protocol.Status) {
	if status != protocol.StatusOK {
		c.reply, c.entries, c.entryCount = protocol.ListReply{Status: status}, c.entries[:0], 0
	}
	c.server.metrics.countRequest(c.call.Lane(), classList, status)
	c.call.Reply(c)
	buffer.Put(c.entries)
}

// AppendTo implements rpc.Encoder.
func (c *scan) AppendTo(destination []byte) []byte {
	return append(wire.AppendListReplyHeader(destination, &c.reply, c.entryCount), c.entries...)
}
