package clients

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// lifecycleRules has the example of docs/user/lifecycle.md.
const lifecycleRules = `{"Rules": [
  {"ID": "previews", "Status": "Enabled", "Filter": {"Prefix": "previews/"},
   "Expiration": {"Days": 30}, "AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 2}},
  {"ID": "retired", "Status": "Enabled",
   "Filter": {"And": {"Prefix": "v1/", "Tags": [{"Key": "state", "Value": "retired"}]}},
   "Expiration": {"Date": "2025-01-01T00:00:00Z"}}
]}`

func testAWSLifecycle(t *testing.T, s *session) {
	s.createBucket()
	s.writeFile("tile", []byte("tile"))
	s.writeFile("rules.json", []byte(lifecycleRules))
	s.callS3API("put-object", "--key", "v1/retired", "--body", "tile", "--tagging", "state=retired")
	s.callS3API("put-object", "--key", "v1/current", "--body", "tile")
	s.requireFailure("NotImplemented", "aws", "s3api", "put-bucket-lifecycle-configuration", "--bucket", s.bucket, "--lifecycle-configuration",
		`{"Rules": [{"Status": "Enabled", "Filter": {}, "Transitions": [{"Days": 1, "StorageClass": "GLACIER"}]}]}`)

	s.callS3API("put-bucket-lifecycle-configuration", "--lifecycle-configuration", "file://rules.json")
	require.Equal(t, "previews\t30\nretired\tNone", s.callS3API("get-bucket-lifecycle-configuration", "--query", "Rules[].[ID,Expiration.Days]"))
	require.Regexp(t, `^expiry-date=".* 00:00:00 GMT", rule-id="previews"$`, s.callS3API("put-object", "--key", "previews/a", "--body", "tile", "--query", "Expiration"))
	const listKeys = "Contents[].Key"
	for deadline := time.Now().Add(2 * time.Minute); s.callS3API("list-objects-v2", "--query", listKeys) != "previews/a\tv1/current"; {
		require.True(t, time.Now().Before(deadline), "the bucket has the keys %s", s.callS3API("list-objects-v2", "--query", listKeys))
	}

	s.callS3API("delete-bucket-lifecycle")
	s.requireFailure("NoSuchLifecycleConfiguration", "aws", "s3api", "get-bucket-lifecycle-configuration", "--bucket", s.bucket)
}
