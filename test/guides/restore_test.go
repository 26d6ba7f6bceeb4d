package guides

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/tools/clusterfile"
	"ecstore/internal/tools/devcluster/devclustertest"
)

// TestRestoreGuide follows docs/operator/restore.md: it backs up the control plane, rehearses beside the running cluster, and restores.
func TestRestoreGuide(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devclustertest.Options{Arguments: []string{"--partitions", "8", "--proxies", "1"}})
	var revokedKey catalog.AccessKey
	require.NoError(t, json.Unmarshal([]byte(cluster.RunCommand("key", "create", "--json")), &revokedKey))
	backup, rehearsalBackup := filepath.Join(t.TempDir(), "control.backup"), filepath.Join(t.TempDir(), "rehearsal.backup")
	cluster.RunCommand("control", "backup", backup)

	cluster.CloneProcess("control-0", "rehearsal")
	cluster.Restart("rehearsal")
	rehearse := func(arguments ...string) string {
		output, err := exec.CommandContext(t.Context(), devclustertest.BuildBinary(t), append(arguments, cluster.FormatControlFlags("rehearsal")...)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	rehearse("control", "restore", "--rehearsal", backup)
	require.Equal(t, cluster.RunCommand("key", "list"), rehearse("key", "list"))
	require.Contains(t, rehearse("node", "list"), "storage-13")
	rehearse("control", "backup", rehearsalBackup)
	cluster.Terminate("rehearsal")

	_, err := cluster.NewS3Client(0).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: aws.String("newer")})
	require.NoError(t, err)
	cluster.RunCommand("key", "revoke", revokedKey.ID)
	cluster.CloneProcess("storage-0", "spare")
	cluster.RunCommand(slices.Concat([]string{"node", "add", "spare", "--rack", "newer-rack"}, cluster.FormatAddressFlags("spare"))...)

	// Only the storage servers keep the changes, and all of them crash.
	var servers []string
	for _, server := range cluster.FilterByRole(clusterfile.RoleStorage)[:14] {
		servers = append(servers, server.ID)
	}
	cluster.Kill(append(servers, "proxy-0")...)
	_, err = cluster.TryCommand("node", "update", "spare", "--rack", "refused-rack")
	require.ErrorContains(t, err, "nothing was changed")
	cluster.EmptyControlPlane()
	_, err = cluster.TryCommand("control", "restore", backup)
	require.ErrorContains(t, err, "nothing was restored")
	cluster.Restart(servers...)
	_, err = cluster.TryCommand("control", "restore", rehearsalBackup)
	require.ErrorContains(t, err, "belong to different clusters")

	cluster.RunCommand("control", "restore", backup)
	cluster.ResumeMembership()
	require.Contains(t, cluster.RunCommand("node", "list"), "newer-rack")
	require.NotContains(t, cluster.RunCommand("key", "list"), revokedKey.ID)
	cluster.CloneProcess("proxy-0", "new-proxy")
	cluster.Restart("new-proxy")
	cluster.Endpoints[0] = "http://" + cluster.GetProcess("new-proxy").Address
	cluster.WaitUntil("the new proxy serves the newer bucket", func() bool {
		_, err := cluster.NewS3Client(0).HeadBucket(t.Context(), &s3.HeadBucketInput{Bucket: aws.String("newer")})
		return err == nil
	})
	_, err = cluster.NewS3ClientWithKey(0, revokedKey.ID, revokedKey.Secret).ListBuckets(t.Context(), &s3.ListBucketsInput{})
	require.Error(t, err)
}
