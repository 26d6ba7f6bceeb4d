package protocol

import (
	"cmp"
	"errors"
	"slices"
)

// repairKeys brings the keys of records as close to complete as the reachable slots allow. A server
// only ever writes fragments to its own disk, so the replacements of a dead server work in parallel.
func (r *Recovery) repairKeys(p *Partition, records []*Record) error {
	keys := make([]string, len(records))
	expired := make([][]Fragment, len(records))
	now := r.host.Now()
	for i, record := range records {
		keys[i], expired[i] = record.Key, record.findExpiredFragments(now, r.timing)
	}
	r.progress.ExaminedKeys += len(keys)
	s, err := r.queryInventory(p, r.repair.peers.reachable, keys, nil)
	if err != nil {
		return err
	}
	if !s.replied.Contains(p.Slot) {
		return ErrNoQuorum
	}
	inventories := make([]*keyInventory, len(keys))
	for i := range keys {
		inventories[i] = s.getKeyInventory(i)
	}
	if s.isSettled(p, r.timing) {
		if err := r.dropAbandoned(p, inventories, expired); err != nil {
			return err
		}
		if err := r.forgetAbandoned(p, inventories, records); err != nil {
			return err
		}
	}
	if err := r.verifyTargets(p, inventories); err != nil {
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

// dropAbandoned retires the abandoned ones among expired, which stay readable for the grace period.
func (r *Recovery) dropAbandoned(p *Partition, inventories []*keyInventory, expired [][]Fragment) error {
	var changes []Change
	for i, f := range inventories {
		for _, fragment := range expired[i] {
			if f.isAbandoned(fragment.Version) {
				changes = append(changes, Change{f.key, Mutation{Kind: MutationDropFragment, Fragment: fragment}})
			}
		}
	}
	r.progress.AbandonedFragments += len(changes)
	return r.host.Apply(p.Assignment.Epoch, changes)
}

// forgetAbandoned removes this server's markers of versions that can no longer be committed. The server
// then counts as empty on those keys, and not among the MaxStaleServers.
func (r *Recovery) forgetAbandoned(p *Partition, inventories []*keyInventory, records []*Record) error {
	var changes []Change
	for i, f := range inventories {
		// The writer of an aged marker was past its deadline when the inventory query began.
		if record := records[i]; record.Sequence <= r.repair.pass.agedSequence && f.mayForget(p.Slot, &record.State) {
			changes = appendForget(changes, f.key, &record.State, ReplicaEmpty)
			r.progress.AbandonedMarkers++
		}
	}
	return r.applyAbstentions(p, changes)
}

// verifyTargets reads the fragments of each target that is an uncommitted version, and falls back to
// an older target if too few are intact.
func (r *Recovery) verifyTargets(p *Partition, inventories []*keyInventory) error {
	// All three are indexed like findings.
	intact, rejected := make([]VersionID, len(inventories)), make([][]VersionID, len(inventories))
	sources := make([]Placements, len(inventories))
	var examined []int
	for {
		var rebuilds []Rebuild
		var indexes []int
		for i, f := range inventories {
			if f.needsVerification() && f.target.ID.Version.ID != intact[i] {
				rebuilds, indexes = append(rebuilds, Rebuild{Key: f.key, State: f.target, Sources: f.placements, VerifyOnly: true}), append(indexes, i)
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
				inventories[i].selectTarget(rejected[i])
			}
		}
	}
	// Reading a large object can outlast the deadline of the inventory query.
	if err := r.refreshInventories(p, inventories, examined, nil); err != nil {
		return err
	}
	for _, i := range examined {
		// A source that has dropped its fragment may have sent a retired copy, which will not last.
		if !inventories[i].listsAll(intact[i], &sources[i]) {
			intact[i] = VersionID{}
		}
		for f := inventories[i]; f.needsVerification() && f.target.ID.Version.ID != intact[i]; f.selectTarget(rejected[i]) {
			rejected[i] = append(rejected[i], f.target.ID.Version.ID)
		}
	}
	return nil
}

// writeBack sends each target to the slots that lack it, unless it cannot become committed.
func (r *Recovery) writeBack(p *Partition, inventories []*keyInventory) error {
	var changes slotChanges
	var changed []int
	for i, f := range inventories {
		lagging := f.replied &^ f.findHolders(&f.target.ID)
		var confirmed StateID
		if f.isTargetCommitted() {
			confirmed = f.target.ID
		} else if f.replied.Count() < CommitQuorum {
			continue
		}
		for slot := range lagging.All() {
			changes[slot] = append(changes[slot], r.newCommit(p, f.key, &f.target, &confirmed, f.inventoryQuery.deadlines[slot]))
		}
		if lagging != 0 {
			changed = append(changed, i)
		}
	}
	return r.refreshInventories(p, inventories, changed, &changes)
}

// refreshInventories executes changes, and then queries the inventories with the given indexes again.
func (r *Recovery) refreshInventories(p *Partition, inventories []*keyInventory, indexes []int, changes *slotChanges) error {
	if len(indexes) == 0 {
		return nil
	}
	keys := make([]string, len(indexes))
	for i, index := range indexes {
		keys[i] = inventories[index].key
	}
	s, err := r.queryInventory(p, inventories[indexes[0]].inventoryQuery.replied, keys, changes)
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
func (r *Recovery) rebuildFragments(p *Partition, inventories []*keyInventory) error {
	slices.SortStableFunc(inventories, func(a, b *keyInventory) int { return cmp.Compare(a.countFragments(), b.countFragments()) })
	rebuilds := make([]Rebuild, len(inventories))
	for i, f := range inventories {
		index, _ := r.selectRebuild(p, f)
		rebuilds[i] = Rebuild{Key: f.key, State: f.target, Index: index, Sources: f.findSources()}
	}
	r.repair.summary.LeastFragments = inventories[0].countFragments()
	r.host.RebuildFragments(&p.Assignment, rebuilds)
	var rebuilt []int
	var diskErr error
	for i := range rebuilds {
		if err := rebuilds[i].Err; err == nil {
			rebuilt = append(rebuilt, i)
		} else if !errors.Is(err, ErrFewFragments) {
			diskErr = err
		}
	}
	// Of several servers that rebuild one key, the last to finish finds it complete.
	return errors.Join(diskErr, r.refreshInventories(p, inventories, rebuilt, nil))
}

func (r *Recovery) selectRebuild(p *Partition, f *keyInventory) (_ Slot, exists bool) {
	if !f.target.IsLive() || !f.isTargetCommitted() || !f.replied.Contains(p.Slot) {
		return 0, false
	}
	sources := f.findSources()
	reachable := sources.findUnion(AllSlots)
	canDecode := reachable.Count() >= DataFragmentCount
	if !f.placements[p.Slot].Contains(p.Slot) {
		return p.Slot, canDecode || reachable.Contains(p.Slot)
	}
	if !canDecode || !r.repair.peers.needsHandoffs {
		return 0, false
	}
	return f.selectHandoff(p.Slot, r.getFirstSlot())
}

// confirmTargets tells the slots which targets are committed, and which are complete.
func (r *Recovery) confirmTargets(p *Partition, inventories []*keyInventory) error {
	var changes slotChanges
	for _, f := range inventories {
		if r.summarizeInventory(p, f); !f.isTargetCommitted() {
			continue
		}
		isComplete := f.isComplete()
		for slot := range f.replied.All() {
			entry := f.getEntry(slot)
			hasHandoff := entry.Held.Count() > 1
			if !entry.Confirmed.Covers(&f.target.ID) || isComplete && (!entry.Complete || hasHandoff) {
				changes[slot] = append(changes[slot], r.newConfirm(p, f.key, &f.target.ID, isComplete, f.inventoryQuery.deadlines[slot]))
			}
		}
	}
	_, err := r.queryInventory(p, AllSlots, nil, &changes)
	return err
}

func (r *Recovery) newConfirm(p *Partition, key string, confirmed *StateID, complete bool, deadline Instant) Request {
	request := r.newCommit(p, key, &State{}, confirmed, deadline)
	request.Kind, request.Complete = RequestConfirm, complete
	return request
}

// summarizeInventory records in the pass what remains to be done for a key.
func (r *Recovery) summarizeInventory(p *Partition, f *keyInventory) {
	if !f.target.IsLive() || f.isComplete() {
		return
	}
	pass := &r.repair.pass
	pass.summary.ByFragments[f.countFragments()]++
	isLost := f.replied == AllSlots && f.countFragments() < DataFragmentCount
	if f.isTargetCommitted() && !f.placements[p.Slot].Contains(p.Slot) && !isLost {
		pass.failedRebuilds = true
	}
}

// lacksFragment reports whether the record is an object without the fragment with index.
func (k *KeyState) lacksFragment(index Slot) bool {
	return k.State.IsLive() && !k.GetHeld(k.State.ID.Version.ID).Contains(index)
}

// IsDefective reports whether the record of the server in slot home shows, by itself, work that no
// write in flight is going to do.
func (k *KeyState) IsDefective(home Slot) bool {
	return k.Abstention != ReplicaVoter || k.lacksFragment(home) && k.Confirmed.Version == k.State.ID.Version
}
