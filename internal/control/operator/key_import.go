package operator

import (
	"context"
	"math/rand/v2"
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
	// The empty entry ends the reservation of an interrupted import, or is the second entry that it has not stored.
	if _, err := o.ChangeCatalog(ctx, log, catalogdb.EmptyEdit); err != nil {
		return nil, err
	}
	if err := o.FlushChanges(ctx, log); err != nil {
		return nil, err
	}
	current, err := o.ReadCatalog(ctx)
	if err != nil {
		return nil, err
	}
	changedIDs = []string{}
	for _, key := range keys {
		present := current.Catalog.AccessKeys[key.ID]
		key.Created = chooseCreationTime(&key, present)
		if key.HasSameState(present) && key.Secret == present.Secret {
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
	if len(changedIDs) > 0 {
		// A proxy without a lease may ignore the last entry of the log.
		if _, err := o.ChangeCatalog(ctx, log, catalogdb.EmptyEdit); err != nil {
			return changedIDs, err
		}
	}
	return changedIDs, o.WaitForProbes(ctx)
}

// chooseCreationTime returns the time of present, which may be nil, only for the same secret. A process that cannot decrypt
// the log's copy of a key tells from that time whether the secret that it has is still the key's.
func chooseCreationTime(imported, present *catalog.AccessKey) time.Time {
	created := imported.Created.Truncate(time.Second)
	if present != nil && present.Secret == imported.Secret && (created.IsZero() || created.Equal(present.Created.Truncate(time.Second))) {
		return present.Created
	}
	if created.IsZero() {
		created = time.Now().UTC().Truncate(time.Second)
	}
	return created.Add(1 + rand.N(time.Second-1))
}
