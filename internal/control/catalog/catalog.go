// Package catalog defines buckets and access keys, as the S3 front end reads them and the control
// plane stores them.
package catalog

import (
	"context"
	"errors"
	"time"
)

// Any other error of a Catalog means that the control plane is unreachable, and is retryable.
var (
	ErrNoSuchBucket     = errors.New("bucket does not exist")
	ErrBucketExists     = errors.New("bucket already exists")
	ErrDeletionCanceled = errors.New("bucket deletion was canceled")
	ErrNoSuchAccessKey  = errors.New("access key does not exist")
)

// Bucket is the configuration of one bucket. A Bucket returned by a Catalog is immutable, and a
// change yields a new pointer, so callers may cache what they derive from it.
type Bucket struct {
	Name    string    `json:"name"`
	Created time.Time `json:"created"`
	// Policy and CORS are the documents as the client sent them, or empty.
	Policy     string `json:"policy,omitempty"`
	CORS       string `json:"cors,omitempty"`
	PublicRead bool   `json:"public_read,omitempty"`
	// ConfigurationVersion counts the changes of Policy, CORS and PublicRead.
	ConfigurationVersion int `json:"configuration_version,omitempty"`
	// DeletionToken is not empty while a deletion is pending. Clearing it cancels the deletion.
	DeletionToken string `json:"deletion_token,omitempty"`
	// DeletionCount counts the deletions that have begun, canceled ones included.
	DeletionCount int `json:"deletion_count,omitempty"`
}

// AccessKey is one credential. It is immutable, like Bucket.
type AccessKey struct {
	ID          string    `json:"id"`
	Secret      string    `json:"secret"`
	Description string    `json:"description,omitempty"`
	Created     time.Time `json:"created"`
	ReadOnly    bool      `json:"read_only,omitempty"`
	// Buckets, if not empty, lists the only buckets that the key may use.
	Buckets []string `json:"buckets,omitempty"`
}

// Catalog holds buckets and access keys. GetBucket and GetAccessKey answer from local memory,
// without locks or allocation, and ask the control plane only about a name that they do not know.
type Catalog interface {
	GetAccessKey(ctx context.Context, id string) (*AccessKey, error)
	GetBucket(ctx context.Context, name string) (*Bucket, error)
	ListBuckets(ctx context.Context) ([]*Bucket, error)
	CreateBucket(ctx context.Context, bucket Bucket) error
	// UpdateBucket applies update to a copy of the bucket and stores the result atomically.
	UpdateBucket(ctx context.Context, name string, update func(*Bucket)) error
	// DeleteBucket returns ErrDeletionCanceled unless the bucket has deletionToken.
	DeleteBucket(ctx context.Context, name, deletionToken string) error
	// WaitForReplicas returns once every proxy has the result of earlier UpdateBucket calls, or else
	// no lease.
	WaitForReplicas(ctx context.Context) error
	// HasLease reports whether GetBucket has every change for which WaitForReplicas has returned on
	// any proxy. It is false a few seconds after the last contact with the control plane.
	HasLease() bool
}
