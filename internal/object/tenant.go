package object

import (
	"strings"

	"ecstore/internal/base/admission"
)

// GetTenant returns the bucket that is charged for work on key, which is a store key, the prefix of a listing
// or the name of a bucket.
func GetTenant(key string) admission.Tenant {
	bucket, _, _ := strings.Cut(GetPlacementKey(key), "/")
	bucket, _, _ = strings.Cut(bucket, ":")
	return admission.HashTenant(bucket)
}
