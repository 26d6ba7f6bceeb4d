package wire

import (
	"ecstore/internal/base/codec"
	"ecstore/internal/protocol"
)

// SplitLand returns what AppendRequest gives before and after the bytes of the fragment of a land. prefix extends buffer.
func SplitLand(buffer []byte, land *protocol.Request) (prefix, suffix []byte) {
	empty := *land
	empty.Fragment.Data = nil
	prefix = appendRequestBody(buffer, &empty)
	// The length of the data ends the body, and 0 takes one byte.
	prefix = codec.AppendUvarint(prefix[:len(prefix)-1], uint64(len(land.Fragment.Data)))
	return prefix, appendRequestFields(prefix[len(prefix):], land)
}
