package engine

import (
	"slices"
	"time"
	"unsafe"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/logrecord"
	"ecstore/internal/storage/engine/statelog"
)

// applyOperation applies a prepared operation whose record is durable, in a commit and in a replay
// alike. It sets o.err, and returns the state for the completion.
func (s *Store) applyOperation(o *operation, now time.Duration) *protocol.KeyState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case o.isCorrupt && !s.opener.admitCorruptRecord(o):
	case s.salvagesOnlyFragments() && (o.Kind == logrecord.KindNamed || o.Kind == logrecord.KindPurge):
	case s.salvagesOnlyFragments() && o.Kind == logrecord.KindMutation:
		s.opener.applyToFragments(o)
	case o.Kind == logrecord.KindMutation:
		s.applyMutation(o.entry, o.Partition, &o.Mutation, now)
	case o.Kind == logrecord.KindFragment:
		// The original of a moved fragment is usually gone when the index is rebuilt.
		if !o.IsMove() || (!s.moveFragment(o, now) && s.isRebuilding()) {
			s.space.addLiveRecord(o.location)
			s.landFragment(o, o.location, int64(len(o.Data)), now)
		}
	case o.BelongsToBlob() && s.isRebuilding():
		s.opener.salvageRecord(o)
	case o.BelongsToBlob() && o.IsMove():
		s.moveBlobRecord(o)
	case o.Kind == logrecord.KindPiece:
		o.err = s.appendPiece(o, now)
	case o.Kind == logrecord.KindComposition:
		o.err = s.composeBlob(o, now)
	case o.Kind == logrecord.KindPurge:
		s.purgeKey(o.entry, now)
	case o.Kind == logrecord.KindNamed:
		s.setNamedRecord(o.Key, o.Data)
	}
	if o.entry == nil || o.err != nil || o.completion == nil {
		return nil
	}
	// The marker and the strings stay valid, because the entry is pinned, and only the committer replaces them.
	statelog.CopyKeyState(&s.committer.completedState, &o.entry.state)
	return &s.committer.completedState
}

// applyMutation requires Store.mutex, as do the other functions of this file. e must be pinned.
func (s *Store) applyMutation(e *entry, partition protocol.PartitionID, mutation *protocol.Mutation, now time.Duration) (isChanged bool) {
	isChanged = s.changeState(e, partition, now, func(retired []protocol.Fragment) ([]protocol.Fragment, bool) {
		return e.state.Apply(mutation, retired)
	})
	if isChanged && mutation.Kind == protocol.MutationLand {
		s.copyBytes += getCopyBytes(&mutation.Fragment)
	}
	return isChanged
}

// changeState is the only function that changes the protocol state of a key. change modifies e.state as KeyState.Apply does.
func (s *Store) changeState(e *entry, partition protocol.PartitionID, now time.Duration, change func(retired []protocol.Fragment) ([]protocol.Fragment, bool)) (isChanged bool) {
	before, usageBefore, previous := e.summary, getObjectUsage(e.state.State.Marker), getStateReferences(&e.state.State)
	var confirmedContent protocol.StateID
	if s.contentSequences != nil {
		confirmedContent = e.state.Confirmed.WithoutTags()
	}
	retired, changed := change(s.retiredBuffer[:0])
	if getStateReferences(&e.state.State) != previous {
		e.memory.Adopt(&e.state.State)
	}
	if !changed {
		return false
	}
	if e.state.IsEmpty() {
		e.state = protocol.KeyState{}
	}
	e.compactFragments()
	s.sequence++
	if s.contentSequences != nil && e.state.Confirmed.WithoutTags() != confirmedContent {
		*s.contentSequences.getSlot(e.key.Name) = s.sequence
	}
	e.summary, e.digest = statelog.SummarizeState(&e.state, partition, s.sequence), 0
	s.checkpointer.markEntryDirty(e, s.cache.measureEntry(e))
	s.recordChange(e, &before, usageBefore)
	s.retiredBuffer = retired
	if len(retired) == 0 {
		return true
	}
	// A reader finds each fragment either in the state or in the retired table.
	if !s.isReplaying() {
		s.retired.add(e.key.Name, e.state.State.ID.Version, retired, now, now+s.options.GracePeriod)
	}
	for index := range retired {
		s.counters.retiredBytes.Add(max(retired[index].Size, int64(retired[index].Location.Length)))
		s.copyBytes -= getCopyBytes(&retired[index])
		if location := retired[index].Location; logrecord.IsBlobLocation(location) {
			s.scheduleRelease(logrecord.BlobID(location.Segment), now+s.options.GracePeriod)
		} else {
			s.space.keepReadable(location, now+s.options.GracePeriod)
			s.space.removeLiveRecord(location)
		}
	}
	return true
}

// stateReferences identifies the memory of a state. It changes when a state takes a marker or a value from a mutation.
type stateReferences struct {
	marker                    *protocol.Marker
	headers, tags             *byte
	headersLength, tagsLength int
}

func getStateReferences(state *protocol.State) stateReferences {
	headers, tags := state.Values[protocol.RegisterHeaders], state.Values[protocol.RegisterTags]
	return stateReferences{state.Marker, unsafe.StringData(headers), unsafe.StringData(tags), len(headers), len(tags)}
}

func getCopyBytes(fragment *protocol.Fragment) int64 {
	if fragment.HasCopy {
		return fragment.Size
	}
	return 0
}

func (s *Store) landFragment(o *operation, location protocol.Location, size int64, now time.Duration) {
	o.Mutation.Fragment.Location, o.Mutation.Fragment.Size = location, size
	s.applyMutation(o.entry, o.Partition, &o.Mutation, now)
}

// moveFragment points the fragment at its copy, and reports whether it is live. A move is not a
// change of the key, and gets no sequence number.
func (s *Store) moveFragment(o *operation, now time.Duration) bool {
	e := o.entry
	index := findSameFragment(e.state.Fragments, &o.Mutation.Fragment)
	if index < 0 || !s.isOriginal(e.state.Fragments[index].Location, o) {
		if expiry := s.retired.move(o.Key, o.Mutation.Fragment.Version, o.MovedFrom, o.location); expiry > now {
			s.space.keepReadable(o.location, expiry)
		}
		return false
	}
	s.space.addLiveRecord(o.location)
	s.space.removeLiveRecord(e.state.Fragments[index].Location)
	e.state.Fragments[index].Location = o.location
	s.checkpointer.markEntryDirty(e, 0)
	return true
}

// isOriginal reports whether move replaces the record at location. The replay of a damaged log may
// have missed the moves in between.
func (s *Store) isOriginal(location protocol.Location, move *operation) bool {
	return location == move.MovedFrom || s.isReplaying() && s.space.isMissing(location)
}

func findSameFragment(fragments []protocol.Fragment, fragment *protocol.Fragment) int {
	return slices.IndexFunc(fragments, func(f protocol.Fragment) bool { return f.Version == fragment.Version && f.Index == fragment.Index })
}

func findFragmentAt(state *protocol.KeyState, location protocol.Location) int {
	return slices.IndexFunc(state.Fragments, func(f protocol.Fragment) bool { return f.Location == location })
}

func (s *Store) purgeKey(e *entry, now time.Duration) {
	// The fragments go first, because MutationForget would keep their reservations.
	var mutations []protocol.Mutation
	for _, fragment := range e.state.Fragments {
		mutations = append(mutations, protocol.Mutation{Kind: protocol.MutationDropFragment, Fragment: fragment})
	}
	mutations = append(mutations,
		protocol.Mutation{Kind: protocol.MutationForget, State: e.state.State},
		protocol.Mutation{Kind: protocol.MutationAbstain, Abstention: protocol.ReplicaVoter})
	if consensus := e.state.Consensus; consensus != nil {
		mutations = append(mutations, protocol.Mutation{Kind: protocol.MutationDropConsensus, Consensus: consensus})
	}
	for index := range mutations {
		s.applyMutation(e, e.summary.Partition, &mutations[index], now)
	}
}
