package control

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
)

// The outbox in etcd holds entries that have a number and are not in the log yet: checkpoints, and the changes that a cluster
// had left there at version 2. Any process copies them to the log, in order. Every other change uses a reservation.
const (
	// catalogBatchSize bounds the buckets and access keys in one etcd request.
	catalogBatchSize = 64

	logPollInterval = time.Second
	// maxCatalogAge is how long a proxy without a lease relies on a check of the log.
	maxCatalogAge = 2 * logPollInterval
	// logTimeout bounds a wait for the progress of another goroutine's use of the log, whose every call can last a deadline.
	logTimeout = 10 * time.Second
)

// catalogDatabase holds the etcd operations on the catalog, which keep it consistent with its log on the storage servers.
type catalogDatabase struct {
	database
}

var errReplayPending = errors.New("the control plane is restored or outdated, and does not have the later changes of the catalog yet: the storage servers must be running")

func decodeLogSequence(entry *mvccpb.KeyValue) (int64, error) {
	offset, err := strconv.ParseInt(string(entry.Value), 10, 64)
	return offset + entry.Version, err
}

// createLogSequence requires that logSequenceKey does not exist.
func createLogSequence(sequence int64) clientv3.Op {
	return clientv3.OpPut(logSequenceKey, strconv.FormatInt(sequence-1, 10))
}

func putOutboxEntry(change catalog.Change) clientv3.Op {
	return clientv3.OpPut(outboxPrefix+rand.Text(), encodeJSON(change))
}

// putEntries returns the operations that store the entries of contents, and delete those that are nil.
func putEntries(contents catalog.Contents, clusterVersion format.Version) []clientv3.Op {
	return appendEntryOperations(appendEntryOperations(nil, bucketPrefix, contents.Buckets, clusterVersion), accessKeyPrefix, contents.AccessKeys, clusterVersion)
}

func appendEntryOperations[T any](operations []clientv3.Op, prefix string, entries map[string]*T, clusterVersion format.Version) []clientv3.Op {
	for name, entry := range entries {
		if entry == nil {
			operations = append(operations, clientv3.OpDelete(prefix+name))
		} else {
			operations = append(operations, clientv3.OpPut(prefix+name, encodeWithChecksum(prefix+name, entry, clusterVersion)))
		}
	}
	return operations
}

// splitOperations returns batches that each fit in one etcd request.
func splitOperations(operations []clientv3.Op) (batches [][]clientv3.Op) {
	for len(operations) > 0 {
		count, byteCount := 1, len(operations[0].ValueBytes())
		for ; count < min(len(operations), catalogBatchSize); count++ {
			byteCount += len(operations[count].ValueBytes())
			if byteCount > maxValueSize/2 {
				break
			}
		}
		batches, operations = append(batches, operations[:count:count]), operations[count:]
	}
	return batches
}

// readState returns the part of the state that the read operations select, at one revision.
func (d catalogDatabase) readState(ctx context.Context, reads ...clientv3.Op) (*state, error) {
	response, err := d.commit(ctx, nil, append(reads, clientv3.OpGet(catalogRevisionKey))...)
	if err != nil {
		return nil, err
	}
	s := newState()
	for _, result := range response.Responses {
		for _, entry := range result.GetResponseRange().Kvs {
			if err := s.applyKey(entry); err != nil {
				return nil, err
			}
		}
	}
	if s.catalogRevision == 0 {
		return nil, ErrNotInitialized
	}
	return s, nil
}

func (d catalogDatabase) readCatalog(ctx context.Context) (*state, error) {
	return d.readState(ctx, clientv3.OpGet(catalogPrefix, clientv3.WithPrefix()))
}

// readCurrentContents returns the catalog, or errReplayPending while it may lack changes that the log has.
func (d catalogDatabase) readCurrentContents(ctx context.Context) (catalog.Contents, error) {
	current, err := d.readCatalog(ctx)
	if err != nil {
		return catalog.Contents{}, err
	} else if current.isReplayPending {
		return catalog.Contents{}, errReplayPending
	}
	return current.catalog, nil
}

// catalogEdit is a change of the entry under key.
type catalogEdit struct {
	key string
	// apply edits a catalog that has only that entry, if it exists, and runs again after a conflict.
	apply func(catalog.Contents) error
	// deletedPrefix, if not empty, is recorded under deletedBucketPrefix with the change.
	deletedPrefix string
	// proof is nil unless the change has a client that can be probed.
	proof *clientLiveness
}

func putChange(contents catalog.Contents, deletedPrefix string, clusterVersion format.Version) []clientv3.Op {
	operations := putEntries(contents, clusterVersion)
	for id, key := range contents.AccessKeys {
		if key == nil {
			operations = append(operations, clientv3.OpDelete(revocationPrefix+id))
		}
	}
	if deletedPrefix != "" {
		operations = append(operations, clientv3.OpPut(deletedBucketPrefix+deletedPrefix, ""))
	}
	return operations
}

func incrementLogSequence() clientv3.Op {
	return clientv3.OpPut(logSequenceKey, "", clientv3.WithIgnoreValue())
}

// changeCatalog is the only way to change an entry once the log has started, apart from commitRevocation. It returns a catalog
// revision that has the change.
func (d catalogDatabase) changeCatalog(ctx context.Context, log *mirror.Log, edit catalogEdit) (int64, error) {
	// Each repetition follows the progress of another change.
	for {
		if err := d.flushOutbox(ctx, log); err != nil {
			return 0, err
		}
		s, err := d.readState(ctx, clientv3.OpGet(edit.key), clientv3.OpGet(logSequenceKey), clientv3.OpGet(restoredSequenceKey), clientv3.OpGet(reservationKey), getUnloggedRevocations())
		if err != nil {
			return 0, err
		} else if s.isReplayPending {
			return 0, errReplayPending
		} else if s.reservation != nil {
			if err := cmp.Or(d.awaitReservation(ctx, log, *s.reservation), catalog.CheckClient(ctx)); err != nil {
				return 0, err
			}
			continue
		}
		needsProbe, err := d.isProofOutdated(ctx, edit, s)
		if err != nil {
			return 0, err
		}
		conditions := append(isEntryUnchanged(edit.key, s), hasRevision(restoredSequenceKey, 0),
			hasRevision(catalogRevisionKey, s.catalogRevision), hasKey(logSequenceKey), hasRevision(outboxPrefix, 0).WithPrefix())
		change := catalog.Change{Contents: catalog.Contents{Buckets: s.catalog.Buckets, AccessKeys: s.catalog.AccessKeys, LogSequence: s.catalog.LogSequence + 1}}
		if err := edit.apply(change.Contents); err != nil {
			return 0, err
		}
		// The check follows the read, so a change that begins after the client has left makes this commit fail, or follows it.
		if err := catalog.CheckClient(ctx); err != nil {
			return 0, err
		}
		for id := range s.unloggedRevocations {
			change.AccessKeys[id] = nil
		}
		var revision int64
		r := writeIntent{Change: change, DeletedPrefix: edit.deletedPrefix}
		if needsProbe {
			revision, err = d.commitAfterProbe(ctx, log, conditions, r, func() error { return edit.proof.repeatProbe(ctx, s.catalogRevision) })
		} else {
			revision, err = d.commitWithReservation(ctx, log, conditions, r)
		}
		if err != nil || revision != 0 {
			return revision, err
		}
	}
}

// isEntryUnchanged compares the entry under key with s, which has no other entry.
func isEntryUnchanged(key string, s *state) []clientv3.Cmp {
	conditions := []clientv3.Cmp{isUnchangedSince(key, s.catalogRevision)}
	if len(s.catalog.Buckets)+len(s.catalog.AccessKeys) > 0 {
		return append(conditions, hasKey(key))
	} else if name, isBucket := strings.CutPrefix(key, bucketPrefix); isBucket {
		// A bucket with this name may be created and deleted again before the commit arrives.
		return append(conditions, isUnchangedSince(deletedBucketPrefix+name+":", s.catalogRevision).WithPrefix())
	}
	return conditions
}

func isUnchangedSince(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "<", revision+1)
}

func hasKey(key string) clientv3.Cmp { return clientv3.Compare(clientv3.Version(key), ">", 0) }

// checkLogVersion fails below cluster version 3, at which a cluster only converts its data and raises its version.
func checkLogVersion(log *mirror.Log) error {
	return log.GetClusterVersion().Require(format.MinOperational, "the catalog's log")
}

// flushOutbox returns once log has every earlier change. It starts the log if necessary.
func (d catalogDatabase) flushOutbox(ctx context.Context, log *mirror.Log) error {
	if err := checkLogVersion(log); err != nil {
		return err
	}
	for {
		response, err := d.commit(ctx, nil, clientv3.OpGet(logSequenceKey), clientv3.OpGet(outboxPrefix, clientv3.WithPrefix(),
			clientv3.WithSort(clientv3.SortByCreateRevision, clientv3.SortAscend), clientv3.WithLimit(catalogBatchSize)))
		if err != nil {
			return err
		}
		counters, outbox := response.Responses[0].GetResponseRange().Kvs, response.Responses[1].GetResponseRange()
		if len(counters) == 0 {
			if err := d.startLog(ctx); err != nil {
				return err
			}
			continue
		}
		lastSequence, err := decodeLogSequence(counters[0])
		if err != nil {
			return err
		}
		if outbox.Count > 0 && log.MayHaveTrimmed(lastSequence-outbox.Count+1) {
			if _, err := d.checkLogEnd(ctx, log); err != nil {
				return err
			}
		}
		// Entries leave the outbox in order, so it holds the last changes.
		for index, entry := range outbox.Kvs {
			if err := d.flushEntry(ctx, log, lastSequence-outbox.Count+1+int64(index), entry); err != nil {
				return err
			}
		}
		if !outbox.More {
			if outbox.Count > 0 {
				d.trimLog(ctx, log, lastSequence)
			}
			return nil
		}
	}
}

// trimLog fails no change of the catalog: the next one repeats it.
func (d catalogDatabase) trimLog(ctx context.Context, log *mirror.Log, lastSequence int64) {
	err := log.Trim(ctx, lastSequence, func() (catalog.Contents, error) { return d.readCurrentContents(ctx) })
	if err != nil {
		slog.Warn("cannot trim the catalog's log", "last_sequence", lastSequence, "error", err)
	}
}

func (d catalogDatabase) startLog(ctx context.Context) error {
	start := clientv3.OpTxn([]clientv3.Cmp{hasKey(logSequenceKey)}, nil,
		[]clientv3.Op{createLogSequence(1), putOutboxEntry(catalog.Change{IsCheckpoint: true}), touchCatalog()})
	response, err := d.commit(ctx, []clientv3.Cmp{hasKey(mapKey), hasRevision(restoredSequenceKey, 0)}, start)
	if err == nil && !response.Succeeded {
		return errReplayPending
	}
	return err
}

func (d catalogDatabase) flushEntry(ctx context.Context, log *mirror.Log, sequence int64, entry *mvccpb.KeyValue) error {
	change, err := decodeJSON[catalog.Change](entry.Key, entry.Value)
	if err != nil {
		return err
	}
	// The outbox omits the contents of a checkpoint, which may exceed the size of an etcd value.
	change.LogSequence = sequence
	if change.IsCheckpoint {
		current, err := d.readCatalog(ctx)
		if err != nil {
			return err
		}
		change.Contents = current.catalog
	}
	err = log.StoreChange(sequence, *change)
	if conflict, isConflict := errors.AsType[*mirror.ConflictError](err); isConflict {
		err = d.resolveConflict(ctx, conflict, entry)
	}
	// A release before version 4 may have begun any later log term here, and a reader looks only for the next one.
	if err == nil && mirror.IsLaterTermStart(sequence) {
		err = log.StoreSnapshot(change.Contents)
	}
	if err != nil {
		return err
	}
	_, err = d.commit(ctx, nil, clientv3.OpDelete(string(entry.Key)))
	return err
}
