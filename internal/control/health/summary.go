package health

import (
	"fmt"
	"slices"
	"time"

	"ecstore/internal/base/admin"
	"ecstore/internal/protocol"
)

// State is the health of a cluster in one word.
type State string

// The values are part of the JSON output and of metric labels.
const (
	// StateOK says that every object that is not being written has all its fragments, and that every slot
	// accepts writes.
	StateOK       State = "ok"
	StateDegraded State = "degraded"
	// StateUnavailable says that some requests are known to fail.
	StateUnavailable State = "unavailable"
)

// Summary holds the totals of a Cluster. Unused nodes do not count.
type Summary struct {
	Nodes           int   `json:"nodes"`
	DownNodes       int   `json:"down_nodes"`
	CatchingUpNodes int   `json:"catching_up_nodes"`
	NearFullNodes   int   `json:"near_full_nodes"`
	UnsettledKeys   int64 `json:"unsettled_keys"`
	LiveBytes       int64 `json:"live_bytes"`
	DiskBytes       int64 `json:"disk_bytes"`
	// Flash totals the flash directories, and HardDiskLiveBytes the rest of LiveBytes on their servers.
	Flash             admin.FlashStatus `json:"flash,omitzero"`
	HardDiskLiveBytes int64             `json:"hard_disk_live_bytes,omitzero"`

	NodesByCondition map[Condition]int `json:"nodes_by_condition"`

	Partitions            int `json:"partitions"`
	DegradedPartitions    int `json:"degraded_partitions"`
	UnavailablePartitions int `json:"unavailable_partitions"`
	// BlockedPartitions have lost too many disks to recover.
	BlockedPartitions int `json:"blocked_partitions"`
	// PartitionsBySlots is indexed by the size of Partition.GetAvailable.
	PartitionsBySlots [protocol.SlotCount + 1]int `json:"partitions_by_available_slots"`
	MissingFragments  int64                       `json:"missing_fragments"`
	UnfoundObjects    int64                       `json:"unfound_objects"`
	JoiningSlots      int                         `json:"joining_slots"`
	PendingMoves      int                         `json:"pending_moves"`
}

// Summarize returns the totals.
func (c *Cluster) Summarize() Summary {
	s := Summary{NodesByCondition: map[Condition]int{}, Partitions: len(c.Partitions), JoiningSlots: c.Map.CountJoiningSlots(), PendingMoves: len(c.Map.Moves)}
	countIf := func(count *int, condition bool) {
		if condition {
			*count++
		}
	}
	for index := range c.Nodes {
		n := &c.Nodes[index]
		if n.Condition == ConditionUnused {
			continue
		}
		s.Nodes++
		s.NodesByCondition[n.Condition]++
		countIf(&s.NearFullNodes, n.isNearFull())
		if n.Status != nil {
			s.UnsettledKeys += n.Status.UnsettledKeys
			s.LiveBytes += n.Status.LiveBytes
			s.DiskBytes += n.Status.DiskBytes
			if flash := n.Status.Flash; flash != nil {
				s.Flash.Add(flash)
				s.HardDiskLiveBytes += n.Status.LiveBytes - flash.LiveBytes
			}
		}
	}
	s.DownNodes, s.CatchingUpNodes = s.NodesByCondition[ConditionDown], s.NodesByCondition[ConditionCatchingUp]
	for index := range c.Partitions {
		p := &c.Partitions[index]
		countIf(&s.DegradedPartitions, p.IsDegraded())
		countIf(&s.UnavailablePartitions, p.IsUnavailable() || p.isCutOff)
		countIf(&s.BlockedPartitions, c.HasLostTooManyDisks(protocol.PartitionID(index)))
		s.PartitionsBySlots[p.GetAvailable().Count()]++
		s.MissingFragments += p.countMissingFragments()
		s.UnfoundObjects += p.countUnfoundObjects()
	}
	return s
}

// GetState returns the health of the storage servers.
func (s *Summary) GetState() State {
	switch {
	case s.UnavailablePartitions > 0 || s.UnfoundObjects > 0:
		return StateUnavailable
	case s.DegradedPartitions > 0:
		return StateDegraded
	}
	return StateOK
}

// Problem is one reason for an operator to act or to wait.
type Problem struct {
	// Code is stable, for programs.
	Code    string `json:"code"`
	Message string `json:"message"`
}

var conditionDescriptions = map[Condition]string{
	ConditionDown:        "servers that do not answer on their RPC addresses",
	ConditionUnknown:     "servers of the previous release that do not answer on their admin addresses",
	ConditionFailing:     "servers whose disks fail writes",
	ConditionFull:        "servers whose disks or key tables are full",
	ConditionUnreachable: "servers that a proxy cannot reach",
	ConditionCatchingUp:  "servers that do not vote in all their partitions yet",
	ConditionRebuilding:  "servers that lack fragments",
}

// ListProblems explains summary, which is that of c, from the worst problem to the least.
func (c *Cluster) ListProblems(summary *Summary) []Problem {
	problems := []Problem{}
	addIf := func(condition bool, code, format string, arguments ...any) {
		if condition {
			problems = append(problems, Problem{code, fmt.Sprintf(format, arguments...)})
		}
	}
	addIf(summary.UnfoundObjects > 0, "unfound", "about %d objects have fewer than %d reachable fragments: see `ecstore object list-unreadable`",
		summary.UnfoundObjects, protocol.DataFragmentCount)
	addIf(summary.BlockedPartitions > 0, "blocked", "%d partitions have lost too many disks to recover: see `ecstore repair accept-loss`", summary.BlockedPartitions)
	addIf(summary.UnavailablePartitions > 0, "unavailable", "%d partitions refuse writes", summary.UnavailablePartitions)
	fullQuorumCount := 0
	for partition := range protocol.PartitionID(len(c.Partitions)) {
		if c.needsFullHolder(partition) && !c.HasLostTooManyDisks(partition) {
			fullQuorumCount++
		}
	}
	addIf(fullQuorumCount > 0, "full-quorum", "%d partitions need votes from full servers to replace their lost servers: "+
		"if this persists while the replacements run, free space on the full servers or see `ecstore repair accept-loss`", fullQuorumCount)
	awaited := c.formatAwaitedDestinations()
	addIf(awaited != "", "pending-epoch", "partitions cannot change holders without the destinations of their chosen moves: %s. "+
		"Start these servers, or run `ecstore node replace` on all lost servers and then `ecstore repair accept-loss`", awaited)
	for _, condition := range Conditions {
		if description, isProblem := conditionDescriptions[condition]; isProblem {
			names := c.formatNames(func(n *Node) bool { return n.Condition == condition })
			addIf(names != "", string(condition), "%s: %s", description, names)
		}
	}
	slowSyncLimit := c.getSlowSyncLimit()
	slowNames := c.formatNames(func(n *Node) bool { return n.syncDuration >= slowSyncLimit })
	addIf(slowNames != "", "slow-sync", "servers whose disks take %s or more for a sync: %s", slowSyncLimit, slowNames)
	addIf(summary.UnsettledKeys > 0, "unsettled", "the servers list %d keys that are not known to be complete", summary.UnsettledKeys)
	poorlySpreadCount := c.Map.CountPoorlySpreadPartitions()
	addIf(poorlySpreadCount > 0, "spread", "%d partitions have more slots in one zone, rack or host than the servers require: "+
		"planned moves correct that once a server elsewhere is up and has space", poorlySpreadCount)
	addIf(summary.NearFullNodes > 0, "near-full", "servers whose disks or key tables are nearly full: %s", c.formatNames((*Node).isNearFull))
	for _, end := range c.listMaintenanceEnds() {
		addIf(!end.IsZero(), "maintenance", "servers in maintenance until %s, which are not replaced automatically: %s",
			end.Format(time.RFC3339), c.formatNames(func(n *Node) bool { return n.MaintenanceEnd.Equal(end) }))
	}
	return problems
}

// listMaintenanceEnds returns the distinct values of placement.Node.MaintenanceEnd in ascending order.
func (c *Cluster) listMaintenanceEnds() (ends []time.Time) {
	for index := range c.Nodes {
		ends = append(ends, c.Nodes[index].MaintenanceEnd)
	}
	slices.SortFunc(ends, time.Time.Compare)
	return slices.CompactFunc(ends, time.Time.Equal)
}

// FormatOutdatedHolders names the holders that have reported a map version below requiredVersion, or returns "".
func (c *Cluster) FormatOutdatedHolders(requiredVersion uint64) string {
	return c.formatNames(func(n *Node) bool { return n.Slots > 0 && n.MapVersion != 0 && n.MapVersion < requiredVersion })
}
