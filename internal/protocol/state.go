package protocol

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"ecstore/internal/base/mutation"
)

// VersionID is random, unique per write, and carries no order.
type VersionID [16]byte

// Version is a VersionID with its position in the history of the key. The zero Version stands for
// a key without a marker, and is older than every other.
type Version struct {
	Timestamp DataTimestamp
	ID        VersionID
	// Rank is 0 unless a conditional change wrote the version. It then orders the version among those with its
	// timestamp, in place of the prefix of ID.
	Rank uint64
}

func (id VersionID) GetPrefix() uint64 { return binary.BigEndian.Uint64(id[:]) }

func (v Version) getRank() uint64 { return cmp.Or(v.Rank, v.ID.GetPrefix()) }

// comparePosition is Compare without the tie between two candidates for the successor of one version.
func (v Version) comparePosition(other Version) int {
	return cmp.Or(v.Timestamp.Compare(other.Timestamp), cmp.Compare(v.getRank(), other.getRank()))
}

// BuildSuccessor returns the version id at the position directly after v. Another version sorts between the two
// only if it has their timestamp, and 64 random bits of its ID equal one of their ranks.
func (v Version) BuildSuccessor(id VersionID) Version {
	if rank := v.getRank() + 1; rank != 0 {
		return Version{v.Timestamp, id, rank}
	}
	return Version{DataTimestamp{v.Timestamp.dataNanos + 1}, id, 1}
}

// IsZero reports whether v stands for a key without a marker.
func (v Version) IsZero() bool { return v.Timestamp.IsZero() }

// Compare orders versions by data timestamp, then by rank, and ties by ID.
func (v Version) Compare(other Version) int {
	if order := v.Timestamp.Compare(other.Timestamp); order != 0 || v == other {
		return order
	}
	return cmp.Or(v.comparePosition(other), bytes.Compare(v.ID[:], other.ID[:]))
}

// Register names one of the metadata registers of a version.
type Register uint8

// The registers are merged separately, so an update of one never undoes an update of another.
const (
	RegisterHeaders Register = iota
	RegisterTags
	RegisterChecksum
	RegisterDate
	RegisterStoredTime
	// TimestampCount counts all registers, and RegisterCount those with their own element of State.Values.
	TimestampCount
	RegisterCount = RegisterChecksum
)

// StateID identifies a State. IDs form a lattice: a newer version is above every state of an older
// one, and within one version each register is ordered by itself.
type StateID struct {
	Version  Version
	Metadata [TimestampCount]MetadataTimestamp
}

// CompareRegister totally orders IDs by version, then by one register.
func (id *StateID) CompareRegister(other *StateID, register Register) int {
	if order := id.Version.Compare(other.Version); order != 0 {
		return order
	}
	return id.Metadata[register].Compare(other.Metadata[register])
}

// compareVersion is Version.Compare without a call for equal versions.
func (id *StateID) compareVersion(other *StateID) int {
	if id.Version == other.Version {
		return 0
	}
	return id.Version.Compare(other.Version)
}

// Covers reports whether id is other or newer than other in every respect.
func (id *StateID) Covers(other *StateID) bool {
	if order := id.compareVersion(other); order != 0 {
		if mutation.IsDisabled("metadata timestamps do not order versions") {
			return max(id.Version.Timestamp.dataNanos, id.Metadata[RegisterTags].metadataNanos) >
				max(other.Version.Timestamp.dataNanos, other.Metadata[RegisterTags].metadataNanos)
		}
		return order > 0
	}
	own, others := &id.Metadata, &other.Metadata
	return own[RegisterHeaders].countOlder(&others[RegisterHeaders])|own[RegisterTags].countOlder(&others[RegisterTags])|
		own[RegisterChecksum].countOlder(&others[RegisterChecksum])|own[RegisterDate].countOlder(&others[RegisterDate])|
		own[RegisterStoredTime].countOlder(&others[RegisterStoredTime]) == 0
}

// Merge raises id to the least ID that covers both, and reports whether id changed.
func (id *StateID) Merge(other *StateID) bool {
	if id.Covers(other) {
		return false
	}
	if id.Version != other.Version {
		*id = *other
		return true
	}
	for register := range id.Metadata {
		if id.Metadata[register].countOlder(&other.Metadata[register]) != 0 {
			id.Metadata[register] = other.Metadata[register]
		}
	}
	return true
}

// AllowsDeltaCommit reports whether a server that has the version lacks nothing of the state but its tags.
func (id *StateID) AllowsDeltaCommit() bool {
	return id.Metadata[RegisterHeaders] == MetadataTimestamp{} && !id.hasChecksumRegister() && !id.HasDate()
}

// Holder is one entry of a marker's slot list.
type Holder struct {
	Slot Slot
	// Boot is the boot in which Slot acknowledged the fragment, or 0 if none had at the commit.
	Boot BootID
}

// PartRun describes Count consecutively numbered parts of Size bytes each.
type PartRun struct {
	FirstNumber uint32
	Count       uint32
	Size        int64
}

// Marker is the immutable description of a version. Markers are shared by pointer.
type Marker struct {
	// Deleted makes the marker a tombstone, which has no fragments, and no other field but Ancestors.
	Deleted bool
	Size    int64
	// Checksum is the CRC64NVME of the object.
	Checksum uint64
	// Seed binds the checksums inside the fragments to this object.
	Seed uint64
	// Parts is empty for an object that was encoded as one part with the number 0.
	Parts []PartRun
	// Attributes is opaque to the protocol, except for its Envelope.
	Attributes string
	// Holders is the slot list, by fragment index.
	Holders [SlotCount]Holder
	// Ancestors is empty unless a conditional change wrote the version. It then has the ID prefix of its base,
	// followed by the ancestors of that, MaxAncestors at most. The prefix of a key without a marker is 0.
	Ancestors []uint64
}

// MaxAncestors bounds Marker.Ancestors.
const MaxAncestors = 8

// State is a version with one value for each of its registers. The zero State is an absent key.
type State struct {
	ID     StateID
	Marker *Marker
	Values [RegisterCount]string
}

// IsLive reports whether the state is an object, rather than absent or deleted.
func (s *State) IsLive() bool { return s.Marker != nil && !s.Marker.Deleted }

// IsCommittable reports whether a Commit may carry s: a whole state, or a delta, which has no
// marker and changes only the tags of a server that has its version.
func (s *State) IsCommittable() bool {
	return !s.ID.Version.IsZero() && (s.Marker != nil || s.ID.AllowsDeltaCommit())
}

// Merge raises s to the least state that covers both, and reports whether s changed. It is
// commutative and idempotent, so reordered and duplicated commits converge.
func (s *State) Merge(other *State) bool {
	if s.ID.Covers(&other.ID) {
		return false
	}
	if s.ID.Version != other.ID.Version {
		*s = *other
		return true
	}
	before, values := s.ID, s.SplitValues()
	s.ID.Merge(&other.ID)
	for register, value := range other.SplitValues() {
		if s.ID.Metadata[register] != before.Metadata[register] {
			values[register] = value
		}
	}
	s.JoinValues(&values)
	return true
}

// ReplaceKnown overwrites the marker and the values that s shares with known by those of source.
// With an empty source it omits them from a reply, and with known itself it restores them.
func (s *State) ReplaceKnown(known *StateID, source *State) {
	if s.ID.Version != known.Version {
		return
	}
	s.Marker = source.Marker
	if s.ID.Metadata[RegisterHeaders] == known.Metadata[RegisterHeaders] && [2]MetadataTimestamp(s.ID.Metadata[RegisterChecksum:]) == [2]MetadataTimestamp(known.Metadata[RegisterChecksum:]) {
		s.Values[RegisterHeaders] = source.Values[RegisterHeaders]
	}
	if s.ID.Metadata[RegisterTags] == known.Metadata[RegisterTags] {
		s.Values[RegisterTags] = source.Values[RegisterTags]
	}
}

// HasSameSuffix reports whether attempts that publish the same object have generated both IDs.
func (id VersionID) HasSameSuffix(other VersionID) bool { return [8]byte(id[8:]) == [8]byte(other[8:]) }
