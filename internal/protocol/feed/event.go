package feed

import (
	"encoding/binary"
	"math/bits"

	"ecstore/internal/protocol"
)

// Kind says what has happened to a key. The values are part of the stored format.
type Kind uint8

const (
	// KindCreated stands for a new version or new headers, perhaps with new tags as well.
	KindCreated Kind = iota
	// KindDeleted stands for a DELETE or an expiry.
	KindDeleted
	// KindTagged and KindUntagged say that only the tags have changed.
	KindTagged
	KindUntagged
	// KindCount is the number of kinds.
	KindCount
)

// Event is a committed state of a key.
type Event struct {
	Key  string
	Kind Kind
	Summary
}

// classifyState returns KindCreated unless the content of the state is known to be logged, because a tag update in the same
// round would otherwise hide a PUT. The age of the content proves nothing, since a failed PUT can take effect at any time.
func (r *Reader) classifyState(k *keyVotes) Kind {
	state := &k.committed
	content := state.ID.WithoutTags()
	isContentLogged := k.loggedContent == content || r.logged.hasContent(k.key, &content)
	switch {
	case state.IsDeleted:
		return KindDeleted
	case !isContentLogged || state.ID == content:
		return KindCreated
	case state.HasTags:
		return KindTagged
	}
	return KindUntagged
}

// GetChangeNanos returns the time of the latest change in id.
func GetChangeNanos(id *protocol.StateID) uint64 {
	nanos := id.Version.Timestamp.Nanos()
	for _, timestamp := range id.Metadata {
		nanos = max(nanos, timestamp.Nanos())
	}
	return nanos
}

// Sequencer orders the committed states of one key as a big-endian number. It consists of the data timestamp, the
// rank, and the sum of the metadata timestamps, so a state has a higher one than any other that it covers.
type Sequencer [8 + 8 + 17]byte

// NewSequencer returns the Sequencer of id.
func NewSequencer(id *protocol.StateID) (sequencer Sequencer) {
	rank := id.Version.Rank
	if rank == 0 {
		rank = id.Version.ID.GetPrefix()
	}
	var overflow, high, low uint64
	for _, timestamp := range id.Metadata {
		var carry uint64
		low, carry = bits.Add64(low, timestamp.Writer(), 0)
		high, carry = bits.Add64(high, timestamp.Nanos(), carry)
		overflow += carry
	}
	encoded := binary.BigEndian.AppendUint64(sequencer[:0], id.Version.Timestamp.Nanos())
	encoded = append(binary.BigEndian.AppendUint64(encoded, rank), byte(overflow))
	binary.BigEndian.PutUint64(sequencer[len(encoded):], high)
	binary.BigEndian.PutUint64(sequencer[len(encoded)+8:], low)
	return sequencer
}
