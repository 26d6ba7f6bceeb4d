package control

import (
	"context"
	"errors"
	"log/slog"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control/catalog/mirror"
)

// A control plane is outdated if the log or a process has changes that it lacks: its members run on old directories, a
// second control plane has written to the log, or a proxy has missed a restore. It is then put into the state after Restore.

// checkLogEnd returns nil if the catalog has every change in log. Otherwise it reopens the replay, and returns
// errReplayPending with the number of a missing change.
func (d catalogDatabase) checkLogEnd(ctx context.Context, log *mirror.Log) (missingSequence int64, _ error) {
	if err := checkLogVersion(log); err != nil {
		return 0, err
	}
	position, err := d.readLogPosition(ctx)
	if err != nil {
		return 0, err
	}
	laterSequence, err := log.FindLaterSequence(position.sequence)
	if err != nil || laterSequence == 0 {
		return 0, err
	}
	// The entry may be that of a change since the first read.
	if position, err = d.readLogPosition(ctx); err != nil {
		return laterSequence, err
	} else if position.sequence >= laterSequence {
		return 0, nil
	} else if !position.isReserved(laterSequence) {
		return laterSequence, d.reopenReplay(ctx, position, position.sequence-position.outboxCount)
	}
	stored, err := log.ReadChange(laterSequence)
	if err != nil {
		return 0, err
	} else if stored == nil {
		return laterSequence, d.reopenReplay(ctx, position, position.sequence) // Only the snapshot has the change.
	}
	if err := d.applyReservation(ctx, log, *position.reservation, *stored); err != nil && err != errReservationChanged {
		return laterSequence, err
	}
	return d.checkLogEnd(ctx, log)
}

// resolveConflict returns nil if the stored entry of conflict includes the change in outboxEntry. Otherwise it reopens the replay.
func (d catalogDatabase) resolveConflict(ctx context.Context, conflict *mirror.ConflictError, outboxEntry *mvccpb.KeyValue) error {
	// Each writer of a checkpoint reads the catalog at another moment.
	if conflict.Stored.IsCheckpoint {
		current, err := d.readCatalog(ctx)
		if err != nil {
			return err
		}
		for id := range current.unloggedRevocations {
			delete(conflict.Stored.AccessKeys, id)
		}
		if conflict.Stored.LogSequence < current.catalog.LogSequence || mirror.IsSameChange(*conflict.Stored, current.catalog.BuildCheckpoint()) {
			return nil
		}
	}
	position, err := d.readLogPosition(ctx)
	if err != nil {
		return err
	}
	if _, revision, err := d.readValue(ctx, string(outboxEntry.Key), nil); err != nil || revision != outboxEntry.ModRevision {
		return errors.Join(err, conflict) // Another process has flushed or replaced the entry.
	}
	return d.reopenReplay(ctx, position, conflict.Sequence-1)
}

// offerCatalog reopens the replay for a proxy whose copy has replicaSequence, if the catalog is behind that. It reports
// isDiverged instead if the catalog has had changes of its own since a restore that lacked the proxy's, or if the copy is from another restore.
func (d catalogDatabase) offerCatalog(ctx context.Context, log *mirror.Log, replicaSequence int64) (isDiverged bool, _ error) {
	position, err := d.readLogPosition(ctx)
	switch {
	case err != nil || position.sequence >= replicaSequence:
		return false, err
	case position.isReserved(replicaSequence): // The proxy has read the entry before its author has applied it.
		_, err := d.checkLogEnd(ctx, log)
		return false, err
	case position.hasChangedSinceRestore:
		_, err := d.checkLogEnd(ctx, log)
		return err == nil, err
	}
	if err := log.CheckTerm(replicaSequence); err != nil {
		return err == mirror.ErrUnknownTerm, err
	}
	return false, d.reopenReplay(ctx, position, position.sequence, clientv3.OpDelete(outboxPrefix, clientv3.WithPrefix()))
}

// logPosition relates the catalog at one revision to its log.
type logPosition struct {
	catalogRevision, sequence, outboxCount int64
	hasChangedSinceRestore                 bool
	reservation                            *writeIntent
}

func (p logPosition) isReserved(sequence int64) bool {
	return p.reservation != nil && p.reservation.Change.LogSequence == sequence
}

// readLogPosition returns errReplayPending during a replay.
func (d catalogDatabase) readLogPosition(ctx context.Context) (position logPosition, _ error) {
	response, err := d.commit(ctx, []clientv3.Cmp{hasRevision(restoredSequenceKey, 0)}, clientv3.OpGet(catalogRevisionKey), clientv3.OpGet(logSequenceKey),
		clientv3.OpGet(outboxPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly()), clientv3.OpGet(initialNodeCountKey), clientv3.OpGet(reservationKey))
	if err != nil {
		return position, err
	} else if !response.Succeeded {
		return position, errReplayPending
	}
	revisions, counters := response.Responses[0].GetResponseRange().Kvs, response.Responses[1].GetResponseRange().Kvs
	if len(revisions) == 0 {
		return position, ErrNotInitialized
	}
	position.catalogRevision, position.outboxCount = revisions[0].ModRevision, response.Responses[2].GetResponseRange().Count
	for _, entry := range response.Responses[4].GetResponseRange().Kvs {
		if position.reservation, err = decodeReservation(entry); err != nil {
			return position, err
		}
	}
	if len(counters) > 0 {
		position.hasChangedSinceRestore = counters[0].Version > 1 && response.Responses[3].GetResponseRange().Count == 0
		position.sequence, err = decodeLogSequence(counters[0])
	}
	return position, err
}

// reopenReplay makes the catalog wait for the changes after sequence, with extraOperations, and returns errReplayPending.
// It pauses membership, because the map may be as old. It does nothing and returns another error if position has changed.
func (d catalogDatabase) reopenReplay(ctx context.Context, position logPosition, sequence int64, extraOperations ...clientv3.Op) error {
	pause, err := d.pauseMembership(ctx)
	if err != nil {
		return err
	}
	operations, err := d.restartReplay(ctx, sequence)
	if err != nil {
		return err
	}
	operations = append(operations, pause)
	response, err := d.commit(ctx, []clientv3.Cmp{hasRevision(catalogRevisionKey, position.catalogRevision)}, append(operations, extraOperations...)...)
	if err != nil {
		return err
	} else if !response.Succeeded {
		return errors.New("the control plane has an outdated catalog, which has changed during the attempt to update it")
	}
	slog.Error("the control plane has an outdated catalog: replaying the later changes; membership is paused until `ecstore control resume`", "log_sequence", sequence)
	return errReplayPending
}

// restartReplay is beginReplay for a control plane that has been in use.
func (d catalogDatabase) restartReplay(ctx context.Context, sequence int64) ([]clientv3.Op, error) {
	operations, err := d.beginReplay(ctx, sequence)
	return append(operations, clientv3.OpDelete(logSequenceKey), clientv3.OpDelete(reservationKey), clientv3.OpDelete(initialNodeCountKey), touchCatalog()), err
}

// pauseMembership returns the operation that sets Settings.MembershipPaused.
func (d catalogDatabase) pauseMembership(ctx context.Context) (clientv3.Op, error) {
	settings, err := d.readSettings(ctx)
	if err != nil {
		return clientv3.Op{}, err
	}
	settings.MembershipPaused = true
	return clientv3.OpPut(settingsKey, encodeJSON(settings)), nil
}
