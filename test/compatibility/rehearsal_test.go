package compatibility

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/control/health"
	"ecstore/internal/control/operator"
	"ecstore/internal/placement"
	"ecstore/internal/tools/clusterfile"
	"ecstore/internal/tools/devcluster/devclustertest"
)

// startVersion3Cluster runs the last release whose rehearsals have the ID of the real cluster.
func startVersion3Cluster(t *testing.T) (_ *upgrade, servers []string) {
	t.Parallel()
	u := startRelease(t, format.Version3, devclustertest.Options{Arguments: []string{"--partitions", "8", "--proxies", "1"}})
	return u, u.listNames(clusterfile.RoleStorage)
}

// tryRelease runs a command of the release against the named member.
func (u *upgrade) tryRelease(member string, arguments ...string) (string, error) {
	output, err := exec.CommandContext(u.t.Context(), u.release, append(arguments, u.FormatControlFlags(member)...)...).CombinedOutput()
	return string(output), err
}

func (u *upgrade) runRelease(member string, arguments ...string) string {
	output, err := u.tryRelease(member, arguments...)
	require.NoError(u.t, err, output)
	return output
}

func (u *upgrade) getStatus() (status operator.ClusterStatus) {
	require.NoError(u.t, json.Unmarshal([]byte(u.RunCommand("status", "--json")), &status))
	return status
}

func (u *upgrade) getNode(name string) health.Node {
	var nodes []health.Node
	require.NoError(u.t, json.Unmarshal([]byte(u.RunCommand("node", "list", "--json")), &nodes))
	index := slices.IndexFunc(nodes, func(node health.Node) bool { return node.Name == name })
	require.GreaterOrEqual(u.t, index, 0, "the map has no node %q", name)
	return nodes[index]
}

func (u *upgrade) formatAddition(name string) []string {
	return slices.Concat([]string{"node", "add", name}, u.FormatAddressFlags(name))
}

func TestMajorityRulesHoldBesideServersOfVersion3(t *testing.T) {
	u, servers := startVersion3Cluster(t)
	backup := filepath.Join(t.TempDir(), "backup")
	u.runRelease("control-0", "control", "backup", backup)
	u.restartWith(u.current, "control-0", "storage-0", "storage-1")
	u.CloneProcess("storage-0", "spare")
	u.Terminate(servers[:7]...)
	_, err := u.TryCommand(u.formatAddition("spare")...)
	require.ErrorContains(t, err, "only 7 of the 14 servers")
	u.Restart(servers[:7]...)
	u.RunCommand(u.formatAddition("spare")...)
	u.RunCommand("node", "update", "spare", "--rack", "newer-rack")

	u.Terminate(append(servers, "proxy-0")...)
	u.EmptyControlPlane()
	u.Restart(servers[7:]...)
	_, err = u.TryCommand("control", "restore", backup)
	require.ErrorContains(t, err, "only 7 of the 14 servers")
	u.Restart(servers[:7]...)
	u.RunCommand("control", "restore", backup)
	u.ResumeMembership()
	require.Equal(t, "newer-rack", u.getNode("spare").Rack)
	require.Equal(t, format.Version3, u.getStatus().Upgrade.ClusterVersion)
}

// rehearse restores backup with the release while the servers are out of reach, replaces storage-0 by a spare and revokes
// keyID. It leaves the directories of the processes rehearsal-holder, rehearsal-proxy and spare, and returns a backup.
func (u *upgrade) rehearse(backup, keyID string) (rehearsalBackup string) {
	const member = "rehearsal"
	servers := u.listNames(clusterfile.RoleStorage)
	u.Terminate(servers...)
	u.CloneProcess("control-0", member)
	u.Restart(member)
	u.runRelease(member, "control", "restore", backup)
	u.runRelease(member, "control", "resume", "--force")
	u.CloneProcess("storage-1", "spare")
	u.runRelease(member, slices.Concat([]string{"node", "replace", "storage-0", "--with", "spare"}, u.FormatAddressFlags("spare"))...)
	output, _ := u.tryRelease(member, "key", "revoke", keyID)
	require.Contains(u.t, output, "is deleted, but may work")

	u.CloneProcess("storage-1", "rehearsal-holder")
	u.SetFlag("rehearsal-holder", "--name", "storage-1")
	u.CloneProcess("proxy-0", "rehearsal-proxy")
	names := []string{"spare", "rehearsal-holder", "rehearsal-proxy"}
	for _, name := range names {
		u.SetFlag(name, "--control", u.GetProcess(member).Address)
	}
	u.Restart(names...)
	rehearsalBackup = filepath.Join(u.t.TempDir(), "rehearsal.backup")
	u.runRelease(member, "control", "backup", rehearsalBackup)
	u.Terminate(append(names, member)...)
	u.Restart(servers...)
	return rehearsalBackup
}

// replaceDirectory stops the named process, and gives it a copy of the directory of source.
func (u *upgrade) replaceDirectory(name, source string) {
	u.Kill(name)
	directory := u.GetProcess(name).DataDirectory
	require.NoError(u.t, os.RemoveAll(directory))
	require.NoError(u.t, os.CopyFS(directory, os.DirFS(u.GetProcess(source).DataDirectory)))
}

func TestRehearsalOfVersion3DoesNotAffectTheUpgradedCluster(t *testing.T) {
	u, servers := startVersion3Cluster(t)
	revokedKey := u.createKey(u.release)
	backup := filepath.Join(t.TempDir(), "backup")
	u.runRelease("control-0", "control", "backup", backup)
	rehearsalBackup := u.rehearse(backup, u.AccessKey)
	u.WaitUntil("a bucket is created", func() bool {
		_, err := u.NewS3Client(0).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: aws.String("newer")})
		return err == nil
	})
	u.runRelease("control-0", "key", "revoke", revokedKey.ID)
	u.restartWith(u.current, append(servers, "control-0", "proxy-0")...)
	u.waitForVersion(format.Latest)

	requireRealHistory := func() {
		u.WaitUntil("the holder has the real map", func() bool { return u.getNode("storage-1").MapVersion == u.getStatus().MapVersion })
		require.Equal(t, placement.StateActive, u.getNode("storage-0").State)
		require.False(t, u.getStatus().Settings.MembershipPaused)
		u.WaitUntil("the proxy serves the newer bucket", func() bool {
			_, err := u.NewS3ClientWithKey(0, revokedKey.ID, revokedKey.Secret).ListBuckets(t.Context(), &s3.ListBucketsInput{})
			require.Error(t, err, "the revoked key works")
			_, err = u.NewS3Client(0).HeadBucket(t.Context(), &s3.HeadBucketInput{Bucket: aws.String("newer")})
			return err == nil
		})
	}
	t.Log("a holder and a proxy start on the rehearsal's directories")
	u.replaceDirectory("storage-1", "rehearsal-holder")
	u.replaceDirectory("proxy-0", "rehearsal-proxy")
	u.Restart("storage-1", "proxy-0")
	requireRealHistory()

	t.Log("the rehearsal's backup is restored while they use those directories")
	u.EmptyControlPlane()
	u.replaceDirectory("storage-1", "rehearsal-holder")
	u.replaceDirectory("proxy-0", "rehearsal-proxy")
	u.startUnready(u.GetProcess("proxy-0"))
	u.Restart("storage-1")
	u.RunCommand("control", "restore", rehearsalBackup)
	u.ResumeMembership()
	requireRealHistory()

	t.Log("the spare is added on its directory, whose generation is now the older one")
	u.SetFlag("spare", "--control", u.GetProcess("control-0").Address)
	u.RunCommand(u.formatAddition("spare")...)
	u.restartWith(u.current, "spare")
	u.WaitUntil("the spare holds a slot", func() bool { return u.getNode("spare").Slots > 0 })
	requireRealHistory()
}
