package operator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/format"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/control/usage"
	"ecstore/internal/placement"
)

// UpdateQuota applies update to the limits of the named bucket, and returns the result. EnforceQuotas compares them with the usage later.
func (o *Operator) UpdateQuota(ctx context.Context, log *mirror.Log, bucketName string, update func(*catalog.Quota)) (quota catalog.Quota, _ error) {
	if err := log.GetClusterVersion().Require(format.Version4, "a bucket quota"); err != nil {
		return quota, err
	}
	if err := o.ReplayCatalogLog(ctx, log, false); err != nil {
		return quota, err
	}
	err := changeBucket(ctx, o.DB, log, bucketName, func(bucket *catalog.Bucket) error {
		update(&bucket.Quota)
		bucket.Quota.IsReached = bucket.Quota.IsReached && bucket.Quota.HasLimit()
		quota = bucket.Quota
		return nil
	})
	if err != nil {
		return quota, err
	}
	return quota, o.WaitForReplicas(ctx)
}

// changeBucket applies change to a copy of the named bucket, again after each conflict.
func changeBucket(ctx context.Context, d catalogdb.DB, log *mirror.Log, name string, change func(*catalog.Bucket) error) error {
	_, err := d.ChangeCatalog(ctx, log, catalogdb.Edit{Key: control.BucketPrefix + name, Apply: func(contents catalog.Contents) error {
		if contents.Buckets[name] == nil {
			return fmt.Errorf("%w: %q", catalog.ErrNoSuchBucket, name)
		}
		contents.Buckets[name] = new(*contents.Buckets[name])
		return change(contents.Buckets[name])
	}})
	if err == nil {
		// A proxy without a lease may ignore the last entry of the log.
		_, err = d.ChangeCatalog(ctx, log, catalogdb.EmptyEdit)
	}
	return err
}

var errQuotaChanged = errors.New("the bucket or its quota has changed since its usage was collected")

// EnforceQuotas sets and clears catalog.Quota.IsReached. It sends nothing to the storage servers unless a bucket has a quota.
func EnforceQuotas(ctx context.Context, d catalogdb.DB, log *mirror.Log, prober *Prober, m *placement.Map) error {
	s, err := d.ReadState(ctx, clientv3.OpGet(control.BucketPrefix, clientv3.WithPrefix()))
	if err != nil {
		return err
	}
	buckets := slices.DeleteFunc(s.Catalog.ListBuckets(), func(bucket *catalog.Bucket) bool { return !bucket.Quota.HasLimit() })
	if len(buckets) == 0 {
		return nil
	}
	report := prober.collectUsage(ctx, m, buckets)
	for index, measured := range buckets {
		total := report.Buckets[index].GetTotal()
		isReached := decideQuota(measured.Quota, total, report)
		if isReached == measured.Quota.IsReached {
			continue
		}
		err := changeBucket(ctx, d, log, measured.Name, func(bucket *catalog.Bucket) error {
			if !bucket.HasSameIdentity(measured) || bucket.Quota != measured.Quota {
				return errQuotaChanged
			}
			bucket.Quota.IsReached = isReached
			return nil
		})
		if err != nil {
			return fmt.Errorf("bucket %q: %w", measured.Name, err)
		}
		slog.Info("the state of a quota has changed", "bucket", measured.Name, "reached", isReached, "objects", total.Count, "bytes", total.Bytes)
	}
	return nil
}

// decideQuota returns the next value of quota.IsReached. With uncounted partitions, total is only a lower bound.
func decideQuota(quota catalog.Quota, total usage.Total, report *usage.Report) bool {
	return quota.IsReachedBy(total.Count, total.Bytes) || quota.IsReached && report.UncountedPartitions > 0
}
