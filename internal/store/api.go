package store

import (
	"context"
	"errors"
	"iter"
	"time"

	"ecstore/internal/protocol"
)

var errUnimplemented = errors.New("store: not implemented")

// Store is an open data directory.
type Store struct{}

// Recovery describes what Open found.
type Recovery struct {
	// IsNew is true if the directory held no store.
	IsNew bool
	// Damage is not nil if acknowledged changes may have been lost. The store then holds what could
	// be salvaged, and no named records.
	Damage error
	// ReplayedRecordCount is the number of log records after the last checkpoint.
	ReplayedRecordCount int
}

// Open opens or creates the store in options.Directory. Damage is not an error: see GetRecovery.
func Open(options Options) (*Store, error) { return nil, errUnimplemented }

// GetRecovery returns what Open found.
func (s *Store) GetRecovery() Recovery { return Recovery{} }

// Close completes the submitted changes, writes a checkpoint and unlocks the directory.
func (s *Store) Close() error { return errUnimplemented }

// Submit orders a change of key after everything submitted before, without I/O. If it returns an
// error, nothing changes and completion is not called. Otherwise completion, which may be nil, is
// called once the change is synced and applied. For a confirm of a cached key, and for a commit that
// changes nothing, Submit itself calls completion before it returns.
//
// upload is required for MutationLand and ignored otherwise; the version and the index are those of
// mutation.Fragment. Every piece is submitted with a MutationLand, which is applied with the last.
// The keys of upload.Sources must be in object.PartNamespace.
//
// Submit copies its arguments, except the immutable marker and values of mutation.State.
func (s *Store) Submit(key string, partition protocol.PartitionID, mutation *protocol.Mutation, upload *protocol.Upload, completion Completion) error {
	return errUnimplemented
}

// Apply is Submit for callers that block until the change is applied.
func (s *Store) Apply(key string, partition protocol.PartitionID, mutation *protocol.Mutation, upload *protocol.Upload) error {
	return errUnimplemented
}

// Barrier calls completion once everything submitted earlier has been applied or has failed.
func (s *Store) Barrier(completion Completion) error { return errUnimplemented }

// TryView calls visit with the state of key and returns true, if the key is cached. It does no I/O
// and does not allocate. An absent key has the zero state. visit runs under a lock: it must not
// block, modify or retain the state, or call any method of the store but AppendFragments.
func (s *Store) TryView(key string, visit func(*protocol.KeyState)) bool { return false }

// View is TryView that reads the index if the key is not cached.
func (s *Store) View(key string, visit func(*protocol.KeyState)) error { return errUnimplemented }

// GetState returns a copy of the state of key.
func (s *Store) GetState(key string) (protocol.KeyState, error) {
	return protocol.KeyState{}, errUnimplemented
}

// AppendFragments appends the readable fragments of version to fragments, one per index: those of
// state, which is the state of key, and the retired ones. They stay readable for the grace period.
func (s *Store) AppendFragments(fragments []protocol.Fragment, key string, state *protocol.KeyState, version protocol.VersionID) []protocol.Fragment {
	return fragments
}

// ReadFragment appends the verified bytes of a whole fragment of key to buffer. It does not
// allocate if buffer has a spare capacity of fragment.Size + len(key) + ReadOverheadBytes. With an
// error it returns buffer at its original length.
func (s *Store) ReadFragment(buffer []byte, key string, fragment *protocol.Fragment) ([]byte, error) {
	return buffer, errUnimplemented
}

// ReadOverheadBytes bounds the bytes of a log record other than its key and its fragment bytes.
const ReadOverheadBytes = 96

// TryReadFragment is ReadFragment that returns ErrWouldBlock instead of waiting for the disk.
func (s *Store) TryReadFragment(buffer []byte, key string, fragment *protocol.Fragment) ([]byte, error) {
	return buffer, errUnimplemented
}

// FragmentReader reads byte ranges of one fragment, which stays readable until Close.
type FragmentReader struct{}

// OpenFragment pins a fragment of key. It may read the index.
func (s *Store) OpenFragment(key string, fragment *protocol.Fragment) (*FragmentReader, error) {
	return nil, errUnimplemented
}

// ReadAt implements io.ReaderAt. It does not verify the bytes, which carry their own checksums.
func (r *FragmentReader) ReadAt(buffer []byte, offset int64) (int, error) { return 0, errUnimplemented }

// Size returns the length of the fragment.
func (r *FragmentReader) Size() int64 { return 0 }

// Close unpins the fragment.
func (r *FragmentReader) Close() error { return errUnimplemented }

// PutRecord sets a named record, in order with mutations, like Submit. An empty value deletes it.
// All named records are kept in memory.
func (s *Store) PutRecord(name string, value []byte, completion Completion) error {
	return errUnimplemented
}

// GetRecord returns the durable value of a named record, or nil. The caller must not modify it.
func (s *Store) GetRecord(name string) []byte { return nil }

// ListRecords yields the named records whose name has prefix, in byte order.
func (s *Store) ListRecords(prefix string) iter.Seq2[string, []byte] { return nil }

// Sequence numbers the applied changes of one store, from 1.
type Sequence uint64

// Position is a point in the change history of a store that stays meaningful across restarts. The
// zero Position is before every change.
type Position struct {
	Boot     protocol.BootID
	Sequence Sequence
}

// Item is one key of a scan. The caller owns it.
type Item struct {
	Key       string
	Partition protocol.PartitionID
	// Sequence is that of the latest change in State.
	Sequence Sequence
	State    protocol.KeyState
}

// Filter selects the keys of ScanPartition.
type Filter uint8

const (
	// FilterAll selects every key: the change feed.
	FilterAll Filter = iota
	// FilterNeedsRepair selects the keys with KeyState.NeedsRepair.
	FilterNeedsRepair
	// FilterReclaimable selects the keys with KeyState.IsReclaimable.
	FilterReclaimable
)

// Page is one result of ScanPartition.
type Page struct {
	Items []Item
	// Next continues the scan. Without HasMore it is the position of the store when the call began.
	Next    Position
	HasMore bool
}

// GetPosition returns the position after the latest applied change.
func (s *Store) GetPosition() Position { return Position{} }

// ScanPartition returns up to limit keys of partition that match filter and whose latest change is
// after the position, oldest change first. A key that changes during a scan may appear twice, but
// is never missed. A position of an earlier boot may repeat keys; one of an unknown boot counts as zero.
func (s *Store) ScanPartition(partition protocol.PartitionID, filter Filter, after Position, limit int) (Page, error) {
	return Page{}, errUnimplemented
}

// ListPartitions returns, in ascending order and without I/O, the partitions in which a key matches filter.
func (s *Store) ListPartitions(filter Filter) []protocol.PartitionID { return nil }

// PartitionStats describes one partition.
type PartitionStats struct {
	KeyCount, NeedsRepairCount, ReclaimableCount int64
	// LastSequence is that of the latest change in the partition.
	LastSequence Sequence
}

// GetPartitionStats does no I/O.
func (s *Store) GetPartitionStats(partition protocol.PartitionID) PartitionStats {
	return PartitionStats{}
}

// DropPartition removes every key of partition, and blocks until that is durable. It is not atomic,
// and the caller must have stopped submitting changes to the partition.
func (s *Store) DropPartition(ctx context.Context, partition protocol.PartitionID) error {
	return errUnimplemented
}

// KeyIterator visits keys in byte order. It sees every change applied before NewKeyIterator, and
// possibly later ones. It is for one goroutine, and pins index files until Close.
type KeyIterator struct{}

// NewKeyIterator returns an iterator whose first key is the least one at or after start.
func (s *Store) NewKeyIterator(start string) (*KeyIterator, error) { return nil, errUnimplemented }

// Seek makes the next key the least one at or after start.
func (i *KeyIterator) Seek(start string) {}

// Next returns the next key, or false at the end or after an error, which Close returns.
func (i *KeyIterator) Next() (Item, bool) { return Item{}, false }

// Close releases the iterator, and returns the error that ended the iteration, if any.
func (i *KeyIterator) Close() error { return errUnimplemented }

// ScrubOptions configures Scrub.
type ScrubOptions struct {
	// Start is the first key.
	Start string
	// Pace, if set, is called after each read with the key and the bytes read. It may sleep, and an
	// error ends the scrub.
	Pace func(key string, byteCount int) error
	// OnDamage receives each fragment that is unreadable or fails verification.
	OnDamage func(key string, partition protocol.PartitionID, fragment protocol.Fragment, cause error)
}

// Scrub verifies the fragments of every key from options.Start on.
func (s *Store) Scrub(ctx context.Context, options ScrubOptions) error { return errUnimplemented }

// Stats is a snapshot of counters. Counts of events start at Open.
type Stats struct {
	KeyCount, NeedsRepairCount, ReclaimableCount int64
	// LiveBytes is the size of the log records that hold referenced fragments.
	LiveBytes int64
	// DiskBytes is the size of the segments and the index.
	DiskBytes int64
	// CommitCount group commits wrote CommitRecordCount records and CommitBytes in CommitDuration.
	CommitCount, CommitRecordCount, CommitBytes int64
	CommitDuration                              time.Duration
	FailedCommitCount                           int64
	CheckpointCount, CompactedBytes             int64
	CacheBytes, CacheMissCount                  int64
	QueuedBytes                                 int64
}

// GetStats does no I/O.
func (s *Store) GetStats() Stats { return Stats{} }
