package catalogdb

import (
	"context"
	"errors"
	"log/slog"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control"
	"ecstore/internal/control/catalog/mirror"
)

// A control plane is outdated if the log or a process has changes that it lacks: its members run on old directories, a
// second control plane has written to the log, or a proxy has missed a restore. It is then put into the state after Restore.

// CheckLogEnd returns nil if the catalog has every change in log. Otherwise it reopens the replay, and returns
// ErrReplayPending with the number of a missing change.
func (d DB) CheckLogEnd(ctx context.Context, log *mirror.Log) (missingSequence int64, _ error) {
	if err := CheckLogVersion(log); err != nil {
		return 0, err
	}
	position, err := d.ReadLogPosition(ctx)
	if err != nil {
		return 0, err
	}
	laterSequence, err := log.FindLaterSequence(position.Sequence)
	if err != nil || laterSequence == 0 {
		return 0, err
	}
	// The entry may be that of a change since the first read.
	if position, err = d.ReadLogPosition(ctx); err != nil {
		return laterSequence, err
	} else if position.Sequence >= laterSequence {
		return 0, nil
	} else if !position.isReserved(laterSequence) {
		return laterSequence, d.reopenReplay(ctx, position, position.Sequence-position.OutboxCount)
	}
	stored, err := log.ReadChange(laterSequence)
	if err != nil {
		return 0, err
	} else if stored == nil {
		return laterSequence, d.reopenReplay(ctx, position, position.Sequence) // Only the snapshot has the change.
	}
	if err := d.applyReservation(ctx, log, *position.Reservation, *stored); err != nil && err != errReservationChanged {
		return laterSequence, err
	}
	return d.CheckLogEnd(ctx, log)
}

// resolveConflict returns nil if the stored entry of conflict includes the change in outboxEntry. Otherwise it reopens the replay.
func (d DB) resolveConflict(ctx context.Context, conflict *mirror.ConflictError, outboxEntry *mvccpb.KeyValue) error {
	// Each writer of a checkpoint reads the catalog at another moment.
	if conflict.Stored.IsCheckpoint {
		current, err := d.ReadCatalog(ctx)
		if err != nil {
			return err
		}
		for id := range current.UnloggedRevocations {
			delete(conflict.Stored.AccessKeys, id)
		}
		if conflict.Stored.LogSequence < current.Catalog.LogSequence || mirror.IsSameChange(*conflict.Stored, current.Catalog.BuildCheckpoint()) {
			return nil
		}
	}
	position, err := d.ReadLogPosition(ctx)
	if err != nil {
		return err
	}
	if _, revision, err := d.ReadValue(ctx, string(outboxEntry.Key), nil); err != nil || revision != outboxEntry.ModRevision {
		return errors.Join(err, conflict) // Another process has flushed or replaced the entry.
	}
	return d.reopenReplay(ctx, position, conflict.Sequence-1)
}

// OfferCatalog reopens the replay for a proxy whose copy has replicaSequence, if the catalog is behind that. It reports
// isDiverged instead if the catalog has had changes of its own since a restore that lacked the proxy's, or if the copy is from another restore.
func (d DB) OfferCatalog(ctx context.Context, log *mirror.Log, replicaSequence int64) (isDiverged bool, _ error) {
	position, err := d.ReadLogPosition(ctx)
	switch {
	case err != nil || position.Sequence >= replicaSequence:
		return false, err
	case position.isReserved(replicaSequence): // The proxy has read the entry before its author has applied it.
		_, err := d.CheckLogEnd(ctx, log)
		return false, err
	case position.hasChangedSinceRestore:
		_, err := d.CheckLogEnd(ctx, log)
		return err == nil, err
	}
	if err := log.CheckTerm(replicaSequence); err != nil {
		return err == mirror.ErrUnknownTerm, err
	}
	return false, d.reopenReplay(ctx, position, position.Sequence, clientv3.OpDelete(control.OutboxPrefix, clientv3.WithPrefix()))
}

// logPosition relates the catalog at one revision to its log.
type logPosition struct {
	catalogRevision, Sequence, OutboxCount int64
	hasChangedSinceRestore                 bool
	Reservation                            *control.WriteIntent
}

func (p logPosition) isReserved(sequence int64) bool {
	return p.Reservation != nil && p.Reservation.Change.LogSequence == sequence
}

// ReadLogPosition returns ErrReplayPending during a replay.
func (d DB) ReadLogPosition(ctx context.Context) (position logPosition, _ error) {
	response, err := d.Commit(ctx, []clientv3.Cmp{control.HasRevision(control.RestoredSequenceKey, 0)}, clientv3.OpGet(control.CatalogRevisionKey), clientv3.OpGet(control.LogSequenceKey),
		clientv3.OpGet(control.OutboxPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly()), clientv3.OpGet(control.InitialNodeCountKey), clientv3.OpGet(control.ReservationKey))
	if err != nil {
		return position, err
	} else if !response.Succeeded {
		return position, ErrReplayPending
	}
	revisions, counters := response.Responses[0].GetResponseRange().Kvs, response.Responses[1].GetResponseRange().Kvs
	if len(revisions) == 0 {
		return position, control.ErrNotInitialized
	}
	position.catalogRevision, position.OutboxCount = revisions[0].ModRevision, response.Responses[2].GetResponseRange().Count
	for _, entry := range response.Responses[4].GetResponseRange().Kvs {
		if position.Reservation, err = control.DecodeReservation(entry); err != nil {
			return position, err
		}
	}
	if len(counters) > 0 {
		position.hasChangedSinceRestore = counters[0].Version > 1 && response.Responses[3].GetResponseRange().Count == 0
		position.Sequence, err = control.DecodeLogSequence(counters[0])
	}
	return position, err
}

// reopenReplay makes the catalog wait for the changes after sequence, with extraOperations, and returns ErrReplayPending.
// It pauses membership, because the map may be as old. It does nothing and returns another error if position has changed.
func (d DB) reopenReplay(ctx context.Context, position logPosition, sequence int64, extraOperations ...clientv3.Op) error {
	pause, err := d.PauseMembership(ctx)
	if err != nil {
		return err
	}
	operations, err := d.restartReplay(ctx, sequence)
	if err != nil {
		return err
	}
	operations = append(operations, pause)
	response, err := d.Commit(ctx, []clientv3.Cmp{control.HasRevision(control.CatalogRevisionKey, position.catalogRevision)}, append(operations, extraOperations...)...)
	if err != nil {
		return err
	} else if !response.Succeeded {
		return errors.New("the control plane has an outdated catalog, which has changed during the attempt to update it")
	}
	slog.Error("the control plane has an outdated catalog: replaying the later changes; membership is paused until `ecstore control resume`", "log_sequence", sequence)
	return ErrReplayPending
}

// restartReplay is BeginReplay for a control plane that has been in use.
func (d DB) restartReplay(ctx context.Context, sequence int64) ([]clientv3.Op, error) {
	operations, err := d.BeginReplay(ctx, sequence)
	return append(operations, clientv3.OpDelete(control.LogSequenceKey), clientv3.OpDelete(control.ReservationKey), clientv3.OpDelete(control.InitialNodeCountKey), control.TouchCatalog()), err
}

// PauseMembership returns the operation that sets Settings.MembershipPaused. It includes updates, because a transaction writes a key only once.
func (d DB) PauseMembership(ctx context.Context, updates ...func(*control.Settings)) (clientv3.Op, error) {
	settings, err := d.ReadSettings(ctx)
	if err != nil {
		return clientv3.Op{}, err
	}
	settings.MembershipPaused = true
	for _, update := range updates {
		update(settings)
	}
	return clientv3.OpPut(control.SettingsKey, control.EncodeJSON(settings)), nil
}
