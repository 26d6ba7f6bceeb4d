package cpuload

import (
	"runtime"
	"sync"
)

var (
	// processorMutex orders the changes of GOMAXPROCS with those of dedicatedProcessorCount.
	processorMutex          sync.Mutex
	dedicatedProcessorCount int
)

// AddDedicatedProcessor raises GOMAXPROCS for a goroutine that keeps its processor while it sleeps.
func AddDedicatedProcessor() {
	processorMutex.Lock()
	defer processorMutex.Unlock()
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + 1)
	dedicatedProcessorCount++
}

// GetProcessorCount returns the number of processors that the process was given, which is GOMAXPROCS without the dedicated ones.
func GetProcessorCount() int {
	processorMutex.Lock()
	defer processorMutex.Unlock()
	return runtime.GOMAXPROCS(0) - dedicatedProcessorCount
}
