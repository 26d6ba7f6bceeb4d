package coordinator

import (
	"slices"
	"time"

	"ecstore/internal/base/admission"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/rpc"
)

// Purpose says which kind of slowness an operation avoids and, with its lane, which priority it has.
type Purpose uint8

const (
	// PurposeRead is for operations that choose which slots to ask.
	PurposeRead Purpose = iota
	// PurposeWrite is for operations that hand fragments off.
	PurposeWrite
	// PurposeUpdate is for changes that begin as a read.
	PurposeUpdate
)

func choosePriority(lane rpc.Lane, purpose Purpose) admission.Priority {
	if lane == rpc.LaneInteractive && purpose != PurposeRead {
		return admission.PriorityWrite
	}
	return lane.GetDefaultPriority()
}

// Prepare binds an unused or recycled Run to the partition of key, and returns the Route for the
// Operation that it will execute.
func (r *Run) Prepare(cluster *Cluster, key string, lane rpc.Lane, purpose Purpose) quorum.Route {
	v, now := cluster.getView(), getUptime()
	partition := v.clusterMap.GetPartition(key)
	assignment := cluster.findAssignment(v.clusterMap, partition)
	route := quorum.Route{Key: key, Partition: partition, Assignment: *assignment, Sender: r, NonVoters: assignment.Joining}
	r.cluster, r.lane, r.partition, r.joining = cluster, lane, partition, assignment.Joining
	r.priority = choosePriority(lane, purpose)

	clear(r.Nodes[protocol.SlotCount:])
	slowness := conditionSlowReads | conditionSlowDisk | conditionRebuilding
	if purpose == PurposeWrite {
		slowness = conditionSlowWrites
	}
	var down, slow, corroborated protocol.SlotSet
	for slot := range protocol.AllSlots.All() {
		r.Nodes[slot] = cluster.findNode(v, assignment.Nodes[slot])
		conditions := conditionDown
		if node := r.Nodes[slot]; node != nil {
			conditions = node.checkConditions(now)
		}
		// Uploads on the bulk lane differ too much in size for one late reply to mark a server.
		if purpose == PurposeWrite && lane == rpc.LaneBulk && r.Nodes[slot] != nil && r.Nodes[slot].isUsuallyLate(classBulk, now) {
			slow.Add(slot)
			corroborated.Add(slot)
		}
		if conditions == 0 {
			continue
		}
		if conditions&slowness&conditionSlowDisk != 0 {
			r.Nodes[slot].probeDiskIfDue(&route, now)
		}
		if slot == protocol.GetCopySlot(key) && r.Nodes[slot] != nil && !cluster.mayAvoidCopy(r.Nodes[slot], now) {
			conditions &^= conditionSlowDisk | conditionSlowReads
		}
		if conditions&conditionDown != 0 {
			down.Add(slot)
		}
		if conditions&slowness != 0 {
			slow.Add(slot)
		}
		if purpose != PurposeWrite && conditions&(conditionSlowWrites|conditionSlowDisk) != 0 ||
			purpose == PurposeWrite && conditions&conditionSlowWrites != 0 && r.Nodes[slot].isUsuallyLate(classWrite, now) {
			corroborated.Add(slot)
		}
		if conditions&conditionNonVoter != 0 {
			route.NonVoters.Add(slot)
		}
	}
	// No operation can avoid more slots than the code has parity. When more look slow, the load is
	// high everywhere, and only the stronger hints are kept.
	for _, route.Slow = range [...]protocol.SlotSet{down | slow, down | slow&corroborated, down} {
		if route.Slow.Count() <= protocol.MaxUnavailableSlots {
			break
		}
	}
	r.hasSlowSlots = route.Slow != 0
	return route
}

// isUsuallyLate reports whether the mean latency of the server's recent replies would cause a hedge. Unlike a condition, that
// tells a server that lags from one whose last sync was slow.
func (n *Node) isUsuallyLate(class trafficClass, now time.Duration) bool {
	latency := &n.latencies[class]
	return now-time.Duration(latency.observedAt.Load()) < congestionDuration && time.Duration(latency.mean.Load()) > n.cluster.getHedgeDelay(class)
}

// Reroute implements quorum.Sender.
func (r *Run) Reroute(assignment *protocol.Assignment, slots protocol.SlotSet) (routed protocol.SlotSet) {
	v := r.cluster.getView()
	r.joining |= assignment.Joining
	for slot := range slots.All() {
		r.reroutes[slot]++
		// The server may have opened a stream, which a download then reaches through its source as a former holder.
		if index := slices.Index(r.Nodes[protocol.SlotCount:], r.Nodes[slot]); index >= 0 && r.contacted.Contains(slot) {
			r.contacted.Add(protocol.Slot(protocol.SlotCount + index))
		}
		for class := range r.outstanding {
			r.outstanding[class].Remove(slot)
		}
		if node := r.cluster.findNode(v, assignment.Nodes[slot]); node != nil {
			r.Nodes[slot] = node
			routed.Add(slot)
		}
	}
	return routed
}

// BindSource implements quorum.Sender.
func (r *Run) BindSource(source protocol.Slot, node protocol.NodeID) bool {
	r.Nodes[source] = r.cluster.GetNode(node)
	// Its replica state says nothing about the partitions that it still holds.
	r.joining.Add(source)
	return r.Nodes[source] != nil
}
