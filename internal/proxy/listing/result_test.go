package listing

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/rpc/wire"
)

func TestRepliesOfAllRoundsAreBoundedInBytes(t *testing.T) {
	const entryCount, headersLength = 250, 8000
	payload := wire.AppendListReplyHeader(nil, &protocol.ListReply{}, entryCount)
	for index := range entryCount {
		payload = wire.AppendListEntry(payload, &protocol.ListEntry{Key: fmt.Sprintf("%04d", index), IsLive: true, Headers: strings.Repeat("h", headersLength)})
	}
	l, heldBytes := &Lister{spareBytes: spareReplyBytes}, 0
	var rounds []*round
	for range maxRunningListings {
		r := &round{lister: l, partitions: make([]protocol.PartitionID, 1), holdings: map[protocol.NodeID][]protocol.PartitionEpoch{1: {{}}}, results: make(chan *result, 1)}
		for range protocol.SlotCount {
			r.Receive(1, payload, nil)
			outcome := <-r.results
			heldBytes += len(outcome.payload)
			reply := r.decodeReply(outcome)
			require.NotEmpty(t, reply.Entries)
			require.Equal(t, len(reply.Entries) == entryCount, reply.End.Includes(fmt.Sprintf("%04d", len(reply.Entries))), "a reply must not cover a dropped entry")
		}
		rounds = append(rounds, r)
	}
	require.Less(t, heldBytes, spareReplyBytes+maxRunningListings*(roundReplyBytes+2*protocol.SlotCount*headersLength))
	for _, r := range rounds {
		r.releaseResults()
		r.Receive(1, payload, nil)
	}
	require.Equal(t, spareReplyBytes, l.spareBytes)
}
