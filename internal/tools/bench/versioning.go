package bench

import (
	"context"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"ecstore/internal/tools/bucketcopy"
	"ecstore/internal/tools/restore"
)

// locateBucket returns the arguments with which the other tools open the bucket of the workload.
func (r *runner) locateBucket() (location, region string, _ aws.Credentials) {
	cluster := r.config.Cluster
	scheme, _, _ := strings.Cut(cluster.Endpoints[0], "://")
	hosts := strings.ReplaceAll(strings.Join(cluster.Endpoints, ","), scheme+"://", "")
	return scheme + "://" + hosts + "/" + r.config.Workload.Bucket, cluster.Region, aws.Credentials{AccessKeyID: cluster.AccessKey, SecretAccessKey: cluster.SecretKey}
}

// enableVersioning does nothing without Config.HistoryInterval. The bucket stays versioned after the run.
func (r *runner) enableVersioning(ctx context.Context) error {
	if r.config.HistoryInterval == nil {
		return nil
	}
	bucket, err := bucketcopy.OpenBucket(r.locateBucket())
	if err != nil {
		return err
	}
	client, name, _ := bucket.NewRetryingClient()
	return restore.PutConfiguration(ctx, client, name, restore.Configuration{Status: types.BucketVersioningStatusEnabled, Interval: *r.config.HistoryInterval})
}
