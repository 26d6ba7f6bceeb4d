package catalogdb

import (
	"cmp"
	"context"
	"errors"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/format"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
)

// A change is in the log before it takes effect, so a restore finds every change that a
// process has seen. Its author reserves the next entry in etcd, stores the entry, and then applies it to etcd.
// reservationTimeout is how long a change waits for the holder of a reservation before it takes over. It is
// below LogTimeout, after which the changes that are queued in the same proxy fail.
const reservationTimeout = LogTimeout - 2*time.Second

func putReservation(r control.WriteIntent) clientv3.Op {
	return clientv3.OpPut(control.ReservationKey, control.EncodeWithChecksum(control.ReservationKey, r, format.Version3))
}

// storeReservation replaces the reservation with r.ModRevision, which is 0 for none, and updates the revisions of r.
func (d DB) storeReservation(ctx context.Context, conditions []clientv3.Cmp, r *control.WriteIntent) (isStored bool, _ error) {
	response, err := d.Commit(ctx, append([]clientv3.Cmp{control.HasRevision(control.ReservationKey, r.ModRevision)}, conditions...), putReservation(*r))
	if err != nil || !response.Succeeded {
		return false, err
	}
	r.CreateRevision, r.ModRevision = cmp.Or(r.CreateRevision, response.Header.Revision), response.Header.Revision
	return true, nil
}

// commitWithReservation returns a catalog revision that has the change of r, or 0 if one of conditions is false.
// It cancels a reservation that it cannot complete.
func (d DB) commitWithReservation(ctx context.Context, log *mirror.Log, conditions []clientv3.Cmp, r control.WriteIntent) (int64, error) {
	if isStored, err := d.storeReservation(ctx, conditions, &r); !isStored {
		return 0, err
	}
	if err := d.completeReservation(ctx, log, r); err != nil {
		r.IsCanceled, r.IsReleased = true, true
		response, cancelError := d.Commit(context.WithoutCancel(ctx), []clientv3.Cmp{r.IsPending()}, putReservation(r))
		if cancelError != nil || response.Succeeded {
			return 0, err
		}
		// Another process has completed the reservation, or a replay has discarded it.
		if stored, _ := log.ReadChange(r.Change.LogSequence); stored == nil || !mirror.IsSameChange(*stored, r.Change) {
			return 0, err
		}
	}
	position, err := d.ReadLogPosition(ctx)
	if err == nil {
		d.TrimLog(ctx, log, r.Change.LogSequence)
	}
	return position.catalogRevision, err
}

// completeReservation stores the entry of r, and applies whichever change the entry then has.
func (d DB) completeReservation(ctx context.Context, log *mirror.Log, r control.WriteIntent) error {
	change := r.Change
	if r.IsCanceled {
		change = r.BuildEmptyChange()
	}
	if log.MayHaveTrimmed(change.LogSequence) {
		if _, err := d.CheckLogEnd(ctx, log); err != nil {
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
func (d DB) applyReservation(ctx context.Context, log *mirror.Log, r control.WriteIntent, stored catalog.Change) error {
	operations := []clientv3.Op{clientv3.OpDelete(control.ReservationKey), IncrementLogSequence(), control.TouchCatalog()}
	if mirror.IsSameChange(stored, r.Change) {
		operations = append(operations, putChange(r.Change.Contents, r.DeletedPrefix, format.Version3)...)
	} else if !mirror.IsSameChange(stored, r.BuildEmptyChange()) || !r.IsCanceled {
		position, err := d.ReadLogPosition(ctx)
		if err != nil {
			return err
		} else if position.Reservation == nil || position.Reservation.ModRevision != r.ModRevision {
			return errReservationChanged
		}
		return d.reopenReplay(ctx, position, position.Sequence)
	}
	response, err := d.Commit(ctx, []clientv3.Cmp{r.IsPending()}, operations...)
	if err != nil || response.Succeeded {
		return err
	}
	// Another process has applied the entry, or a restore has discarded r.
	position, err := d.ReadLogPosition(ctx)
	if err == nil && position.Sequence < r.Change.LogSequence {
		_, err = d.CheckLogEnd(ctx, log)
	}
	return err
}

var errReservationChanged = errors.New("another process has taken over the reserved entry of the catalog's log")

// awaitReservation returns nil once r has ended or changed its holder. It takes over after reservationTimeout.
func (d DB) awaitReservation(ctx context.Context, log *mirror.Log, r control.WriteIntent) error {
	if !r.IsReleased {
		watchCtx, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), reservationTimeout)
		defer cancel()
		select {
		case response := <-d.Etcd.Watch(watchCtx, control.ReservationKey, clientv3.WithRev(r.ModRevision+1)):
			if len(response.Events) > 0 {
				return nil
			}
			<-watchCtx.Done() // The watch has failed.
		case <-watchCtx.Done():
		}
	}
	return d.TakeOverReservation(ctx, log, r)
}

// TakeOverReservation cancels and completes r, unless r has ended or changed its holder. The client of r, or its
// permission, may have gone since.
func (d DB) TakeOverReservation(ctx context.Context, log *mirror.Log, r control.WriteIntent) error {
	r.IsCanceled, r.IsReleased = true, false
	response, err := d.Commit(ctx, []clientv3.Cmp{control.HasRevision(control.ReservationKey, r.ModRevision)}, putReservation(r))
	if err != nil || !response.Succeeded {
		return err
	}
	r.ModRevision = response.Header.Revision
	err = d.completeReservation(ctx, log, r)
	if err == nil || err == errReservationChanged {
		return nil
	}
	r.IsReleased = true
	_, releaseError := d.Commit(ctx, []clientv3.Cmp{control.HasRevision(control.ReservationKey, r.ModRevision)}, putReservation(r))
	return errors.Join(err, releaseError)
}

// AbandonReservation ends r, whose entry is lost, without its change. A checkpoint follows for the proxies that have read the entry.
func (d DB) AbandonReservation(ctx context.Context, r control.WriteIntent) error {
	value, _, err := d.ReadValue(ctx, control.LogSequenceKey, ErrReplayPending)
	if err != nil {
		return err
	}
	offset, err := control.DecodeJSON[int64]([]byte(control.LogSequenceKey), value)
	if err != nil {
		return err
	}
	// The new value and the new version each add 1 to the sequence.
	_, err = d.Commit(ctx, []clientv3.Cmp{r.IsPending()}, clientv3.OpDelete(control.ReservationKey),
		clientv3.OpPut(control.LogSequenceKey, control.EncodeJSON(*offset+1)), PutOutboxEntry(catalog.Change{IsCheckpoint: true}), control.TouchCatalog())
	return err
}
