package compatibility

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/operator"
	"ecstore/internal/tools/clusterfile"
	"ecstore/internal/tools/devcluster"
	"ecstore/internal/tools/devcluster/devclustertest"
)

const (
	waitTimeout  = 3 * time.Minute
	pollInterval = 100 * time.Millisecond
)

// releases has the commit of each released cluster version, and the last archive of its formats.
var releases = map[format.Version]struct{ commit, archivePath string }{
	format.Version1: {"47b30e3d7c3eac551a52a2ca3efe6c4a2e60fa5a", "testdata/format-1.tar.gz"},
	format.Version2: {"ebf5e02511716bcdc170e38c3badbf9e67404392", "testdata/format-2.tar.gz"},
	format.Version3: {"ba600c44e1e1ea1878f89e9e2c0991d39ba044a3", "testdata/format-3e.tar.gz"},
	format.Version4: {"2edddcdd6e83748193a929725a18d8cbb2a52bc6", "testdata/format-4.tar.gz"},
}

// upgrade is a running cluster that a release has started.
type upgrade struct {
	*devclustertest.Cluster
	t *testing.T
	// release and current are the binaries of the release and of this checkout.
	release, current string
	version          format.Version
	operator         *operator.Operator
}

func startRelease(t *testing.T, version format.Version, options devclustertest.Options) *upgrade {
	u := &upgrade{t: t, release: devclustertest.BuildCommit(t, releases[version].commit), current: devclustertest.BuildBinary(t), version: version}
	options.Binary = u.release
	u.Cluster = devclustertest.Start(t, options)
	u.operator = connectOperator(t, u.Cluster)
	return u
}

// connectOperator returns an Operator of this checkout that lasts until the test ends.
func connectOperator(t *testing.T, cluster *devclustertest.Cluster) *operator.Operator {
	config, err := devcluster.ReadConfig(cluster.Directory)
	require.NoError(t, err)
	operator, err := operator.New(control.Access{Endpoints: config.GetControlEndpoints(), TLS: loadCredentials(t, cluster.Directory).NewClientTLSConfig()})
	require.NoError(t, err)
	t.Cleanup(func() { operator.Close() })
	return operator
}

// runOnEachRelease passes test a cluster of each release that runs on its archive, and what that must serve.
func runOnEachRelease(t *testing.T, test func(u *upgrade, expected *manifest)) {
	t.Parallel()
	for version, release := range releases {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) {
			t.Parallel()
			u := startRelease(t, version, configureArchivedCluster(t, release.archivePath))
			test(u, new(readJSON[manifest](t, filepath.Join(u.Directory, manifestFileName))))
		})
	}
}

func (u *upgrade) listNames(roles ...string) (names []string) {
	for _, role := range roles {
		for _, process := range u.FilterByRole(role) {
			names = append(names, process.ID)
		}
	}
	return names
}

func (u *upgrade) listAllNames() []string {
	return u.listNames(clusterfile.RoleControl, clusterfile.RoleStorage, clusterfile.RoleProxy)
}

func formatServerNames(first, count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprint("storage-", first+index))
	}
	return names
}

// installBinary stops processes as systemd does, and makes their next start use binary.
func (u *upgrade) installBinary(binary string, names ...string) {
	u.Terminate(names...)
	for _, name := range names {
		u.GetProcess(name).Argv[0] = binary
	}
}

func (u *upgrade) restartWith(binary string, names ...string) {
	u.installBinary(binary, names...)
	u.Restart(names...)
}

// startUnready starts a stopped process that need not become ready.
func (u *upgrade) startUnready(process *clusterfile.Process) {
	command, err := process.Start()
	require.NoError(u.t, err)
	ended, reportEnd := context.WithCancel(context.Background())
	go func() {
		defer reportEnd()
		command.Wait()
	}()
	u.t.Cleanup(func() {
		command.Process.Kill()
		<-ended.Done()
	})
}

// runBinary returns the standard output and the standard error of a command for this cluster.
func (u *upgrade) runBinary(binary string, arguments ...string) (output string, _ error) {
	content, err := exec.CommandContext(u.t.Context(), binary, append(arguments, "--dir", u.Directory)...).CombinedOutput()
	return string(content), err
}

// repeatCommand runs a command until it succeeds, and returns that output.
func (u *upgrade) repeatCommand(binary string, arguments ...string) (output string) {
	u.t.Helper()
	require.EventuallyWithT(u.t, func(t *assert.CollectT) {
		var err error
		output, err = u.runBinary(binary, arguments...)
		require.NoError(t, err, "%v: %s", arguments, output)
	}, waitTimeout, pollInterval)
	return output
}

func (u *upgrade) createKey(binary string) (key catalog.AccessKey) {
	require.EventuallyWithT(u.t, func(t *assert.CollectT) {
		output, err := exec.CommandContext(u.t.Context(), binary, "key", "create", "--json", "--dir", u.Directory).Output()
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(output, &key))
	}, waitTimeout, pollInterval)
	return key
}

// waitForVersion returns once both the cluster version and the required one are version, and exactly awaitedProcesses hold them there.
func (u *upgrade) waitForVersion(version format.Version, awaitedProcesses ...string) {
	u.t.Helper()
	require.EventuallyWithT(u.t, func(t *assert.CollectT) {
		status, err := u.operator.ReadUpgradeStatus(u.t.Context())
		require.NoError(t, err)
		if len(awaitedProcesses) > 0 && !slices.Contains(awaitedProcesses, "a proxy") {
			// The reports of killed proxies are removed only when nothing else holds the upgrade.
			status.AwaitedProcesses = slices.DeleteFunc(status.AwaitedProcesses, func(name string) bool { return name == "a proxy" })
		}
		require.Equal(t, operator.UpgradeStatus{ClusterVersion: version, RequiredVersion: version, AwaitedProcesses: awaitedProcesses}, status)
	}, waitTimeout, pollInterval)
}

func requireLatestStoreFormat(t *testing.T, cluster *devclustertest.Cluster) {
	for _, server := range cluster.FilterByRole(clusterfile.RoleStorage) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			options := getStoreOptions(filepath.Join(server.DataDirectory, "store"))
			content, err := os.ReadFile(filepath.Join(cmp.Or(options.FlashDirectory, options.Directory), "FORMAT"))
			require.NoError(t, err)
			require.Equal(t, fmt.Sprintf("ecstore store format %d\n", format.Latest), string(content), server.ID)
		}, waitTimeout, pollInterval)
	}
}

func readDirectoryTree(t *testing.T, root string) map[string]string {
	contents := make(map[string]string)
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		contents[path] = string(content)
		return err
	}))
	return contents
}
