package wire

import "ecstore/internal/protocol"

// IsChange reports whether payload is a request of another kind than protocol.RequestRead. It checks nothing else.
func IsChange(payload []byte) bool {
	payload = skipScheduling(payload)
	return len(payload) > 1 && MessageType(payload[0]) == MessageRequest && protocol.RequestKind(payload[1]) != protocol.RequestRead
}

// IsRefusal reports whether payload is a reply with another status than protocol.StatusOK. It checks nothing else.
func IsRefusal(payload []byte) bool {
	return len(payload) > 1 && MessageType(payload[0]) == MessageReply && protocol.Status(payload[1]) != protocol.StatusOK
}
