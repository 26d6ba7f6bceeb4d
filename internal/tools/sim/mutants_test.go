package sim

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var mutantSeedCount = flag.Uint64("mutant-seeds", 0, "if positive, look for every mutant in this many seeds instead of by its script")

// mutant is a deliberately broken rule.
type mutant struct {
	name  string
	edits []edit
	// script is the test that must fail. Without one, the seeds of TestSeedsPass must.
	script string
}

// edit replaces the only occurrence of old in a file of package protocol. In replacement, OLD
// stands for old, and BROKEN is true in the process that runs this mutant.
type edit struct{ file, old, replacement string }

var mutants = []mutant{
	{name: "4 votes", edits: []edit{
		{"votes.go", "voters.Count() >= VoteQuorum", "OLD || BROKEN && voters.Count() >= 4"},
		{"votes.go", "floor := v.selectOldest(v.voters, VoteQuorum, register)", "OLD; if BROKEN { floor = v.selectOldest(v.voters, 4, register) }"}}},
	{name: "uncommitted state returned without a write-back", edits: []edit{
		{"readplan.go", "a.needsBytes = r.lacksBytes(", "a.committed = a.committed || BROKEN; OLD"}}},
	{name: "write-back never sent", edits: []edit{
		{"followup.go", "if f.writeBack.Contains(slot)", "OLD && !BROKEN"}}},
	{name: "metadata timestamp used as data timestamp", edits: []edit{
		{"state.go", "return order > 0", `if BROKEN { return max(id.Version.Timestamp.dataNanos, id.Metadata[RegisterTags].metadataNanos) >
			max(other.Version.Timestamp.dataNanos, other.Metadata[RegisterTags].metadataNanos) }; OLD`}}},
	{name: "no retention", edits: []edit{
		{"clock.go", "GetGracePeriod() time.Duration {", "OLD if BROKEN { return -1 };"}}},
	{name: "commit quorum of 9", edits: []edit{
		{"commit.go", "c.holders.Count() >= CommitQuorum", "OLD || BROKEN && c.holders.Count() >= 9"}}},
	{name: "10 landed fragments suffice", edits: []edit{
		{"placements.go", "homes.Count() >= DataFragmentCount+ToleratedLossCount", "OLD || BROKEN && homes.Count() >= 10"}}},
	{name: "timestamp from the wall clock alone", edits: []edit{
		{"timestamp.go", "advance(wallNanos uint64) DataTimestamp {", "OLD if BROKEN { return DataTimestamp{wallNanos} };"}}},
	{name: "fragment fetched twice", edits: []edit{
		{"followup.go", "f.fetch = ^target.delivered", "OLD; if BROKEN { f.fetch = AllSlots }"}}},
	{name: "third request not charged to a spare slot", edits: []edit{
		{"read.go", "excessCount += int(count) - MaxRequestsPerSlot", "if !BROKEN { OLD }"}}},
	{name: "old fragments count without verification", script: "TestReadDoesNotCommitCorruptVersion", edits: []edit{
		{"readplan.go", "if a.isRecent", "OLD || BROKEN"}}},
	{name: "opened stream counts as verified", script: "TestReadDoesNotCommitCorruptVersion", edits: []edit{
		{"read.go", "if len(fragment.Data) > 0", "OLD || BROKEN"}}},
	{name: "retired copy counts as verified", script: "TestRetiredCopyDoesNotCountForWriteBack", edits: []edit{
		{"read.go", "c.checksummed |= r.findListed(slot, c.version.ID) & (1 << fragment.Index)", "OLD; if BROKEN { c.checksummed.Add(fragment.Index) }"}}},
	{name: "probes use the budget of the write-back", script: "TestProbesLeaveBudgetForWriteBack", edits: []edit{
		{"followup.go", "slots SlotSet) (chosen SlotSet) {", "OLD if BROKEN { return slots };"}}},
	{name: "probes leave the budget of one write-back", script: "TestProbesLeaveBudgetForEveryWriteBack", edits: []edit{
		{"followup.go", "return r.getBudget() - writeBackCount", "if BROKEN { writeBackCount = CommitQuorum - r.findHolders(&target.state.ID).Count() }; OLD"}}},
	{name: "no write-back reserved for a slot that has yet to reply", script: "TestProbesLeaveBudgetForSlotThatHasYetToReply", edits: []edit{
		{"followup.go", "CommitQuorum-holders.Count())", "OLD; if BROKEN { writeBackCount = (r.getUsable() &^ holders).Count() }"}}},
	{name: "fallback from a plan without probes", script: "TestProbesLeaveBudgetForSlotThatHasYetToReply", edits: []edit{
		{"readplan.go", "&& plan.wasExhausted", "&& (plan.wasExhausted || BROKEN && r.isExhausted())"}}},
	{name: "repair counts a retired copy", script: "TestRepairDoesNotCountRetiredCopy", edits: []edit{
		{"repair.go", "if !inventories[i].listsAll(intact[i], &sources[i])", "OLD && !BROKEN"}}},
	{name: "no spare probes", script: "TestSpareProbeReplacesLostOne", edits: []edit{
		{"followup.go", "necessary := r.chooseFewestProbes(target, slots)", "OLD; if BROKEN { return necessary }"}}},
	{name: "probes before a joining slot that the quorum needs", script: "TestReadAsksJoiningSlotThatQuorumNeedsBeforeProbes", edits: []edit{
		{"readplan.go", "r.canReachQuorum(&plan.target)", "(OLD || BROKEN)"}}},
	{name: "source chosen for a duplicate index", script: "TestShortBudgetSkipsSourceOfDuplicateIndex", edits: []edit{
		{"followup.go", "&^ expected; gain != 0 {", "&^ expected; gain != 0 || BROKEN { if gain == 0 { gain = 1 << (AllSlots &^ expected).GetLowest() };"}}},
	{name: "fetches use the budget of a deferred write-back", script: "TestSpareFetchesLeaveBudgetForDeferredWriteBack", edits: []edit{
		{"followup.go", "& r.followUpPending).Count()", "OLD; if BROKEN { deferredCount = 0 }"}}},
	{name: "reply timeout ignores a pause", script: "TestPausedProxyWaitsForFirstReplies", edits: []edit{
		{"clock.go", "if now-due < t.Deadline/10", "OLD || BROKEN"}}},
	{name: "reply timeout postponed without limit", script: "TestPostponedReplyTimeoutLeavesTimeForCommit", edits: []edit{
		{"clock.go", "// What follows the timeout", "if BROKEN { return max(replyTimeout, now+(deadline-now)/4) } OLD"}}},
	{name: "slot list counts lost fragments", script: "TestSlotListOfOldUnconfirmedVersionDoesNotCount", edits: []edit{
		{"readplan.go", "if !c.isRecent", "OLD && !BROKEN"}}},
	{name: "joining slot not asked again", script: "TestReadAsksAgainWhenSlotHasJoined", edits: []edit{
		{"read.go", "if usable &&", "OLD !BROKEN &&"}}},
	{name: "joining slots use the budget of a write-back", script: "TestJoiningSlotsLeaveBudgetForStalledProbes", edits: []edit{
		{"readplan.go", "findPostponed() SlotSet {", "OLD if BROKEN { return 0 };"}}},
	{name: "unaffordable probes before a joining slot", script: "TestReadAsksJoiningSlotBeforeUnaffordableProbes", edits: []edit{
		{"readplan.go", "r.canAffordProbes(&plan.target)", "(OLD || BROKEN)"}}},
	{name: "repair writes back without verification", script: "TestRepairDoesNotCommitCorruptVersion", edits: []edit{
		{"inventory.go", "needsVerification() bool {", "OLD if BROKEN { return false };"}}},
	{name: "non-voters verify only when asked", script: "TestNonVotersVerifyWithoutProbe", edits: []edit{
		{"verify.go", "reply.ReplicaState == ReplicaVoter", "(OLD || BROKEN)"}}},
	{name: "recent write is verified", script: "TestReadThatOverlapsWriteSendsNoProbe", edits: []edit{
		{"verify.go", "hasRecentCommit(now Instant) bool {", "OLD if BROKEN { return false };"}}},
	{name: "no third request to a slot", script: "TestFragmentsLandAfterFirstRepliesWithoutCommit", edits: []edit{
		{"followup.go", "f.slots &= r.getUsable() &^ r.followUpPending", "OLD; if BROKEN { f.slots &= r.GetSpareSlots() }"}}},
	{name: "collection by age alone", edits: []edit{
		{"collect.go", "isAbandoned(version VersionID) bool {", "OLD if BROKEN { return true };"},
		{"collect.go", "timing Timing) bool {", "OLD if BROKEN { return true };"}}},
	{name: "restarted server votes at once", script: "TestOldDiskOutlivesTombstone", edits: []edit{
		{"membership.go", "restarted.ReplicaState = max(p.ReplicaState, ReplicaStale)", "if !BROKEN { OLD }"}}},
	{name: "write-back of any version", script: "TestReaderThatMissesSlotLeavesOldVersionReadable", edits: []edit{
		{"evidence.go", "intact SlotSet) bool {", "OLD if BROKEN { return true };"}}},
	{name: "slot list counted across boots", script: "TestRecentSlotListDoesNotCountWipedDisks", edits: []edit{
		{"evidence.go", "holder == (Holder{slot, report.boot})", "OLD || BROKEN && holder.Slot == slot && holder.Boot != 0"}}},
	{name: "no wait before catch-up", script: "TestAcknowledgementOfLostDiskDoesNotCount", edits: []edit{
		{"catchup.go", "wait > 0 {", "wait > 0 && !BROKEN {"}}},
	{name: "no deadline check", script: "TestTagUpdateArrivesAfterReclaim", edits: []edit{
		{"partition.go", "case request.NeedsDeadline() &&", "OLD !BROKEN &&"}}},
	{name: "reclaimed timestamp ignored by writes", script: "TestPutAfterReclaimOfTombstoneFromFuture", edits: []edit{
		{"votes.go", "v.highest = v.highest.Max(reply.State.ID.Version.Timestamp).Max(reply.Reclaimed)",
			"if BROKEN { v.highest = v.highest.Max(reply.State.ID.Version.Timestamp) } else { OLD }"}}},
	{name: "old disks outvote a reclaimed tombstone", script: "TestOldDisksOutliveTombstoneWhileNobodyVotes", edits: []edit{
		{"votes.go", "mayBeReclaimed(version Version) bool {", "OLD if BROKEN { return false };"}}},
	{name: "old tombstone written back", script: "TestOldTombstoneDoesNotResurrectNewerVersion", edits: []edit{
		{"readplan.go", "if r.mayBeReclaimed(c.version)", "OLD && (!BROKEN || r.first[c.reporter].IsLive())"}}},
	{name: "partly reclaimed tombstone never resolves", script: "TestEverybodyRestartsDuringReclaim", edits: []edit{
		{"readplan.go", "r.provesAbsence(c.version)", "OLD && !BROKEN"}}},
	{name: "fetch from slots without fragments", script: "TestNoFollowUpToSlotsWithoutFragments", edits: []edit{
		{"followup.go", "if !target.needsBytes", "OLD || BROKEN"}}},
	{name: "slot list counts dropped handoff fragments", script: "TestSlotListNamesDroppedHandoffFragment", edits: []edit{
		{"evidence.go", "report.confirmed == version", "OLD && !BROKEN"}}},
	{name: "fallback to the oldest version", script: "TestFallbackPrefersVersionWhoseFragmentsMayHaveLanded", edits: []edit{
		{"readplan.go", "&& r.mayHaveUnlisted(&a)", "OLD && !BROKEN"}}},
	{name: "replaced slot still counted", script: "TestFormerHolderCannotCompleteQuorum", edits: []edit{
		{"operation.go", "e.changed.Add(s)", "if !BROKEN { OLD }"}}},
	{name: "new holder not asked", script: "TestRequestsFollowEpochsThatProxyHasMissed", edits: []edit{
		{"operation.go", "e.replaced &^= e.Sender.Reroute(&e.Assignment, changed)", "OLD; if BROKEN { e.replaced |= changed }"}}},
	{name: "refused write-back not repeated", script: "TestWriteBackIsRepeatedInNewEpoch", edits: []edit{
		{"read.go", "!r.claimResend(slot, reply)", "OLD || BROKEN"}}},
	{name: "no resend after a lost connection", script: "TestRequestsOutliveConnectionsThatTimedOut", edits: []edit{
		{"operation.go", "return isFirst", "OLD && !BROKEN"}}},
	{name: "no resend of a fragment after a lost connection", script: "TestRequestsOutliveConnectionsThatTimedOut", edits: []edit{
		{"write.go", "w.resent[slot].Contains(index)", "OLD || BROKEN"}}},
	{name: "fragments forgotten with their reporter", script: "TestReadKeepsFragmentsWhenTheirOnlyReporterIsReplaced", edits: []edit{
		{"read.go", "c.delivered, c.probed = c.delivered&^slots, c.probed&^slots", "OLD; if BROKEN && r.findReporters(c.version) == 0 { c.delivered, c.received = 0, 0 }"}}},
	{name: "read relies on stalled slots", script: "TestReadChangesTargetWhenFollowUpsStall", edits: []edit{
		{"read.go", "r.timedOut, r.stalled = true, r.followUpPending", "OLD; if BROKEN { r.stalled = 0 }"}}},
	{name: "success counts fragments of replaced servers", script: "TestPutReplacesFragmentsOfServersReplacedDuringCommit", edits: []edit{
		{"write.go", "for slot := range changed.All() {", "OLD if BROKEN && w.committing { break };"}}},
	{name: "success counts fragments of wiped disks", script: "TestPutReplacesFragmentsOfDisksWipedDuringCommit", edits: []edit{
		{"write.go", "w.resendLostFragments(slot, reply)", "if !BROKEN { OLD }"}}},
	{name: "success does not wait for resent fragments", script: "TestPutIsRefusedIfLostFragmentCannotBeReplaced", edits: []edit{
		{"write.go", "w.lacksFragments = !isSafe", "OLD && !BROKEN"}}},
	{name: "part does not wait for all slots", edits: []edit{
		{"write.go", "isSafe && w.options.AwaitsAllSlots", "OLD && !BROKEN"}}},
	{name: "handoff dropped at any confirm", script: "TestHandoffFragmentsDroppedJustAfterDiskLosses", edits: []edit{
		{"keystate.go", "if !m.Complete || m.Confirmed", "if !m.Complete && !BROKEN || m.Confirmed"}}},
	{name: "inventory of 8 entries", script: "TestUnlistedFragmentBehindManyAbandonedOnes", edits: []edit{
		{"report.go", "len(reply.Inventory) < MaxInventory", "OLD && !(BROKEN && len(reply.Inventory) == 8)"}}},
	{name: "no follow-up without a write-back", script: "TestCommitCompletesAfterFirstReplies", edits: []edit{
		{"followup.go", "f.probe = ^target.probed", "OLD; if BROKEN { return f }"}}},
	{name: "copy retires fragments of an earlier assignment period", script: "TestCopyKeepsFragmentOfEarlierAssignmentPeriod", edits: []edit{
		{"move.go", "held&^(1<<slot) == 0", "(OLD || BROKEN)"}}},
	{name: "recovery changes records in a later epoch", script: "TestDropEndsWhenServerGetsSlotAgain", edits: []edit{
		{"partition.go", "if p.Assignment.Epoch != epoch", "OLD && !BROKEN"}}},
	{name: "confirm of a newer epoch completes", script: "TestConfirmOfNewerEpochKeepsHomeFragment", edits: []edit{
		{"keystate.go", "r.Epoch == p.Assignment.Epoch", "(OLD || BROKEN)"}}},
	{name: "abandoned marker kept", script: "TestMarkerOfCollectedWriteReturnsWithFormerHolder", edits: []edit{
		{"collect.go", "mayForget(slot Slot, state *State) bool {", "OLD if BROKEN { return false };"}}},
	{name: "abandoned markers dropped together", script: "TestMarkersOfUnrebuildableVersionAreCollectedInTurn", edits: []edit{
		{"collect.go", "other < slot", "OLD && !BROKEN"}}},
	{name: "marker of a committed version dropped", script: "TestMarkersOfUnrebuildableCommittedVersionStay", edits: []edit{
		{"collect.go", "if f.voters != AllSlots", "if BROKEN { return f.countFragments() < DataFragmentCount }; OLD"}}},
	{name: "version in a follow-up ignored", script: "TestReadTurnsToVersionThatOnlyFollowUpsReport", edits: []edit{
		{"followup.go", "probeNewerVersion() bool {", "OLD if BROKEN { return false };"}}},
	{name: "version in a probe ignored", script: "TestHeadTurnsToVersionThatOnlyProbesReport", edits: []edit{
		{"read.go", "isProbe = true", "OLD && !BROKEN"}}},
	{name: "slot list trusted like an inventory", script: "TestReadPrefersListedFragmentsToSlotList", edits: []edit{
		{"readplan.go", "a.isListed != older.isListed", "OLD && !BROKEN"}}},
	{name: "follow-ups use the budget of resends", script: "TestConnectionsFailOneByOneAfterReplyTimeout", edits: []edit{
		{"followup.go", "r.reconnected.Count() <= MaxUnavailableSlots", "OLD || BROKEN"}}},
	{name: "resends keep the budget of a sufficient write-back", script: "TestSufficientWriteBackUsesRequestsOfResends", edits: []edit{
		{"followup.go", "if target.isAttainable()", "OLD && !BROKEN"}}},
	{name: "sources chosen by an outdated slot list", script: "TestShortBudgetDoesNotRelyOnLostFragment", edits: []edit{
		{"followup.go", "for sources &^= chosen;", "for slot := range f.writeBack.All() { if BROKEN && r.replied.Contains(slot) { expected |= r.findIndexes(slot, &target.state) } }; OLD"}}},
	{name: "no second reply timeout", script: "TestProbesThatStallAfterReplyTimeoutAreReplaced", edits: []edit{
		{"clock.go", "now+t.Deadline/10 <= second", "OLD && !BROKEN"}}},
	{name: "fallback uses the budget of stalled probes", script: "TestStalledProbesKeepBudgetOfTheirWriteBack", edits: []edit{
		{"followup.go", "target.probed&r.stalled&^r.overdue != 0", "OLD && !BROKEN"}}},
	{name: "fragments in a follow-up's report ignored", script: "TestShortBudgetUsesHandoffFragmentsThatFollowUpsReport", edits: []edit{
		{"readplan.go", "if r.latest[slot].Version == c.version", "OLD && !BROKEN"}}},
	{name: "sources of two fragments not preferred", script: "TestShortBudgetUsesHandoffFragmentsThatFollowUpsReport", edits: []edit{
		{"followup.go", "< DataFragmentCount-expected.Count()", "OLD && !BROKEN"}}},
	{name: "lost probe keeps the budget", script: "TestLostProbeLeavesPartOfWriteBackForRetry", edits: []edit{
		{"read.go", "r.overdue = r.stalled", "if !BROKEN { OLD }"}}},
	{name: "fetches use the budget of a deferred fetch", script: "TestSpareFetchesLeaveBudgetForDeferredFetch", edits: []edit{
		{"followup.go", "sources := f.slots & f.fetch &^ f.probe", "OLD; if BROKEN { sources = 0 }"}}},
}

const mutantVariable = "ECSTORE_SIM_MUTANT"

// buildMutants compiles this package's tests once, against patched copies of package protocol in
// which an environment variable selects the mutant.
func buildMutants(t *testing.T) (binary string) {
	sourceDirectory, err := filepath.Abs("../../protocol")
	require.NoError(t, err)
	sources := map[string]string{
		"mutant.go": fmt.Sprintf("package protocol\nimport \"os\"\nvar activeMutant = os.Getenv(%q)\n", mutantVariable),
	}
	for _, m := range mutants {
		for _, e := range m.edits {
			if sources[e.file] == "" {
				source, err := os.ReadFile(filepath.Join(sourceDirectory, e.file))
				require.NoError(t, err)
				sources[e.file] = string(source)
			}
			require.Equal(t, 1, strings.Count(sources[e.file], e.old), "mutant %q must match %q once in %s", m.name, e.old, e.file)
			replacement := strings.NewReplacer("OLD", e.old, "BROKEN", fmt.Sprintf("(activeMutant == %q)", m.name)).Replace(e.replacement)
			sources[e.file] = strings.Replace(sources[e.file], e.old, replacement, 1)
		}
	}
	directory, replacements := t.TempDir(), map[string]string{}
	for name, source := range sources {
		replacements[filepath.Join(sourceDirectory, name)] = filepath.Join(directory, name)
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(source), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath, binary := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "mutants.test")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-overlay", overlayPath, "-o", binary).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binary
}

var failedSeedPattern = regexp.MustCompile(`seed \d+: \w+ check failed`)

func TestBrokenRulesAreCaught(t *testing.T) {
	binary := buildMutants(t)
	runTests := func(t *testing.T, mutantName string, arguments ...string) (string, error) {
		command := exec.CommandContext(t.Context(), binary, arguments...)
		command.Env = append(os.Environ(), mutantVariable+"="+mutantName)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			if m.script != "" && *mutantSeedCount == 0 {
				selection := "-test.run=^" + m.script + "$"
				output, err := runTests(t, "", selection)
				require.NoError(t, err, "the script must pass without the mutant:\n%s", output)
				output, _ = runTests(t, m.name, selection)
				require.Contains(t, output, "--- FAIL: "+m.script)
				return
			}
			output, _ := runTests(t, m.name, "-test.run=^TestSeedsPass$", fmt.Sprint("-seeds=", max(*mutantSeedCount, 20000)))
			failure := failedSeedPattern.FindString(output)
			require.NotEmpty(t, failure, "no seed failed:\n%s", output)
			require.NotContains(t, failure, string(CheckPanic))
			t.Log(failure)
		})
	}
}
