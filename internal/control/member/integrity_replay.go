package member

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"ecstore/internal/control"
)

// After a crash, the database has changes that are newer than the recorded checksums. Their requests are in the WAL, which
// has checksums of its own. A starting member therefore applies them again to a temporary copy of the recorded revision, and
// requires the same result. That also verifies the consistent index, because it selects the requests.

// replayFileName is the temporary copy, in etcd's directory.
const replayFileName = "replay.tmp"

// errReplayImpossible means that the database has changed in a way that its WAL does not describe.
var errReplayImpossible = errors.New("the changes after the recorded checksums cannot be replayed")

// databaseView is a read transaction of etcd's database, which sees exactly one commit.
type databaseView interface {
	Bucket(name []byte) *bbolt.Bucket
}

// databasePosition says which requests a commit of the database includes.
type databasePosition struct {
	revision int64
	// compactedRevision is the lowest revision that can still be read.
	compactedRevision int64
	consistentIndex   uint64
	// leases is never nil.
	leases []int64
	// spaceAlarms has the IDs of the members that have raised the space alarm.
	spaceAlarms []uint64
}

// databaseRecord is one change of one key. Its revisionKey orders the changes.
type databaseRecord struct{ revisionKey, value []byte }

func (r databaseRecord) isEqual(other databaseRecord) bool {
	return bytes.Equal(r.revisionKey, other.revisionKey) && bytes.Equal(r.value, other.value)
}

// decodeNumber returns the big-endian number with which encoded begins, or 0 if there is none.
func decodeNumber(encoded []byte) int64 {
	if len(encoded) < 8 {
		return 0
	}
	return int64(binary.BigEndian.Uint64(encoded))
}

// listRecords returns slices that are valid as long as view.
func listRecords(view databaseView, bucket backend.Bucket) (records []databaseRecord) {
	if stored := view.Bucket(bucket.Name()); stored != nil {
		cursor := stored.Cursor()
		for key, value := cursor.First(); key != nil; key, value = cursor.Next() {
			records = append(records, databaseRecord{key, value})
		}
	}
	return records
}

func readPosition(view databaseView) databasePosition {
	position := databasePosition{leases: []int64{}}
	if meta := view.Bucket(schema.Meta.Name()); meta != nil {
		position.consistentIndex = uint64(decodeNumber(meta.Get(schema.MetaConsistentIndexKeyName)))
		position.compactedRevision = decodeNumber(meta.Get(schema.ScheduledCompactKeyName))
	}
	position.revision = max(1, position.compactedRevision)
	if keys := view.Bucket(schema.Key.Name()); keys != nil {
		lastKey, _ := keys.Cursor().Last()
		position.revision = max(position.revision, decodeNumber(lastKey))
	}
	for _, record := range listRecords(view, schema.Lease) {
		position.leases = append(position.leases, decodeNumber(record.revisionKey))
	}
	for _, record := range listRecords(view, schema.Alarm) {
		var alarm etcdserverpb.AlarmMember
		if alarm.Unmarshal(record.revisionKey) == nil && alarm.Alarm == etcdserverpb.AlarmType_NOSPACE {
			position.spaceAlarms = append(position.spaceAlarms, alarm.MemberID)
		}
	}
	return position
}

func viewStoppedDatabase(etcdDirectory string, read func(*bbolt.Tx) error) error {
	file, err := bbolt.Open(datadir.ToBackendFileName(etcdDirectory), 0, &bbolt.Options{ReadOnly: true, Timeout: control.RequestTimeout})
	if err != nil {
		return err
	}
	defer file.Close()
	return file.View(read)
}

// readConsistentIndex returns the index of the last raft entry that a stopped member has applied to its database.
// It returns 0 for a database that it cannot open, which etcd then creates or reports.
func readConsistentIndex(etcdDirectory string) (index uint64) {
	_ = viewStoppedDatabase(etcdDirectory, func(view *bbolt.Tx) error {
		index = readPosition(view).consistentIndex
		return nil
	})
	return index
}

// viewCommit commits the pending changes of a running database, and passes the result to read.
func viewCommit(database backend.Backend, read func(databaseView)) {
	snapshot := database.Snapshot()
	defer snapshot.Close()
	// Every other reader of a Backend also sees uncommitted changes, which the stored consistent index does not include.
	read(snapshot.(databaseView))
}

// splitRecords returns the changes of the keys up to revision, and the later ones.
func splitRecords(view databaseView, revision int64) (earlier, later []databaseRecord) {
	records := listRecords(view, schema.Key)
	count := slices.IndexFunc(records, func(record databaseRecord) bool { return decodeNumber(record.revisionKey) > revision })
	if count < 0 {
		return records, nil
	}
	return records[:count], records[count:]
}

// verifyLaterChanges requires that the stopped database in view is the result of the requests that follow recorded in its WAL.
func verifyLaterChanges(etcdDirectory string, view databaseView, recorded *revisionChecksums) error {
	position := readPosition(view)
	if position.compactedRevision > recorded.Revision {
		return fmt.Errorf("%w: the database is compacted beyond revision=%d", errReplayImpossible, recorded.Revision)
	}
	entries, err := readWALEntries(etcdDirectory, recorded.ConsistentIndex, position.consistentIndex)
	if err != nil {
		return err
	}
	earlier, later := splitRecords(view, recorded.Revision)
	replica, err := newDatabaseReplica(filepath.Join(etcdDirectory, replayFileName), earlier, recorded)
	if err != nil {
		return err
	}
	defer replica.close()
	for _, entry := range entries {
		replica.applyEntry(entry)
	}
	var isEqual bool
	viewCommit(replica.backend, func(replayed databaseView) {
		_, expected := splitRecords(replayed, recorded.Revision)
		isEqual = slices.EqualFunc(expected, later, databaseRecord.isEqual) && slices.Equal(readPosition(replayed).leases, position.leases)
	})
	if !isEqual {
		return fmt.Errorf("%w: its changes after revision=%d differ from those of its WAL up to consistent_index=%d",
			errDatabaseDamaged, recorded.Revision, position.consistentIndex)
	}
	return nil
}

// readWALEntries returns the entries above afterIndex, up to and including lastIndex.
func readWALEntries(etcdDirectory string, afterIndex, lastIndex uint64) ([]raftpb.Entry, error) {
	if afterIndex == lastIndex {
		return nil, nil
	}
	directory := datadir.ToWALDir(etcdDirectory)
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), directory)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errReplayImpossible, err)
	}
	earlierCount := len(snapshots)
	for earlierCount > 0 && snapshots[earlierCount-1].Index > afterIndex {
		earlierCount--
	}
	if earlierCount == 0 {
		return nil, fmt.Errorf("%w: the WAL begins after index=%d", errReplayImpossible, afterIndex)
	}
	start := snapshots[earlierCount-1]
	entries, err := readWALAfter(directory, start)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errReplayImpossible, err)
	}
	endIndex := start.Index + uint64(len(entries))
	for _, snapshot := range snapshots[earlierCount:] {
		// A snapshot that matches no entry came from the leader, together with another database.
		if snapshot.Index > endIndex || entries[snapshot.Index-start.Index-1].Term != snapshot.Term {
			return nil, fmt.Errorf("%w: the leader has sent a snapshot with index=%d", errReplayImpossible, snapshot.Index)
		}
	}
	// etcd syncs an entry to the WAL before it applies it.
	if lastIndex > endIndex {
		return nil, fmt.Errorf("%w: consistent_index=%d exceeds the last index=%d of its WAL", errDatabaseDamaged, lastIndex, endIndex)
	}
	return entries[afterIndex-start.Index : lastIndex-start.Index], nil
}

func readWALAfter(directory string, start walpb.Snapshot) ([]raftpb.Entry, error) {
	log, err := wal.OpenForRead(zap.NewNop(), directory, start)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	_, _, entries, err := log.ReadAll()
	return entries, err
}

// databaseReplica applies requests with etcd's own code, to a temporary database.
type databaseReplica struct {
	path    string
	backend backend.Backend
	lessor  lease.Lessor
	store   mvcc.KV
	// spaceAlarms is as in databasePosition. While it is not empty, etcd refuses every request that could need space.
	spaceAlarms []uint64
}

// newDatabaseReplica returns a replica at the revision of recorded. records holds the changes up to that revision.
func newDatabaseReplica(path string, records []databaseRecord, recorded *revisionChecksums) (*databaseReplica, error) {
	latest := map[string]databaseRecord{}
	for _, record := range records {
		var entry mvccpb.KeyValue
		if err := entry.Unmarshal(record.value); err != nil {
			return nil, fmt.Errorf("%w: revision=%d: %w", errDatabaseDamaged, decodeNumber(record.revisionKey), err)
		}
		latest[string(entry.Key)] = record
	}
	if err := os.RemoveAll(path); err != nil {
		return nil, err
	}
	logger := zap.NewNop()
	config := backend.DefaultBackendConfig(logger)
	config.Path, config.UnsafeNoFsync = path, true
	r := &databaseReplica{path: path, backend: backend.New(config), spaceAlarms: slices.Clone(recorded.SpaceAlarms)}
	transaction := r.backend.BatchTx()
	transaction.LockOutsideApply()
	transaction.UnsafeCreateBucket(schema.Key)
	transaction.UnsafeCreateBucket(schema.Meta)
	for _, record := range latest {
		if !mvcc.IsTombstone(record.revisionKey) {
			transaction.UnsafePut(schema.Key, record.revisionKey, record.value)
		}
	}
	// This sets the revision even if its changes were all deletions.
	mvcc.UnsafeSetFinishedCompact(transaction, recorded.Revision)
	transaction.Unlock()
	r.backend.ForceCommit()
	r.lessor = lease.NewLessor(logger, r.backend, membership.NewCluster(logger), lease.LessorConfig{})
	for _, id := range recorded.Leases {
		_, _ = r.lessor.Grant(lease.LeaseID(id), 1) // The IDs are distinct, and no lease expires on a lessor that does not lead.
	}
	r.store = mvcc.NewStore(logger, r.backend, r.lessor, mvcc.StoreConfig{})
	return r, nil
}

// applyEntry ignores the error of a request, because the member has refused that request in the same way.
func (r *databaseReplica) applyEntry(entry raftpb.Entry) {
	var request etcdserverpb.InternalRaftRequest
	if entry.Type != raftpb.EntryNormal || request.Unmarshal(entry.Data) != nil {
		return // The entry concerns the members, not the keys.
	}
	ctx, logger := context.Background(), zap.NewNop()
	switch {
	case len(r.spaceAlarms) > 0 && needsSpace(&request):
	case request.Txn != nil:
		_, _, _ = txn.Txn(ctx, logger, request.Txn, false, r.store, r.lessor)
	case request.Put != nil:
		_, _, _ = txn.Put(ctx, logger, r.lessor, r.store, request.Put)
	case request.DeleteRange != nil:
		_, _, _ = txn.DeleteRange(ctx, logger, r.store, request.DeleteRange)
	case request.LeaseGrant != nil:
		_, _ = r.lessor.Grant(lease.LeaseID(request.LeaseGrant.ID), request.LeaseGrant.TTL)
	case request.LeaseRevoke != nil:
		_ = r.lessor.Revoke(lease.LeaseID(request.LeaseRevoke.ID))
	case request.Alarm.GetAlarm() != etcdserverpb.AlarmType_NOSPACE:
	case request.Alarm.Action == etcdserverpb.AlarmRequest_ACTIVATE:
		r.spaceAlarms = append(r.spaceAlarms, request.Alarm.MemberID)
	case request.Alarm.Action == etcdserverpb.AlarmRequest_DEACTIVATE:
		r.spaceAlarms = slices.DeleteFunc(r.spaceAlarms, func(id uint64) bool { return id == request.Alarm.MemberID })
	}
}

// needsSpace reports whether etcd refuses request during a space alarm.
func needsSpace(request *etcdserverpb.InternalRaftRequest) bool {
	return request.Put != nil || request.LeaseGrant != nil || request.Txn != nil && new(storage.BackendQuota).Cost(request.Txn) > 0
}

func (r *databaseReplica) close() {
	r.lessor.Stop()
	r.store.Close()
	r.backend.Close()
	os.Remove(r.path)
}
