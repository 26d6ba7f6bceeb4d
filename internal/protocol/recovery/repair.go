package recovery

import (
	"cmp"
	"errors"
	"slices"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// repairKeys brings the keys of records as close to complete as the reachable slots allow. A server
// only ever writes fragments to its own disk, so the replacements of a dead server work in parallel.
// withAgedMarker holds the records whose markers are older than a deadline.
func (r *Recovery) repairKeys(p *protocol.Partition, records, withAgedMarker []*protocol.Record) error {
	expired := make([][]protocol.Fragment, len(records))
	now := r.host.Now()
	for i, record := range records {
		expired[i] = record.FindExpiredFragments(now, r.timing)
	}
	s, err := r.queryRecords(p, peerSet{r.repair.peers.reachable, r.repair.peers.formerHolders}, records)
	if err != nil {
		return err
	}
	if s.holders[p.Slot] == nil {
		return protocol.ErrNoQuorum
	}
	inventories := make([]*keyInventory, len(records))
	for i := range records {
		inventories[i] = s.getKeyInventory(i)
	}
	if s.isSettled(p, r.timing) {
		if err := r.dropAbandoned(p, inventories, records, expired); err != nil {
			return err
		}
	}
	if err := r.verifyTargets(p, inventories); err != nil {
		return err
	}
	if err := r.forgetAbandoned(p, inventories, records, withAgedMarker); err != nil {
		return err
	}
	if err := r.writeBack(p, inventories); err != nil {
		return err
	}
	// Rebuilds can outlast the deadline of this inventory query, so the other keys are confirmed first.
	var incomplete, others []*keyInventory
	for _, f := range inventories {
		if _, exists := r.selectRebuild(p, f); exists {
			incomplete = append(incomplete, f)
		} else {
			others = append(others, f)
		}
	}
	if err := r.confirmTargets(p, others); err != nil || len(incomplete) == 0 {
		return err
	}
	rebuildErr := r.rebuildFragments(p, incomplete)
	return errors.Join(rebuildErr, r.confirmTargets(p, incomplete))
}

// maxDropsPerKey bounds the time for which one pass occupies the store: a drop takes time in proportion to the key's fragments.
const maxDropsPerKey = 256

// dropAbandoned unlists the abandoned ones among expired, and retires them in a later pass.
func (r *Recovery) dropAbandoned(p *protocol.Partition, inventories []*keyInventory, records []*protocol.Record, expired [][]protocol.Fragment) error {
	var changes []Change
	for i, f := range inventories {
		lastCount := len(changes) + maxDropsPerKey
		for _, fragment := range expired[i] {
			if !f.IsAbandoned(fragment.Version) {
				p.Unlisted.Remove(&fragment)
			} else if mayDrop, err := r.unlistAbandoned(&fragment, f.query); err != nil {
				return err
			} else if !mayDrop {
				r.repair.pass.hasUnlisted = true
			} else if len(changes) < lastCount {
				// A commit or confirm from before the inventory query may be from a restored disk, and of a deleted version.
				// A fragment that landed after the confirm has no timestamp.
				wasCommitted := !fragment.Timestamp.IsZero() || records[i].Confirmed.Version.ID == fragment.Version
				drop := protocol.Mutation{Kind: protocol.MutationDropFragment, Fragment: fragment, KeepsLaterLanding: true, KeepsCommitted: !wasCommitted}
				changes = append(changes, Change{f.key, drop})
			}
		}
	}
	r.progress.AbandonedFragments += len(changes)
	return r.applyDrops(p, changes)
}

// forgetAbandoned removes this server's markers of versions that can no longer be committed. The server
// then counts as empty on those keys, and not among the MaxStaleServers.
func (r *Recovery) forgetAbandoned(p *protocol.Partition, inventories []*keyInventory, records, withAgedMarker []*protocol.Record) error {
	var changes []Change
	for i, f := range inventories {
		// The writer of an aged marker was past its deadline when the inventory query began.
		if record := records[i]; slices.Contains(withAgedMarker, record) && f.query.isSettled(p, r.timing) &&
			f.MayForget(p.Slot, &record.State) && !mutation.IsDisabled("abandoned markers are removed") {
			changes = r.appendForget(changes, f.key, &record.State, protocol.ReplicaEmpty)
			r.progress.AbandonedMarkers++
		}
	}
	return r.applyAbstentions(p, changes)
}

// verifyTargets reads the fragments of each target that is an uncommitted version, and falls back to
// an older target if too few are intact.
func (r *Recovery) verifyTargets(p *protocol.Partition, inventories []*keyInventory) error {
	// All three are indexed like inventories.
	intact, rejected := make([]protocol.VersionID, len(inventories)), make([][]protocol.VersionID, len(inventories))
	sources := make([][]quorum.FragmentSource, len(inventories))
	var examined []int
	for {
		var rebuilds []Rebuild
		var indexes []int
		for i, f := range inventories {
			if f.NeedsVerification() && f.Target.ID.Version.ID != intact[i] {
				rebuilds, indexes = append(rebuilds, Rebuild{Key: f.key, State: f.Target, Sources: f.ListSources(), VerifyOnly: true}), append(indexes, i)
			}
		}
		if len(rebuilds) == 0 {
			break
		}
		if examined == nil {
			examined = indexes
		}
		r.host.RebuildFragments(&p.Assignment, rebuilds)
		for j, i := range indexes {
			if version := rebuilds[j].State.ID.Version.ID; rebuilds[j].Err == nil {
				intact[i], sources[i] = version, rebuilds[j].Sources
			} else {
				rejected[i] = append(rejected[i], version)
				inventories[i].SelectTarget(rejected[i])
			}
		}
	}
	// Reading a large object can outlast the deadline of the inventory query.
	if err := r.refreshInventories(p, inventories, examined, nil); err != nil {
		return err
	}
	for _, i := range examined {
		// A source that has dropped its fragment may have sent a retired copy, which will not last.
		if !inventories[i].ListsAll(intact[i], sources[i]) && !mutation.IsDisabled("repair counts no retired copy") {
			intact[i] = protocol.VersionID{}
		}
		for f := inventories[i]; f.NeedsVerification() && f.Target.ID.Version.ID != intact[i]; f.SelectTarget(rejected[i]) {
			rejected[i] = append(rejected[i], f.Target.ID.Version.ID)
		}
	}
	return nil
}

// writeBack sends each target to the slots that lack it, unless it cannot become committed.
func (r *Recovery) writeBack(p *protocol.Partition, inventories []*keyInventory) error {
	var changes slotChanges
	var changed []int
	for i, f := range inventories {
		lagging := f.FindLagging()
		var confirmed protocol.StateID
		if f.IsTargetCommitted() {
			confirmed = f.Target.ID
		} else if f.GetReplied().Count() < protocol.CommitQuorum {
			continue
		}
		for slot := range lagging.All() {
			changes[slot] = append(changes[slot], r.newCommit(p, f.key, &f.Target, &confirmed, f.query.holders[slot].deadline))
		}
		if lagging != 0 {
			changed = append(changed, i)
		}
	}
	return r.refreshInventories(p, inventories, changed, &changes)
}

// refreshInventories executes changes, and then queries the inventories with the given indexes again.
func (r *Recovery) refreshInventories(p *protocol.Partition, inventories []*keyInventory, indexes []int, changes *slotChanges) error {
	if len(indexes) == 0 {
		return nil
	}
	keys, targets := make([]string, len(indexes)), make([]*protocol.State, len(indexes))
	for i, index := range indexes {
		keys[i], targets[i] = inventories[index].key, &inventories[index].Target
	}
	s, err := r.queryKnownKeys(p, inventories[indexes[0]].query.replied, keys, targets, changes)
	if err != nil {
		return err
	}
	for i, index := range indexes {
		inventories[index] = s.getKeyInventory(i)
	}
	return nil
}

// rebuildFragments fetches what this server should hold, least redundancy first. It fails only if
// the local disk or the epoch does.
func (r *Recovery) rebuildFragments(p *protocol.Partition, inventories []*keyInventory) error {
	slices.SortStableFunc(inventories, func(a, b *keyInventory) int { return cmp.Compare(a.CountFragments(), b.CountFragments()) })
	rebuilds := make([]Rebuild, len(inventories))
	for i, f := range inventories {
		index, _ := r.selectRebuild(p, f)
		rebuilds[i] = Rebuild{Key: f.key, State: f.Target, Index: index, Sources: f.ListSources()}
	}
	r.repair.summary.LeastFragments = inventories[0].CountFragments()
	r.host.RebuildFragments(&p.Assignment, rebuilds)
	var rebuilt []int
	var diskErr error
	for i := range rebuilds {
		if err := rebuilds[i].Err; err == nil {
			rebuilt = append(rebuilt, i)
		} else if !errors.Is(err, protocol.ErrFewFragments) {
			diskErr = err
		}
	}
	// Of several servers that rebuild one key, the last to finish finds it complete.
	return errors.Join(diskErr, r.refreshInventories(p, inventories, rebuilt, nil))
}

func (r *Recovery) selectRebuild(p *protocol.Partition, f *keyInventory) (_ protocol.Slot, exists bool) {
	if !f.Target.IsLive() || !f.IsTargetVersionCommitted() || !f.GetReplied().Contains(p.Slot) {
		return 0, false
	}
	reachable := quorum.FindIndexes(f.ListSources())
	canDecode := reachable.Count() >= protocol.DataFragmentCount
	if !f.HasHomeFragment(p.Slot) {
		return p.Slot, f.MayBeReadable(f.key) || reachable.Contains(p.Slot)
	}
	if !canDecode || !r.repair.peers.needsHandoffs {
		return 0, false
	}
	return f.SelectHandoff(p.Slot, r.getFirstSlot())
}

// confirmTargets tells the slots which targets are committed, and which are complete.
func (r *Recovery) confirmTargets(p *protocol.Partition, inventories []*keyInventory) error {
	var changes slotChanges
	for _, f := range inventories {
		r.summarizeInventory(p, f)
		if !f.IsTargetCommitted() {
			continue
		}
		isComplete := f.IsComplete()
		for slot := range f.GetReplied().All() {
			entry := f.GetEntry(slot)
			hasHandoff := entry.Held.Count() > 1
			if !entry.Confirmed.Covers(&f.Target.ID) || isComplete && (!entry.Complete || hasHandoff) {
				changes[slot] = append(changes[slot], r.newConfirm(p, f.key, &f.Target.ID, isComplete, f.query.holders[slot].deadline))
			}
		}
	}
	_, err := r.queryInventory(p, peerSet{slots: protocol.AllSlots}, nil, &changes)
	return err
}

func (r *Recovery) newConfirm(p *protocol.Partition, key string, confirmed *protocol.StateID, complete bool, deadline protocol.Instant) protocol.Request {
	request := r.newCommit(p, key, &protocol.State{}, confirmed, deadline)
	request.Kind, request.Complete = protocol.RequestConfirm, complete
	return request
}

// summarizeInventory records in the pass what remains to be done for a key.
func (r *Recovery) summarizeInventory(p *protocol.Partition, f *keyInventory) {
	if !f.Target.IsLive() || f.IsComplete() {
		return
	}
	pass := &r.repair.pass
	pass.summary.ByFragments[f.CountFragments()]++
	if !f.IsResolved(f.Target.ID.Version, false) {
		pass.incompleteCount++
	}
	// A server that lacks its home fragment here has tried to rebuild it, if that can succeed.
	if f.CountFragments() < protocol.DataFragmentCount && !(f.MayBeReadable(f.key) && f.HasHomeFragment(p.Slot)) {
		pass.summary.UnfoundObjects++
	}
	isLost := f.GetReplied() == protocol.AllSlots && f.CountFragments() < protocol.DataFragmentCount
	if f.IsTargetCommitted() && !f.HasHomeFragment(p.Slot) && !isLost {
		pass.failedRebuilds = true
	}
}
