package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

func FuzzSpanRequest(f *testing.F) {
	messageCodec[[]Span]{AppendSpanRequest, DecodeSpanRequest}.fuzz(f, []Span{
		{Key: "地図", Version: protocol.VersionID{4}, Marker: sampleState.Marker, Index: 13, Offset: 1 << 40, Length: 65540},
		{Marker: &protocol.Marker{}, Sources: []quorum.FragmentSource{{Node: 300, Indexes: 5}, {Node: 1, Indexes: 2}}},
	})
}

func FuzzSpanReply(f *testing.F) {
	messageCodec[[][]byte]{AppendSpanReply, DecodeSpanReply}.fuzz(f, [][]byte{[]byte("chunk"), {}, {0}})
}

func TestInvalidSpansAreRejected(t *testing.T) {
	for expected, spans := range map[string][]Span{
		"no live marker": {{}},
		"span_count":     make([]Span, MaxSpanCount+1),
		"span_length":    {{Marker: &protocol.Marker{}, Length: MaxSpanBytes}, {Marker: &protocol.Marker{}, Length: 1}},
	} {
		_, err := DecodeSpanRequest(AppendSpanRequest(nil, spans))
		require.ErrorIs(t, err, ErrMalformed)
		require.ErrorContains(t, err, expected)
	}
}
