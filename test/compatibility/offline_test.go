package compatibility

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admin"
	"ecstore/internal/base/format"
	"ecstore/internal/tools/clusterfile"
)

// waitForPublicTile returns once an anonymous GET through the first proxy has expectedStatus, and returns its body.
func (u *upgrade) waitForPublicTile(expectedStatus int) (body []byte) {
	u.t.Helper()
	require.EventuallyWithT(u.t, func(t *assert.CollectT) {
		response, err := http.Get(u.Endpoints[0] + "/" + bucket + "/" + publicPrefix + "tile")
		require.NoError(t, err)
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, expectedStatus, response.StatusCode, string(body))
	}, waitTimeout, pollInterval)
	return body
}

// requireServedManifest waits until the servers other than the stopped ones have caught up, and then reads every object.
func (u *upgrade) requireServedManifest(expected *manifest, stoppedNames ...string) {
	u.t.Helper()
	for _, name := range u.listNames(clusterfile.RoleStorage) {
		u.WaitUntil(name+" has caught up", func() bool {
			if slices.Contains(stoppedNames, name) {
				return true
			}
			status, err := admin.GetStorageStatus(u.t.Context(), u.GetAdminAddress(name))
			return err == nil && status.VoterPartitions == status.Partitions
		})
	}
	u.waitForPublicTile(http.StatusOK)
	requireObjects(u.t, u.NewS3Client(0), expected)
}

// addServer adds a server of this checkout to the map, and starts it.
func (u *upgrade) addServer() {
	u.RunCommand("dev", "add-node")
	u.Reload()
	servers := u.listNames(clusterfile.RoleStorage)
	u.restartWith(u.current, servers[len(servers)-1])
}

func TestOfflineUpgradeWithOneServerDown(t *testing.T) {
	const failed = "storage-13"
	runOnEachRelease(t, func(u *upgrade, expected *manifest) {
		u.installBinary(u.current, u.listAllNames()...)
		u.Restart(slices.DeleteFunc(u.listNames(clusterfile.RoleControl, clusterfile.RoleStorage), func(name string) bool { return name == failed })...)
		u.startUnready(u.GetProcess("proxy-0"))
		u.waitForVersion(u.version, "server "+failed)
		require.Contains(u.t, u.repeatCommand(u.current, "status"), "server "+failed)
		if u.version.IsOperational() {
			u.requireServedManifest(expected, failed)
		} else {
			require.Contains(u.t, string(u.waitForPublicTile(http.StatusServiceUnavailable)), "upgrade has not finished")
			require.ErrorContains(u.t, admin.CheckReady(u.t.Context(), u.GetAdminAddress("proxy-0")), format.ErrUpgradePending.Error())
		}

		// A partition needs 14 servers, so the operator adds one before removing the other.
		u.addServer()
		u.RunCommand("node", "replace", failed)
		u.waitForVersion(format.Latest)
		u.requireServedManifest(expected, failed)
		requireVersion2Features(u.t, u.NewS3Client(0), expected)
		u.WaitUntil("the slots of "+failed+" have moved", func() bool {
			clusterMap, err := u.operator.ReadMap(u.t.Context())
			require.NoError(u.t, err)
			return clusterMap.CountSlots()[clusterMap.FindNode(failed).ID] == 0
		})
		// The server converts its store although it has missed the whole upgrade.
		u.Restart(failed)
		requireLatestStoreFormat(u.t, u.Cluster)
	})
}

// restoreControlPlane replaces the control plane by an empty one of this checkout, and restores the backup at path. It returns the
// output of `control restore`.
func (u *upgrade) restoreControlPlane(path string) (output string) {
	u.t.Helper()
	members := u.listNames(clusterfile.RoleControl)
	u.installBinary(u.current, members...)
	for _, name := range members {
		require.NoError(u.t, os.RemoveAll(filepath.Join(u.GetProcess(name).DataDirectory, "etcd")))
	}
	u.Restart(members...)
	output = u.repeatCommand(u.current, "control", "restore", path)
	u.repeatCommand(u.current, "control", "resume")
	u.waitForVersion(format.Latest)
	return output
}

func TestBackupOfAReleaseIsRestoredDuringAndAfterTheUpgrade(t *testing.T) {
	runOnEachRelease(t, func(u *upgrade, expected *manifest) {
		backupPath := filepath.Join(u.t.TempDir(), "backup")
		revokedEarly, revokedLate := u.createKey(u.release), u.createKey(u.release)
		u.repeatCommand(u.release, "control", "backup", backupPath)
		u.repeatCommand(u.release, "key", "revoke", revokedEarly.ID)

		// The control plane is lost during the upgrade, together with the proxy's copy, so only the servers know of the revocation.
		u.installBinary(u.current, u.listAllNames()...)
		require.NoError(u.t, os.RemoveAll(u.GetProcess("proxy-0").DataDirectory))
		u.Restart(u.listNames(clusterfile.RoleStorage)...)
		output := u.restoreControlPlane(backupPath)
		if u.version == format.Version1 {
			require.Contains(u.t, output, "is from cluster version 1")
		}
		u.Restart("proxy-0")
		u.requireServedManifest(expected)
		require.NotContains(u.t, u.RunCommand("key", "list", "--json"), revokedEarly.ID)

		_, err := u.NewS3Client(0).CreateBucket(u.t.Context(), &s3.CreateBucketInput{Bucket: aws.String("newer")})
		require.NoError(u.t, err)
		u.RunCommand("key", "revoke", revokedLate.ID)
		u.RunCommand("key", "create", "--expires=1h")
		expectedKeys := u.RunCommand("key", "list", "--json")
		expectedBucket, err := u.operator.ReadBucket(u.t.Context(), "newer")
		require.NoError(u.t, err)

		require.NotContains(u.t, u.restoreControlPlane(backupPath), "is from cluster version 1")
		require.Equal(u.t, expectedKeys, u.RunCommand("key", "list", "--json"))
		restoredBucket, err := u.operator.ReadBucket(u.t.Context(), "newer")
		require.NoError(u.t, err)
		require.Equal(u.t, expectedBucket, restoredBucket)
		u.requireServedManifest(expected)
	})
}
