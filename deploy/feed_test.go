package deploy_test

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/testutil/testport"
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
	require.NoError(t, feed.StoreCursor(t.Context(), "promotion", feedapi.CursorNow))
	prometheus := startPrometheus(t, program, cluster, shortenRanges, startReplicator(t, cluster))
	prometheus.waitForResult(`sum(ecstore_feed_owned_shards) == 16`)
	prometheus.waitForResult(`ALERTS{alertname="EcstoreFeedConsumerBehind", alertstate="firing", bucket="tiles", cursor="backup"}`)
	prometheus.waitForResult(`min_over_time(ecstore_feed_consumer_lag_seconds{cursor="promotion"}[3s]) > 20 unless on (cursor) ALERTS`)
	prometheus.waitForResult(`absent(ALERTS{alertname=~"Ecstore(FeedStuck|ReplicaBehind)"})`)

	stopped := []string{"storage-0", "storage-1", "storage-2", "storage-3", "storage-4"}
	cluster.Kill(stopped...)
	prometheus.waitForAlerts("FeedStuck", "ReplicaBehind")
	cluster.Restart(stopped...)
	prometheus.waitForResult(`absent(ALERTS{alertname=~"Ecstore(FeedStuck|ReplicaBehind)"})`)
}

// startReplicator replicates the bucket "tiles" to a new one, and returns the address of its metrics.
func startReplicator(t *testing.T, cluster *devclustertest.Cluster) (adminAddress string) {
	_, err := cluster.NewS3Client(0).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("replica")})
	require.NoError(t, err)
	adminAddress = fmt.Sprint("127.0.0.1:", testport.Reserve(t, 1))
	command := exec.CommandContext(t.Context(), devclustertest.BuildBinary(t), "replicate", cluster.Endpoints[0]+"/tiles", cluster.Endpoints[0]+"/replica", "--admin-listen", adminAddress)
	for _, prefix := range []string{"", "SOURCE_"} {
		command.Env = append(command.Env, prefix+"AWS_ACCESS_KEY_ID="+cluster.AccessKey, prefix+"AWS_SECRET_ACCESS_KEY="+cluster.SecretKey)
	}
	require.NoError(t, command.Start())
	t.Cleanup(func() { command.Wait() })
	return adminAddress
}
