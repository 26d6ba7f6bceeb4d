package bench

import (
	"runtime"
	"testing"
)

// minProcessorCount exceeds the thread count of every load in these tests. A generator thread keeps its
// runtime processor during eventloop.SleepThread, so the mock store in this process needs others.
const minProcessorCount = 16

func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), minProcessorCount))
	m.Run()
}
