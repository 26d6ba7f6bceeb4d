package compatibility

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/tools/clusterfile"
	"ecstore/internal/tools/devcluster/devclustertest"
)

// decodingFailurePattern matches the log lines with which either release reports a message, a file or a value that it cannot decode.
var decodingFailurePattern = regexp.MustCompile(`(?m)^.*(rejected a message|malformed|decode |unknown field|is unknown|not supported|corrupt|damaged|discarding the checksums).*$`)

// stoppedMemberError is gRPC's error for the empty response of a control member that is stopping. It is no decoding failure.
const stoppedMemberError = "200 (OK); malformed header: missing HTTP content-type"

// requireNoUnreadableElement relies on the decoders of the release, which refuse everything that they do not know.
func (u *upgrade) requireNoUnreadableElement() {
	u.t.Helper()
	for _, process := range u.Processes {
		log, err := os.ReadFile(process.GetLogPath())
		require.NoError(u.t, err)
		require.Empty(u.t, decodingFailurePattern.FindAllString(strings.ReplaceAll(string(log), stoppedMemberError, ""), 3), process.ID)
		require.NoDirExists(u.t, filepath.Join(process.DataDirectory, "store", "index.damaged"))
	}
}

func TestReleaseReadsEverythingThatThisBuildWritesAtVersion3(t *testing.T) {
	t.Parallel()
	u := startRelease(t, format.Version3, devclustertest.Options{Arguments: []string{"--proxies", "2", "--partitions", "8", "--proxy-cache-size", "0"}})
	g := &generator{manifest: manifest{Objects: map[string]*expectedObject{}}, t: t, client: u.NewS3Client(0)}
	servers := u.listNames(clusterfile.RoleStorage)
	restartServers := func(binary string, names ...string) {
		u.restartWith(binary, names...)
		u.RunCommand("repair", "status", "--wait")
	}

	// proxy-1 keeps the release, and so holds the cluster at version 3.
	u.restartWith(u.current, "control-0", "proxy-0")
	g.createBucket()
	g.putLifecycle()
	g.putObject(publicPrefix+"tile", 100)
	g.writeObjects("to old servers/")
	restartServers(u.current, servers[:len(servers)/2]...)
	g.writeObjects("to mixed servers/")
	restartServers(u.current, servers[len(servers)/2:]...)
	g.writeObjects("to new servers/")
	g.withdrawAccess(u.Cluster)
	requireVersioningRefused(t, u.Cluster)
	u.RunCommand("node", "maintenance", "start", "storage-0")
	g.client = u.NewS3Client(1)
	g.writeObjects("from the old proxy/")
	requireObjects(t, g.client, &g.manifest)
	u.waitForVersion(format.Version3, "a proxy")

	u.installBinary(u.release, u.listAllNames()...)
	u.Restart(u.listAllNames()...)
	u.requireServedManifest(&g.manifest)
	requireVersion2Features(t, u.NewS3Client(0), &g.manifest)
	u.repeatCommand(u.release, "key", "create")
	u.requireNoUnreadableElement()
}
