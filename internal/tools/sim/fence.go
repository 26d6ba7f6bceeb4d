package sim

import (
	"cmp"
	"slices"
	"time"

	"ecstore/internal/protocol"
)

// The numbers of the promise about failed changes and conditional ones. They repeat those of package protocol on purpose.
const (
	fenceMargin = 2 * time.Second
	fenceWindow = failedChangeWindow + fenceMargin
)

const reasonFenced = "refusal: a conditional change has fenced a version that had reached too few servers, or too many"

const counterCompletionReplacedFence = "conditional: a failed change followed a completion that had replaced its fence of version 3"

// checkFence requires that no version is first taken as committed above an acknowledged conditional change that began
// after it had failed.
func (c *cluster) checkFence(k *key, version protocol.Version) {
	if version.IsZero() || version.Rank != 0 {
		return
	}
	failed := c.getRequest(version.ID)
	if failed.isTakenAsCommitted {
		return
	}
	failed.isTakenAsCommitted = true
	for _, later := range k.history {
		switch {
		case later.condition == nil, later.outcome != outcomeSuccess, later.version.Compare(version) >= 0, !failed.hasEndedBefore(later):
		case c.permitsFenceLimit && isFence(&later.sentID) && k.hasOverwriteAbove(version):
			c.counters.add("conditional: the markers of an overwrite committed a change that version 3 had fenced")
		case c.permitsFenceLimit && isFence(&later.sentID) && k.hasCompletionBetween(later, failed, version):
			c.counters.add(counterCompletionReplacedFence)
		default:
			c.fail(CheckLinearizability, "%v replaces the acknowledged %v, which began after its end", failed, later)
		}
	}
}

// hasOverwriteAbove reports whether an unconditional change has sent a marker above version.
func (k *key) hasOverwriteAbove(version protocol.Version) bool {
	return slices.ContainsFunc(k.history, func(r *clientRequest) bool {
		return r.condition == nil && r.isCommitSent && r.version.Compare(version) > 0
	})
}

// hasCompletionBetween reports whether version, that of failed, replaces a completion instead of conditional. The completion must be
// committed, sort between the two, have begun before the end of failed, and have a sender that had not ended when conditional began.
func (k *key) hasCompletionBetween(conditional, failed *clientRequest, version protocol.Version) bool {
	u := failed.cluster.upload
	if u == nil || u.objectKey != k || u.write == nil || failed.hasEndedBefore(u.write) || u.write.hasEndedBefore(conditional) {
		return false
	}
	return u.committed.Compare(conditional.version) > 0 && u.committed.Compare(version) < 0 &&
		slices.ContainsFunc(u.commitSenders[u.committed], func(attempt *clientRequest) bool { return !attempt.hasEndedBefore(conditional) })
}

// isFence reports whether id is a conditional version of format 3, or has a write time from a repeated completion.
func isFence(id *protocol.StateID) bool {
	_, savedNanos := id.Metadata[protocol.RegisterDate].Parts()
	return !hasLineage(id) && (id.Version.Rank != 0 || savedNanos != 0)
}

// checkFenceOrigin requires that an unconditional fence is the publication of an upload, and that
// version 4 creates none, because a fence permits refusals.
func (c *cluster) checkFenceOrigin(k *key, id *protocol.StateID) {
	if isFence(id) && !c.hasVersion3Requests {
		c.fail(CheckLinearizability, "v%d of key %s is a fence at cluster version 4", getRequestID(id.Version.ID), k.name)
	}
	if id.Version.Rank != 0 || !isFence(id) {
		return
	}
	if c.upload == nil || !slices.ContainsFunc(c.upload.publications, func(p *publication) bool { return p.version == id.Version }) {
		c.fail(CheckLinearizability, "v%d of key %s is a fence, but neither conditional nor a completion", getRequestID(id.Version.ID), k.name)
	}
}

// isFencedBy reports whether id is a fence that was written over fenceMargin after the unconditional version, and sorts below it.
func isFencedBy(version protocol.Version, id *protocol.StateID) bool {
	return version.Rank == 0 && isFence(id) && id.Version.Compare(version) < 0 &&
		version.Timestamp.Nanos()+uint64(fenceMargin) < getWriteNanos(id)
}

// getWriteNanos returns the first header timestamp of a conditional version.
func getWriteNanos(id *protocol.StateID) uint64 {
	_, savedNanos := id.Metadata[protocol.RegisterDate].Parts()
	return cmp.Or(savedNanos, id.GetLatestTime().Nanos())
}

// isFenced reports whether views show a fence against version, and neither its confirm nor commitQuorum slots that hold or would store it.
func isFenced(views []slotView, version protocol.Version) bool {
	var confirmed protocol.StateID
	hasFence, openCount := false, 0
	for _, v := range views {
		confirmed.Merge(&v.Confirmed)
		hasFence = hasFence || isFencedBy(version, &v.State.ID) || isFencedBy(version, &v.Confirmed)
		if order := v.State.ID.Version.Compare(version); order == 0 || order < 0 && v.replicaState == protocol.ReplicaVoter && !isFencedBy(version, &v.State.ID) {
			openCount++
		}
	}
	return hasFence && confirmed.Version != version && openCount < commitQuorum
}

// isCommitFenced reports whether views cannot complete the fence of the conditional PUT or DELETE r, or fence an
// unconditional one that may not be renewed because its client has left.
func (r *clientRequest) isCommitFenced(views []slotView) bool {
	if version := r.sentID.Version; version.Rank == 0 {
		return r.hasLeftBy(r.cluster.now) && slices.ContainsFunc(views, func(v slotView) bool { return isFencedBy(version, &v.State.ID) })
	}
	return len(slices.DeleteFunc(slices.Clone(views), func(v slotView) bool { return isFencedBy(v.State.ID.Version, &r.sentID) })) < voteQuorum
}

// hasUndecidableFence reports whether all slots together can neither commit a fenced version of k nor prove it uncommitted.
func (c *cluster) hasUndecidableFence(k *key) bool {
	var views []slotView
	for slot := range protocol.AllSlots.All() {
		s := c.getHolder(slot)
		if partition, state := s.disk.partition, &s.records[k.index].KeyState; partition != nil {
			views = append(views, slotView{state, max(partition.ReplicaState, state.Abstention), slot})
		}
	}
	return slices.ContainsFunc(views, func(holder slotView) bool {
		version := holder.State.ID.Version
		return isFenced(views, version) && !hasVotes(views, func(v *slotView) bool { return v.State.ID.Version.Compare(version) < 0 })
	})
}
