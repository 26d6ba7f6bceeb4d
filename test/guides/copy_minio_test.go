package guides

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/testport"
	"ecstore/internal/tools/devcluster/devclustertest"
)

func startMinIO(t *testing.T, cluster *devclustertest.Cluster) *s3.Client {
	address := fmt.Sprintf("127.0.0.1:%d", testport.Reserve(t, 1))
	endpoint := "http://" + address
	environment := []string{"MINIO_ROOT_USER=migration", "MINIO_ROOT_PASSWORD=migration", "MINIO_BROWSER=off", "MINIO_UPDATE=off"}
	startServer(t, endpoint+"/minio/health/cluster", environment, "minio", "server", "--quiet", "--address", address, t.TempDir())
	return cluster.NewS3ClientWithKey(0, "migration", "migration", func(options *s3.Options) { options.BaseEndpoint = &endpoint })
}

func testCopyWithMinIO(t *testing.T, cluster *devclustertest.Cluster) {
	minio := startMinIO(t, cluster)
	t.Run("migration", func(t *testing.T) {
		t.Parallel()
		checkRepeatedCopies(t, createBucket(t, minio, "tiles"), createBucket(t, cluster.NewS3Client(0), "from-minio"), `^0 copied .* 2 re-tagged, 6 unchanged`, "--trust-listing")
	})
	t.Run("unlisted-keys", func(t *testing.T) {
		t.Parallel()
		checkKeysThatMinIODoesNotList(t, cluster, createBucket(t, minio, "unlisted"))
	})
	t.Run("long-tags", func(t *testing.T) {
		t.Parallel()
		checkLongTagsInAnotherStore(t, createBucket(t, cluster.NewS3Client(0), "to-minio"), createBucket(t, minio, "long-tags"))
	})
}

func checkKeysThatMinIODoesNotList(t *testing.T, cluster *devclustertest.Cluster, source bucket) {
	source.putObject("14/0/0.png", []byte("tile"), s3.PutObjectInput{Tagging: new("style=night")})
	source.putObject("14/0/zürich.png", []byte("city"), s3.PutObjectInput{})
	source.putObject("14", nil, s3.PutObjectInput{})
	require.Len(t, source.readObjects(), 1, "MinIO lists only the object 14")
	behindReverseProxy := startRelay(t, source, func(response *http.Response, body string) string {
		response.Header.Set("Server", "nginx")
		return body
	})
	const byteOrderMark, completeInventory = "\ufeff", "14/0/0.png\r\n14\r\n\r\n  \r\n14/0/zürich.png"
	for name, c := range map[string]struct {
		location, inventory string
		flags               []string
		expectsFailure      bool
		expectedOutput      string
		// expectedKeyCount includes the key "extra" unless the run deletes it.
		expectedKeyCount int
	}{
		"no-inventory":  {expectsFailure: true, expectedOutput: "the copy may be incomplete", expectedKeyCount: 2},
		"delete":        {flags: []string{"--delete"}, expectsFailure: true, expectedOutput: "--keys-from FILE", expectedKeyCount: 1},
		"reverse-proxy": {location: behindReverseProxy, flags: []string{"--delete"}, expectsFailure: true, expectedOutput: "--keys-from FILE", expectedKeyCount: 1},
		"trusted":       {flags: []string{"--delete", "--trust-listing"}, expectedOutput: "1 deleted, 0 failed\n$", expectedKeyCount: 1},
		"inventory":     {inventory: byteOrderMark + completeInventory, flags: []string{"--delete"}, expectedOutput: "^3 copied .* 0 unchanged, 1 deleted, 0 failed\n$", expectedKeyCount: 3},
		"deleted-key":   {inventory: completeInventory + "\n14/gone\n", expectedOutput: `lacks 1 of the inventory's 4 keys, such as "14/gone"`, expectedKeyCount: 4},
		"other-form":    {inventory: "unlisted/14\nunlisted/14/0/0.png\n", flags: []string{"--delete"}, expectsFailure: true, expectedOutput: "no key of the inventory was found", expectedKeyCount: 2},
		"edited-line":   {inventory: "14\n14/0/0.png \n", expectsFailure: true, expectedOutput: `"14/0/0.png ".*surrounding white space`, expectedKeyCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			destination := createBucket(t, cluster.NewS3Client(0), "minio-"+name)
			destination.putObject("extra", nil, s3.PutObjectInput{})
			if c.inventory != "" {
				path := filepath.Join(t.TempDir(), "inventory")
				require.NoError(t, os.WriteFile(path, []byte(c.inventory), 0o600))
				c.flags = append(c.flags, "--keys-from", path)
			}
			if c.location == "" {
				c.location = source.formatLocation()
			}
			output, err := runCopy(t, formatCopyCredentials(source, destination), append(c.flags, c.location, destination.formatLocation())...)
			require.Equal(t, c.expectsFailure, err != nil, output)
			require.Regexp(t, c.expectedOutput, output)
			copies := destination.readObjects()
			require.Len(t, copies, c.expectedKeyCount)
			if strings.Contains(c.inventory, completeInventory) {
				require.Equal(t, "city", copies["14/0/zürich.png"].content)
				require.Equal(t, map[string]string{"style": "night"}, copies["14/0/0.png"].tags)
			}
		})
	}
}
