package health

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admin"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// newHealthyProbes returns the probes of servers that are complete in all their slots of m.
func newHealthyProbes(m *placement.Map) []Probe {
	probes := make([]Probe, len(m.Nodes))
	for index := range probes {
		probes[index].Report = &Report{Status: new(admin.StorageStatus)}
	}
	for partition := range m.Partitions {
		for _, id := range m.Partitions[partition].Nodes {
			report := probes[id-1].Report
			report.Slots = append(report.Slots, SlotReport{Partition: protocol.PartitionID(partition), KeyCount: 10})
		}
	}
	return probes
}

// changeSlots returns a fault that affects every slot of a server.
func changeSlots(change func(*SlotReport)) func(*Probe) {
	return func(p *Probe) {
		for index := range p.Report.Slots {
			change(&p.Report.Slots[index])
		}
	}
}

func selectFirst(count int) map[protocol.NodeID]bool {
	selected := map[protocol.NodeID]bool{}
	for index := range count {
		selected[protocol.NodeID(index+1)] = true
	}
	return selected
}

// assessWithFault applies fault to the last count servers of m.
func assessWithFault(m *placement.Map, count int, fault func(*Probe)) (*Cluster, Summary) {
	probes := newHealthyProbes(m)
	for index := range count {
		fault(&probes[len(probes)-1-index])
	}
	c := Assess(m, probes)
	return c, c.Summarize()
}

func stopServer(p *Probe) { p.Report = nil }

func TestEveryFaultCountsAgainstHealthAndStops(t *testing.T) {
	m := buildTestMap(t, 14)
	for name, test := range map[string]struct {
		fault             func(*Probe)
		expectedCondition Condition
		// expectedState is that with the fault on five servers.
		expectedState State
	}{
		"down":            {stopServer, ConditionDown, StateUnavailable},
		"no status":       {func(p *Probe) { p.Report = new(Report) }, ConditionUnknown, StateUnavailable},
		"failing fsync":   {func(p *Probe) { p.Report.DiskError = "input/output error" }, ConditionFailing, StateUnavailable},
		"full":            {func(p *Probe) { p.Report.Status.Full = true }, ConditionFull, StateUnavailable},
		"old map":         {func(p *Probe) { p.Report.Slots = nil }, ConditionCatchingUp, StateUnavailable},
		"missing segment": {func(p *Probe) { p.Report.Status.MissingBytes = 1 }, ConditionRebuilding, StateDegraded},
		"restarted":       {changeSlots(func(s *SlotReport) { s.ReplicaState = protocol.ReplicaStale }), ConditionCatchingUp, StateDegraded},
		"not rebuilt":     {changeSlots(func(s *SlotReport) { s.LacksFragments = true }), ConditionRebuilding, StateDegraded},
		"objects lost":    {changeSlots(func(s *SlotReport) { s.LacksFragments, s.UnfoundCount = true, 1 }), ConditionRebuilding, StateUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			c, summary := assessWithFault(m, 1, test.fault)
			require.Equal(t, StateDegraded, summary.GetState())
			require.Equal(t, test.expectedCondition, c.Nodes[13].Condition)
			require.Contains(t, c.ListProblems(&summary)[0].Message, "storage-13")
			require.NoError(t, c.CheckStop(selectFirst(1), 2))
			require.ErrorContains(t, c.CheckStop(selectFirst(2), 2), fmt.Sprintf("storage-13 (%s)", test.expectedCondition))
			require.NoError(t, c.CheckStop(map[protocol.NodeID]bool{1: true, 14: true}, 2))
			_, summary = assessWithFault(m, 5, test.fault)
			require.Equal(t, test.expectedState, summary.GetState())
		})
	}
}

func TestCheckStopNeedsSettledKeysAboveTwoServers(t *testing.T) {
	m := buildTestMap(t, 14)
	c, summary := assessWithFault(m, 0, nil)
	require.Equal(t, StateOK, summary.GetState())
	require.Empty(t, c.ListProblems(&summary))
	require.ErrorContains(t, c.CheckStop(selectFirst(3), 2), "3 unavailable")
	require.NoError(t, c.CheckStop(selectFirst(4), 4))
	require.ErrorContains(t, c.CheckStop(selectFirst(5), 5), "expected 1 to 4")

	c, summary = assessWithFault(m, 1, changeSlots(func(s *SlotReport) { s.UnsettledKeyCount = 1 }))
	require.Equal(t, StateDegraded, summary.GetState())
	require.NoError(t, c.CheckStop(selectFirst(2), 4))
	require.ErrorContains(t, c.CheckStop(selectFirst(3), 4), "unsettled keys")
	_, err := Selection{}.FindNodes(m)
	require.ErrorContains(t, err, "no node is selected")
}

func TestDownServerCountsAsMissingFragments(t *testing.T) {
	_, summary := assessWithFault(buildTestMap(t, 14), 2, stopServer)
	require.EqualValues(t, 2*64*10, summary.MissingFragments)
	require.Equal(t, 64, summary.PartitionsBySlots[12])
	require.Zero(t, summary.UnfoundObjects)
	_, summary = assessWithFault(buildTestMap(t, 14), 5, stopServer)
	require.EqualValues(t, 64*10, summary.UnfoundObjects)
}

func TestFormerHolderIsNeededUntilItIsUnlisted(t *testing.T) {
	m := buildTestMap(t, 14)
	require.NoError(t, m.AddNodes([]placement.Node{{Name: "spare", Address: "spare.invalid:1"}}))
	m.Nodes[0].State = placement.StateDraining
	for index := range m.Partitions {
		slot, _ := m.Partitions[index].FindSlot(1)
		m.Partitions[index].ChangeHolder(slot, 15)
	}
	c, _ := assessWithFault(m, 0, nil)
	require.ErrorContains(t, c.CheckDestroy(selectFirst(1)), "keeps fragments for 64")
	require.NoError(t, c.CheckStop(selectFirst(2), 2))
	require.ErrorContains(t, c.CheckStop(map[protocol.NodeID]bool{2: true, 3: true}, 2), "spare (rebuilding)")

	for index := range m.Partitions {
		m.Partitions[index] = protocol.Assignment{Epoch: 2, Nodes: m.Partitions[index].Nodes}
	}
	c, _ = assessWithFault(m, 0, nil)
	require.NoError(t, c.CheckDestroy(selectFirst(1)))
	require.ErrorContains(t, c.CheckDestroy(selectFirst(2)), "storage-1 is active")
}

func TestDrainWithoutDestinationIsNotFinished(t *testing.T) {
	m := buildTestMap(t, 14)
	m.Nodes[3].State = placement.StateDraining
	count, blockingReason := Assess(m, newHealthyProbes(m)).CountRemainingSlots()
	require.Equal(t, 64, count)
	require.Contains(t, blockingReason, "64 slots of storage-3")

	// The only spare has taken a slot of the draining server before another holder died.
	require.NoError(t, m.AddNodes([]placement.Node{{Name: "spare", Address: "spare.invalid:1"}}))
	slot, _ := m.Partitions[0].FindSlot(4)
	m.Partitions[0].ChangeHolder(slot, 15)
	m.Nodes[0].State = placement.StateDead
	_, blockingReason = Assess(m, newHealthyProbes(m)).CountRemainingSlots()
	require.Contains(t, blockingReason, "add a node")
}

func FuzzDecodeReport(f *testing.F) {
	m := buildTestMap(f, 14)
	seed := &Report{Status: &admin.StorageStatus{Full: true}, MapVersion: 7, DiskError: "failed", Slots: []SlotReport{{3, 2, protocol.ReplicaStale, true, 4, 5, 6}}}
	decoded, err := DecodeReport(seed.AppendTo(nil))
	require.NoError(f, err)
	require.Equal(f, seed, decoded)
	f.Add(seed.AppendTo(nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if report, err := DecodeReport(payload); err == nil {
			summary := Assess(m, []Probe{{Report: report}}).Summarize()
			require.Equal(t, StateUnavailable, summary.GetState())
		}
	})
}

func TestSlotsThatShareAHostNeedlesslyAreAProblem(t *testing.T) {
	m := buildTestMap(t, 14)
	for index := range m.Nodes {
		m.Nodes[index].Host = fmt.Sprint("host-", max(index, 1))
	}
	require.NoError(t, m.AddNodes([]placement.Node{{Name: "spare", Address: "spare.invalid:1"}}))
	c := Assess(m, newHealthyProbes(m))
	problems := c.ListProblems(new(c.Summarize()))
	require.Len(t, problems, 1)
	require.Equal(t, "spread", problems[0].Code)
	require.Contains(t, problems[0].Message, "64 partitions")
}

func TestFormerHolderBesideItsSuccessorIsNoTenthSlot(t *testing.T) {
	m := buildTestMap(t, 14)
	require.NoError(t, m.AddNodes([]placement.Node{{Name: "spare", Address: "spare.invalid:1"}}))
	assignment := &m.Partitions[0]
	former := assignment.Nodes[13]
	assignment.ChangeHolder(13, 15)
	probes := newHealthyProbes(m)
	probes[former-1].Report.Slots = append(probes[former-1].Report.Slots, SlotReport{Slot: 13, ReplicaState: protocol.ReplicaJoining})
	for _, id := range assignment.Nodes[:5] {
		stopServer(&probes[id-1])
	}
	require.EqualValues(t, 10, Assess(m, probes).Partitions[0].UnfoundCount)
}

func TestWipedServerWithAnOutdatedMapHasLostNoSlot(t *testing.T) {
	m := buildTestMap(t, 14)
	require.NoError(t, m.AddNodes([]placement.Node{{Name: "spare", Address: "spare.invalid:1"}}))
	probes := newHealthyProbes(m)
	probes[14].Report.Slots = []SlotReport{{Partition: 0, Slot: 3, ReplicaState: protocol.ReplicaEmpty}, {Partition: 1, Slot: 4, ReplicaState: protocol.ReplicaStale, KeyCount: 1}}
	require.Equal(t, map[protocol.PartitionID]protocol.Slot{1: 4}, Assess(m, probes).Nodes[14].lostSlots)
}

func TestPartitionThatOnlyAwaitsJoinsIsNotBlocked(t *testing.T) {
	m := buildTestMap(t, protocol.SlotCount+protocol.MaxJoiningSlots)
	assignment := &m.Partitions[0]
	probes := newHealthyProbes(m)
	for _, id := range assignment.Nodes[:protocol.MaxJoiningSlots+1] {
		m.GetNode(id).State = placement.StateRemoved
	}
	stopServer(&probes[assignment.Nodes[protocol.MaxJoiningSlots]-1])
	for _, node := range m.Nodes {
		if slot := protocol.Slot(assignment.Joining.Count()); !assignment.IsListed(node.ID) {
			assignment.ChangeHolder(slot, node.ID)
		}
	}
	require.False(t, Assess(m, probes).IsBlocked(0))
	for _, id := range assignment.GetFormerHolders() {
		stopServer(&probes[id-1])
	}
	require.True(t, Assess(m, probes).IsBlocked(0), "5 disks are lost")
}

func TestPartitionWithoutARunningServerHasUnfoundObjects(t *testing.T) {
	m := buildTestMap(t, 28)
	probes := newHealthyProbes(m)
	for _, id := range m.Partitions[0].Nodes {
		stopServer(&probes[id-1])
	}
	require.EqualValues(t, 10, Assess(m, probes).Partitions[0].countUnfoundObjects())
	_, summary := assessWithFault(m, len(m.Nodes), stopServer)
	require.Positive(t, summary.UnfoundObjects)
}

func TestPartitionThatNoProxyReachesIsUnavailable(t *testing.T) {
	m := buildTestMap(t, 14)
	first, last, few := ProxyReport{Unreachable: []protocol.NodeID{1, 2, 3, 4, 5}}, ProxyReport{Unreachable: []protocol.NodeID{10, 11, 12, 13, 14}}, ProxyReport{Unreachable: []protocol.NodeID{1, 2, 3, 4}}
	for _, test := range []struct {
		proxies  []ProxyReport
		expected State
	}{
		{nil, StateOK},
		{[]ProxyReport{first, last}, StateUnavailable},
		{[]ProxyReport{few, last}, StateDegraded},
		{[]ProxyReport{first, {}}, StateDegraded},
	} {
		summary := Assess(m, newHealthyProbes(m), test.proxies...).Summarize()
		require.Equal(t, test.expected, summary.GetState(), "%v", test.proxies)
	}
	probes := newHealthyProbes(m)
	stopServer(&probes[13])
	require.Equal(t, len(m.Partitions), Assess(m, probes, few).Summarize().UnavailablePartitions)
}
