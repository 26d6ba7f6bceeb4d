package rpc

import (
	"ecstore/internal/base/buffer"
)

const (
	// maxBatchedSize bounds the expected size of a batched message, which is copied once more than others.
	maxBatchedSize = 2 << 10
	// maxRetainedSize bounds the buffer of an empty messageList. A larger one returns to the pool.
	maxRetainedSize = 1 << 20
)

// Batch collects the messages of one fan-out. While a flusher paces its sweeps, Flush passes it all its messages
// under one lock, and the flusher queues them on their connections. The queues and call tables then stay in the
// cache of one processor. The zero Batch is ready for use, by one goroutine at a time.
type Batch struct {
	groups []batchGroup
	// hasBypassed says that a message since the last Flush went straight to its connection.
	hasBypassed bool
	// payloadCount counts the calls of Send.
	payloadCount uint64
}

// PatchLength is the number of bytes in which a repeated payload may differ.
const PatchLength = 16

// Patch replaces the bytes of a repeated payload from Offset on. With an Offset of 0 it replaces none.
type Patch struct {
	Offset uint16
	Data   [PatchLength]byte
}

// Receipt tracks the messages of one Batch.Flush.
type Receipt struct {
	// queue is nil unless it got all the messages, which its drain number drainCount + 1 takes.
	queue      *stagingQueue
	drainCount uint64
}

// IsUnsent returns true only if no server can have any of the messages yet.
func (r Receipt) IsUnsent() bool { return r.queue != nil && r.queue.drainCount.Load() == r.drainCount }

// batchGroup holds the messages of a Batch for one flusher.
type batchGroup struct {
	flusher *flusher
	messageList
	// payloadCount is that of the Batch at the last draft, which has draftSize bytes.
	payloadCount uint64
	draftSize    uint32
}

// messageList holds messages, and back to back the draft frames of those that are no repetition.
type messageList struct {
	messages []stagedMessage
	data     []byte
}

type stagedMessage struct {
	channel     *clientChannel
	receiver    Receiver
	token, size uint32
	// offset is that of the draft, and nextIndex that of the next message of the connection or 0. The flusher sets both.
	offset, nextIndex uint32
	// isRepetition says that the message has the draft of the previous one, to which patch applies.
	isRepetition bool
	patch        Patch
}

func (l *messageList) clearMessages() {
	clear(l.messages)
	if cap(l.data) > maxRetainedSize {
		buffer.Put(l.data)
		l.data = nil
	}
	l.messages, l.data = l.messages[:0], l.data[:0]
}

// Send is peer.Call, or peer.Notify if receiver is nil, for a payload of about expectedSize bytes. The message may
// wait for Flush, and a later message of a Batch may overtake it.
func (b *Batch) Send(peer *Peer, lane Lane, encoder Encoder, expectedSize int, receiver Receiver, token uint32) error {
	b.payloadCount++
	return b.Repeat(peer, lane, encoder, expectedSize, nil, receiver, token)
}

// Repeat is Send for a payload that equals that of the last Send, since which there was no Flush, apart from patch. It
// rarely calls encoder, which must nevertheless produce that payload with the patch.
func (b *Batch) Repeat(peer *Peer, lane Lane, encoder Encoder, expectedSize int, patch *Patch, receiver Receiver, token uint32) error {
	channel := peer.loadChannel(lane)
	var target *flusher
	if channel != nil && expectedSize <= maxBatchedSize {
		target = channel.stagingFlusher.Load()
	}
	if target == nil || target.pacer.getInterval() == 0 {
		b.hasBypassed = true
		return peer.sendMessage(lane, encoder, expectedSize, receiver, token)
	}
	group := b.findGroup(target)
	isRepetition := group.payloadCount == b.payloadCount
	if !isRepetition {
		data, err := appendDraft(group.data, encoder)
		if err != nil {
			return err
		}
		group.data, group.draftSize, group.payloadCount = data, uint32(len(data)-len(group.data)), b.payloadCount
	}
	// The fields are set in place, because the copy of a new value would stall on its recent stores.
	group.messages = append(group.messages, stagedMessage{})
	message := &group.messages[len(group.messages)-1]
	message.channel, message.receiver, message.token, message.size = channel, receiver, token, group.draftSize
	if isRepetition {
		message.isRepetition, message.patch = true, *patch
	}
	return nil
}

func (b *Batch) findGroup(target *flusher) *batchGroup {
	for index := range b.groups {
		if group := &b.groups[index]; group.flusher == target || group.flusher == nil {
			group.flusher = target
			return group
		}
	}
	b.groups = append(b.groups, batchGroup{flusher: target})
	return &b.groups[len(b.groups)-1]
}

// Flush submits the messages and empties the Batch. It never blocks and never invokes a receiver itself.
func (b *Batch) Flush() (receipt Receipt) {
	queueCount := 0
	for index := range b.groups {
		if group := &b.groups[index]; group.flusher != nil {
			receipt, queueCount = group.flusher.stageMessages(&group.messageList), queueCount+1
			group.flusher = nil
			group.clearMessages()
		}
	}
	if queueCount > 1 || b.hasBypassed {
		receipt, b.hasBypassed = Receipt{}, false
	}
	return receipt
}
