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

func (s *session) formatS3URI(key string) string { return "s3://" + s.bucket + "/" + key }

func (s *session) callS3API(operation string, arguments ...string) string {
	s.t.Helper()
	return s.runCommand(append([]string{"aws", "s3api", operation, "--bucket", s.bucket, "--output", "text"}, arguments...)...)
}

func testAWSTransfer(t *testing.T, s *session) {
	s.runCommand("aws", "s3", "mb", s.formatS3URI(""))
	s.writeRandomFile("source/scene one+.tif", multipartSize)
	s.writeRandomFile("source/tile.png", 70_000)
	s.runCommand("aws", "s3", "cp", "--recursive", "source", s.formatS3URI("uploaded"), "--metadata", "Sensor=s2", "--cache-control", "max-age=5")
	require.True(t, strings.HasSuffix(*s.headObject("uploaded/scene one+.tif").ETag, `-3"`))
	require.Equal(t, "FULL_OBJECT", s.callS3API("head-object", "--key", "uploaded/scene one+.tif", "--checksum-mode", "ENABLED", "--query", "ChecksumType"))
	s.callS3API("put-object-tagging", "--key", "uploaded/scene one+.tif", "--tagging", "TagSet=[{Key=layer,Value=true colour}]")

	// The large object moves by UploadPartCopy, the small one by CopyObject.
	s.runCommand("aws", "s3", "mv", "--recursive", s.formatS3URI("uploaded"), s.formatS3URI("moved"))
	require.Empty(t, s.hashObjects("uploaded/"))
	require.Equal(t, "layer\ttrue colour", s.callS3API("get-object-tagging", "--key", "moved/scene one+.tif", "--query", "TagSet"))
	for _, key := range []string{"moved/scene one+.tif", "moved/tile.png"} {
		require.Equal(t, map[string]string{"sensor": "s2"}, s.headObject(key).Metadata)
		require.Equal(t, "max-age=5", *s.headObject(key).CacheControl)
	}
	s.runCommand("aws", "s3", "cp", "--recursive", s.formatS3URI("moved"), "downloaded")
	require.Equal(t, s.hashFiles("source"), s.hashFiles("downloaded"))

	s.requireFailure("BucketNotEmpty", "aws", "s3", "rb", s.formatS3URI(""))
	s.runCommand("aws", "s3", "rb", "--force", s.formatS3URI(""))
	s.requireNoBucket()
}

func testAWSSync(t *testing.T, s *session) {
	s.createBucket()
	s.writeTree("source")
	// Last-Modified has a resolution of one second, so a new file can look newer than its object.
	for name := range s.hashFiles("source") {
		require.NoError(t, os.Chtimes(filepath.Join(s.directory, "source", name), time.Time{}, time.Now().Add(-time.Hour)))
	}
	s.runCommand("aws", "s3", "sync", "source", s.formatS3URI("tiles"))
	require.Equal(t, s.hashFiles("source"), s.hashObjects("tiles/"))

	s.writeFile("source/3/1/1.png", []byte("rendered again"))
	require.NoError(t, os.Remove(filepath.Join(s.directory, "source", "a+b.png")))
	changes := s.runCommand("aws", "s3", "sync", "--delete", "--no-progress", "--page-size", "5", "source", s.formatS3URI("tiles"))
	require.ElementsMatch(t, []string{"upload: source/3/1/1.png to " + s.formatS3URI("tiles/3/1/1.png"), "delete: " + s.formatS3URI("tiles/a+b.png")}, strings.Split(changes, "\n"))

	s.runCommand("aws", "s3", "sync", s.formatS3URI("tiles"), "downloaded")
	require.Equal(t, s.hashFiles("source"), s.hashFiles("downloaded"))
	require.Equal(t, strings.Fields("PRE 0/ PRE 1/ PRE 2/"), strings.Fields(s.runCommand("aws", "s3", "ls", "--page-size", "2", s.formatS3URI("tiles/3/"))))
}

func testAWSAccess(t *testing.T, s *session) {
	s.createBucket()
	s.writeFile("source/public/tile", []byte("public tile"))
	s.writeFile("source/private/a b+c", []byte("private tile"))
	s.runCommand("aws", "s3", "sync", "source", s.formatS3URI(""))

	expiringURL := s.runCommand("aws", "s3", "presign", "--expires-in", "1", s.formatS3URI("private/a b+c"))
	expiryTime := time.Now().Add(2 * time.Second)
	presignedURL := s.runCommand("aws", "s3", "presign", s.formatS3URI("private/a b+c"))
	s.requireGet(presignedURL, http.StatusOK, "private tile")
	s.requireGet(strings.Replace(presignedURL, "/private/", "/public/", 1), http.StatusForbidden, "SignatureDoesNotMatch")

	s.requireGet(s.formatObjectURL("public/tile"), http.StatusForbidden, "AccessDenied")
	s.callS3API("put-bucket-policy", "--policy", s.formatPublicPolicy())
	require.Equal(t, "public tile", s.runCommand("aws", "s3", "cp", "--no-sign-request", s.formatS3URI("public/tile"), "-"))
	s.requireGet(s.formatObjectURL("private/a%20b+c"), http.StatusForbidden, "AccessDenied")
	s.requireFailure("AccessDenied", "aws", "s3", "ls", "--no-sign-request", s.formatS3URI(""))

	s.callS3API("put-bucket-cors", "--cors-configuration", `{"CORSRules": [{"AllowedOrigins": ["https://maps.test"], "AllowedMethods": ["GET"], "AllowedHeaders": ["range"]}]}`)
	for origin, expectedOrigin := range map[string]string{"https://maps.test": "https://maps.test", "https://other.test": ""} {
		for _, method := range []string{http.MethodOptions, http.MethodGet} {
			header := http.Header{"Origin": {origin}, "Access-Control-Request-Method": {"GET"}, "Access-Control-Request-Headers": {"range"}}
			response, _ := s.sendRequest(method, s.formatObjectURL("public/tile"), header)
			require.Equal(t, expectedOrigin, response.Header.Get("Access-Control-Allow-Origin"), "%s from %s", method, origin)
		}
	}

	s.withEnvironment("AWS_SECRET_ACCESS_KEY=incorrect").requireFailure("SignatureDoesNotMatch", "aws", "s3", "ls", s.formatS3URI(""))
	s.withNewKey("--read-only").requireFailure("AccessDenied", "aws", "s3", "cp", "source/private/a b+c", s.formatS3URI("public/tile"))
	require.Equal(t, s.hashFiles("source"), s.hashObjects(""))
	time.Sleep(time.Until(expiryTime))
	s.requireGet(expiringURL, http.StatusForbidden, "expired")
}
