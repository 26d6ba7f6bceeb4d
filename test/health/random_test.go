package health

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/control/health"
	"ecstore/internal/protocol"
	"ecstore/internal/tools/inspect"
)

var (
	firstSeed  = flag.Uint64("health.seed", 1, "seed of the first cluster of TestAnswersHoldUnderRandomFaults")
	seedCount  = flag.Uint64("health.seeds", 1, "number of clusters")
	roundCount = flag.Int("health.rounds", 2, "rounds of faults and recovery in each cluster")
)

// serverFault begins a fault of one server, and returns the function that ends it.
type serverFault struct {
	name  string
	begin func(h *harness, name string) (end func())
}

func injectFault(settings fault.Settings) func(*harness, string) func() {
	return func(h *harness, name string) func() {
		h.SetFaults(settings, name)
		return func() { h.SetFaults(fault.Settings{}, name) }
	}
}

var serverFaults = []serverFault{
	{"failing fsync", injectFault(fault.Settings{SyncError: true})},
	{"full disk", injectFault(fault.Settings{DiskFull: true})},
	{"vanished directory", func(h *harness, name string) func() {
		require.NoError(h.t, os.Rename(h.GetProcess(name).DataDirectory, filepath.Join(h.t.TempDir(), name)))
		return func() {
			_ = h.GetProcess(name).SignalGroup(syscall.SIGKILL) // The process may have exited.
			h.wipeServers(name)
		}
	}},
	{"wiped disk", func(h *harness, name string) func() {
		h.wipeServers(name)
		return func() {}
	}},
	{"crash", func(h *harness, name string) func() {
		h.Kill(name)
		return func() { h.Restart(name) }
	}},
	{"cut off from the proxy", injectFault(fault.Settings{BlockInbound: []string{"proxy-0"}})},
}

// faultRun is one cluster of TestAnswersHoldUnderRandomFaults.
type faultRun struct {
	*harness
	random *rand.Rand
	// unaffected holds the servers without a fault in this round.
	unaffected []string
	counts     map[string]int
	// healthyMapVersion is that of the latest status that was ok.
	healthyMapVersion uint64
}

// TestAnswersHoldUnderRandomFaults checks each "ok" against the servers' records, and stops what
// ok-to-stop approves. It also requires that health returns to "ok" once the faults have ended.
func TestAnswersHoldUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			nodeCount := 14 + 2*int(seed%2)
			r := &faultRun{harness: startHarness(t, nodeCount), random: rand.New(rand.NewPCG(seed, 0)), counts: map[string]int{}}
			for range *roundCount {
				r.runRound(formatNames(0, nodeCount))
			}
			r.unaffected = formatNames(0, nodeCount)
			// A server that its timeout has replaced can get its slots back after the health is ok, and then catches up.
			for attempt := 0; !r.tryStop(protocol.MaxUnavailableSlots); attempt++ {
				require.NotEqual(t, r.healthyMapVersion, r.getStatus().MapVersion, "a healthy cluster refused a stop")
				require.Less(t, attempt, protocol.MaxUnavailableSlots, "the map keeps changing")
				r.waitUntil("health ok", r.checkStatus)
			}
			require.Positive(t, r.counts["not ok"])
			t.Log("totals:", r.counts)
		})
	}
}

func (r *faultRun) runRound(names []string) {
	r.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	// Slow repair keeps voters without fragments, and a short timeout replaces servers during the checks.
	r.RunCommand("repair", "throttle", []string{"1KiB", "off"}[r.random.IntN(2)])
	r.RunCommand("node", "dead-timeout", []string{"0", "0", "3s"}[r.random.IntN(3)])
	faultCount := 1 + r.random.IntN(protocol.MaxUnavailableSlots)
	r.unaffected = names[faultCount:]
	var endings []func()
	for _, name := range names[:faultCount] {
		drawn := serverFaults[r.random.IntN(len(serverFaults))]
		r.t.Log(name, drawn.name)
		r.counts[drawn.name]++
		endings = append(endings, drawn.begin(r.harness, name))
		r.checkStatus()
	}
	// These objects lack fragments. They get no whole copy, which would serve them after a wrongly approved stop.
	usualRepeatCount := r.repeatCount
	r.repeatCount = protocol.MaxCopySize / 16
	for range 2 * r.random.IntN(4) {
		require.NoError(r.t, r.putObject(fmt.Sprint(r.random.IntN(objectCount))))
	}
	r.repeatCount = usualRepeatCount
	r.checkAnswers(1)
	for _, end := range endings {
		end()
	}
	r.checkAnswers(r.random.IntN(10))
	r.RunCommand("repair", "throttle", "off")
	r.waitUntil("health ok", r.checkStatus)
}

// checkAnswers asks count times, a second apart, or until a stop is approved.
func (r *faultRun) checkAnswers(count int) {
	// The draws of later rounds must not depend on the timing.
	stopCount := 1 + r.random.IntN(protocol.MaxUnavailableSlots)
	for range count {
		r.checkStatus()
		if r.tryStop(stopCount) {
			return
		}
		time.Sleep(time.Second)
	}
}

func (r *faultRun) checkStatus() (isOK bool) {
	status := r.getStatus()
	if status.Health != health.StateOK {
		r.counts["not ok"]++
		return false
	}
	for key := range r.bodies {
		var report inspect.Report
		require.NoError(r.t, json.Unmarshal([]byte(r.RunCommand("object", "inspect", bucket, key, "--json")), &report))
		if !report.IsComplete() && r.getStatus().MapVersion != status.MapVersion {
			r.counts["ok before a map change"]++
			return false // A holder may have changed since the answer.
		}
		require.True(r.t, report.IsComplete(), "health is ok, and an object lacks a fragment: %+v", report)
		for _, slot := range report.Slots {
			require.DirExists(r.t, filepath.Join(r.GetProcess(slot.Node).DataDirectory, "store"), "health is ok")
		}
	}
	require.NoError(r.t, r.putObject("probe"), "health is ok")
	r.counts["ok"]++
	r.healthyMapVersion = status.MapVersion
	return true
}

// tryStop stops and restarts count servers if that is approved.
func (r *faultRun) tryStop(count int) (isApproved bool) {
	names := r.unaffected[:count]
	if err := r.tryCommand(append([]string{"node", "ok-to-stop", "--max-unavailable", "4"}, names...)...); err != nil {
		require.ErrorContains(r.t, err, "Not safe to stop")
		r.t.Log("refused to stop", names, err)
		r.counts["refused stop"]++
		return false
	}
	r.t.Log("stopping", names)
	r.counts["approved stop"]++
	r.Kill(names...)
	require.Empty(r.t, r.listRefusedKeys())
	r.putAllObjects()
	r.Restart(names...)
	r.unaffected = slices.Concat(r.unaffected[count:], names)
	return true
}
