package protocol

import "strings"

// KeyRange selects the keys of a listing.
type KeyRange struct {
	Prefix string
	// Delimiter, if not empty, folds the keys that contain it after Prefix into common prefixes.
	Delimiter string
	// Start is the lowest key. It begins with Prefix.
	Start string
}

// Bound is an exclusive upper bound on keys. The empty Bound is above every key.
type Bound string

// Includes reports whether key is below b.
func (b Bound) Includes(key string) bool { return b == "" || key < string(b) }

// Compare orders bounds.
func (b Bound) Compare(other Bound) int {
	if b == "" || other == "" {
		return strings.Compare(string(other), string(b))
	}
	return strings.Compare(string(b), string(other))
}

// GetKeyEnd returns the least bound that includes key.
func GetKeyEnd(key string) Bound { return Bound(key + "\x00") }

// GetPrefixEnd returns the least bound that includes every key with prefix.
func GetPrefixEnd(prefix string) Bound {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] != 0xff {
			return Bound(append([]byte(prefix[:i]), prefix[i]+1))
		}
	}
	return ""
}

// FindCommonPrefix returns the common prefix into which key, which begins with Prefix, is folded.
func (r *KeyRange) FindCommonPrefix(key string) (prefix string, isFolded bool) {
	position := strings.Index(key[len(r.Prefix):], r.Delimiter)
	if r.Delimiter == "" || position < 0 {
		return "", false
	}
	return key[:len(r.Prefix)+position+len(r.Delimiter)], true
}

// Advance moves Start to end, and reports whether the range still has keys.
func (r *KeyRange) Advance(end Bound) bool {
	if end == "" {
		return false
	}
	r.Start = max(r.Start, string(end))
	return strings.HasPrefix(r.Start, r.Prefix)
}

// SkipEntry moves Start past key and past the common prefix of key, and reports whether the range
// still has keys.
func (r *KeyRange) SkipEntry(key string) bool {
	if strings.HasPrefix(key, r.Prefix) {
		if prefix, isFolded := r.FindCommonPrefix(key); isFolded {
			return r.Advance(GetPrefixEnd(prefix))
		}
	}
	return r.Advance(GetKeyEnd(key))
}

// ListRequest asks one server for the first keys of a range.
type ListRequest struct {
	KeyRange
	// Limit bounds the entries of the reply, and is at least 1.
	Limit int
	// Partitions holds those in which the sender believes the server to have a slot.
	Partitions []PartitionEpoch
	// SkippedPrefixes holds common prefixes, in ascending order. Of their keys, the reply covers only ExampleKeys,
	// which do not count against Limit.
	SkippedPrefixes, ExampleKeys []string
}

// PartitionEpoch is a partition with the epoch that the sender knows.
type PartitionEpoch struct {
	Partition PartitionID
	Epoch     Epoch
}

// ListReply is a server's report about every key from ListRequest.Start to End. A key without an
// entry is reported as not IsListed, unless it follows an entry that IsFinal in its common prefix.
type ListReply struct {
	Status Status
	End    Bound
	// Exceptions holds the requested partitions in which the server is not a voter of that epoch.
	Exceptions []ListException
	// Entries is in ascending order of key.
	Entries []ListEntry
}

// ListException is the part of a Reply that does not depend on the key.
type ListException struct {
	Partition    PartitionID
	Status       Status
	Epoch        Epoch
	ReplicaState ReplicaState
	Assignment   *Assignment
}

// ListEntry is what a listing needs of a KeyState. Its IDs omit the tags register, so tag updates
// never leave a key undecided.
type ListEntry struct {
	Key           string
	ID, Confirmed StateID
	Abstention    ReplicaState
	// IsLive says that the fields after it describe an object.
	IsLive     bool
	Size       int64
	Checksum   uint64
	Attributes string
	Headers    string
}

// IsListed reports whether a scan has an entry for the record. A confirmed tombstone needs none: it
// is committed, so it may stand for every older version. An unconfirmed one may never take effect.
// The store files records by this result, so a change of it is a change of the disk format.
func (k *KeyState) IsListed() bool {
	isSettledDelete := !k.State.IsLive() && k.State.ID.Version.Compare(k.Confirmed.Version) <= 0
	return !isSettledDelete || k.Abstention != ReplicaVoter
}

// GetListEntry returns the entry of a record that IsListed.
func (k *KeyState) GetListEntry(key string) ListEntry {
	entry := ListEntry{Key: key, ID: k.State.ID, Confirmed: k.Confirmed, Abstention: k.Abstention, IsLive: k.State.IsLive()}
	entry.ID.Metadata[RegisterTags], entry.Confirmed.Metadata[RegisterTags] = MetadataTimestamp{}, MetadataTimestamp{}
	if marker := k.State.Marker; entry.IsLive {
		entry.Size, entry.Checksum, entry.Attributes = marker.Size, marker.Checksum, marker.Attributes
		entry.Headers = k.State.Values[RegisterHeaders]
	}
	return entry
}

// IsFinal reports whether the server skips the rest of the entry's common prefix, because the entry
// very probably proves that the prefix exists.
func (e *ListEntry) IsFinal() bool {
	return e.IsLive && !HasHiddenFlag(e.Attributes) && e.Abstention == ReplicaVoter && e.ID.Version == e.Confirmed.Version
}

// FindListException returns the server's exception for one requested partition, if it has one. before
// and after are its views before and after it read the entries; see BeginReply.
func FindListException(requested PartitionEpoch, before, after *Partition) (_ ListException, exists bool) {
	exception := ListException{Partition: requested.Partition}
	if before == nil || after == nil {
		exception.Status = StatusNotHolder
		return exception, true
	}
	exception.Epoch, exception.ReplicaState = after.Assignment.Epoch, max(before.ReplicaState, after.ReplicaState)
	if !after.IsHolder || before.Assignment.Epoch != after.Assignment.Epoch {
		exception.Status = StatusNotHolder
	}
	if requested.Epoch < exception.Epoch {
		exception.Assignment = &after.Assignment
	}
	return exception, exception != ListException{Partition: requested.Partition, Epoch: requested.Epoch}
}
