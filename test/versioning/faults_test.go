package versioning

import (
	"context"
	"flag"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	faultRoundCount = flag.Int("fault-rounds", 1, "how often TestHistoryUnderFaults injects all its faults")
	clientCount     = flag.Int("clients", 8, "number of clients of TestHistoryUnderFaults")
)

// stepVersionCount versions are acknowledged during each fault, and after it.
const stepVersionCount = 30

func (h *history) waitForVersions() {
	h.t.Helper()
	expected := h.acknowledgedCount.Load() + stepVersionCount
	h.WaitUntil("further versions are acknowledged", func() bool { return h.acknowledgedCount.Load() >= expected })
}

// finishFault lets the clients run beside the start of the repair, and then pauses them, because their keys would never all be settled at once.
func (h *history) finishFault() {
	h.t.Helper()
	h.waitForVersions()
	h.pause.Lock()
	defer h.pause.Unlock()
	h.waitForRepair()
	h.t.Log(time.Now().Format(time.TimeOnly), "repaired")
}

// injectFaults selects other servers in each round.
func (h *history) injectFaults(round int) {
	servers := slices.Concat(h.servers[round%len(h.servers):], h.servers)
	for _, name := range []string{"proxy-1", "proxy-0"} {
		h.waitForVersions()
		h.Kill(name)
		h.waitForVersions()
		h.Restart(name)
	}
	h.Kill(servers[:4]...)
	h.waitForVersions()
	h.Restart(servers[:4]...)
	h.finishFault()

	h.SendSignal(syscall.SIGSTOP, servers[4:7]...)
	h.waitForVersions()
	h.SendSignal(syscall.SIGCONT, servers[4:7]...)
	h.finishFault()

	h.wipeDisks(servers[7:11]...)
	h.finishFault()

	everything := append([]string{"proxy-0", "proxy-1"}, h.servers...)
	h.Kill(everything...)
	h.Restart(everything...)
	h.finishFault()
}

func TestHistoryUnderFaults(t *testing.T) {
	h := &history{harness: startHarness(t), tagUpdates: map[int64]*span{0: {}}, lastTagStarts: map[string]int64{}}
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	stopClients := func() {
		cancel()
		clients.Wait()
	}
	defer stopClients()
	for seed := range uint64(*clientCount) {
		clients.Go(func() { h.runClient(ctx, seed) })
	}
	for round := range *faultRoundCount {
		h.injectFaults(round)
	}
	stopClients()
	h.waitForRepair()

	// The last reads need the fragments that were rebuilt on the wiped disks.
	h.Kill(h.servers[:4]...)
	listed := h.listVersionIDs()
	require.Len(t, slices.Compact(slices.Clone(listed)), len(listed))
	for _, v := range h.versions {
		h.WaitUntil("a read has an answer", func() bool { return h.checkVersion(t.Context(), h.s3, v) == nil })
		if _, isListed := slices.BinarySearch(listed, v.id); isListed {
			require.Equal(t, int64(never), v.deletion.end, "version %+v is listed after its deletion", *v)
		} else {
			require.NotEqual(t, int64(never), v.deletion.start, "version %+v is not listed", *v)
		}
	}
	require.Greater(t, len(listed), stepVersionCount)
	require.NotEmpty(t, h.lastTagStarts)
	t.Logf("version_count=%d listed_count=%d tagged_count=%d checked_read_count=%d", len(h.versions), len(listed), len(h.lastTagStarts), h.checkedCount.Load())
}
