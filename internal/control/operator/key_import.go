package operator

import (
	"cmp"
	"context"
	"time"

	"ecstore/internal/base/format"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/catalogdb"
)

// ImportAccessKeys stores each of keys that is missing or differs, and returns their IDs, also with an error. It returns once
// every proxy has them, because a change can restrict a key.
func (o *Operator) ImportAccessKeys(ctx context.Context, log *mirror.Log, keys []catalog.AccessKey) (changedIDs []string, _ error) {
	m, err := o.ReadMap(ctx)
	if err != nil {
		return nil, err
	}
	// An older process would refuse the record of a key with a newer restriction.
	if err := m.ClusterVersion.Require(format.Version4, "the import of access keys"); err != nil {
		return nil, err
	}
	if err := o.ReplayCatalogLog(ctx, log, false); err != nil {
		return nil, err
	}
	current, err := o.ReadCatalog(ctx)
	if err != nil {
		return nil, err
	}
	changedIDs = []string{}
	for _, key := range keys {
		present := current.Catalog.AccessKeys[key.ID]
		if present != nil {
			key.Created = cmp.Or(key.Created, present.Created)
		}
		key.Created = cmp.Or(key.Created, time.Now().UTC().Truncate(time.Second))
		if control.EncodeJSON(present) == control.EncodeJSON(key) {
			continue
		}
		if _, err := o.ChangeCatalog(ctx, log, catalogdb.Edit{Key: control.AccessKeyPrefix + key.ID, Apply: func(contents catalog.Contents) error {
			contents.AccessKeys[key.ID] = &key
			return nil
		}}); err != nil {
			return changedIDs, err
		}
		changedIDs = append(changedIDs, key.ID)
	}
	return changedIDs, cmp.Or(o.WaitForReplicas(ctx), o.WaitForProbes(ctx))
}
