package compatibility

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog"
	"ecstore/internal/tools/clusterfile"
	"ecstore/internal/tools/devcluster/devclustertest"
)

func TestBackupFromBeforeTheUpgradeRestoresTheCurrentCatalog(t *testing.T) {
	runOnEachRelease(t, testRestoreOfReleasedBackup)
}

func testRestoreOfReleasedBackup(t *testing.T, version format.Version) {
	u := startUpgrade(t, version, 14, "--proxies", "1")
	current, backup := devclustertest.BuildBinary(t), filepath.Join(t.TempDir(), "backup")
	output, err := u.runBinary(u.release, "key", "create", "--json")
	require.NoError(t, err, output)
	var revokedKey catalog.AccessKey
	require.NoError(t, json.Unmarshal([]byte(output), &revokedKey))
	output, err = u.runBinary(u.release, "control", "backup", backup)
	require.NoError(t, err, output)
	for _, flag := range []string{"--expires=1h", "--bucket=tiles/contractor"} {
		if version == format.Version1 {
			output, err := u.runBinary(current, "key", "create", flag)
			require.Error(t, err)
			require.Contains(t, output, format.ErrUpgradePending.Error())
		}
	}

	names := []string{"control-0", "proxy-0"}
	for _, server := range u.FilterByRole(clusterfile.RoleStorage) {
		names = append(names, server.ID)
	}
	u.restartWith(current, names...)
	u.waitForVersion(format.Latest)
	require.Eventually(t, func() bool {
		_, err := u.NewS3Client(0).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: aws.String("newer")})
		return err == nil
	}, waitTimeout, pollInterval, "the restarted servers accept writes")
	u.RunCommand("key", "revoke", revokedKey.ID)
	u.RunCommand("key", "create", "--expires=1h")
	expectedKeys := u.RunCommand("key", "list", "--json")
	expectedBucket, err := u.operator.ReadBucket(t.Context(), "newer")
	require.NoError(t, err)

	u.Kill("control-0")
	require.NoError(t, os.RemoveAll(filepath.Join(u.GetProcess("control-0").DataDirectory, "etcd")))
	u.Restart("control-0")
	u.RunCommand("control", "restore", backup)
	require.Eventually(t, func() bool {
		_, err := u.runBinary(current, "control", "resume")
		return err == nil
	}, waitTimeout, pollInterval)
	u.waitForVersion(format.Latest)
	require.Equal(t, expectedKeys, u.RunCommand("key", "list", "--json"))
	restoredBucket, err := u.operator.ReadBucket(t.Context(), "newer")
	require.NoError(t, err)
	require.Equal(t, expectedBucket, restoredBucket)
}
