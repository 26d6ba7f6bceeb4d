package clients

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (s *session) formatRemotePath(key string) string { return "store:" + s.bucket + "/" + key }

func testRcloneSync(t *testing.T, s *session) {
	s.writeTree("source")
	remote := s.formatRemotePath("tiles")
	s.runCommand("rclone", "sync", "source", remote)
	require.Equal(t, s.hashFiles("source"), s.hashObjects("tiles/"))

	// rclone stores a changed modification time by copying the object onto itself.
	require.NoError(t, os.Chtimes(filepath.Join(s.directory, "source", "a b.png"), time.Time{}, time.Unix(1_600_000_000, 0)))
	require.NoError(t, os.Remove(filepath.Join(s.directory, "source", "a+b.png")))
	s.writeFile("source/3/1/1.png", []byte("rendered again"))
	s.runCommand("rclone", "sync", "source", remote)
	require.Equal(t, "1600000000", s.headObject("tiles/a b.png").Metadata["mtime"])
	require.Equal(t, s.hashFiles("source"), s.hashObjects("tiles/"))

	for _, listVersion := range []string{"1", "2"} {
		s.runCommand("rclone", "check", "source", remote, "--s3-list-version", listVersion, "--s3-list-chunk", "2")
		s.runCommand("rclone", "check", "source", remote, "--s3-list-version", listVersion, "--s3-list-chunk", "2", "--fast-list", "--s3-list-url-encode=true")
	}
	s.runCommand("rclone", "move", remote, s.formatRemotePath("moved"))
	require.Empty(t, s.hashObjects("tiles/"))
	s.runCommand("rclone", "sync", s.formatRemotePath("moved"), "downloaded")
	require.Equal(t, s.hashFiles("source"), s.hashFiles("downloaded"))
	s.runCommand("rclone", "purge", s.formatRemotePath(""))
	s.requireNoBucket()
}

func testRcloneTransfer(t *testing.T, s *session) {
	s = s.withEnvironment("RCLONE_S3_UPLOAD_CUTOFF=5M", "RCLONE_S3_CHUNK_SIZE=5M", "RCLONE_S3_COPY_CUTOFF=6M", "RCLONE_MULTI_THREAD_CUTOFF=5M", "RCLONE_MULTI_THREAD_CHUNK_SIZE=3M")
	content := s.writeRandomFile("source/scene.tif", multipartSize)
	s.runCommand("rclone", "copy", "source", s.formatRemotePath("uploaded"))
	require.True(t, strings.HasSuffix(*s.headObject("uploaded/scene.tif").ETag, `-4"`))
	s.runCommand("rclone", "copy", s.formatRemotePath("uploaded"), s.formatRemotePath("copied"))
	require.True(t, strings.HasSuffix(*s.headObject("copied/scene.tif").ETag, `-3"`))
	s.runCommand("rclone", "copy", s.formatRemotePath("copied"), "downloaded")
	require.Equal(t, s.hashFiles("source"), s.hashFiles("downloaded"))

	acrossParts := s.runCommand("rclone", "cat", "--offset", "5242870", "--count", "20", s.formatRemotePath("uploaded/scene.tif"))
	require.Equal(t, strings.TrimSpace(string(content[5242870:5242890])), acrossParts)
}

func testRcloneAccess(t *testing.T, s *session) {
	s.writeFile("source/tile", []byte("private tile"))
	s.runCommand("rclone", "copy", "source", s.formatRemotePath(""))
	s.requireGet(s.runCommand("rclone", "link", "--expire", "1h", s.formatRemotePath("tile")), http.StatusOK, "private tile")

	readOnly := s.withNewKey("--read-only", "--bucket", s.bucket)
	require.Equal(t, "private tile", readOnly.runCommand("rclone", "cat", s.formatRemotePath("tile")))
	readOnly.requireFailure("AccessDenied", "rclone", "deletefile", s.formatRemotePath("tile"))
	s.withNewKey("--bucket", "another-bucket").requireFailure("AccessDenied", "rclone", "ls", s.formatRemotePath(""))
	s.withEnvironment("AWS_ACCESS_KEY_ID=UNKNOWN").requireFailure("InvalidAccessKeyId", "rclone", "ls", s.formatRemotePath(""))

	// rclone sends CreateBucket before an upload, which must not fail for the bucket's own key.
	s.withNewKey("--bucket", s.bucket).runCommand("rclone", "copyto", "source/tile", s.formatRemotePath("second"))
	require.Len(t, s.hashObjects(""), 2)
}
