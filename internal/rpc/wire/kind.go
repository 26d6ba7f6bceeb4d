package wire

import "ecstore/internal/protocol"

// IsChange reports whether payload is a request of another kind than protocol.RequestRead. It checks nothing else.
func IsChange(payload []byte) bool {
	payload = skipScheduling(payload)
	return len(payload) > 1 && MessageType(payload[0]) == MessageRequest && protocol.RequestKind(payload[1]) != protocol.RequestRead
}
