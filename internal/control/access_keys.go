package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
)

// CreateAccessKey stores a new key, and returns once it works on every proxy that has a lease.
func (o *Operator) CreateAccessKey(ctx context.Context, log *mirror.Log, key catalog.AccessKey) error {
	m, err := o.readMap(ctx)
	if err != nil {
		return err
	}
	if err := m.ClusterVersion.Require(key.GetFormatVersion(), "a key with a prefix scope or an expiry"); err != nil {
		return err
	}
	if err := o.changeAccessKey(ctx, log, key.ID, &key); err != nil {
		return err
	}
	// The caller must learn the secret of a key that exists.
	if err := cmp.Or(o.flushOutbox(ctx, log, m.ClusterVersion), o.WaitForReplicas(ctx)); errors.Is(err, errReplayPending) {
		return fmt.Errorf("key %q may not outlast the replay; revoke it and create another: %w", key.ID, err)
	} else if err != nil {
		slog.Warn("the key exists, but has not reached every proxy and the storage servers yet", "error", err)
	}
	return nil
}

// RevokeAccessKey deletes a key, and waits for the proxies. It writes to log for an unknown key too, so that it can be repeated after a failure.
func (o *Operator) RevokeAccessKey(ctx context.Context, log *mirror.Log, id string) error {
	deletionError := o.changeAccessKey(ctx, log, id, nil)
	if deletionError != nil && !errors.Is(deletionError, catalog.ErrNoSuchAccessKey) {
		return deletionError
	}
	m, err := o.readMap(ctx)
	if err == nil && m.ClusterVersion < format.Version2 {
		err = log.StoreRevocation(id)
	} else if err == nil {
		err = o.flushChanges(ctx, log, m.ClusterVersion)
	}
	if err == nil {
		err = o.storeSecondEntry(ctx, log, m.ClusterVersion, newRepeatedRevocation(id))
	}
	if err = cmp.Or(err, o.waitForProbes(ctx)); err != nil {
		err = fmt.Errorf("key %q is deleted, but may work after a restore, or on a proxy that is cut off from the control plane, until this command is repeated: %w", id, err)
	}
	return errors.Join(deletionError, err)
}

// changeAccessKey creates the key id, or deletes it if key is nil.
func (o *Operator) changeAccessKey(ctx context.Context, log *mirror.Log, id string, key *catalog.AccessKey) error {
	if err := o.ReplayCatalogLog(ctx, log, false); err != nil {
		return err
	}
	m, err := o.readMap(ctx)
	if err != nil {
		return err
	} else if key == nil && m.ClusterVersion >= format.Version3 {
		return o.commitRevocation(ctx, id)
	}
	_, err = o.changeCatalog(ctx, log, m.ClusterVersion, catalogEdit{key: accessKeyPrefix + id, apply: func(contents catalog.Contents) error {
		if exists := contents.AccessKeys[id] != nil; exists && key != nil {
			return fmt.Errorf("access key %q already exists", id)
		} else if !exists && key == nil {
			return fmt.Errorf("%w: %q", catalog.ErrNoSuchAccessKey, id)
		}
		contents.AccessKeys[id] = key
		return nil
	}})
	return err
}

// ListAccessKeys returns all keys, ordered by ID.
func (o *Operator) ListAccessKeys(ctx context.Context) ([]*catalog.AccessKey, error) {
	s, err := o.readState(ctx, clientv3.OpGet(accessKeyPrefix, clientv3.WithPrefix()))
	if err != nil {
		return nil, err
	}
	return slices.SortedFunc(maps.Values(s.catalog.AccessKeys), func(a, b *catalog.AccessKey) int { return cmp.Compare(a.ID, b.ID) }), nil
}
