package compatibility

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"ecstore/internal/tools/devcluster/devclustertest"
)

// A proxy discards a policy that it cannot parse, which closes a public bucket. The actions come from the source, so a new one is tested too.
func TestReleaseAcceptsEachPolicyThatThisBuildAcceptsBesideIt(t *testing.T) {
	t.Parallel()
	source, err := os.ReadFile("../../internal/proxy/s3/policy/action.go")
	require.NoError(t, err)
	actions := slices.Compact(slices.Sorted(slices.Values(regexp.MustCompile(`s3:[A-Za-z]+`).FindAllString(string(source), -1))))
	for version := range releases {
		if !version.IsOperational() {
			continue
		}
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) {
			t.Parallel()
			u := startRelease(t, version, devclustertest.Options{Arguments: []string{"--proxies", "2", "--partitions", "8"}})
			u.restartWith(u.current, "proxy-0")
			_, err := u.NewS3Client(1).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: aws.String(bucket)})
			require.NoError(t, err)
			var accepted []string
			for _, action := range actions {
				input := &s3.PutBucketPolicyInput{Bucket: aws.String(bucket), Policy: aws.String(fmt.Sprintf(
					`{"Statement": {"Effect": "Allow", "Principal": "*", "Action": %q, "Resource": ["arn:aws:s3:::%s", "arn:aws:s3:::%[2]s/*"]}}`, action, bucket))}
				if _, err := u.NewS3Client(0).PutBucketPolicy(t.Context(), input); err == nil {
					accepted = append(accepted, action)
					_, err = u.NewS3Client(1).PutBucketPolicy(t.Context(), input)
					require.NoError(t, err, action)
				}
			}
			require.Subset(t, accepted, []string{"s3:getobject", "s3:listbucket"})
		})
	}
}
