package sim

import (
	"bytes"
	"flag"
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// coverageSeedCount seeds reach every fault and every rare branch.
const coverageSeedCount = 4500

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestSeedsPass")
	seedCount = flag.Uint64("seeds", coverageSeedCount, "number of seeds of TestSeedsPass; with fewer than the default, it does not check their coverage")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(GCPercent)
	m.Run()
}

func TestSeedsPass(t *testing.T) {
	summary := Batch{FirstSeed: *firstSeed, SeedCount: *seedCount, WorkerCount: runtime.GOMAXPROCS(0), MaxFailures: 1}.Run(t.Context())
	for _, failure := range summary.Failures {
		t.Errorf("seed %d: %v\nreplay: %s", failure.Seed, failure.Violation, failure.FormatReplayCommand())
	}
	require.Equal(t, *seedCount, summary.SeedCount)
	if *seedCount < coverageSeedCount {
		return
	}

	// A simulation that no longer reaches the rare branches would pass for the wrong reason.
	expected := []string{
		"catch-up: abstained from a key", "catch-up: dropped a marker whose tombstone is gone", "catch-up: resolved a key by a read",
		"collection: dropped abandoned fragments", "collection: dropped abandoned markers",
		"collection: reclaimed tombstones", "fault: confirm lost in a crash",
		"membership: former holder dropped a key", "membership: move completed", "membership: server joined",
		"membership: holder replaced after the dead timeout", "membership: returning server got a slot",
		"membership: former holders left the map", "membership: a probe suspended replacements", "server: marked a fragment as damaged",
		"read: received fragments of several versions", "read: rejected a corrupt fragment", "read: returned cached bytes",
		"read: used all 28 requests", "read: wrote a state back", "repair: rebuilt a fragment", "repair: rebuilt a handoff fragment",
		"server: refused a stale epoch", "server: refused an expired change", "server: sent a retired fragment",
		"server: withdrew a corrupt fragment from a report", "repair: could not verify an unfinished version",
		"write-back: spread a verified unfinished version", "read: succeeded with a third request to a slot",
		"membership: operation followed a new epoch", "write: committed a multipart part",
		"read: received a digest", "read: received a whole copy", "read: restored a whole copy",
		"feed: logged a deletion", "feed: logged a gap", "feed: followed a new epoch", "feed: failed to read an undecided key",
		"self-copy: succeeded", "client: disconnected before the commit",
		"upload: aborted", "upload: completed conditionally", "upload: copied the part", "upload: repeated completion met a later change",
		"conditional: created a key", "conditional: replaced a version", "conditional: lost after its accept", "conditional: withdrew its proposal",
		"conditional: proposed another's change", "conditional: an update resolved a guard", "repair: resolved an open ballot",
		"conditional: passed a settled version", reasonReservationRunning, reasonSettlementVoters,
		"write: handed off a fragment", reasonFewServers, reasonNoQuorum, reasonUnrebuildable,
	}
	for _, f := range faults {
		expected = append(expected, f.name)
	}
	for _, name := range expected {
		require.Positive(t, summary.Counters[name], name)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(8) {
		var first, second bytes.Buffer
		traced, _ := RunSeed(seed, &first)
		RunSeed(seed, &second)
		untraced, _ := RunSeed(seed, nil)
		require.Greater(t, strings.Count(first.String(), "\n"), 100)
		require.True(t, bytes.Equal(first.Bytes(), second.Bytes()), fmt.Sprint("two traces differ for seed ", seed))
		require.Equal(t, traced, untraced)
	}
}

func BenchmarkRunSeed(b *testing.B) {
	for seed := uint64(0); b.Loop(); seed++ {
		RunSeed(seed, nil)
	}
}

func TestFinalReadsWaitForPausedServers(t *testing.T) {
	runScript(t, func(s *script) {
		s.requireConvergence()
		s.forEachHolder(span(0, 4), func(holder *server) { holder.pause(time.Minute) })
		s.checkFinalState()
	})
}
