package guides

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"ecstore/internal/erasure"
	"ecstore/internal/tools/devcluster/devclustertest"
)

// damageFragments flips one bit of every stored occurrence of pattern.
func damageFragments(t *testing.T, cluster *devclustertest.Cluster, pattern []byte) {
	require.NoError(t, filepath.WalkDir(cluster.Directory, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path) // Directories and removed files have no fragment.
		if !bytes.Contains(data, pattern) {
			return nil
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		defer file.Close()
		for offset := bytes.LastIndex(data, pattern); offset >= 0 && err == nil; offset = bytes.LastIndex(data[:offset], pattern) {
			_, err = file.WriteAt([]byte{pattern[0] ^ 1}, int64(offset))
		}
		return err
	}))
}

func testRestoreOfDamagedObjects(t *testing.T, cluster *devclustertest.Cluster) {
	damagedCluster := devclustertest.Start(t, devclustertest.Options{})
	source, destination := createBucket(t, cluster.NewS3Client(0), "damage"), createBucket(t, damagedCluster.NewS3Client(0), "damaged")
	for _, flags := range [][]string{nil, {"--delete"}} {
		pattern := []byte(rand.Text())
		source.putObject("empty", nil, s3.PutObjectInput{})
		source.putObject("cached-tile", bytes.Repeat(pattern, 10_000), s3.PutObjectInput{})
		source.putObject("cached-stripes", bytes.Repeat(pattern, 30_000), s3.PutObjectInput{})
		source.putObject("last-stripe", slices.Concat(make([]byte, 2*erasure.MaxBlockLength), bytes.Repeat(pattern, 30_000)), s3.PutObjectInput{})
		requireCopy(t, source, destination, `0 failed`)
		destination.readObjects()
		damageFragments(t, damagedCluster, pattern)
		requireCopy(t, source, destination, `^3 copied`, flags...)
		uncached := bucket{t, damagedCluster.NewS3Client(1), destination.name}
		require.Equal(t, source.readObjects(), uncached.readObjects())
	}

	var downloadedBytes atomic.Int64
	location := startRelay(t, destination, func(response *http.Response, body string) string {
		if strings.Contains(response.Request.URL.Path, "/damaged/") {
			downloadedBytes.Add(int64(len(body)))
		}
		return body
	})
	output, err := runCopy(t, formatCopyCredentials(source, destination), source.formatLocation(), location)
	require.NoError(t, err, output)
	require.Regexp(t, `^0 copied .* 4 unchanged`, output)
	require.Zero(t, downloadedBytes.Load())
}
