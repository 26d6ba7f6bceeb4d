// Package testparallel sets how many parallel tests of a package run at once.
package testparallel

import (
	"flag"
	"runtime"
	"strconv"

	"ecstore/internal/base/invariants"
)

// minWaitingTestCount tests that mostly wait for timeouts use about two processors.
const minWaitingTestCount = 4

// SetLimit sets the default of -parallel. Call it from TestMain, before the flags are parsed.
func SetLimit(testCount int) {
	_ = flag.Set("test.parallel", strconv.Itoa(testCount)) // It accepts any integer.
}

// RaiseLimit lets tests that mostly wait for timeouts outnumber the processors of a small machine.
// It has no effect with the race detector or the invariants, where the processors are the bottleneck.
func RaiseLimit() {
	if !invariants.Enabled {
		SetLimit(max(runtime.GOMAXPROCS(0), minWaitingTestCount))
	}
}
