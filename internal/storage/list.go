package storage

import (
	"slices"
	"strings"

	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/storage/engine"
)

// A scan ends early at either limit, and says so in its End.
const (
	maxScanRecords    = 50_000
	maxListReplyBytes = 2 << 20
	// scanEntryOverhead bounds the encoding of an entry without its strings.
	scanEntryOverhead      = 128
	maxPreallocatedEntries = 128
)

// scan is one protocol.ListRequest in progress.
type scan struct {
	server  *Server
	call    rpc.Call
	request protocol.ListRequest
	reply   protocol.ListReply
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
	views := make(map[protocol.PartitionID]*protocol.Partition, len(c.request.Partitions))
	for _, requested := range c.request.Partitions {
		views[requested.Partition] = c.server.GetPartition(requested.Partition)
	}
	keys, err := c.server.store.NewListingIterator(c.request.Start)
	if err == nil {
		c.collectEntries(keys, views)
		c.addExampleKeys(keys, views)
		err = keys.Close()
	}
	for _, requested := range c.request.Partitions {
		if exception, exists := protocol.FindListException(requested, views[requested.Partition], c.server.GetPartition(requested.Partition)); exists {
			c.reply.Exceptions = append(c.reply.Exceptions, exception)
		}
	}
	c.finish(c.server.classifyError(c.request.Start, err))
}

// collectEntries sets the entries and the end of the reply.
func (c *scan) collectEntries(keys *engine.KeyIterator, views map[protocol.PartitionID]*protocol.Partition) {
	replyBytes := 0
	c.reply.Entries = make([]protocol.ListEntry, 0, min(c.request.Limit, maxPreallocatedEntries))
	for recordCount := 1; ; recordCount++ {
		if !c.skipPrefixes(keys) {
			return
		}
		item, exists := keys.Next()
		if !exists || !strings.HasPrefix(item.Key, c.request.Prefix) {
			return
		}
		// The scan continues at next, or at the following key if next is empty.
		var next protocol.Bound
		if views[item.Partition] != nil {
			entry := item.State.GetListEntry(item.Key)
			c.reply.Entries = append(c.reply.Entries, entry)
			replyBytes += estimateEntryBytes(&entry)
			if prefix, isFolded := c.request.FindCommonPrefix(item.Key); isFolded && entry.IsFinal() {
				if next = protocol.GetPrefixEnd(prefix); next == "" {
					return
				}
			}
		}
		if len(c.reply.Entries) == c.request.Limit || replyBytes > maxListReplyBytes || recordCount == maxScanRecords {
			c.reply.End = max(next, protocol.GetKeyEnd(item.Key))
			return
		}
		if next != "" {
			keys.Seek(string(next))
		}
	}
}

func estimateEntryBytes(entry *protocol.ListEntry) int {
	return scanEntryOverhead + len(entry.Key) + len(entry.Attributes) + len(entry.Headers)
}

// addExampleKeys inserts the entries of the request's ExampleKeys, and lowers the end of the reply if they do not fit.
func (c *scan) addExampleKeys(keys *engine.KeyIterator, views map[protocol.PartitionID]*protocol.Partition) {
	reply, exampleBytes := &c.reply, 0
	for _, key := range c.request.ExampleKeys {
		if key < c.request.Start || !reply.End.Includes(key) {
			continue
		}
		index, isReported := slices.BinarySearchFunc(reply.Entries, key, func(entry protocol.ListEntry, key string) int { return strings.Compare(entry.Key, key) })
		if item, isListed := keys.ReadItem(key); isListed && !isReported && views[item.Partition] != nil {
			reply.Entries = slices.Insert(reply.Entries, index, item.State.GetListEntry(key))
			if exampleBytes += estimateEntryBytes(&reply.Entries[index]); exampleBytes > maxListReplyBytes {
				reply.Entries, reply.End = reply.Entries[:index+1], protocol.GetKeyEnd(key)
			}
		}
	}
	if len(reply.Entries) > wire.MaxListEntries {
		reply.Entries, reply.End = reply.Entries[:wire.MaxListEntries], protocol.Bound(reply.Entries[wire.MaxListEntries].Key)
	}
}

// skipPrefixes moves keys to the next key outside the request's SkippedPrefixes, and reports whether there can be one.
func (c *scan) skipPrefixes(keys *engine.KeyIterator) bool {
	for skipped := &c.request.SkippedPrefixes; len(*skipped) > 0; *skipped = (*skipped)[1:] {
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
		c.reply = protocol.ListReply{Status: status}
	}
	c.server.metrics.countRequest(c.call.Lane(), classList, status)
	c.call.Reply(c)
}

// AppendTo implements rpc.Encoder.
func (c *scan) AppendTo(destination []byte) []byte {
	return wire.AppendListReply(destination, &c.reply)
}
