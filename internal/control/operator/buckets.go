package operator

import (
	"cmp"
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalogdb"
)

// ReadBucket returns the named bucket, or catalog.ErrNoSuchBucket.
func (o *Operator) ReadBucket(ctx context.Context, name string) (*catalog.Bucket, error) {
	s, err := o.ReadState(ctx, clientv3.OpGet(control.BucketPrefix+name))
	if err != nil {
		return nil, err
	} else if s.Catalog.Buckets[name] == nil {
		return nil, fmt.Errorf("%w: %q", catalog.ErrNoSuchBucket, name)
	}
	return s.Catalog.Buckets[name], nil
}

// InsertBucket adds bucket to a new cluster whose storage servers have not started, or returns catalog.ErrBucketExists.
// The first entry of the log then includes it.
func (o *Operator) InsertBucket(ctx context.Context, bucket catalog.Bucket) error {
	m, err := o.ReadMap(ctx)
	if err != nil {
		return err
	}
	key := control.BucketPrefix + bucket.Name
	contents := catalog.Contents{Buckets: map[string]*catalog.Bucket{bucket.Name: &bucket}}
	conditions := []clientv3.Cmp{control.HasRevision(key, 0), control.HasRevision(control.LogSequenceKey, 0), control.HasRevision(control.RestoredSequenceKey, 0)}
	response, err := o.Commit(ctx, conditions, append(catalogdb.PutEntries(contents, m.ClusterVersion), control.TouchCatalog())...)
	if err != nil || response.Succeeded {
		return err
	}
	_, _, err = o.ReadValue(ctx, key, fmt.Errorf("cannot insert bucket %q directly, because the catalog's log has started: create it through a proxy", bucket.Name))
	return cmp.Or(err, catalog.ErrBucketExists)
}
