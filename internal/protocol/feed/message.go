package feed

import "ecstore/internal/protocol"

// MaxPageEntries bounds PartitionRequest.Limit.
const MaxPageEntries = 1024

// Request is the one message of a Reader to a server. It covers many partitions, because a server can hold thousands.
// It changes nothing on the disk, and needs format 4.
type Request struct {
	// Prefixes selects the keys that a listing reports. It is sorted, and no element is a prefix of another.
	Prefixes   []string
	Partitions []PartitionRequest
	Holds      []Hold
}

// Hold has the arguments of protocol.PartitionMemory.HoldTombstones. A Progress of 0 releases all tombstones.
type Hold struct {
	Partition protocol.PartitionID
	Released  protocol.DataTimestamp
	Progress  uint64
}

// Suitability says how good a source of changes a server is in one partition. A larger value is worse.
type Suitability uint8

const (
	// SuitabilityPreferred is a voter that lists only recent changes.
	SuitabilityPreferred Suitability = iota
	// SuitabilityRebuilding is a voter that also lists each old key whose fragment it has rebuilt.
	SuitabilityRebuilding
	// SuitabilityNoCursor is a voter that would list all its keys.
	SuitabilityNoCursor
	// SuitabilityNone is a server that is no voter, or cannot read its keys.
	SuitabilityNone
)

// PartitionRequest asks for the keys of one partition.
type PartitionRequest struct {
	Partition protocol.PartitionID
	Epoch     protocol.Epoch
	// Accepted is the worst Suitability with which the server reports keys.
	Accepted Suitability
	// Keys are reported in any case.
	Keys []string
	// Limit bounds the entries of each listing, and is 0 for a request without listings.
	Limit int
	// Resume continues the changes at Cursor. With protocol.ScanBacklog, it also continues the unconfirmed records.
	Resume protocol.ScanResume
}

// Reply answers a Request.
type Reply struct {
	// Position is the end of the server's list of changes.
	Position protocol.Position
	// Partitions has one element for each of Request.Partitions.
	Partitions []PartitionReply
}

// PartitionReply answers a PartitionRequest. The fields after Suitability are set only if that was accepted.
type PartitionReply struct {
	// Epoch is the one that the server has stored. Assignment is set if the server knows a newer one than the request's.
	Epoch       protocol.Epoch
	Assignment  *protocol.Assignment
	Suitability Suitability

	// Reclaimed and ReclaimWatermark are not older than Entries.
	Reclaimed, ReclaimWatermark protocol.DataTimestamp
	// Entries omits the keys that have neither a marker nor an abstention. A key can occur more than once.
	Entries []Entry
	// More says that a listing has not reached its end. Both continue at Next.
	More bool
	Next protocol.ScanResume
}

// Summary is the part of a protocol.State that an event needs.
type Summary struct {
	ID                 protocol.StateID
	IsDeleted, HasTags bool
	Size               int64
	Attributes         string
}

func summarizeState(state *protocol.State) Summary {
	if !state.IsLive() {
		return Summary{ID: state.ID, IsDeleted: true}
	}
	return Summary{ID: state.ID, HasTags: state.Values[protocol.RegisterTags] != "", Size: state.Marker.Size, Attributes: state.Marker.Attributes}
}

// merge raises s to the least state that covers both.
func (s *Summary) merge(other *Summary) {
	merged := s.ID
	merged.Merge(&other.ID)
	if other.ID.CompareRegister(&s.ID, protocol.RegisterTags) > 0 {
		*s = *other
	}
	s.ID = merged
}

// Entry is what one server reports about one key.
type Entry struct {
	Key string
	Summary
	// IsConfirmed says that the server has been told that exactly this state is committed.
	IsConfirmed bool
	// IsAbstention says that the entry is no vote.
	IsAbstention bool
	// IsChanging says that a change is in progress, so the record was probably listed for that and not for its state.
	IsChanging bool
	// ContentPosition is one at which the server had confirmed the state, apart from its tags. It is zero if the server has not
	// confirmed that much, or if the tags have never been updated.
	ContentPosition protocol.Position
}
