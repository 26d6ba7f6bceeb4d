package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/format"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/catalogdb"
)

// CreateAccessKey stores a new key, and returns once it works on every proxy that has a lease.
func (o *Operator) CreateAccessKey(ctx context.Context, log *mirror.Log, key catalog.AccessKey) error {
	if key.NoDelete || key.NoDeleteVersions {
		// An older proxy would not apply the restriction.
		if err := log.GetClusterVersion().Require(format.Version4, "a key that must not delete"); err != nil {
			return err
		}
	}
	if err := o.ReplayCatalogLog(ctx, log, false); err != nil {
		return err
	}
	_, err := o.ChangeCatalog(ctx, log, catalogdb.Edit{Key: control.AccessKeyPrefix + key.ID, Apply: func(contents catalog.Contents) error {
		if contents.AccessKeys[key.ID] != nil {
			return fmt.Errorf("access key %q already exists", key.ID)
		}
		contents.AccessKeys[key.ID] = &key
		return nil
	}})
	if err != nil {
		return err
	}
	// The caller must learn the secret of a key that exists.
	if err := o.WaitForReplicas(ctx); err != nil {
		slog.Warn("the key exists, but has not reached every proxy yet", "error", err)
	}
	return nil
}

// RevokeAccessKey deletes a key, and waits for the proxies. It writes to log for an unknown key too, so that it can be repeated after a failure.
// It commits ifDeleted with the deletion.
func (o *Operator) RevokeAccessKey(ctx context.Context, log *mirror.Log, id string, ifDeleted ...clientv3.Op) error {
	if err := catalogdb.CheckLogVersion(log); err != nil {
		return err
	}
	if err := o.ReplayCatalogLog(ctx, log, false); err != nil {
		return err
	}
	deletionError := o.CommitRevocation(ctx, id, ifDeleted...)
	if deletionError != nil && !errors.Is(deletionError, catalog.ErrNoSuchAccessKey) {
		return deletionError
	}
	err := cmp.Or(o.LogRevocation(ctx, log, id), o.WaitForProbes(ctx))
	if err != nil {
		err = fmt.Errorf("key %q is deleted, but may work after a restore, or on a proxy that is cut off from the control plane, until this command is repeated: %w", id, err)
	}
	return errors.Join(deletionError, err)
}

// ListAccessKeys returns all keys, ordered by ID. It omits the fraction of Created, which has a meaning only in this cluster.
func (o *Operator) ListAccessKeys(ctx context.Context) ([]*catalog.AccessKey, error) {
	s, err := o.ReadState(ctx, clientv3.OpGet(control.AccessKeyPrefix, clientv3.WithPrefix()))
	if err != nil {
		return nil, err
	}
	for _, key := range s.Catalog.AccessKeys {
		key.Created = key.Created.Truncate(time.Second)
	}
	return slices.SortedFunc(maps.Values(s.Catalog.AccessKeys), func(a, b *catalog.AccessKey) int { return cmp.Compare(a.ID, b.ID) }), nil
}
