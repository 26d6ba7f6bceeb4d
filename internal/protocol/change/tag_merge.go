package change

import (
	"errors"

	"ecstore/internal/protocol"
)

// TagMerge gives the current version of Key tags that were written elsewhere, together with their timestamp, unless it has
// tags with a higher one. Merges commute with each other and with updates. The version may be hidden.
type TagMerge struct {
	Key string
	// Check returns nil if the tags belong to current. Its error fails the merge. It must not block.
	Check     func(current *protocol.State) error
	Tags      string
	Timestamp protocol.MetadataTimestamp
	// RestartsAge also advances the time from which the version expires.
	RestartsAge bool
}

// IsContainedIn reports whether the merge would leave state unchanged.
func (m *TagMerge) IsContainedIn(state *protocol.State) bool {
	return !m.RestartsAge && state.ID.Metadata[protocol.RegisterTags].Compare(m.Timestamp) >= 0
}

// Run fails with ErrNotFound if the key has no object.
func (m *TagMerge) Run(executor Executor) error {
	current, err := ReadState(executor, m.Key)
	if err != nil {
		return err
	}
	if !current.IsLive() {
		return protocol.ErrNotFound
	}
	if err := m.Check(current); err != nil || m.IsContainedIn(current) {
		return err
	}
	return m.Commit(executor)
}

// Commit is Run for a caller that expects the tags to be new, which saves it a read. It commits even tags that it leaves as they are, because those may
// be the unfinished ones of another update.
func (m *TagMerge) Commit(executor Executor) error {
	keepsPresent := func(present protocol.MetadataTimestamp) bool { return present.Compare(m.Timestamp) >= 0 }
	options := UpdateOptions{Register: protocol.RegisterTags, Writer: executor.GenerateNonce(), restartsAge: m.RestartsAge, acceptsHidden: true}
	options.ComputeValue = func(current *protocol.State) (string, error) {
		if keepsPresent(current.ID.Metadata[protocol.RegisterTags]) {
			return current.Values[protocol.RegisterTags], m.Check(current)
		}
		return m.Tags, m.Check(current)
	}
	options.chooseTimestamp = func(present protocol.MetadataTimestamp) (protocol.MetadataTimestamp, error) {
		if keepsPresent(present) {
			return present, nil
		}
		return m.Timestamp, nil
	}
	_, err := RunUpdate(executor, m.Key, options)
	return err
}

// QueryTagBound returns a timestamp that exceeds the tags of the object at key, and those of each of its updates that has
// failed. It is zero if key has no visible object.
func QueryTagBound(executor Executor, key string) (protocol.MetadataTimestamp, error) {
	update, err := RunUpdate(executor, key, UpdateOptions{Register: protocol.RegisterTags, isQueryOnly: true})
	if errors.Is(err, protocol.ErrNotFound) {
		return protocol.MetadataTimestamp{}, nil
	}
	return update.Result().ID.Metadata[protocol.RegisterTags], err
}
