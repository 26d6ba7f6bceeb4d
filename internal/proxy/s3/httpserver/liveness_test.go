package httpserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// unacknowledgedTransport counts written bytes as unacknowledged.
type unacknowledgedTransport struct {
	pipeTransport
	byteCount int
}

func (u *unacknowledgedTransport) WritePair(first, second []byte, _ time.Duration) (int, error) {
	u.byteCount += len(first) + len(second)
	return len(first) + len(second), nil
}

func (u *unacknowledgedTransport) CountUnacknowledged() (int, error) { return u.byteCount, nil }

// A kernel acknowledges every second segment at once, and a single one after 40 ms.
func TestProbeAfterAnInterimResponseNeedsNoDelayedAcknowledgement(t *testing.T) {
	transport := new(unacknowledgedTransport)
	w := &worker{connection: &connection{server: new(Server)}, isHTTP11: true}
	w.socket.transport = transport
	e, startTime := &Exchange{worker: w}, new(time.Duration)
	require.True(t, e.SendInterim())
	require.False(t, e.WasConnectedWithin(startTime))
	e.PollProbe()
	require.Equal(t, len(interimResponse)+probeSegmentCount, transport.byteCount)

	transport.byteCount = probeSegmentCount
	e.PollProbe()
	require.False(t, e.WasConnectedWithin(startTime), "the acknowledged bytes precede the probe")

	transport.byteCount--
	e.PollProbe()
	require.True(t, e.WasConnectedWithin(startTime))
}

// A pipelined request may have been sent by a client that has left before the previous response.
func TestUnacknowledgedResponseIsNoProof(t *testing.T) {
	transport := &unacknowledgedTransport{byteCount: 100}
	w := &worker{connection: &connection{previousResponse: sentResponse{getUptime(), 100}}}
	w.socket.transport = transport
	e := &Exchange{worker: w}
	_, hasProof := e.GetProofAge()
	require.False(t, hasProof)

	transport.byteCount--
	_, hasProof = e.GetProofAge()
	require.True(t, hasProof)
}
