package guides

import (
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/testport"
	"ecstore/internal/tools/devcluster/devclustertest"
)

// startCDN runs deploy/nginx/cdn.conf in front of the first proxy and of otherAddress.
func startCDN(t *testing.T, cluster *devclustertest.Cluster, otherAddress string) (endpoint string) {
	return startNginx(t, strings.TrimPrefix(cluster.Endpoints[0], "http://"), otherAddress)
}

// startNginx runs deploy/nginx/cdn.conf in an http block that also has httpDirectives.
func startNginx(t *testing.T, firstAddress, otherAddress string, httpDirectives ...string) (endpoint string) {
	directory, port := t.TempDir(), testport.Reserve(t, 2)
	site, err := os.ReadFile("../../deploy/nginx/cdn.conf")
	require.NoError(t, err)
	configuration := "user root; daemon off; master_process off; pid nginx.pid; events {} http { access_log off;\n" + strings.Join(httpDirectives, "\n")
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "scgi", "uwsgi"} {
		configuration += fmt.Sprintf("%s_temp_path %s;\n", kind, filepath.Join(directory, kind))
	}
	configuration += strings.NewReplacer("/var/cache/nginx", directory, "listen 8080", fmt.Sprint("listen 127.0.0.1:", port),
		"127.0.0.1:8079", fmt.Sprint("127.0.0.1:", port+1), "127.0.0.1:9000", firstAddress, "127.0.0.1:9001", otherAddress).Replace(string(site)) + "}"
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(configuration), 0o600))
	endpoint = fmt.Sprint("http://127.0.0.1:", port)
	startServer(t, endpoint, nil, "nginx", "-p", directory, "-c", "nginx.conf", "-e", "stderr")
	return endpoint
}

func testCDN(t *testing.T, cluster *devclustertest.Cluster) {
	endpoint := startCDN(t, cluster, fmt.Sprint("127.0.0.1:", testport.Reserve(t, 1)))
	origin := createBucket(t, cluster.NewS3Client(0), "cdn")
	_, err := origin.client.PutBucketPolicy(t.Context(), &s3.PutBucketPolicyInput{Bucket: &origin.name, Policy: new(`{"Version": "2012-10-17", "Statement": [
		{"Effect": "Allow", "Principal": "*", "Action": ["s3:GetObject", "s3:GetObjectTagging"], "Resource": "arn:aws:s3:::cdn/public/*"}]}`)})
	require.NoError(t, err)
	sendRequest := func(method, path string, header http.Header) (*http.Response, string) {
		return fetchURL(t, method, endpoint+"/cdn/"+path, header)
	}
	waitForTile := func(path, expectedCacheStatus, expectedBody string) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
			response, body := sendRequest(http.MethodGet, path, nil)
			require.Equal(t, http.StatusOK, response.StatusCode, body)
			require.NotContains(t, response.Header, "X-Ecstore-Tagging")
			if response.Header.Get("X-Cache-Status") == expectedCacheStatus && body == expectedBody {
				return
			}
			require.True(t, time.Now().Before(deadline), "the last response had the body %q and the header %v", body, response.Header)
		}
	}

	origin.putObject("public/a//b+c.png", []byte("render 1"), s3.PutObjectInput{Tagging: new("render=1")})
	for _, cacheStatus := range []string{"MISS", "HIT", "EXPIRED"} {
		waitForTile("public/a//b%2Bc.png", cacheStatus, "render 1")
	}
	origin.putObject("public/a//b+c.png", []byte("render 2"), s3.PutObjectInput{})
	waitForTile("public/a//b%2Bc.png", "HIT", "render 2")

	for _, content := range []string{"render 1", "render 2"} {
		origin.putObject("public/expires.png", []byte(content), s3.PutObjectInput{Expires: new(time.Now().AddDate(1, 0, 0))})
		waitForTile("public/expires.png", "HIT", content)
	}

	origin.putObject("public/layer.tif", []byte("0123456789"), s3.PutObjectInput{CacheControl: new("max-age=3600")})
	response, body := sendRequest(http.MethodGet, "public/layer.tif", http.Header{"Range": {"bytes=0-3"}})
	require.Equal(t, []any{http.StatusPartialContent, "0123"}, []any{response.StatusCode, body})
	waitForTile("public/layer.tif", "MISS", "0123456789")
	waitForTile("public/layer.tif", "HIT", "0123456789")

	// The cached entry stays valid for an hour, and must not answer what only the proxy can decide.
	origin.putObject("public/layer.tif", []byte("abcdefghij"), s3.PutObjectInput{})
	for _, header := range []http.Header{
		{"Range": {"bytes=0-9"}}, {"If-Modified-Since": {"Sat, 01 Jan 2000 00:00:00 GMT"}}, {"If-Unmodified-Since": {"Fri, 01 Jan 2100 00:00:00 GMT"}},
		{"X-Amz-Checksum-Mode": {"ENABLED"}}, {"If-Match": {"*"}}, {"X-Amz-Object-Attributes": {"ETag"}},
	} {
		_, body = sendRequest(http.MethodGet, "public/layer.tif", header)
		require.Equal(t, "abcdefghij", body, header)
	}
	for range 2 {
		response, _ = sendRequest(http.MethodGet, "public/layer.tif?X-Amz-SignedHeaders=host%3Bif-none-match", nil)
		require.Empty(t, response.Header.Get("X-Cache-Status"), "the cache would remove a signed condition")
	}
	response, _ = sendRequest(http.MethodGet, "public/layer.tif", nil)
	response, _ = sendRequest(http.MethodGet, "public/layer.tif", http.Header{"If-None-Match": response.Header["Etag"], "If-Modified-Since": response.Header["Last-Modified"]})
	require.Equal(t, []any{http.StatusNotModified, "HIT"}, []any{response.StatusCode, response.Header.Get("X-Cache-Status")})

	for _, size := range []int64{1000, 2000} {
		origin.putObject("public/growing.tif", make([]byte, size), s3.PutObjectInput{CacheControl: new("max-age=3600")})
		response, _ = sendRequest(http.MethodHead, "public/growing.tif", nil)
		require.Equal(t, size, response.ContentLength, "HEAD must describe the version that ranges return")
	}

	longKey := "public/" + strings.Repeat("図", 300)
	for _, contentType := range []string{"image/png", "image/webp"} {
		origin.putObject(longKey, []byte("same bytes"), s3.PutObjectInput{ContentType: &contentType, Metadata: map[string]string{"note": strings.Repeat("n", 2000)}})
		waitForTile(url.PathEscape(longKey), "HIT", "same bytes")
		require.Eventually(t, func() bool {
			response, _ := sendRequest(http.MethodGet, url.PathEscape(longKey), nil)
			return response.Header.Get("Content-Type") == contentType
		}, time.Minute, 50*time.Millisecond)
	}

	origin.putObject("private.png", []byte("secret"), s3.PutObjectInput{})
	_, err = cluster.NewS3Client(0, func(options *s3.Options) { options.BaseEndpoint = &endpoint }).
		GetObject(t.Context(), &s3.GetObjectInput{Bucket: &origin.name, Key: new("private.png")})
	require.ErrorContains(t, err, "AccessDenied")
	presigner := s3.NewPresignClient(origin.client, s3.WithPresignClientFromClientOptions(func(options *s3.Options) { options.BaseEndpoint = &endpoint }))
	presigned, err := presigner.PresignHeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &origin.name, Key: new("private.png")})
	require.NoError(t, err)
	response, _ = sendRequest(http.MethodHead, strings.TrimPrefix(presigned.URL, endpoint+"/cdn/"), nil)
	require.Equal(t, http.StatusOK, response.StatusCode)
	presigned, err = presigner.PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: &origin.name, Key: new("private.png")})
	require.NoError(t, err)
	waitForTile(strings.TrimPrefix(presigned.URL, endpoint+"/cdn/"), "HIT", "secret")
	// With virtual-hosted addressing, only the host distinguishes the same key in two buckets.
	response, body = sendRequest(http.MethodGet, strings.TrimPrefix(presigned.URL, endpoint+"/cdn/"), http.Header{"Host": {"other.example.com"}})
	require.Equal(t, http.StatusForbidden, response.StatusCode, body)
	for _, method := range []string{http.MethodGet, http.MethodDelete} {
		response, _ = sendRequest(method, "private.png", nil)
		require.Equal(t, http.StatusForbidden, response.StatusCode)
	}
}

func testCDNWithSilentProxy(t *testing.T, cluster *devclustertest.Cluster) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	// nginx's default timeout is 60 s.
	endpoint, client := startCDN(t, cluster, silent.Addr().String()), http.Client{Timeout: 50 * time.Second}
	for range 2 {
		response, err := client.Get(endpoint)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusForbidden, response.StatusCode)
	}
}
