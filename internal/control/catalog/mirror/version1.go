package mirror

import (
	"encoding/json"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
)

// Cluster version 1 had no log. It stored one record per revocation, and one per bucket for its configuration. A copy of
// the catalog from that version needs them until the log has started.

// maxRecordReads bounds the concurrent reads of ApplyVersion1Records.
const maxRecordReads = 1024

// ApplyVersion1Records applies the revocations and configurations that it can read to contents, and
// returns the buckets that are fenced.
func (l *Log) ApplyVersion1Records(contents *catalog.Contents) (fencedBuckets []*catalog.Bucket, err error) {
	ids, buckets := slices.Collect(maps.Keys(contents.AccessKeys)), contents.ListBuckets()
	isRevoked, isFenced := make([]bool, len(ids)), make([]bool, len(buckets))
	var reads errgroup.Group
	reads.SetLimit(maxRecordReads)
	for index, id := range ids {
		reads.Go(func() (err error) {
			_, isRevoked[index], err = readRecord(l.store, object.FormatRevocationKey(id))
			return err
		})
	}
	for index, bucket := range buckets {
		reads.Go(func() (err error) {
			buckets[index], err = l.readConfiguration(bucket)
			return err
		})
		reads.Go(func() (err error) {
			isFenced[index], err = HasPendingDeletion(l.store, bucket)
			return err
		})
	}
	err = reads.Wait()
	for index, id := range ids {
		if isRevoked[index] {
			delete(contents.AccessKeys, id)
		}
	}
	for index, bucket := range buckets {
		contents.Buckets[bucket.Name] = bucket
		if isFenced[index] {
			fencedBuckets = append(fencedBuckets, bucket)
		}
	}
	return fencedBuckets, err
}

// readConfiguration returns bucket itself unless its record is newer.
func (l *Log) readConfiguration(bucket *catalog.Bucket) (*catalog.Bucket, error) {
	content, exists, err := readRecord(l.store, object.FormatConfigurationKey(bucket.Name, bucket.Created))
	if !exists {
		return bucket, err
	}
	var recorded catalog.Bucket
	if err := json.Unmarshal(content, &recorded); err != nil || recorded.ConfigurationVersion <= bucket.ConfigurationVersion {
		return bucket, err
	}
	recorded.DeletionToken, recorded.DeletionCount = bucket.DeletionToken, bucket.DeletionCount
	return &recorded, nil
}
