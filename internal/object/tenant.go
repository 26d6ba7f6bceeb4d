package object

import (
	"strings"

	"ecstore/internal/base/admission"
)

// GetTenant returns the bucket that is charged for work on key, which is a store key or the prefix of a listing.
func GetTenant(key string) admission.Tenant {
	bucket, _, _ := strings.Cut(GetPlacementKey(key), "/")
	return admission.HashTenant(bucket)
}
