package wire

import (
	"encoding/binary"
	"math"
	"time"

	"ecstore/internal/base/admission"
)

const (
	schedulingHeaderSize = 4
	timeoutUnit          = time.Millisecond
)

// Scheduling is the header that may precede any message to a server.
type Scheduling struct {
	Priority admission.Priority
	// Timeout is how long after its arrival the request is still worth starting. It is relative, because an
	// outdated sample of the server's clock must not expire a read.
	Timeout time.Duration
}

// AppendScheduling appends the header. Its timeout is rounded up, and limited to about 65 s.
func AppendScheduling(buffer []byte, scheduling Scheduling) []byte {
	timeout := min(max(scheduling.Timeout+timeoutUnit-1, 0)/timeoutUnit, math.MaxUint16)
	return binary.LittleEndian.AppendUint16(append(buffer, byte(messageScheduling), byte(scheduling.Priority)), uint16(timeout))
}

// GetScheduling returns the header of payload, if it has one.
func GetScheduling(payload []byte) (_ Scheduling, isPresent bool) {
	if !hasScheduling(payload) {
		return Scheduling{}, false
	}
	return Scheduling{admission.Priority(payload[1]), time.Duration(binary.LittleEndian.Uint16(payload[2:])) * timeoutUnit}, true
}

// hasScheduling is false for an invalid header, which decoders then reject as a message of an unknown type.
func hasScheduling(payload []byte) bool {
	return len(payload) >= schedulingHeaderSize && MessageType(payload[0]) == messageScheduling && payload[1] < admission.PriorityCount
}

func skipScheduling(payload []byte) []byte {
	if hasScheduling(payload) {
		return payload[schedulingHeaderSize:]
	}
	return payload
}
