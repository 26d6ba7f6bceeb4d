package control

import (
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/placement"
)

// loadCatalog stores the catalog of file, which was read from path, in an empty control plane that will get the map m.
// It returns the operations that begin the replay, which must be committed with that map.
func (o *Operator) loadCatalog(ctx context.Context, path string, file *state, m *placement.Map) ([]clientv3.Op, error) {
	if !file.hasTrustedCatalog(m.ClusterVersion) {
		// The first checkpoint of the replay replaces the entries of file, which supply only the secrets of access keys.
		file = file.clone()
		file.catalog.LogSequence, file.unloggedRevocations = 0, nil
	}
	if err := o.storeCatalog(ctx, path, file, m); err != nil {
		return nil, err
	}
	return o.beginReplay(ctx, file.catalog.LogSequence)
}

// storeCatalog is loadCatalog without the replay.
func (o *Operator) storeCatalog(ctx context.Context, path string, file *state, m *placement.Map) error {
	if len(file.catalog.AccessKeys)+len(file.catalog.Buckets) == 0 {
		return fmt.Errorf("%s has no buckets or access keys: expected a backup or the cache file of a proxy", path)
	} else if ids := file.catalog.ListUndecryptedKeys(); len(ids) > 0 {
		return fmt.Errorf("%s lacks the secrets of the access keys %v: restore another file, or delete those keys and the checksum from this one", path, ids)
	}
	// An interrupted restore may have left the entries of another file.
	if err := o.commitIfUninitialized(ctx, []clientv3.Op{clientv3.OpDelete(watchedPrefix, clientv3.WithPrefix())}); err != nil {
		return err
	}
	// Clients ignore the catalog until there is a map, so it can be written in parts.
	for _, batch := range splitOperations(slices.Concat(putEntries(file.catalog, m.ClusterVersion), putUnloggedRevocations(file), putIncarnations(file.incarnations, nil))) {
		if err := o.commitIfUninitialized(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}
