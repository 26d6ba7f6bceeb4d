package operator

import (
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/placement"
)

// loadCatalog stores the catalog of file, which was read from path, in an empty control plane that will get the map m.
// It returns the operations that begin the replay, which must be committed with that map.
func (o *Operator) loadCatalog(ctx context.Context, path string, file *control.State, m *placement.Map) ([]clientv3.Op, error) {
	if !file.HasTrustedCatalog(m.ClusterVersion) {
		// The first checkpoint of the replay replaces the entries of file, which supply only the secrets of access keys.
		file = file.Clone()
		file.Catalog.LogSequence, file.UnloggedRevocations = 0, nil
	}
	if err := o.storeCatalog(ctx, path, file, m); err != nil {
		return nil, err
	}
	return o.BeginReplay(ctx, file.Catalog.LogSequence)
}

// storeCatalog is loadCatalog without the replay.
func (o *Operator) storeCatalog(ctx context.Context, path string, file *control.State, m *placement.Map) error {
	if len(file.Catalog.AccessKeys)+len(file.Catalog.Buckets) == 0 {
		return fmt.Errorf("%s has no buckets or access keys: expected a backup or the cache file of a proxy", path)
	} else if ids := file.Catalog.ListUndecryptedKeys(); len(ids) > 0 {
		return fmt.Errorf("%s lacks the secrets of the access keys %v: restore another file, or delete those keys and the checksum from this one", path, ids)
	}
	// An interrupted restore may have left the entries of another file.
	if err := o.commitIfUninitialized(ctx, []clientv3.Op{clientv3.OpDelete(control.WatchedPrefix, clientv3.WithPrefix())}); err != nil {
		return err
	}
	// Clients ignore the catalog until there is a map, so it can be written in parts.
	for _, batch := range catalogdb.SplitOperations(slices.Concat(catalogdb.PutEntries(file.Catalog, m.ClusterVersion), catalogdb.PutUnloggedRevocations(file), control.PutIncarnations(file.Incarnations, nil))) {
		if err := o.commitIfUninitialized(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}
