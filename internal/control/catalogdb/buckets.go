package catalogdb

import (
	"context"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
)

// ReadCurrentBucket returns the named bucket with every change that has completed before the call, or
// catalog.ErrNoSuchBucket. It fails after a restore, until the changes since the backup are replayed.
func (d DB) ReadCurrentBucket(ctx context.Context, name string) (*catalog.Bucket, error) {
	s, err := d.ReadState(ctx, clientv3.OpGet(control.BucketPrefix+name), clientv3.OpGet(control.RestoredSequenceKey))
	switch {
	case err != nil:
		return nil, err
	case s.IsReplayPending:
		return nil, ErrReplayPending
	case s.Catalog.Buckets[name] == nil:
		return nil, catalog.ErrNoSuchBucket
	}
	return s.Catalog.Buckets[name], nil
}

// CountDeletions returns the number of deleted buckets that have had name, or 0 while it is in use.
func (d DB) CountDeletions(ctx context.Context, name string) (int64, error) {
	response, err := d.Commit(ctx, []clientv3.Cmp{control.HasRevision(control.BucketPrefix+name, 0)},
		clientv3.OpGet(control.DeletedBucketPrefix+name+"/", clientv3.WithCountOnly()),
		clientv3.OpGet(control.DeletedBucketPrefix+name+":", clientv3.WithPrefix(), clientv3.WithCountOnly()))
	if err != nil || !response.Succeeded {
		return 0, err
	}
	return response.Responses[0].GetResponseRange().Count + response.Responses[1].GetResponseRange().Count, nil
}

// IsPrefixDeleted uses only the record in etcd.
func (d DB) IsPrefixDeleted(ctx context.Context, keyPrefix string) (bool, error) {
	return d.IsPrefixUnused(ctx, keyPrefix, HasKey(control.DeletedBucketPrefix+keyPrefix))
}

// IsPrefixUnused reports whether condition holds, and no bucket has keyPrefix.
func (d DB) IsPrefixUnused(ctx context.Context, keyPrefix string, condition clientv3.Cmp) (bool, error) {
	name, _, _ := catalog.ParseKey(keyPrefix)
	response, err := d.Commit(ctx, []clientv3.Cmp{condition}, clientv3.OpGet(control.BucketPrefix+name))
	if err != nil || !response.Succeeded {
		return false, err
	}
	// The loss of entries of the log can revive the bucket, and buckets without an ID share keyPrefix.
	for _, entry := range response.Responses[0].GetResponseRange().Kvs {
		bucket, err := control.DecodeJSON[catalog.Bucket](entry.Key, entry.Value)
		if err != nil || bucket.FormatKey("") == keyPrefix {
			return false, err
		}
	}
	return true, nil
}

// RestrictToWithdrawal returns an edit that fails with refusal unless it removes the policy or the public ACL of a bucket.
// Neither can be set again meanwhile, so these edits add at most two entries per bucket to the log.
func (e Edit) RestrictToWithdrawal(refusal error) Edit {
	apply := e.Apply
	e.Apply = func(contents catalog.Contents) error {
		previous := e.copyBucket(contents)
		if err := apply(contents); err != nil {
			return err
		}
		if next := contents.Buckets[previous.Name]; next != nil && (previous.Policy != "" && next.Policy == "" || previous.PublicRead && !next.PublicRead) {
			return nil
		}
		return refusal
	}
	return e
}

// copyBucket returns the zero Bucket unless e changes one that contents has. Apply may overwrite the original.
func (e Edit) copyBucket(contents catalog.Contents) catalog.Bucket {
	if bucket := contents.Buckets[strings.TrimPrefix(e.Key, control.BucketPrefix)]; bucket != nil {
		return *bucket
	}
	return catalog.Bucket{}
}
