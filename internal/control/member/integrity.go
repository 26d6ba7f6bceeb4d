package member

import (
	"cmp"
	"context"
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
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"ecstore/internal/base/format"
	"ecstore/internal/base/fsutil"
	"ecstore/internal/control"
)

// etcd's database has no checksums. A revision is immutable, so each member records the checksums of its latest one in a
// file, and verifies that revision again before it records the next. integrity_replay.go verifies the changes that follow it.

const (
	// checksumsFileName is in etcd's directory, so that it lasts as long as the database that it describes.
	checksumsFileName = "CHECKSUMS"
	// verdictFileName, in the same directory, holds the error of a comparison with the other members.
	verdictFileName = "DAMAGED"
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
	// Leases has the IDs of the leases at ConsistentIndex. It is nil below version 4, and the later changes are then not verified.
	Leases []int64 `json:"leases,omitzero"`
	// SpaceAlarms has the IDs of the members whose space alarm is active at ConsistentIndex. It is nil below version 4.
	SpaceAlarms []uint64 `json:"space_alarms,omitempty"`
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
	// directory is that of etcd.
	directory string
	latest    atomic.Pointer[revisionChecksums]
	// storedRevision is that of the file.
	storedRevision int64
	// replayRevision is storedRevision, or a later one whose file could not be written. It is 0 if there is neither.
	replayRevision atomic.Int64
	// unverifiedRevision, unless 0, is the last of the changes that the start could not replay. The member serves nothing until a peer has confirmed it.
	unverifiedRevision atomic.Int64
	// failures receives the error with which the member must stop, from runVerifications and from recordVerdict.
	failures   chan error
	logLimiter rate.Sometimes
}

func newDatabaseVerifier(etcdDirectory string) *databaseVerifier {
	v := &databaseVerifier{directory: etcdDirectory, failures: make(chan error, 2), logLimiter: rate.Sometimes{Interval: time.Minute}}
	v.latest.Store(new(revisionChecksums))
	return v
}

func (v *databaseVerifier) isVerified() bool { return v.unverifiedRevision.Load() == 0 }

func (v *databaseVerifier) getChecksumsPath() string {
	return filepath.Join(v.directory, checksumsFileName)
}

// loadChecksums precedes the start of etcd, and verifies the changes that follow the recorded revision. It ignores a file that
// is damaged, or newer than the database, as in a copy of a running member's directory.
func (v *databaseVerifier) loadChecksums() error {
	if verdict, err := os.ReadFile(filepath.Join(v.directory, verdictFileName)); err == nil {
		return v.addRecoveryInstructions(fmt.Errorf("%w, as an earlier run has found: %q", errDatabaseDamaged, verdict))
	}
	data, err := os.ReadFile(v.getChecksumsPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var stored *revisionChecksums
	if err == nil {
		stored, err = control.DecodeJSON[revisionChecksums]([]byte(checksumsFileName), data)
	}
	if err == nil {
		err = v.checkStoppedDatabase(stored)
	}
	switch {
	case errors.Is(err, errDatabaseDamaged):
		return v.addRecoveryInstructions(err)
	case errors.Is(err, errReplayImpossible):
		slog.Warn("this member serves only after another one, if it has any, has confirmed the latest changes of its database", "error", err)
	case err != nil:
		// The database may reach the file's revision with other changes.
		slog.Warn("discarding the checksums of the control database", "error", errors.Join(err, os.Remove(v.getChecksumsPath())))
		return nil
	}
	v.storedRevision = stored.Revision
	v.replayRevision.Store(stored.Revision)
	v.latest.Store(stored)
	return nil
}

// checkStoppedDatabase returns nil if the database has the revision of stored, followed by the right changes.
func (v *databaseVerifier) checkStoppedDatabase(stored *revisionChecksums) error {
	return viewStoppedDatabase(v.directory, func(view *bbolt.Tx) error {
		position := readPosition(view)
		mismatch := fmt.Errorf("%s has revision=%d consistent_index=%d, and the database has revision=%d consistent_index=%d",
			checksumsFileName, stored.Revision, stored.ConsistentIndex, position.revision, position.consistentIndex)
		hasRevision, hasIndex := position.revision >= stored.Revision, position.consistentIndex >= stored.ConsistentIndex
		switch {
		case !hasRevision && (!hasIndex || stored.ConsistentIndex == 0):
			return mismatch
		case hasRevision && stored.Leases == nil:
			return nil
		case hasRevision != hasIndex:
			// Raft would not apply a lost revision again, or would apply a request twice.
			return fmt.Errorf("%w: %w", errDatabaseDamaged, mismatch)
		}
		err := verifyLaterChanges(v.directory, view, stored)
		if errors.Is(err, errReplayImpossible) {
			v.unverifiedRevision.Store(position.revision)
		}
		return err
	})
}

func (v *databaseVerifier) addRecoveryInstructions(err error) error {
	return fmt.Errorf("%w: remove %s, and add the member again or restore a backup", err, v.directory)
}

// recordVerdict stops the member, and keeps it from starting again, since no check at its start would find the damage.
func (v *databaseVerifier) recordVerdict(damage error) {
	err := fsutil.WriteFile(filepath.Join(v.directory, verdictFileName), []byte(damage.Error()), 0o600)
	v.failures <- v.addRecoveryInstructions(errors.Join(damage, err))
}

func readAllKeys(store mvcc.KV, revision int64) (*mvcc.RangeResult, error) {
	return store.Range(context.Background(), []byte{0}, []byte{}, mvcc.RangeOptions{Rev: revision})
}

// verifyDatabase compares the database of server with the latest checksums, and then records those of its current revision.
func (v *databaseVerifier) verifyDatabase(server *etcdserver.EtcdServer) error {
	store, latest := server.KV(), v.latest.Load()
	position := databasePosition{revision: store.Rev()}
	if position.revision != v.storedRevision {
		// After a crash, the database must have the file's revision.
		viewCommit(server.Backend(), func(view databaseView) { position = readPosition(view) })
	}
	current, err := readAllKeys(store, position.revision)
	if errors.Is(err, mvcc.ErrCompacted) {
		return nil // A compaction has overtaken this verification, and changed the revision for the next.
	} else if err != nil {
		return err
	}
	// Only the recorded revision shows that a key is missing. Its read fails after a compaction.
	err = latest.verifyRange(current, position.revision)
	if err == nil && latest.Revision != 0 && latest.Revision != position.revision {
		if recorded, readError := readAllKeys(store, latest.Revision); readError == nil {
			err = latest.verifyRange(recorded, latest.Revision)
		}
	}
	if err != nil {
		return v.addRecoveryInstructions(err)
	}
	// Checksums of unverified changes would make the next start trust them.
	if position.revision != v.storedRevision && v.isVerified() && requiresVersion(current, format.Version3) {
		v.recordChecksums(position, current)
	}
	return nil
}

// requiresVersion reports whether the required version among keys is at least version.
func requiresVersion(keys *mvcc.RangeResult, version format.Version) bool {
	return slices.ContainsFunc(keys.KVs, func(entry mvccpb.KeyValue) bool {
		return string(entry.Key) == control.VersionKey && string(entry.Value) >= control.FormatSortableNumber(uint64(version))
	})
}

// recordChecksums only logs a failure, which leaves the file of an earlier revision.
func (v *databaseVerifier) recordChecksums(position databasePosition, current *mvcc.RangeResult) {
	next := &revisionChecksums{Revision: position.revision, ConsistentIndex: position.consistentIndex}
	if requiresVersion(current, format.Version4) {
		next.Leases, next.SpaceAlarms = position.leases, position.spaceAlarms
	}
	for index := range current.KVs {
		next.Checksums = append(next.Checksums, computeEntryChecksum(&current.KVs[index]))
	}
	slices.Sort(next.Checksums)
	v.latest.Store(next)
	// A full disk must not prevent the compaction that frees space.
	defer v.replayRevision.Store(next.Revision)
	if err := fsutil.WriteFile(v.getChecksumsPath(), []byte(control.EncodeWithChecksum(checksumsFileName, next, format.Version3)), 0o600); err != nil {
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
		delay = minVerificationInterval
		if server.KV().Rev() == revision && time.Since(started) < idleVerificationInterval {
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
