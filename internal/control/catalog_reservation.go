package control

import (
	"cmp"
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
)

// A change is in the log before it takes effect, so a restore finds every change that a
// process has seen. Its author reserves the next entry in etcd, stores the entry, and then applies it to etcd.
// reservationTimeout is how long a change waits for the holder of a reservation before it takes over. It is
// below logTimeout, after which the changes that are queued in the same proxy fail.
const reservationTimeout = logTimeout - 2*time.Second

// writeIntent is a change that may be in the log, and is not applied to etcd yet.
type writeIntent struct {
	Change catalog.Change `json:"change"`
	// DeletedPrefix, if not empty, is recorded under deletedBucketPrefix with the change.
	DeletedPrefix string `json:"deleted_prefix,omitempty"`
	// IsCanceled means that the author has failed or timed out. The entry becomes an empty change, unless Change is stored already.
	IsCanceled bool `json:"is_canceled,omitempty"`
	// IsReleased means that no process is storing the entry.
	IsReleased bool `json:"is_released,omitempty"`
	// CreateRevision identifies the reservation, and ModRevision its holder.
	CreateRevision int64 `json:"-"`
	ModRevision    int64 `json:"-"`
}

// decodeReservation returns nil for a deleted entry.
func decodeReservation(entry *mvccpb.KeyValue) (*writeIntent, error) {
	if len(entry.Value) == 0 {
		return nil, nil
	}
	r, err := decodeJSON[writeIntent](entry.Key, entry.Value)
	if err == nil {
		r.CreateRevision, r.ModRevision = entry.CreateRevision, entry.ModRevision
	}
	return r, err
}

func (r writeIntent) buildEmptyChange() catalog.Change {
	return catalog.Change{Contents: catalog.Contents{LogSequence: r.Change.LogSequence}}
}

func (r writeIntent) isPending() clientv3.Cmp {
	return clientv3.Compare(clientv3.CreateRevision(reservationKey), "=", r.CreateRevision)
}

func putReservation(r writeIntent) clientv3.Op {
	return clientv3.OpPut(reservationKey, encodeWithChecksum(reservationKey, r, format.Version3))
}

// storeReservation replaces the reservation with r.ModRevision, which is 0 for none, and updates the revisions of r.
func (d catalogDatabase) storeReservation(ctx context.Context, conditions []clientv3.Cmp, r *writeIntent) (isStored bool, _ error) {
	response, err := d.commit(ctx, append([]clientv3.Cmp{hasRevision(reservationKey, r.ModRevision)}, conditions...), putReservation(*r))
	if err != nil || !response.Succeeded {
		return false, err
	}
	r.CreateRevision, r.ModRevision = cmp.Or(r.CreateRevision, response.Header.Revision), response.Header.Revision
	return true, nil
}

// commitWithReservation returns a catalog revision that has the change of r, or 0 if one of conditions is false.
// It cancels a reservation that it cannot complete.
func (d catalogDatabase) commitWithReservation(ctx context.Context, log *mirror.Log, conditions []clientv3.Cmp, r writeIntent) (int64, error) {
	if isStored, err := d.storeReservation(ctx, conditions, &r); !isStored {
		return 0, err
	}
	if err := d.completeReservation(ctx, log, r); err != nil {
		r.IsCanceled, r.IsReleased = true, true
		response, cancelError := d.commit(context.WithoutCancel(ctx), []clientv3.Cmp{r.isPending()}, putReservation(r))
		if cancelError != nil || response.Succeeded {
			return 0, err
		}
		// Another process has completed the reservation, or a replay has discarded it.
		if stored, _ := log.ReadChange(r.Change.LogSequence); stored == nil || !mirror.IsSameChange(*stored, r.Change) {
			return 0, err
		}
	}
	position, err := d.readLogPosition(ctx)
	if err == nil {
		d.trimLog(ctx, log, r.Change.LogSequence)
	}
	return position.catalogRevision, err
}

// completeReservation stores the entry of r, and applies whichever change the entry then has.
func (d catalogDatabase) completeReservation(ctx context.Context, log *mirror.Log, r writeIntent) error {
	change := r.Change
	if r.IsCanceled {
		change = r.buildEmptyChange()
	}
	if log.MayHaveTrimmed(change.LogSequence) {
		if _, err := d.checkLogEnd(ctx, log); err != nil {
			return err
		}
	}
	err := log.StoreChange(change.LogSequence, change)
	if conflict, isConflict := errors.AsType[*mirror.ConflictError](err); isConflict {
		change = *conflict.Stored
	} else if err != nil {
		return err
	}
	return d.applyReservation(ctx, log, r, change)
}

// applyReservation ends r, whose entry holds stored. It reopens the replay if another control plane has written that.
func (d catalogDatabase) applyReservation(ctx context.Context, log *mirror.Log, r writeIntent, stored catalog.Change) error {
	operations := []clientv3.Op{clientv3.OpDelete(reservationKey), incrementLogSequence(), touchCatalog()}
	if mirror.IsSameChange(stored, r.Change) {
		operations = append(operations, putChange(r.Change.Contents, r.DeletedPrefix, format.Version3)...)
	} else if !mirror.IsSameChange(stored, r.buildEmptyChange()) || !r.IsCanceled {
		position, err := d.readLogPosition(ctx)
		if err != nil {
			return err
		} else if position.reservation == nil || position.reservation.ModRevision != r.ModRevision {
			return errReservationChanged
		}
		return d.reopenReplay(ctx, position, position.sequence)
	}
	response, err := d.commit(ctx, []clientv3.Cmp{r.isPending()}, operations...)
	if err != nil || response.Succeeded {
		return err
	}
	// Another process has applied the entry, or a restore has discarded r.
	position, err := d.readLogPosition(ctx)
	if err == nil && position.sequence < r.Change.LogSequence {
		_, err = d.checkLogEnd(ctx, log)
	}
	return err
}

var errReservationChanged = errors.New("another process has taken over the reserved entry of the catalog's log")

// awaitReservation returns nil once r has ended or changed its holder. It takes over after reservationTimeout.
func (d catalogDatabase) awaitReservation(ctx context.Context, log *mirror.Log, r writeIntent) error {
	if !r.IsReleased {
		watchCtx, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), reservationTimeout)
		defer cancel()
		select {
		case response := <-d.etcd.Watch(watchCtx, reservationKey, clientv3.WithRev(r.ModRevision+1)):
			if len(response.Events) > 0 {
				return nil
			}
			<-watchCtx.Done() // The watch has failed.
		case <-watchCtx.Done():
		}
	}
	return d.takeOverReservation(ctx, log, r)
}

// takeOverReservation cancels and completes r, unless r has ended or changed its holder. The client of r, or its
// permission, may have gone since.
func (d catalogDatabase) takeOverReservation(ctx context.Context, log *mirror.Log, r writeIntent) error {
	r.IsCanceled, r.IsReleased = true, false
	response, err := d.commit(ctx, []clientv3.Cmp{hasRevision(reservationKey, r.ModRevision)}, putReservation(r))
	if err != nil || !response.Succeeded {
		return err
	}
	r.ModRevision = response.Header.Revision
	err = d.completeReservation(ctx, log, r)
	if err == nil || err == errReservationChanged {
		return nil
	}
	r.IsReleased = true
	_, releaseError := d.commit(ctx, []clientv3.Cmp{hasRevision(reservationKey, r.ModRevision)}, putReservation(r))
	return errors.Join(err, releaseError)
}

// abandonReservation ends r, whose entry is lost, without its change. A checkpoint follows for the proxies that have read the entry.
func (d catalogDatabase) abandonReservation(ctx context.Context, r writeIntent) error {
	value, _, err := d.readValue(ctx, logSequenceKey, errReplayPending)
	if err != nil {
		return err
	}
	offset, err := decodeJSON[int64]([]byte(logSequenceKey), value)
	if err != nil {
		return err
	}
	// The new value and the new version each add 1 to the sequence.
	_, err = d.commit(ctx, []clientv3.Cmp{r.isPending()}, clientv3.OpDelete(reservationKey),
		clientv3.OpPut(logSequenceKey, encodeJSON(*offset+1)), putOutboxEntry(catalog.Change{IsCheckpoint: true}), touchCatalog())
	return err
}
