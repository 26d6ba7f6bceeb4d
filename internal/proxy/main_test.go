package proxy

import (
	"runtime"
	"testing"

	"ecstore/internal/base/invariants"
	"ecstore/internal/testutil/testparallel"
)

func TestMain(m *testing.M) {
	// The race detector does not scale with the processors, so more clusters would miss the deadline of protocol.DefaultTiming.
	if invariants.Enabled {
		testparallel.SetLimit(min(runtime.GOMAXPROCS(0), 3))
	}
	m.Run()
}
