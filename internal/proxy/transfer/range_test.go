package transfer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/erasure"
	"ecstore/internal/fetch"
	"ecstore/internal/protocol"
)

func TestRangeThatStallsBeforeItsFirstByteReleasesItsMemory(t *testing.T) {
	const size = 3 * erasure.MaxStripeLength
	budget, marker := NewBudget(64<<20, ""), &protocol.Marker{Size: size}
	download := &Download{
		account: Account{budget: budget}, marker: marker, layout: erasure.NewLayout(marker), Fetcher: fetch.NewFetcher(&fetch.Config{}),
	}
	// writeFetch leaves this state if its goroutine is not scheduled for minStallDuration before copyToRelay.
	w := &rangeWriter{download: download, end: size, readAhead: erasure.MaxChunkLength}
	require.NoError(t, w.fillQueue())
	w.dropFetches(0)
	require.Zero(t, budget.memory.GetUsed())
}
