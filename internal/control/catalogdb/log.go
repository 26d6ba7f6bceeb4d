package catalogdb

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
	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
)

// The outbox in etcd holds entries that have a number and are not in the log yet: checkpoints, and the changes that a cluster
// had left there at version 2. Any process copies them to the log, in order. Every other change uses a reservation.
const (
	// CatalogBatchSize bounds the buckets and access keys in one etcd request.
	CatalogBatchSize = 64

	LogPollInterval = time.Second
	// MaxCatalogAge is how long a proxy without a lease relies on a check of the log.
	MaxCatalogAge = 2 * LogPollInterval
	// LogTimeout bounds a wait for the progress of another goroutine's use of the log, whose every call can last a deadline.
	LogTimeout = 10 * time.Second
)

// DB holds the etcd operations on the catalog, which keep it consistent with its log on the storage servers.
type DB struct {
	control.Database
}

var ErrReplayPending = errors.New("the control plane is restored or outdated, and does not have the later changes of the catalog yet: the storage servers must be running")

// CreateLogSequence requires that LogSequenceKey does not exist.
func CreateLogSequence(sequence int64) clientv3.Op {
	return clientv3.OpPut(control.LogSequenceKey, strconv.FormatInt(sequence-1, 10))
}

func PutOutboxEntry(change catalog.Change) clientv3.Op {
	return clientv3.OpPut(control.OutboxPrefix+rand.Text(), control.EncodeJSON(change))
}

// PutEntries returns the operations that store the entries of contents, and delete those that are nil.
func PutEntries(contents catalog.Contents, clusterVersion format.Version) []clientv3.Op {
	return appendEntryOperations(appendEntryOperations(nil, control.BucketPrefix, contents.Buckets, clusterVersion), control.AccessKeyPrefix, contents.AccessKeys, clusterVersion)
}

func appendEntryOperations[T any](operations []clientv3.Op, prefix string, entries map[string]*T, clusterVersion format.Version) []clientv3.Op {
	for name, entry := range entries {
		if entry == nil {
			operations = append(operations, clientv3.OpDelete(prefix+name))
		} else {
			operations = append(operations, clientv3.OpPut(prefix+name, control.EncodeWithChecksum(prefix+name, entry, clusterVersion)))
		}
	}
	return operations
}

// SplitOperations returns batches that each fit in one etcd request.
func SplitOperations(operations []clientv3.Op) (batches [][]clientv3.Op) {
	for len(operations) > 0 {
		count, byteCount := 1, len(operations[0].ValueBytes())
		for ; count < min(len(operations), CatalogBatchSize); count++ {
			byteCount += len(operations[count].ValueBytes())
			if byteCount > control.MaxValueSize/2 {
				break
			}
		}
		batches, operations = append(batches, operations[:count:count]), operations[count:]
	}
	return batches
}

// ReadState returns the part of the state that the read operations select, at one revision.
func (d DB) ReadState(ctx context.Context, reads ...clientv3.Op) (*control.State, error) {
	response, err := d.Commit(ctx, nil, append(reads, clientv3.OpGet(control.CatalogRevisionKey))...)
	if err != nil {
		return nil, err
	}
	s := control.NewState()
	for _, result := range response.Responses {
		for _, entry := range result.GetResponseRange().Kvs {
			if err := s.ApplyKey(entry); err != nil {
				return nil, err
			}
		}
	}
	if s.CatalogRevision == 0 {
		return nil, control.ErrNotInitialized
	}
	return s, nil
}

// ReadCatalog returns a State with the catalog in etcd.
func (d DB) ReadCatalog(ctx context.Context) (*control.State, error) {
	return d.ReadState(ctx, clientv3.OpGet(control.CatalogPrefix, clientv3.WithPrefix()))
}

// ReadCurrentContents returns the catalog, or ErrReplayPending while it may lack changes that the log has.
func (d DB) ReadCurrentContents(ctx context.Context) (catalog.Contents, error) {
	current, err := d.ReadCatalog(ctx)
	if err != nil {
		return catalog.Contents{}, err
	} else if current.IsReplayPending {
		return catalog.Contents{}, ErrReplayPending
	}
	return current.Catalog, nil
}

// Edit is a change of the entry under key.
type Edit struct {
	Key string
	// Apply edits a catalog that has only that entry, if it exists, and runs again after a conflict.
	Apply func(catalog.Contents) error
	// DeletedPrefix, if not empty, is recorded under DeletedBucketPrefix with the change.
	DeletedPrefix string
	// Proof is nil unless the change has a client that can be probed.
	Proof *ClientLiveness
}

func putChange(contents catalog.Contents, deletedPrefix string, clusterVersion format.Version) []clientv3.Op {
	operations := PutEntries(catalog.Contents{Buckets: contents.Buckets}, clusterVersion)
	for id, key := range contents.AccessKeys {
		change := PutEntries(catalog.Contents{AccessKeys: map[string]*catalog.AccessKey{id: key}}, clusterVersion)
		if key == nil {
			operations = append(operations, change[0], clientv3.OpDelete(control.RevocationPrefix+id))
		} else {
			// A revocation that has overtaken the reservation stays in effect, and the next entry includes it.
			operations = append(operations, clientv3.OpTxn([]clientv3.Cmp{HasKey(control.RevocationPrefix + id)}, nil, change))
		}
	}
	if deletedPrefix != "" {
		operations = append(operations, clientv3.OpPut(control.DeletedBucketPrefix+deletedPrefix, ""))
	}
	return operations
}

func IncrementLogSequence() clientv3.Op {
	return clientv3.OpPut(control.LogSequenceKey, "", clientv3.WithIgnoreValue())
}

// ChangeCatalog is the only way to change an entry once the log has started, apart from CommitRevocation. It returns a catalog
// revision that has the change.
func (d DB) ChangeCatalog(ctx context.Context, log *mirror.Log, edit Edit) (int64, error) {
	// Each repetition follows the progress of another change.
	for {
		if err := d.FlushOutbox(ctx, log); err != nil {
			return 0, err
		}
		s, err := d.ReadState(ctx, clientv3.OpGet(edit.Key), clientv3.OpGet(control.LogSequenceKey), clientv3.OpGet(control.RestoredSequenceKey), clientv3.OpGet(control.ReservationKey), getUnloggedRevocations())
		if err != nil {
			return 0, err
		} else if s.IsReplayPending {
			return 0, ErrReplayPending
		} else if s.Reservation != nil {
			if err := cmp.Or(d.awaitReservation(ctx, log, *s.Reservation), catalog.CheckClient(ctx)); err != nil {
				return 0, err
			}
			continue
		}
		needsProbe, err := d.isProofOutdated(ctx, edit, s)
		if err != nil {
			return 0, err
		}
		conditions := append(isEntryUnchanged(edit.Key, s), control.HasRevision(control.RestoredSequenceKey, 0),
			control.HasRevision(control.CatalogRevisionKey, s.CatalogRevision), HasKey(control.LogSequenceKey), control.HasRevision(control.OutboxPrefix, 0).WithPrefix())
		change := catalog.Change{Contents: catalog.Contents{Buckets: s.Catalog.Buckets, AccessKeys: s.Catalog.AccessKeys, LogSequence: s.Catalog.LogSequence + 1}}
		previous := edit.copyBucket(change.Contents)
		if err := edit.Apply(change.Contents); err != nil {
			return 0, err
		}
		if log.GetClusterVersion() >= format.Version5 {
			change.AccessRemoval = catalog.FindAccessRemoval(previous, change.Buckets[previous.Name])
		}
		// The check follows the read, so a change that begins after the client has left makes this commit fail, or follows it.
		if err := catalog.CheckClient(ctx); err != nil {
			return 0, err
		}
		for id := range s.UnloggedRevocations {
			change.AccessKeys[id] = nil
		}
		var revision int64
		r := control.WriteIntent{Change: change, DeletedPrefix: edit.DeletedPrefix}
		if needsProbe {
			revision, err = d.commitAfterProbe(ctx, log, conditions, r, func() error { return edit.Proof.repeatProbe(ctx, s.CatalogRevision) })
		} else {
			revision, err = d.commitWithReservation(ctx, log, conditions, r)
		}
		if err != nil || revision != 0 {
			return revision, err
		}
	}
}

// isEntryUnchanged compares the entry under key with s, which has no other entry.
func isEntryUnchanged(key string, s *control.State) []clientv3.Cmp {
	conditions := []clientv3.Cmp{isUnchangedSince(key, s.CatalogRevision)}
	if len(s.Catalog.Buckets)+len(s.Catalog.AccessKeys) > 0 {
		return append(conditions, HasKey(key))
	} else if name, isBucket := strings.CutPrefix(key, control.BucketPrefix); isBucket {
		// A bucket with this name may be created and deleted again before the commit arrives.
		return append(conditions, isUnchangedSince(control.DeletedBucketPrefix+name+":", s.CatalogRevision).WithPrefix())
	}
	return conditions
}

func isUnchangedSince(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "<", revision+1)
}

// HasKey is true if key exists.
func HasKey(key string) clientv3.Cmp { return clientv3.Compare(clientv3.Version(key), ">", 0) }

// CheckLogVersion fails below cluster version 3, at which a cluster only converts its data and raises its version.
func CheckLogVersion(log *mirror.Log) error {
	return log.GetClusterVersion().Require(format.MinOperational, "the catalog's log")
}

// FlushOutbox returns once log has every earlier change. It starts the log if necessary.
func (d DB) FlushOutbox(ctx context.Context, log *mirror.Log) error {
	if err := CheckLogVersion(log); err != nil {
		return err
	}
	for {
		response, err := d.Commit(ctx, nil, clientv3.OpGet(control.LogSequenceKey), clientv3.OpGet(control.OutboxPrefix, clientv3.WithPrefix(),
			clientv3.WithSort(clientv3.SortByCreateRevision, clientv3.SortAscend), clientv3.WithLimit(CatalogBatchSize)))
		if err != nil {
			return err
		}
		counters, outbox := response.Responses[0].GetResponseRange().Kvs, response.Responses[1].GetResponseRange()
		if len(counters) == 0 {
			if err := d.StartLog(ctx); err != nil {
				return err
			}
			continue
		}
		lastSequence, err := control.DecodeLogSequence(counters[0])
		if err != nil {
			return err
		}
		if outbox.Count > 0 && log.MayHaveTrimmed(lastSequence-outbox.Count+1) {
			if _, err := d.CheckLogEnd(ctx, log); err != nil {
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
				d.TrimLog(ctx, log, lastSequence)
			}
			return nil
		}
	}
}

// TrimLog fails no change of the catalog: the next one repeats it.
func (d DB) TrimLog(ctx context.Context, log *mirror.Log, lastSequence int64) {
	err := log.Trim(ctx, lastSequence, func() (catalog.Contents, error) { return d.ReadCurrentContents(ctx) })
	if err != nil {
		slog.Warn("cannot trim the catalog's log", "last_sequence", lastSequence, "error", err)
	}
}

func (d DB) StartLog(ctx context.Context) error {
	start := clientv3.OpTxn([]clientv3.Cmp{HasKey(control.LogSequenceKey)}, nil,
		[]clientv3.Op{CreateLogSequence(1), PutOutboxEntry(catalog.Change{IsCheckpoint: true}), control.TouchCatalog()})
	response, err := d.Commit(ctx, []clientv3.Cmp{HasKey(control.MapKey), control.HasRevision(control.RestoredSequenceKey, 0)}, start)
	if err == nil && !response.Succeeded {
		return ErrReplayPending
	}
	return err
}

func (d DB) flushEntry(ctx context.Context, log *mirror.Log, sequence int64, entry *mvccpb.KeyValue) error {
	change, err := control.DecodeJSON[catalog.Change](entry.Key, entry.Value)
	if err != nil {
		return err
	}
	// The outbox omits the contents of a checkpoint, which may exceed the size of an etcd value.
	change.LogSequence = sequence
	if change.IsCheckpoint {
		current, err := d.ReadCatalog(ctx)
		if err != nil {
			return err
		}
		change.Contents = current.Catalog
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
	_, err = d.Commit(ctx, nil, clientv3.OpDelete(string(entry.Key)))
	return err
}
