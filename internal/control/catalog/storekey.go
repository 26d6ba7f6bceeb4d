package catalog

import (
	"strings"
	"unicode/utf8"
)

// ParseKey returns the bucket's name and the S3 key of a store key, unless that names a hidden record.
func ParseKey(storeKey string) (bucketName, key string, isObject bool) {
	prefix, key, hasKey := strings.Cut(storeKey, "/")
	bucketName, _, _ = strings.Cut(prefix, ":")
	return bucketName, key, hasKey && utf8.ValidString(storeKey)
}
