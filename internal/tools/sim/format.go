package sim

import (
	"fmt"
	"slices"
	"strings"

	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// The trace names a version by the ID of the request that wrote it.

func formatSlots(slots protocol.SlotSet) string { return fmt.Sprint(slices.Collect(slots.All())) }

func formatMap(m *placement.Map) string {
	a := &m.Partitions[0]
	formatNodes := func(nodes ...protocol.NodeID) (names []string) {
		for _, node := range nodes {
			names = append(names, m.GetNode(node).Name)
		}
		return names
	}
	var text strings.Builder
	fmt.Fprintf(&text, "epoch=%d holders=%v joining=%s former=%v", a.Epoch, formatNodes(a.Nodes[:]...), formatSlots(a.Joining), formatNodes(a.GetFormerHolders()...))
	for _, move := range m.Moves {
		fmt.Fprintf(&text, " move=%d->%s copied=%t", move.Slot, m.GetNode(move.Destination).Name, move.Copied)
	}
	for _, node := range m.Nodes {
		if node.State != placement.StateActive {
			fmt.Fprintf(&text, " %s=%v", node.Name, node.State)
		}
	}
	return text.String()
}

func formatPartition(p *protocol.Partition) string {
	fields := *p
	fields.Assignment.History = nil // Its address differs between runs.
	return fmt.Sprintf("%s: %+v %+v", formatReplicaState(p.ReplicaState), fields, p.Assignment.History)
}

func formatStateID(id *protocol.StateID) string {
	if id.Version.IsZero() {
		return "none"
	}
	text := fmt.Sprintf("v%d@%.6f", getRequestID(id.Version.ID), (float64(id.Version.Timestamp.Nanos())-float64(wallEpoch))/1e9)
	if id.Version.Rank != 0 {
		text += fmt.Sprintf("/%02x", byte(id.Version.Rank))
	}
	for register, timestamp := range id.Metadata {
		if nanos, writer := timestamp.Parts(); nanos != 0 {
			text += fmt.Sprintf("+%c%.6f.%02x", "htads"[register], (float64(nanos)-float64(wallEpoch))/1e9, byte(writer))
		}
	}
	return text
}

// formatConsensus returns "" for nil, and otherwise begins with a space.
func formatConsensus(c *protocol.Consensus) string {
	if c == nil {
		return ""
	}
	formatBallot := func(ballot protocol.Ballot) string {
		return fmt.Sprintf("%.6f.%02x", (float64(ballot.Round.Nanos())-float64(wallEpoch))/1e9, byte(ballot.Nonce))
	}
	text := " promise=" + formatBallot(c.Promise)
	if !c.Accepted.Round.IsZero() {
		text += " accepted=" + formatBallot(c.Accepted)
	}
	if c.Proposal != nil {
		text += " proposal=" + formatStateID(&c.Proposal.State.ID)
	}
	if !c.Guarded.IsZero() {
		text += fmt.Sprint(" guarded=v", getRequestID(c.Guarded.ID))
	}
	if !c.Reserved.IsZero() {
		text += " reserved=" + formatStateID(&c.Reserved.Write) + "," + formatStateID(&c.Reserved.Update)
	}
	if !c.WriteWatermark.IsZero() {
		text += fmt.Sprint(" write_watermark=", c.WriteWatermark.Nanos())
	}
	return text
}

func formatReplicaState(replicaState protocol.ReplicaState) string {
	return [...]string{"voter", "stale", "empty", "joining"}[replicaState]
}

func formatKeyState(state *protocol.KeyState) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s confirmed=%s", formatStateID(&state.State.ID), formatStateID(&state.Confirmed))
	if state.State.Marker != nil && state.State.Marker.Deleted {
		text.WriteString(" tombstone")
	}
	if state.Complete {
		text.WriteString(" complete")
	}
	if state.Abstention != protocol.ReplicaVoter {
		text.WriteString(" abstains=" + formatReplicaState(state.Abstention))
	}
	text.WriteString(formatConsensus(state.Consensus))
	for _, f := range state.Fragments {
		fmt.Fprintf(&text, " v%d/%d", getRequestID(f.Version), f.Index)
		if f.IsDamaged {
			text.WriteString("(damaged)")
		}
	}
	return text.String()
}

func (call *call) String() string {
	if call == nil {
		return "partition message"
	}
	request := &call.request
	text := fmt.Sprintf("%s/%d %s epoch=%d ", call.driver.name, call.tag, request.Key, request.Epoch)
	switch request.Kind {
	case protocol.RequestRead:
		text += "read"
	case protocol.RequestLand:
		text += fmt.Sprintf("land v%d/%d", getRequestID(request.Fragment.Version), request.Fragment.Index)
	case protocol.RequestCommit:
		text += "commit " + formatStateID(&request.State.ID)
	case protocol.RequestConfirm:
		text += fmt.Sprintf("confirm %s complete=%t", formatStateID(&request.Confirmed), request.Complete)
	case protocol.RequestBallot:
		text += "ballot" + formatConsensus(request.Consensus)
	case protocol.RequestReserve:
		text += "reserve" + formatConsensus(request.Consensus)
	case protocol.RequestDiscard:
		text += fmt.Sprintf("discard v%d/%d", getRequestID(request.Fragment.Version), request.Fragment.Index)
	}
	switch request.Fetch.Mode {
	case protocol.FetchDurable:
		text += fmt.Sprintf(" fetch durable unless v%d", getRequestID(request.Fetch.Version))
	case protocol.FetchTarget:
		text += fmt.Sprintf(" fetch v%d", getRequestID(request.Fetch.Version))
	}
	return text
}

func formatReply(reply *protocol.Reply) string {
	if reply == nil {
		return "connection error"
	}
	if reply.Status != protocol.StatusOK {
		return fmt.Sprintf("epoch=%d %s", reply.Epoch, statusCounters[reply.Status])
	}
	var text strings.Builder
	fmt.Fprintf(&text, "epoch=%d %s %s confirmed=%s held=%s", reply.Epoch, formatReplicaState(reply.ReplicaState),
		formatStateID(&reply.State.ID), formatStateID(&reply.Confirmed), formatSlots(reply.Held))
	text.WriteString(formatConsensus(reply.Consensus))
	if reply.Digest != (protocol.Digest{}) {
		text.WriteString(" digest")
	}
	for _, entry := range reply.Inventory {
		fmt.Fprintf(&text, " v%d/%d", getRequestID(entry.Version), entry.Index)
	}
	for _, fragment := range reply.Fragments {
		fmt.Fprintf(&text, " bytes=v%d/%d", getRequestID(reply.FragmentVersion), fragment.Index)
	}
	return text.String()
}

func formatScan(request *protocol.ScanRequest, reply *protocol.ScanReply) string {
	var text strings.Builder
	fmt.Fprintf(&text, "phase=%d cursor=%d change_count=%d => status=%d epoch=%d %s missed_tombstones=%t more=%t", request.Phase,
		request.Cursor.Sequence, len(request.Changes), reply.Status, reply.Assignment.Epoch, formatReplicaState(reply.ReplicaState), reply.MissedTombstones, reply.More)
	for _, entry := range reply.Entries {
		state := protocol.KeyState{State: entry.State, Confirmed: entry.Confirmed, Complete: entry.Complete, Abstention: entry.Abstention, Consensus: entry.Consensus}
		fmt.Fprintf(&text, " {%s: %s held=%s}", entry.Key, formatKeyState(&state), formatSlots(entry.Held))
	}
	return text.String()
}
