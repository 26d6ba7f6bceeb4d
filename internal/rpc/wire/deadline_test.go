package wire

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

func TestReplacingTheLocatedDeadlineEqualsEncodingAnother(t *testing.T) {
	proposal := revalidation
	proposal.NeedsWallClock, proposal.ProposedNanos, proposal.ProposedWriter = true, 5, 6
	registration := revalidation
	registration.Registrant.Node = 3
	locatedKinds := map[protocol.RequestKind]bool{}
	for _, request := range slices.Concat(sampleRequests, optionalFieldRequests, []protocol.Request{proposal, registration}) {
		for _, size := range []int{0, 127, 128, MaxKeyLength} {
			request.Key, request.Partition, request.Epoch = strings.Repeat("k", size), protocol.PartitionID(size), protocol.Epoch(size*size)
			request.Deadline = protocol.Instant{Boot: 1, Uptime: 2}
			encoding := AppendRequest(nil, &request)
			offset, isKnown := LocateDeadline(&request, len(encoding))
			if !isKnown {
				continue
			}
			request.Deadline = protocol.Instant{Boot: 1 << 62, Uptime: 1 << 61}
			if offset != 0 {
				AppendInstant(encoding[:offset], request.Deadline)
				locatedKinds[request.Kind] = true
			}
			require.Equal(t, AppendRequest(nil, &request), encoding, "request=%+v", request)
		}
	}
	require.Len(t, locatedKinds, 3)
}
