package wire

import (
	"errors"

	"ecstore/internal/base/codec"
	"ecstore/internal/protocol"
)

// The messages of the control plane and of operators. Package control/health encodes MessageHealthReply.
const (
	// MessageHealth has no fields.
	MessageHealth = FirstRepairMessage + 32 + iota
	MessageHealthReply
	MessageAcceptLoss
	MessageAcceptLossReply
	// Package control/usage encodes these two.
	MessageUsage
	MessageUsageReply
	MessageMap
	MessageMapReply
	// Package control/succession encodes these two, which need version 3.
	MessageVote
	MessageVoteReply
	// Package control/nodeid encodes these two, which need version 3.
	MessageReserveNodeIDs
	MessageReserveNodeIDsReply
	// These two need version 4.
	MessageMapStatus
	MessageMapStatusReply
)

// AppendAcceptLoss appends the order to count as a server that kept its disk, in one epoch of partition.
func AppendAcceptLoss(buffer []byte, partition protocol.PartitionID, epoch protocol.Epoch) []byte {
	return appendPartitionEpoch(buffer, MessageAcceptLoss, partition, epoch)
}

// DecodeAcceptLoss reverses AppendAcceptLoss.
func DecodeAcceptLoss(payload []byte) (protocol.PartitionID, protocol.Epoch, error) {
	return decodePartitionEpoch(payload, MessageAcceptLoss)
}

// AppendAcceptLossReply appends the text of failure, which may be nil.
func AppendAcceptLossReply(buffer []byte, failure error) []byte {
	var text string
	if failure != nil {
		text = failure.Error()
	}
	return codec.AppendString(append(buffer, byte(MessageAcceptLossReply)), text)
}

// DecodeAcceptLossReply returns the server's failure, or an error of decoding.
func DecodeAcceptLossReply(payload []byte) error {
	r := NewMessageReader(payload, MessageAcceptLossReply)
	if text := r.ReadString(MaxValueLength); text != "" {
		return errors.New(text)
	}
	return r.Finish()
}

// maxMapLength is the size of the largest message.
const maxMapLength = 8 << 20

// AppendMapRequest appends the request for the server's cluster map, if that is newer than knownVersion.
func AppendMapRequest(buffer []byte, knownVersion uint64) []byte {
	return codec.AppendUvarint(append(buffer, byte(MessageMap)), knownVersion)
}

// DecodeMapRequest reverses AppendMapRequest.
func DecodeMapRequest(payload []byte) (knownVersion uint64, _ error) {
	r := NewMessageReader(payload, MessageMap)
	return r.ReadUvarint(), r.Finish()
}

// AppendMapReply appends encodedMap, which is empty unless the map is newer than the client's.
func AppendMapReply(buffer, encodedMap []byte) []byte {
	return codec.AppendString(append(buffer, byte(MessageMapReply)), string(encodedMap))
}

// DecodeMapReply reverses AppendMapReply.
func DecodeMapReply(payload []byte) (encodedMap []byte, _ error) {
	r := NewMessageReader(payload, MessageMapReply)
	return []byte(r.ReadString(maxMapLength)), r.Finish()
}
