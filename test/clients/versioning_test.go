package clients

import (
	_ "embed"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/tools/devcluster/devclustertest"
)

//go:embed testdata/versioning_test.py
var versioningScript []byte

func (s *session) runEcstore(arguments ...string) string {
	s.t.Helper()
	return s.runCommand(append([]string{devclustertest.BuildBinary(s.t)}, arguments...)...)
}

// formatLocation is for the commands of ecstore, which do not use the tunnel.
func (s *session) formatLocation(prefix string) string {
	return s.cluster.Endpoints[0] + "/" + s.bucket + "/" + prefix
}

// passSecond returns a whole second that is later than the dates of all earlier writes, and earlier than those of all later ones.
func (s *session) passSecond() string {
	second := time.Now().Truncate(time.Second).Add(time.Second)
	s.cluster.WaitUntil("the next second has passed", func() bool { return time.Since(second) > time.Second })
	return second.UTC().Format(time.RFC3339)
}

// damageTree is a bad render of the files of writeTree.
func (s *session) damageTree(directory string) {
	s.writeFile(directory+"/3/1/1.png", []byte("bad render"))
	s.writeFile(directory+"/a+b.png", []byte("bad render"))
	s.writeFile(directory+"/new.png", []byte("bad render"))
	require.NoError(s.t, os.Remove(filepath.Join(s.directory, directory, "zürich/地図 🗺.png")))
}

func testAWSVersioning(t *testing.T, s *session) {
	s.createBucket()
	s.writeFile("tile", []byte("old"))
	s.callS3API("put-object", "--key", "tile", "--body", "tile")
	s.callS3API("put-bucket-versioning", "--versioning-configuration", "Status=Enabled")
	require.Equal(t, "Enabled", s.callS3API("get-bucket-versioning", "--query", "Status"))
	large := s.writeRandomFile("large", multipartSize)
	s.runCommand("aws", "s3", "cp", "large", "s3://"+s.bucket+"/tile")
	marker := s.callS3API("delete-object", "--key", "tile", "--query", "VersionId")
	require.Equal(t, "False\tFalse\nTrue", s.callS3API("list-object-versions", "--query", "[Versions[].IsLatest,DeleteMarkers[].IsLatest]"))

	renderer := s.withNewKey("--bucket", s.bucket, "--no-delete-versions")
	renderer.requireFailure("AccessDenied", "aws", "s3api", "delete-object", "--bucket", s.bucket, "--key", "tile", "--version-id", marker)
	s.callS3API("delete-object", "--key", "tile", "--version-id", marker)
	require.Equal(t, map[string]string{"tile": formatDigest(large)}, s.hashObjects(""))
	s.callS3API("get-object", "--key", "tile", "--version-id", "null", "old")
	require.Equal(t, formatDigest([]byte("old")), s.hashFiles(".")["old"])
	s.callS3API("put-bucket-lifecycle-configuration", "--lifecycle-configuration", versionRules)
	require.Equal(t, "30\t3", s.callS3API("get-bucket-lifecycle-configuration", "--query", "Rules[0].NoncurrentVersionExpiration.[NoncurrentDays,NewerNoncurrentVersions]"))
}

// versionRules has the example of docs/user/versioning.md.
const versionRules = `{"Rules": [{"ID": "history", "Status": "Enabled", "Filter": {},
  "NoncurrentVersionExpiration": {"NoncurrentDays": 30, "NewerNoncurrentVersions": 3},
  "Expiration": {"ExpiredObjectDeleteMarker": true}}]}`

func testBoto3Versioning(_ *testing.T, s *session) {
	s.createBucket()
	s.writeFile("versioning_test.py", versioningScript)
	s.withEnvironment("TEST_BUCKET="+s.bucket).runCommand("python3", "versioning_test.py")
}

func testRcloneVersioning(t *testing.T, s *session) {
	s.createBucket()
	s.runCommand("rclone", "backend", "versioning", "store:"+s.bucket, "Enabled")
	s.writeTree("source")
	remote, good := s.formatRemotePath("tiles"), s.hashFiles("source")
	s.runCommand("rclone", "sync", "source", remote)
	goodTime := s.passSecond()
	s.damageTree("source")
	s.runCommand("rclone", "sync", "source", remote)
	bad := s.hashFiles("source")
	s.runCommand("rclone", "copy", "--s3-version-at", goodTime, "--s3-list-chunk", "3", remote, "rewound")
	require.Equal(t, good, s.hashFiles("rewound"))

	badTime, location := time.Now().Format(time.RFC3339Nano), s.formatLocation("tiles/")
	plan := s.runEcstore("restore", "--time", goodTime, "--dry-run", location)
	require.Contains(t, plan, `restore "tiles/a+b.png" version_id=`)
	require.Contains(t, plan, "3 restored, 0 deleted, 28 unchanged, 1 kept, 0 failed (dry run)")
	require.Equal(t, bad, s.hashObjects("tiles/"))
	require.Equal(t, "3 restored, 1 deleted, 28 unchanged, 0 kept, 0 failed", s.runEcstore("restore", "--time", goodTime, "--delete-newer", location))
	require.Equal(t, good, s.hashObjects("tiles/"))
	require.Equal(t, "0 restored, 0 deleted, 32 unchanged, 0 kept, 0 failed", s.runEcstore("restore", "--time", goodTime, "--delete-newer", location))
	s.runEcstore("restore", "--time", badTime, location)
	require.Equal(t, bad, s.hashObjects("tiles/"))

	s.runCommand("rclone", "purge", "store:"+s.bucket)
	s.requireNoBucket()
}

func testMCVersioning(t *testing.T, s *session) {
	s = s.withEnvironment("SSL_CERT_FILE=" + s.cluster.certificateFile)
	pathStyle := map[bool]string{false: "on", true: "off"}[s.isVirtualHosted]
	s.runCommand("mc", "alias", "set", "store", s.endpoint, s.cluster.AccessKey, s.cluster.SecretKey, "--api", "S3v4", "--path", pathStyle)
	bucket := "store/" + s.bucket
	s.createBucket()
	s.runCommand("mc", "version", "enable", bucket)
	require.Equal(t, "status: Enabled", s.runEcstore("versioning", "status", s.formatLocation("")))
	s.writeTree("source")
	good := s.hashFiles("source")
	s.runCommand("mc", "mirror", "source", bucket+"/tiles")
	goodTime := s.passSecond()
	s.writeFile("bad", []byte("bad render"))
	s.runCommand("mc", "cp", "bad", bucket+"/tiles/a b.png")
	s.runCommand("mc", "rm", bucket+"/tiles/3/1/1.png")
	s.runCommand("mc", "cp", "--recursive", "--rewind", goodTime, bucket+"/tiles/", "rewound/")
	require.Equal(t, good, s.hashFiles("rewound"))
	s.runCommand("mc", "undo", bucket+"/tiles/a b.png")
	s.runCommand("mc", "undo", bucket+"/tiles/3/1/1.png")
	require.Equal(t, good, s.hashObjects("tiles/"))

	s.runEcstore("versioning", "enable", "--history-interval", "1h", s.formatLocation(""))
	require.Equal(t, "status: Enabled\nhistory interval: 1h0m0s", s.runEcstore("versioning", "status", s.formatLocation("")))
	s.runCommand("mc", "version", "suspend", bucket)
	s.requireFailure("versioning is not enabled", devclustertest.BuildBinary(t), "restore", "--time", goodTime, s.formatLocation(""))
	s.runCommand("mc", "rb", "--force", bucket)
	s.requireNoBucket()
}
