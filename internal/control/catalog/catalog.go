// Package catalog defines buckets and access keys, as the S3 front end reads them and the control
// plane stores them.
package catalog

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"ecstore/internal/base/format"
)

// Any other error of a Catalog is object.ErrAbandoned (see WithClient), or means that the control plane or the log is unavailable, and is retryable.
var (
	ErrNoSuchBucket     = errors.New("bucket does not exist")
	ErrBucketExists     = errors.New("bucket already exists")
	ErrDeletionCanceled = errors.New("bucket deletion was canceled")
	ErrNoSuchAccessKey  = errors.New("access key does not exist")
)

// Bucket is the configuration of one bucket. A Bucket returned by a Catalog is immutable, and a
// change yields a new pointer, so callers may cache what they derive from it.
type Bucket struct {
	Name string `json:"name"`
	// ID distinguishes the buckets that have had Name. It is empty in a bucket created at cluster version 1.
	ID      string    `json:"id,omitempty"`
	Created time.Time `json:"created"`
	// Policy and CORS are the documents as the client sent them, or empty.
	Policy     string `json:"policy,omitempty"`
	CORS       string `json:"cors,omitempty"`
	PublicRead bool   `json:"public_read,omitempty"`
	// Tags has the form of x-amz-tagging.
	Tags string `json:"tags,omitempty"`
	// Lifecycle is the result of lifecycle.Configuration.Encode, or empty.
	Lifecycle string `json:"lifecycle,omitempty"`
	// Feed is zero unless the bucket has a change feed, which needs format 4.
	Feed Feed `json:"feed,omitzero"`
	// Cursors outlasts Feed. It needs format 5.
	Cursors CursorSet `json:"cursors,omitempty"`
	// StampedMarkersUntil is the time until which the storage servers look for old hidden markers of stamped deletions. It needs format 4.
	StampedMarkersUntil time.Time `json:"stamped_markers_until,omitzero"`
	// Quota is zero unless an operator has set it, which needs format 4.
	Quota Quota `json:"quota,omitzero"`
	// Versioning is zero unless the bucket is versioned, which needs format 4.
	Versioning Versioning `json:"versioning,omitzero"`
	// ConfigurationVersion counts the changes of Policy, CORS, PublicRead, Tags, Lifecycle, Feed and Versioning.
	ConfigurationVersion int `json:"configuration_version,omitempty"`
	// DeletionToken is not empty while a deletion is pending. Clearing it cancels the deletion.
	DeletionToken string `json:"deletion_token,omitempty"`
	// DeletionCount counts the deletions that have begun, canceled ones included.
	DeletionCount int `json:"deletion_count,omitempty"`
}

// StampedMarkerLifetime is how long the hidden marker of a stamped deletion refuses delayed writes. It far exceeds the 15 minutes
// for which a signature is valid.
const StampedMarkerLifetime = 24 * time.Hour

// IsValidBucketName accepts lower-case DNS names of 3 to 63 characters.
func IsValidBucketName(name string) bool {
	for label := range strings.SplitSeq(name, ".") {
		for _, c := range []byte(label) {
			if (c < 'a' || c > 'z') && (c < '0' || c > '9') && c != '-' {
				return false
			}
		}
		if label == "" || label[0] == '-' || label[len(label)-1] == '-' {
			return false
		}
	}
	return len(name) >= 3 && len(name) <= 63
}

// HasSameIdentity reports whether other, which may be nil, is a state of the same bucket as b.
func (b *Bucket) HasSameIdentity(other *Bucket) bool {
	return other != nil && b.Name == other.Name && b.ID == other.ID && b.Created.Equal(other.Created)
}

// FormatKey returns the store key of the S3 object key.
func (b *Bucket) FormatKey(key string) string {
	if b.ID == "" {
		return b.Name + "/" + key
	}
	return b.Name + ":" + b.ID + "/" + key
}

// AccessKey is one credential. It is immutable, like Bucket: an import can give its ID another secret or other permissions, with a new pointer.
type AccessKey struct {
	ID          string `json:"id"`
	Secret      string `json:"secret"`
	Description string `json:"description,omitempty"`
	// Created also identifies Secret: an import gives it a random fraction of a second whenever it stores another secret.
	Created  time.Time `json:"created"`
	ReadOnly bool      `json:"read_only,omitempty"`
	// NoDeleteVersions denies every action that removes a version, and NoDelete also the writing of delete markers. Both need format 4.
	NoDelete         bool `json:"no_delete,omitempty"`
	NoDeleteVersions bool `json:"no_delete_versions,omitempty"`
	// Buckets, if not empty, restricts the key to the objects in these scopes. A scope is BUCKET or BUCKET/PREFIX/.
	Buckets []string `json:"buckets,omitempty"`
	// Expires, if not zero, is the time from which the key is refused.
	Expires time.Time `json:"expires,omitzero"`
}

// IsExpired reports whether now has reached Expires.
func (k *AccessKey) IsExpired(now time.Time) bool {
	return !k.Expires.IsZero() && !now.Before(k.Expires)
}

// HasSamePermissions ignores the secret and the expiry.
func (k *AccessKey) HasSamePermissions(other *AccessKey) bool {
	return k == other || k.ReadOnly == other.ReadOnly && k.NoDelete == other.NoDelete && k.NoDeleteVersions == other.NoDeleteVersions && slices.Equal(k.Buckets, other.Buckets)
}

// HasSameState reports whether other, which may be nil, is a copy of k. It does not read the secrets, which may be encrypted or unknown.
func (k *AccessKey) HasSameState(other *AccessKey) bool {
	return other != nil && k.ID == other.ID && k.Created.Equal(other.Created) && k.Description == other.Description && k.Expires.Equal(other.Expires) && k.HasSamePermissions(other)
}

// MatchScopes reports whether a scope is in the named bucket, and whether one contains its object key.
func (k *AccessKey) MatchScopes(bucketName, key string) (coversBucket, coversKey bool) {
	for _, scope := range k.Buckets {
		if name, prefix, hasPrefix := strings.Cut(scope, "/"); name == bucketName && (!hasPrefix || strings.HasSuffix(prefix, "/")) {
			coversBucket, coversKey = true, coversKey || strings.HasPrefix(key, prefix)
		}
	}
	return coversBucket, coversKey
}

// Catalog holds buckets and access keys. GetBucket and GetAccessKey answer from local memory,
// with a lease without locks or allocation, and report a name as missing only if that memory is known to be current.
type Catalog interface {
	// GetClusterVersion returns the highest format version whose fields a caller may set.
	GetClusterVersion() format.Version
	GetAccessKey(ctx context.Context, id string) (*AccessKey, error)
	GetBucket(ctx context.Context, name string) (*Bucket, error)
	// GetBucketForExpiry is GetBucket that fails while the lifecycle rules may be outdated: without a lease, and during a restore.
	GetBucketForExpiry(ctx context.Context, name string) (*Bucket, error)
	ListBuckets(ctx context.Context) ([]*Bucket, error)
	CreateBucket(ctx context.Context, bucket Bucket) error
	// UpdateBucket applies update to a copy of the bucket and stores the result atomically. It returns
	// ErrNoSuchBucket if the name now belongs to another bucket.
	UpdateBucket(ctx context.Context, bucket *Bucket, update func(*Bucket)) error
	// DeleteBucket returns ErrDeletionCanceled unless the bucket still has the DeletionToken of marked.
	DeleteBucket(ctx context.Context, marked *Bucket) error
	// IsPrefixDeleted reports, by a linearizable read, whether DeleteBucket has deleted the bucket whose store keys
	// start with keyPrefix. It is false for a bucket that is only missing, as after a restore.
	IsPrefixDeleted(ctx context.Context, keyPrefix string) (bool, error)
	// WaitForReplicas returns once every proxy has the result of earlier changes, or else
	// no lease.
	WaitForReplicas(ctx context.Context) error
	// WaitForAllProxies extends WaitForReplicas to the proxies without a lease that reach the storage servers.
	WaitForAllProxies(ctx context.Context) error
	// HasLease reports whether GetBucket has every change for which WaitForReplicas has returned on
	// any proxy. It is false a few seconds after the last contact with the control plane.
	HasLease() bool
	// IsConfirmationPending reports whether a lookup would wait now, or soon, for a confirmation of the local copy. It does not block.
	IsConfirmationPending() bool
}
