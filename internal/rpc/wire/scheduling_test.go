package wire

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admission"
	"ecstore/internal/protocol"
)

func TestSchedulingHeaderIsTransparentToDecoders(t *testing.T) {
	request := protocol.Request{Kind: protocol.RequestRead, Key: "key"}
	for timeout, expected := range map[time.Duration]time.Duration{-time.Second: 0, 1: time.Millisecond, time.Second: time.Second, time.Hour: 65535 * time.Millisecond} {
		payload := AppendRequest(AppendScheduling(nil, Scheduling{admission.PriorityListing, timeout}), &request)
		scheduling, _ := GetScheduling(payload)
		require.Equal(t, Scheduling{admission.PriorityListing, expected}, scheduling)
		require.Equal(t, MessageRequest, GetMessageType(payload))
		summary, _ := PeekRequest(payload)
		require.Equal(t, "key", string(summary.Key))
		var decoded protocol.Request
		require.NoError(t, DecodeRequest(payload, &decoded))
		require.Equal(t, request, decoded)

		for length := range payload {
			require.ErrorIs(t, DecodeRequest(payload[:length], &decoded), ErrMalformed)
		}
		payload[1] = admission.PriorityCount
		require.ErrorIs(t, DecodeRequest(payload, &decoded), ErrMalformed)
	}
}
