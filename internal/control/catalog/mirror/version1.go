package mirror

import (
	"cmp"
	"encoding/json"

	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
)

// Cluster version 1 has no log. It has one record per revocation, and one per bucket for its configuration.

// StoreRevocation records at cluster version 1 that the access key id is revoked.
func (l *Log) StoreRevocation(id string) error {
	return storeRecord(l.store, object.FormatRevocationKey(id), nil)
}

// StoreConfiguration records at cluster version 1 the configuration of the bucket, if any, that getBucket
// returns. It repeats that after a concurrent change, because it may have overwritten the newer record.
func (l *Log) StoreConfiguration(getBucket func() *catalog.Bucket) error {
	for stored, bucket := (*catalog.Bucket)(nil), getBucket(); bucket != nil && bucket != stored; stored, bucket = bucket, getBucket() {
		content, err := json.Marshal(bucket)
		if err == nil {
			err = storeRecord(l.store, object.FormatConfigurationKey(bucket.Name, bucket.Created), content)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ApplyVersion1Records applies the revocations and configurations that it can read to contents, and
// returns the buckets that are fenced.
func (l *Log) ApplyVersion1Records(contents *catalog.Contents) (fencedBuckets []*catalog.Bucket, err error) {
	for id := range contents.AccessKeys {
		_, isRevoked, readError := readRecord(l.store, object.FormatRevocationKey(id))
		if err = cmp.Or(err, readError); isRevoked {
			delete(contents.AccessKeys, id)
		}
	}
	for name, bucket := range contents.Buckets {
		bucket, configurationError := l.readConfiguration(bucket)
		isFenced, fenceError := IsFenced(l.store, bucket)
		if contents.Buckets[name] = bucket; isFenced {
			fencedBuckets = append(fencedBuckets, bucket)
		}
		err = cmp.Or(err, configurationError, fenceError)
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
