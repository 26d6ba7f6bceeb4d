package object

import (
	"fmt"
	"strings"
	"time"
)

// The store key of an S3 object is the result of catalog.Bucket.FormatKey.
// The records of a multipart upload add a namespace byte in front and
// a suffix behind, built from bytes that UTF-8 never contains, so they cannot collide with an
// object, stay out of its listings, and are placed on the same servers as the object.
const (
	// UploadNamespace starts the key of every upload record.
	UploadNamespace = "\xfe"
	// PartNamespace starts the key of every uploaded part.
	PartNamespace = "\xfd"
	// mirrorNamespace starts the key of every copy of a catalog change.
	mirrorNamespace = "\xfc"
	// SuffixSeparator sorts before every continuation of the object key, except one that starts
	// with a NUL byte.
	SuffixSeparator = "\x00\xff"

	// MaxKeyLength bounds a store key: a bucket name, a 1,024-byte S3 key and a suffix.
	MaxKeyLength = 1280
)

// FormatUploadKey returns the store key of the record of one multipart upload to objectKey.
func FormatUploadKey(objectKey, suffix string) string {
	return UploadNamespace + objectKey + SuffixSeparator + suffix
}

// FormatPartKey returns the store key of one part of a multipart upload to objectKey.
func FormatPartKey(objectKey, suffix string) string {
	return PartNamespace + objectKey + SuffixSeparator + suffix
}

// FormatFenceKey returns the store key of the record that the bucket with this name and creation time
// has had at least deletionCount deletions begun.
func FormatFenceKey(bucket string, created time.Time, deletionCount int) string {
	return fmt.Sprintf("%s%s/%d/%d", mirrorNamespace, bucket, created.UnixNano(), deletionCount)
}

// FormatConfigurationKey returns the store key of the copy of a bucket's configuration.
func FormatConfigurationKey(bucket string, created time.Time) string {
	return fmt.Sprintf("%s%s/%d/configuration", mirrorNamespace, bucket, created.UnixNano())
}

// LogKeyPrefix starts the store keys of the catalog's log.
const LogKeyPrefix = mirrorNamespace + "/log/"

// FormatLogKey returns the store key of one entry of the catalog's log.
func FormatLogKey(sequence int64) string { return fmt.Sprintf("%s%d", LogKeyPrefix, sequence) }

// LogSnapshotKey is the store key of the record that replaces the trimmed entries of the catalog's log.
const LogSnapshotKey = LogKeyPrefix + "snapshot"

// FormatRevocationKey returns the store key of the record that an access key is revoked.
func FormatRevocationKey(accessKeyID string) string {
	return mirrorNamespace + "/revoked/" + accessKeyID
}

// FormatDeletionKey returns the store key of the record that the bucket whose keys start with keyPrefix has been deleted.
func FormatDeletionKey(keyPrefix string) string { return mirrorNamespace + "/deleted/" + keyPrefix }

// FormatCopyRunsKey returns the store key of the record of the copy runs that write to the bucket with this name. It is
// a catalog key, which full disks still accept, because a run may be needed to free their space.
func FormatCopyRunsKey(bucket string) string { return mirrorNamespace + "/copy-runs/" + bucket }

// ExpiryKeyPrefix starts the store keys of the records of expiry in versioned buckets.
const ExpiryKeyPrefix = mirrorNamespace + "/expiry/"

// FormatExpiryKey returns the store key of the record of expiry in the versioned bucket whose keys start with keyPrefix. It is
// a catalog key, which full disks still accept, because expiry frees their space.
func FormatExpiryKey(keyPrefix string) string { return ExpiryKeyPrefix + keyPrefix }

// IsCatalogKey reports whether key is that of a copy of a catalog change.
func IsCatalogKey(key string) bool { return strings.HasPrefix(key, mirrorNamespace) }

// SharesPlacementKey reports whether all keys with prefix have the placement key of prefix.
func SharesPlacementKey(prefix string) bool {
	return hasNamespace(prefix) && strings.Contains(prefix, SuffixSeparator)
}

func hasNamespace(key string) bool {
	return strings.HasPrefix(key, UploadNamespace) || strings.HasPrefix(key, PartNamespace) || IsEntryKey(key)
}

// GetPlacementKey returns the part of key that selects its partition.
func GetPlacementKey(key string) string {
	if strings.HasPrefix(key, FeedNamespace) {
		groupKey, _, _ := strings.Cut(key, SuffixSeparator)
		return groupKey
	} else if !hasNamespace(key) {
		return key
	}
	objectKey, _, _ := strings.Cut(key[1:], SuffixSeparator)
	return objectKey
}
