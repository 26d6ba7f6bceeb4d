package deploy_test

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/tools/devcluster/devclustertest"
	"ecstore/internal/tools/feedclient"
)

func TestFeedAlerts(t *testing.T) {
	t.Parallel()
	program := findProgram(t, "prometheus")
	cluster := devclustertest.Start(t, devclustertest.Options{Arguments: []string{"--partitions", "16"}})
	_, err := cluster.NewS3Client(0).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("tiles")})
	require.NoError(t, err)
	feed, err := feedclient.Open(cluster.Endpoints[0]+"/tiles", cluster.Region, aws.Credentials{AccessKeyID: cluster.AccessKey, SecretAccessKey: cluster.SecretKey})
	require.NoError(t, err)
	require.NoError(t, feed.Enable(t.Context(), 0))
	require.NoError(t, feed.StoreCursor(t.Context(), "backup", feedapi.CursorNow))
	prometheus := startPrometheus(t, program, cluster)
	prometheus.waitForResult(`sum(ecstore_feed_owned_shards) == 16`)
	prometheus.waitForResult(`ALERTS{alertname="EcstoreFeedConsumerBehind", alertstate="firing", bucket="tiles", cursor="backup"}`)
	prometheus.waitForResult(`absent(ALERTS{alertname="EcstoreFeedStuck"})`)

	stopped := []string{"storage-0", "storage-1", "storage-2", "storage-3", "storage-4"}
	cluster.Kill(stopped...)
	prometheus.waitForAlerts("FeedStuck")
	cluster.Restart(stopped...)
	prometheus.waitForResult(`absent(ALERTS{alertname="EcstoreFeedStuck"})`)
}
