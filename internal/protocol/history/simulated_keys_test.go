package history

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"time"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
)

// simulatedKeys implements Keys and Reader with the guarantees that package sim checks for single keys, and no more. Each method yields
// to the scheduler wherever the real operation has a separate round, so other requests and crashes can come between.
type simulatedKeys struct {
	*simulation
	yield func()
	// onUpdate is called with the state that UpdateTags is about to commit.
	onUpdate func(*protocol.State)
}

// runChange applies effect, unless it injects a refusal. effect then runs now, later or never.
func (k *simulatedKeys) runChange(effect func() error) error {
	k.yield()
	if !k.drawChance(k.refusalRate) {
		return effect()
	}
	switch k.random.IntN(3) {
	case 0:
		_ = effect() // The client does not learn the outcome.
	case 1:
		k.lateEffects = append(k.lateEffects, func() { _ = effect() })
	}
	return protocol.ErrDeadline
}

func (s *simulation) storeVersion(key string, state protocol.State) {
	s.writeCount++
	state.ID.Version.Timestamp = protocol.NewDataTimestamp(s.writeCount)
	binary.BigEndian.PutUint64(state.ID.Version.ID[:], s.writeCount)
	state.ID.Metadata[protocol.RegisterHeaders].SetNanos(s.getWallNanos())
	s.states[key] = state
}

// writeIf is a conditional write of proposed. After a refusal, it can take effect only directly after the version that it has checked.
func (k *simulatedKeys) writeIf(key string, proposed protocol.State, condition *change.Condition, onCommit func(base, committed *protocol.State)) error {
	var checked *protocol.State
	for {
		k.yield()
		checked = new(k.states[key])
		if err := condition.Check(checked, k.getWallNanos()); err != nil {
			return err
		}
		state := proposed
		state.Marker = new(*proposed.Marker)
		if condition.CompleteProposal != nil {
			condition.CompleteProposal(&state, checked, k.getWallNanos())
		}
		err := k.runChange(func() error {
			if current := k.states[key]; current.ID.Version != checked.ID.Version || condition.DependsOnMetadata && current.ID != checked.ID {
				return protocol.ErrContended
			}
			k.guardedVersions[checked.ID.Version] = condition.DependsOnMetadata
			k.storeVersion(key, state)
			if onCommit != nil {
				onCommit(checked, &state)
			}
			return nil
		})
		if err != protocol.ErrContended {
			return err
		}
	}
}

// commitMetadata has no effect on a newer version, and fails if that has depended on the metadata.
func (k *simulatedKeys) commitMetadata(key string, updated *protocol.State) error {
	return k.runChange(func() error {
		if current := k.states[key]; current.ID.Version == updated.ID.Version {
			current.Merge(updated)
			k.states[key] = current
		} else if k.guardedVersions[updated.ID.Version] {
			return protocol.ErrGuarded
		}
		return nil
	})
}

func (k *simulatedKeys) ReadState(key string) (*protocol.State, error) {
	k.yield()
	if k.drawChance(k.refusalRate / 2) {
		return nil, protocol.ErrNoQuorum
	}
	return new(k.states[key]), nil
}

func (k *simulatedKeys) CopyObject(sourceKey string, source *protocol.State, key string, condition *change.Condition) error {
	if k.drawChance(0.5) {
		k.yield()
		if k.states[sourceKey].ID.Version != source.ID.Version {
			return object.ErrSourceChanged
		}
	}
	copied := protocol.State{Marker: source.Marker, Values: source.Values}
	copied.ID.Metadata[protocol.RegisterTags] = source.ID.Metadata[protocol.RegisterTags]
	return k.writeIf(key, copied, condition, nil)
}

func (k *simulatedKeys) UpdateTags(key, tags string, check func(*protocol.State) error) (*protocol.State, error) {
	state, err := k.ReadState(key)
	if err == nil && !state.IsVisible() {
		err = protocol.ErrNotFound
	}
	if err == nil && check != nil {
		err = check(state)
	}
	if err != nil {
		return nil, err
	}
	timestamp := &state.ID.Metadata[protocol.RegisterTags]
	*timestamp, state.Values[protocol.RegisterTags] = timestamp.Advance(k.getWallNanos(), k.random.Uint64()), tags
	k.onUpdate(state)
	return state, k.commitMetadata(key, state)
}

func (k *simulatedKeys) MergeTags(merge *change.TagMerge) error {
	state, err := k.ReadState(merge.Key)
	if err == nil && !state.IsLive() {
		err = protocol.ErrNotFound
	}
	if err == nil {
		err = merge.Check(state)
	}
	if err != nil {
		return err
	}
	if timestamp := &state.ID.Metadata[protocol.RegisterTags]; merge.Timestamp.Compare(*timestamp) > 0 {
		*timestamp, state.Values[protocol.RegisterTags] = merge.Timestamp, merge.Tags
	}
	if stored := &state.ID.Metadata[protocol.RegisterStoredTime]; merge.RestartsAge {
		*stored = stored.Advance(k.getWallNanos(), 0)
	}
	return k.commitMetadata(merge.Key, state)
}

func (k *simulatedKeys) WriteHidden(key string, envelope protocol.Envelope, _ string) error {
	return k.runChange(func() error {
		k.storeVersion(key, protocol.State{Marker: &protocol.Marker{Attributes: envelope.Wrap("")}})
		return nil
	})
}

func (k *simulatedKeys) DeleteIf(key string, condition *change.Condition) error {
	return k.writeIf(key, protocol.State{Marker: &protocol.Marker{Deleted: true}}, condition, nil)
}

func (k *simulatedKeys) ReadClock(string) (uint64, error) { return k.getWallNanos(), nil }
func (k *simulatedKeys) WaitForDeadline()                 { k.now += 5 * time.Second }
func (k *simulatedKeys) GenerateNonce() uint64            { return k.random.Uint64() }

func buildInfo(state *protocol.State) object.Info {
	return object.Info{Attributes: state.Marker.Attributes}
}

// List is no snapshot: it reads each key at another time. It may end a page early, and ignores the delimiter.
func (k *simulatedKeys) List(request object.ListRequest) (page object.ListPage, _ error) {
	for after := request.StartAfter; ; {
		k.yield()
		keys := slices.Sorted(maps.Keys(k.states))
		index := slices.IndexFunc(keys, func(key string) bool {
			state := k.states[key]
			return key > after && strings.HasPrefix(key, request.Prefix) && state.IsLive()
		})
		page.Truncated = index >= 0
		if index < 0 || len(page.Entries) == request.Limit || len(page.Entries) > 0 && k.drawChance(0.1) {
			return page, nil
		}
		after = keys[index]
		page.Entries = append(page.Entries, object.ListEntry{Key: after, Info: buildInfo(new(k.states[after]))})
	}
}

func (k *simulatedKeys) Get(request object.GetRequest) (object.Object, error) {
	switch state, err := k.ReadState(request.Key); {
	case err != nil:
		return object.Object{}, err
	case !state.IsLive():
		return object.Object{}, object.ErrNotFound
	case state.IsHidden():
		return object.Object{}, &object.HiddenError{Info: buildInfo(state)}
	default:
		return object.Object{Info: buildInfo(state)}, nil
	}
}
