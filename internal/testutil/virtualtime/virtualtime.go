// Package virtualtime runs the tests of in-process clusters in a bubble of testing/synctest. Time advances there only
// while every goroutine waits, so a slow or busy machine cannot make an operation miss its deadline.
package virtualtime

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ecstore/internal/testutil/testnet"
)

// drainDuration follows the cleanups of a test, so that the goroutines that only wait for a timeout can end.
// A goroutine that is still blocked afterwards has leaked, and fails the test.
const drainDuration = 10 * time.Minute

// networks maps the testing.TB of each running bubble to its *testnet.Network.
var networks sync.Map

// Test runs body in virtual time, with a network in memory that GetNetwork returns.
//
// Neither t nor one of its parents may be parallel. The program pools objects that contain channels and timers, and
// the runtime forbids sharing those between a bubble and any goroutine outside it.
func Test(t *testing.T, body func(t *testing.T)) {
	t.Helper()
	// Setenv panics in a parallel test.
	t.Setenv("ECSTORE_TEST_VIRTUAL_TIME", "1")
	clearPools()
	defer clearPools()
	realTime := time.Now()
	synctest.Test(t, func(t *testing.T) {
		// A bubble starts in the year 2000, but several packages measure time from the start of the process.
		time.Sleep(time.Until(realTime))
		networks.Store(t, testnet.NewNetwork())
		t.Cleanup(func() {
			networks.Delete(t)
			time.Sleep(drainDuration)
		})
		body(t)
	})
}

// Run is Test for a subtest.
func Run(t *testing.T, name string, body func(t *testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { Test(t, body) })
}

// GetNetwork returns the network in memory of a body of Test. For any other t it returns nil, which stands for TCP.
func GetNetwork(t testing.TB) *testnet.Network {
	value, _ := networks.Load(t)
	network, _ := value.(*testnet.Network)
	return network
}

// clearPools empties every sync.Pool, which keeps an unused object for two collections.
func clearPools() {
	runtime.GC()
	runtime.GC()
}
