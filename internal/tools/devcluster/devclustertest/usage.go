package devclustertest

import (
	"encoding/json"
	"slices"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/usage"
)

// GetUsage returns the line of `ecstore bucket list` for one bucket, with only its counters.
func (c *Cluster) GetUsage(name string) usage.Bucket {
	c.t.Helper()
	var buckets []usage.Bucket
	require.NoError(c.t, json.Unmarshal([]byte(c.RunCommand("bucket", "list", "--json")), &buckets))
	index := slices.IndexFunc(buckets, func(bucket usage.Bucket) bool { return bucket.Name == name })
	require.GreaterOrEqual(c.t, index, 0, "bucket=%q is not listed", name)
	b := buckets[index]
	return usage.Bucket{Objects: b.Objects, Bytes: b.Bytes, Uploads: b.Uploads, UploadBytes: b.UploadBytes, Versions: b.Versions, VersionBytes: b.VersionBytes}
}
