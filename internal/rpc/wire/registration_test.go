package wire

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

func TestRegistrationsSurviveTheirEncoding(t *testing.T) {
	registrant, instant := protocol.ServerBoot{Node: 300, Boot: 1 << 60}, protocol.Instant{Boot: 9, Uptime: time.Hour}
	registrations := []protocol.Registration{{ServerBoot: registrant, ProbedAt: time.Minute}, {ServerBoot: protocol.ServerBoot{Node: 2, Boot: 3}}}

	request := protocol.Request{Kind: protocol.RequestRead, Key: "key", Registrant: registrant, Deadline: instant}
	var decodedRequest protocol.Request
	require.NoError(t, DecodeRequest(AppendRequest(nil, &request), &decodedRequest))
	require.Equal(t, request, decodedRequest)

	var reply protocol.Reply
	require.NoError(t, DecodeReply(AppendReply(nil, &protocol.Reply{Registrations: registrations}), &reply))
	require.Equal(t, registrations, reply.Registrations)

	assignment := protocol.Assignment{Epoch: 1, Nodes: [protocol.SlotCount]protocol.NodeID{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14}}
	scan := &protocol.ScanRequest{Assignment: assignment, Registrant: registrant, ProbedAt: instant}
	decodedScan, err := DecodeScanRequest(AppendScanRequest(nil, scan))
	require.NoError(t, err)
	require.Equal(t, scan, decodedScan)

	scanReply, err := DecodeScanReply(AppendScanReply(nil, &protocol.ScanReply{Assignment: assignment, Registrations: registrations}))
	require.NoError(t, err)
	require.Equal(t, registrations, scanReply.Registrations)
}
