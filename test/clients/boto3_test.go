package clients

import (
	_ "embed"
	"testing"
)

//go:embed testdata/boto3_test.py
var boto3Script []byte

func testBoto3(_ *testing.T, s *session) {
	s.createBucket()
	s.writeFile("boto3_test.py", boto3Script)
	readOnlyKey, bucketKey := s.cluster.createKey(s.t, "--read-only"), s.cluster.createKey(s.t, "--bucket", s.bucket)
	s.withEnvironment(
		"TEST_BUCKET="+s.bucket, "TEST_READ_ONLY_KEY="+readOnlyKey.ID+":"+readOnlyKey.Secret, "TEST_BUCKET_KEY="+bucketKey.ID+":"+bucketKey.Secret,
	).runCommand("python3", "boto3_test.py")
}
