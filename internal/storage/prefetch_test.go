package storage_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine"
)

func TestPrefetchOfALongBatchDoesNotAllocate(t *testing.T) {
	f := newFixture(t)
	payloads := slices.Repeat([][]byte{f.encodeRequest(newRead(protocol.Fetch{}))}, 2*engine.MaxPrefetchCount)
	require.Zero(t, testing.AllocsPerRun(1000, func() { f.Prefetch(payloads) }))
}
