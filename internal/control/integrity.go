package control

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"ecstore/internal/base/format"
	"ecstore/internal/base/fsutil"
)

// etcd's database has no checksums. A revision is immutable, so each member records the checksums of its latest one in a
// file, and verifies that revision again before it records the next.

const (
	// checksumsFileName is in etcd's directory, so that it lasts as long as the database that it describes.
	checksumsFileName = "CHECKSUMS"
	// minVerificationInterval applies while the revision changes, and idleVerificationInterval otherwise.
	minVerificationInterval  = 100 * time.Millisecond
	idleVerificationInterval = time.Second
	// verificationDelayFactor is the minimum ratio of the delay after a verification to its duration.
	verificationDelayFactor = 10
)

var errDatabaseDamaged = errors.New("the database of this control member is damaged")

// revisionChecksums describes all keys at one revision. The zero value describes none.
type revisionChecksums struct {
	Revision int64 `json:"revision"`
	// Checksums has the result of computeEntryChecksum for each key, in ascending order.
	Checksums []uint32 `json:"checksums"`
	// ConsistentIndex, unless 0, is an index of the raft log at which the database has Revision.
	ConsistentIndex uint64 `json:"consistent_index,omitempty"`
}

func computeEntryChecksum(entry *mvccpb.KeyValue) uint32 {
	header := fmt.Appendf(nil, "%d %d %d %s ", entry.CreateRevision, entry.ModRevision, entry.Version, entry.Key)
	return crc32.Update(crc32.ChecksumIEEE(header), crc32.IEEETable, entry.Value)
}

// verifyEntry requires that entry was read at a revision from r.Revision to maxRevision.
func (r *revisionChecksums) verifyEntry(entry *mvccpb.KeyValue, maxRevision int64) error {
	if r.Revision < entry.ModRevision && entry.ModRevision <= maxRevision {
		return nil
	} else if _, found := slices.BinarySearch(r.Checksums, computeEntryChecksum(entry)); !found {
		return fmt.Errorf("%w: key %q does not match its checksum", errDatabaseDamaged, entry.Key)
	}
	return nil
}

// verifyRange requires that result has all keys at revision.
func (r *revisionChecksums) verifyRange(result *mvcc.RangeResult, revision int64) error {
	for index := range result.KVs {
		if err := r.verifyEntry(&result.KVs[index], revision); err != nil {
			return err
		}
	}
	if revision == r.Revision && len(result.KVs) != len(r.Checksums) {
		return fmt.Errorf("%w: revision=%d has %d keys, expected %d", errDatabaseDamaged, revision, len(result.KVs), len(r.Checksums))
	}
	return nil
}

// verifyResponse accepts any request of etcd with its response, and nil. It skips reads without values or of earlier revisions.
func (r *revisionChecksums) verifyResponse(request, response any) (err error) {
	switch response := response.(type) {
	case *etcdserverpb.RangeResponse:
		if read := request.(*etcdserverpb.RangeRequest); read.GetRevision() == 0 && !read.GetKeysOnly() {
			for _, entry := range response.GetKvs() {
				err = cmp.Or(err, r.verifyEntry(entry, response.Header.Revision))
			}
		}
	case *etcdserverpb.TxnResponse:
		operations := request.(*etcdserverpb.TxnRequest).GetFailure()
		if response.GetSucceeded() {
			operations = request.(*etcdserverpb.TxnRequest).GetSuccess()
		}
		for index, result := range response.GetResponses() {
			err = cmp.Or(err, r.verifyResponse(operations[index].GetRequestRange(), result.GetResponseRange()),
				r.verifyResponse(operations[index].GetRequestTxn(), result.GetResponseTxn()))
		}
	}
	return err
}

// databaseVerifier detects damage to the database of one member.
type databaseVerifier struct {
	path   string
	latest atomic.Pointer[revisionChecksums]
	// storedRevision is that of the file.
	storedRevision int64
	// failures receives the error with which the member must stop.
	failures   chan error
	logLimiter rate.Sometimes
}

func newDatabaseVerifier(etcdDirectory string) *databaseVerifier {
	v := &databaseVerifier{path: filepath.Join(etcdDirectory, checksumsFileName), failures: make(chan error, 1), logLimiter: rate.Sometimes{Interval: time.Minute}}
	v.latest.Store(new(revisionChecksums))
	return v
}

// readConsistentIndex returns the index of the last raft entry that a stopped member has applied to its database.
// It returns 0 for a database that it cannot open, which etcd then creates or reports.
func readConsistentIndex(etcdDirectory string) (index uint64) {
	file, err := bbolt.Open(datadir.ToBackendFileName(etcdDirectory), 0, &bbolt.Options{ReadOnly: true, Timeout: requestTimeout})
	if err != nil {
		return 0
	}
	defer file.Close()
	_ = file.View(func(transaction *bbolt.Tx) error {
		if bucket := transaction.Bucket(schema.Meta.Name()); bucket != nil {
			if value := bucket.Get(schema.MetaConsistentIndexKeyName); len(value) == 8 {
				index = binary.BigEndian.Uint64(value)
			}
		}
		return nil
	})
	return index
}

// loadChecksums ignores a file that is damaged, or newer than store, as in a copy of a running member's directory. It fails if
// store has lost a revision that raft will not apply again. initialIndex is the result of readConsistentIndex before the start.
func (v *databaseVerifier) loadChecksums(store mvcc.KV, initialIndex uint64) error {
	var stored *revisionChecksums
	data, err := os.ReadFile(v.path)
	if err == nil {
		stored, err = decodeJSON[revisionChecksums]([]byte(checksumsFileName), data)
	}
	if revision := store.Rev(); err == nil && stored.Revision > revision {
		err = fmt.Errorf("%s has revision=%d and the database has revision=%d", checksumsFileName, stored.Revision, revision)
		if stored.ConsistentIndex != 0 && initialIndex >= stored.ConsistentIndex {
			return v.addRecoveryInstructions(fmt.Errorf("%w: %w", errDatabaseDamaged, err))
		}
	}
	if err == nil {
		v.storedRevision = stored.Revision
		v.latest.Store(stored)
	} else if !errors.Is(err, fs.ErrNotExist) {
		// The database may reach the file's revision with other changes.
		slog.Warn("discarding the checksums of the control database", "error", errors.Join(err, os.Remove(v.path)))
	}
	return nil
}

func (v *databaseVerifier) addRecoveryInstructions(err error) error {
	return fmt.Errorf("%w: remove %s, and add the member again or restore a backup", err, filepath.Dir(v.path))
}

// readAllKeys reads the current revision if revision is 0.
func readAllKeys(store mvcc.KV, revision int64) (*mvcc.RangeResult, error) {
	return store.Range(context.Background(), []byte{0}, []byte{}, mvcc.RangeOptions{Rev: revision})
}

// verifyDatabase compares the database of server with the latest checksums, and then records those of its current revision.
func (v *databaseVerifier) verifyDatabase(server *etcdserver.EtcdServer) error {
	store, latest := server.KV(), v.latest.Load()
	current, err := readAllKeys(store, 0)
	if err != nil {
		return err
	}
	// Only the recorded revision shows that a key is missing. Its read fails after a compaction.
	if err = latest.verifyRange(current, current.Rev); err == nil && latest.Revision != 0 && latest.Revision != current.Rev {
		if recorded, readError := readAllKeys(store, latest.Revision); readError == nil {
			err = latest.verifyRange(recorded, latest.Revision)
		}
	}
	if err != nil {
		return v.addRecoveryInstructions(err)
	}
	if current.Rev != v.storedRevision && slices.ContainsFunc(current.KVs, requiresVersion3) {
		v.recordChecksums(server, current)
	}
	return nil
}

func requiresVersion3(entry mvccpb.KeyValue) bool {
	return string(entry.Key) == versionKey && string(entry.Value) >= formatSortableNumber(uint64(format.Version3))
}

// recordChecksums only logs a failure, which leaves the file of an earlier revision.
func (v *databaseVerifier) recordChecksums(server *etcdserver.EtcdServer, current *mvcc.RangeResult) {
	next := &revisionChecksums{Revision: current.Rev}
	for index := range current.KVs {
		next.Checksums = append(next.Checksums, computeEntryChecksum(&current.KVs[index]))
	}
	slices.Sort(next.Checksums)
	v.latest.Store(new(*next))
	server.KV().Commit() // After a crash, the database must have the file's revision.
	next.ConsistentIndex, _ = schema.ReadConsistentIndex(server.Backend().ReadTx())
	if err := fsutil.WriteFile(v.path, []byte(encodeWithChecksum(checksumsFileName, next, format.Version3)), 0o600); err != nil {
		v.logLimiter.Do(func() { slog.Warn("cannot write the checksums of the control database", "error", err) })
		return
	}
	v.storedRevision = next.Revision
}

// runVerifications returns after a failure, or when server stops.
func (v *databaseVerifier) runVerifications(server *etcdserver.EtcdServer) {
	var started time.Time
	var revision int64
	for delay, isStopping := minVerificationInterval, false; !isStopping; {
		select {
		case <-server.StoppingNotify():
			isStopping = true
		case <-time.After(delay):
		}
		if delay = minVerificationInterval; server.KV().Rev() == revision && time.Since(started) < idleVerificationInterval {
			continue
		}
		started, revision = time.Now(), server.KV().Rev()
		if err := v.verifyDatabase(server); err != nil {
			v.failures <- err
			return
		}
		delay = max(delay, verificationDelayFactor*time.Since(started))
	}
}

// filterResponse is a grpc.UnaryServerInterceptor. It withholds a key that was damaged after the latest verification.
func (v *databaseVerifier) filterResponse(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	latest := v.latest.Load()
	response, err := handle(ctx, request)
	if err != nil {
		return nil, err
	} else if err := latest.verifyResponse(request, response); err != nil {
		return nil, status.Error(codes.DataLoss, err.Error())
	}
	return response, nil
}
