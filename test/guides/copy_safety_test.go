package guides

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/tools/devcluster/devclustertest"
)

func formatCopyCredentials(source, destination bucket) []string {
	return slices.Concat(source.formatCredentials("SOURCE_"), destination.formatCredentials(""))
}

// startInterceptor returns the location of b behind a relay. That calls intercept once, before it forwards the first
// request that matches, and does not forward the request if intercept has answered it.
func startInterceptor(t *testing.T, b bucket, matches func(*http.Request) bool, intercept func(http.ResponseWriter) (hasAnswered bool)) string {
	var hasMatched atomic.Bool
	t.Cleanup(func() { require.True(t, hasMatched.Load(), "no request was intercepted") })
	return startFilter(t, b, func(w http.ResponseWriter, r *http.Request) bool {
		return matches(r) && !hasMatched.Swap(true) && intercept(w)
	})
}

// startFilter returns the location of b behind a relay that forwards each request unless filter has answered it.
func startFilter(t *testing.T, b bucket, filter func(http.ResponseWriter, *http.Request) (hasAnswered bool)) string {
	target, err := url.Parse(*b.client.Options().BaseEndpoint)
	require.NoError(t, err)
	relay := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !filter(w, r) {
			relay.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL + "/" + b.name
}

func matchMethod(method string) func(*http.Request) bool {
	return func(r *http.Request) bool { return r.Method == method }
}

func testCopyBetweenEndpointsOfOneStore(t *testing.T, cluster *devclustertest.Cluster) {
	b := createBucket(t, cluster.NewS3Client(0), "overlap")
	other := bucket{t, cluster.NewS3Client(1), b.name}
	b.putObject("monday/tile", []byte("tile"), s3.PutObjectInput{})
	b.putObject("tuesday/", nil, s3.PutObjectInput{})
	b.putObject("tuesday/ecstore-copy-probe-A", nil, s3.PutObjectInput{})
	expected := b.readObjects()
	for _, locations := range [][2]string{{"/monday/", ""}, {"", "/monday/"}, {"", ""}} {
		output, err := runCopy(t, formatCopyCredentials(b, other), "--delete", b.formatLocation()+locations[0], other.formatLocation()+locations[1])
		require.Error(t, err, output)
		require.Contains(t, output, "of bucket \"overlap\" overlap")
		require.Equal(t, expected, b.readObjects())
	}
	output, err := runCopy(t, formatCopyCredentials(b, b), "--delete", b.formatLocation()+"/tuesday/", b.formatLocation()+"/monday/")
	require.Error(t, err, output)
	require.Contains(t, b.readObjects(), "monday/tile", "the source has only a directory marker")
}

func testCopyOfObjectsAtTheLimits(t *testing.T, cluster *devclustertest.Cluster) {
	source, destination := createBucket(t, cluster.NewS3Client(0), "limits"), createBucket(t, cluster.NewS3Client(0), "limits-copy")
	source.putObject("\x01first", []byte("tile"), s3.PutObjectInput{})
	source.putObject("tab", []byte("tile"), s3.PutObjectInput{Metadata: map[string]string{"bounds": "8.5\t47.4"}})
	source.putObject("tags", []byte("tile"), s3.PutObjectInput{})
	tagging := new(types.Tagging)
	for index := range 10 {
		tagging.TagSet = append(tagging.TagSet, types.Tag{Key: new(fmt.Sprint("name", index)), Value: new(strings.Repeat("東", 256))})
	}
	_, err := source.client.PutObjectTagging(t.Context(), &s3.PutObjectTaggingInput{Bucket: &source.name, Key: new("tags"), Tagging: tagging})
	require.NoError(t, err)
	const layerKey = "layer +1 100%.tif"
	source.putMultipartObject(layerKey, []byte("layer"))
	_, err = source.client.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: &source.name, Key: new(layerKey), CopySource: new("limits/" + url.QueryEscape(layerKey)),
		MetadataDirective: types.MetadataDirectiveReplace, Metadata: map[string]string{"m": strings.Repeat("x", 2047)}})
	require.NoError(t, err)
	// These tags are below 3 KiB, and do not fit beside the other headers.
	input := s3.PutObjectInput{ContentDisposition: new(strings.Repeat("d", 3000)), Metadata: map[string]string{}}
	for index := range 200 {
		input.Metadata[fmt.Sprint("name", index)] = "v"
	}
	for index := range tagging.TagSet {
		tagging.TagSet[index].Value = new(strings.Repeat("v", 256))
	}
	source.putObject(strings.Repeat("西", 338), []byte("tile"), input)
	_, err = source.client.PutObjectTagging(t.Context(), &s3.PutObjectTaggingInput{Bucket: &source.name, Key: new(strings.Repeat("西", 338)), Tagging: tagging})
	require.NoError(t, err)
	requireCopy(t, source, destination, `^5 copied`)
	requireCopy(t, source, destination, `^0 copied .* 0 re-tagged, 5 unchanged`)

	// The head of a self-copy has the key twice.
	longKey, metadata := strings.Repeat("東", 340), map[string]string{}
	for index := range 100 {
		metadata[fmt.Sprintf("name-%014d", index)] = ""
	}
	upload, err := source.client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{
		Bucket: &source.name, Key: &longKey, Metadata: metadata, ContentDisposition: new(strings.Repeat("d", 4000))})
	require.NoError(t, err)
	part, err := source.client.UploadPart(t.Context(), &s3.UploadPartInput{Bucket: &source.name, Key: &longKey, UploadId: upload.UploadId, PartNumber: new(int32(1))})
	require.NoError(t, err)
	_, err = source.client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{Bucket: &source.name, Key: &longKey, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}}})
	require.NoError(t, err)
	var transferCount atomic.Int32
	location := startRelay(t, source, func(response *http.Response, body string) string {
		if response.Request.Method == http.MethodGet && strings.HasSuffix(response.Request.URL.Path, longKey) {
			transferCount.Add(1)
		}
		return body
	})
	output, err := runCopy(t, formatCopyCredentials(source, destination), location, destination.formatLocation())
	require.NoError(t, err, output)
	require.Regexp(t, `^1 copied .* 0 failed`, output)
	require.EqualValues(t, 1, transferCount.Load())
}

// The requests of this test avoid the SDK, which trims a value when it signs or parses a header.
func testCopyKeepsUnicodeSpaces(t *testing.T, cluster *devclustertest.Cluster) {
	const name, expected = "X-Amz-Meta-Name", "\u00a0東京\u3000"
	source, destination := createBucket(t, cluster.NewS3Client(0), "spaces"), createBucket(t, cluster.NewS3Client(0), "spaces-copy")
	sendRequest := func(request *v4.PresignedHTTPRequest, err error) http.Header {
		require.NoError(t, err)
		httpRequest, err := http.NewRequestWithContext(t.Context(), request.Method, request.URL, nil)
		require.NoError(t, err)
		httpRequest.Header = http.Header{"Content-Disposition": {expected}, "Content-Type": {expected}}
		response, err := http.DefaultClient.Do(httpRequest)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode)
		return response.Header
	}
	options := source.client.Options()
	credentials, err := options.Credentials.Retrieve(t.Context())
	require.NoError(t, err)
	query := url.Values{name: {expected}, "X-Amz-Expires": {"900"}}
	putURL, _, err := v4.NewSigner().PresignHTTP(t.Context(), credentials, httptest.NewRequest(http.MethodPut, source.formatLocation()+"/tile?"+query.Encode(), nil),
		"UNSIGNED-PAYLOAD", "s3", options.Region, time.Now())
	sendRequest(&v4.PresignedHTTPRequest{Method: http.MethodPut, URL: putURL}, err)
	requireCopy(t, source, destination, `^1 copied`)
	requireCopy(t, source, destination, `^0 copied .* 1 unchanged`)
	header := sendRequest(s3.NewPresignClient(destination.client).PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: &destination.name, Key: new("tile")}))
	for _, name := range []string{name, "Content-Disposition", "Content-Type"} {
		require.Equal(t, expected, header.Get(name), name)
	}
}

func testCopyBindsTheSourceETag(t *testing.T, cluster *devclustertest.Cluster) {
	client := cluster.NewS3Client(0)
	source, backup, second := createBucket(t, client, "etags"), createBucket(t, client, "etags-backup"), createBucket(t, client, "etags-second")
	source.putMultipartObject("layer", []byte("original"))
	output, err := runCopy(t, formatCopyCredentials(source, backup), source.formatLocation(), startFilter(t, backup, hideStamps))
	require.NoError(t, err, output)
	requireCopy(t, backup, source, `^0 copied .* 1 unchanged`)
	requireCopy(t, backup, second, `^1 copied`)
	requireCopy(t, source, second, `^0 copied .* 1 unchanged`)

	head, err := client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &backup.name, Key: new("layer")})
	require.NoError(t, err)
	backup.putObject("layer", []byte("modified"), s3.PutObjectInput{ContentType: head.ContentType, Metadata: head.Metadata})
	requireCopy(t, source, backup, `^1 copied`)
	require.Equal(t, source.readObjects(), backup.readObjects())
}

// testCopyBesideChanges requires that the destination ends with one version that is at least as new as at the start of the later run.
func testCopyBesideChanges(t *testing.T, cluster *devclustertest.Cluster) {
	putRender := func(b bucket, content, tags string) {
		b.putObject("tile", []byte(content), s3.PutObjectInput{Tagging: &tags})
	}
	// overtake lets another run copy render 3 while the first request with method is delayed.
	overtake := func(t *testing.T, source, destination bucket, method string) [2]string {
		return [2]string{source.formatLocation(), startInterceptor(t, destination, matchMethod(method), func(http.ResponseWriter) bool {
			putRender(source, "render 3", "render=3")
			requireCopy(t, source, destination, `0 failed`)
			return false
		})}
	}
	// overwriteAfterGet replaces an untagged version once the source has answered its GET.
	overwriteAfterGet := func(t *testing.T, source, destination bucket, hasTagHeaders bool) [2]string {
		putRender(source, "render 2", "")
		var hasOverwritten atomic.Bool
		return [2]string{startRelay(t, source, func(response *http.Response, body string) string {
			if body == "render 2" && !hasOverwritten.Swap(true) {
				putRender(source, "render 3", "render=3")
			}
			// The second comparison would repair a mix, but a reader of the backup could have seen it.
			if response.Request.Method == http.MethodHead && hasOverwritten.Load() {
				copied := destination.readObjects()["tile"]
				assert.False(t, copied.content == "render 2" && len(copied.tags) > 0, "%+v", copied)
			}
			if !hasTagHeaders {
				removeTagHeaders(response)
			}
			return body
		}), destination.formatLocation()}
	}
	for name, prepare := range map[string]func(t *testing.T, source, destination bucket) [2]string{
		"delayed-put": func(t *testing.T, source, destination bucket) [2]string {
			putRender(source, "render 2", "render=2")
			return overtake(t, source, destination, http.MethodPut)
		},
		"delayed-tags": func(t *testing.T, source, destination bucket) [2]string {
			putRender(source, "render 1", "render=2")
			return overtake(t, source, destination, http.MethodPut)
		},
		"delayed-equal-bytes": func(t *testing.T, source, destination bucket) [2]string {
			putRender(destination, "render 3", "render=1")
			putRender(source, "render 2", "render=2")
			return overtake(t, source, destination, http.MethodPut)
		},
		"delayed-delete": func(t *testing.T, source, destination bucket) [2]string {
			return overtake(t, source, destination, http.MethodDelete)
		},
		"separate-tags": func(t *testing.T, source, destination bucket) [2]string {
			return overwriteAfterGet(t, source, destination, false)
		},
		"untagged": func(t *testing.T, source, destination bucket) [2]string {
			return overwriteAfterGet(t, source, destination, true)
		},
		"missed-by-listing": func(t *testing.T, source, destination bucket) [2]string {
			return [2]string{startInterceptor(t, source, func(r *http.Request) bool {
				return strings.HasSuffix(r.URL.Path, "/tile") || strings.HasSuffix(r.URL.Path, "/other")
			},
				func(http.ResponseWriter) bool {
					putRender(source, "render 3", "render=3")
					return false
				}), destination.formatLocation()}
		},
	} {
		run := func(t *testing.T, name string, usesStamps bool) {
			t.Parallel()
			bucketName := fmt.Sprint(name, "-", usesStamps)
			source, destination := createBucket(t, cluster.NewS3Client(0), bucketName), createBucket(t, cluster.NewS3Client(0), bucketName+"-copy")
			if !usesStamps {
				endpoint := strings.TrimSuffix(startFilter(t, destination, hideStamps), "/"+destination.name)
				destination.client = cluster.NewS3Client(0, func(options *s3.Options) { options.BaseEndpoint = &endpoint })
			}
			source.putObject("other", nil, s3.PutObjectInput{})
			requireCopy(t, source, destination, `^1 copied`)
			putRender(destination, "render 1", "render=1")
			locations, arguments := prepare(t, source, destination), []string{}
			// The second pass would hide a wrong result of the first.
			if name == "delayed-delete" || name == "missed-by-listing" {
				arguments = append(arguments, "--delete")
			}
			output, err := runCopy(t, formatCopyCredentials(source, destination), append(arguments, locations[:]...)...)
			require.NoError(t, err, output)
			actual, expected := destination.readObjects()["tile"], source.readObjects()["tile"]
			require.Equal(t, expected, actual, output)
		}
		t.Run(name+"-stamps", func(t *testing.T) { run(t, name, true) })
		t.Run(name+"-etags", func(t *testing.T) { run(t, name, false) })
	}
}

func testCopyRetriesAStalledUpload(t *testing.T, cluster *devclustertest.Cluster) {
	source, destination := createBucket(t, cluster.NewS3Client(0), "stalled"), createBucket(t, cluster.NewS3Client(0), "stalled-copy")
	source.putObject("tile", []byte("tile"), s3.PutObjectInput{})
	location := startInterceptor(t, destination, matchMethod(http.MethodPut), func(w http.ResponseWriter) bool {
		w.WriteHeader(http.StatusBadRequest)
		io.WriteString(w, "<Error><Code>RequestTimeout</Code></Error>")
		return true
	})
	output, err := runCopy(t, formatCopyCredentials(source, destination), source.formatLocation(), location)
	require.NoError(t, err, output)
	require.Equal(t, source.readObjects(), destination.readObjects())
}

// The mock has two complete databases, whose servers' clocks differed, and an empty one that was created later.
func testCopyFromDivergentSwiftReplicas(t *testing.T, cluster *devclustertest.Cluster) {
	creationTimes := []string{"2000.00000", "1000.00001", "1000.00002"}
	for firstReplica := range creationTimes {
		destination := createBucket(t, cluster.NewS3Client(0), fmt.Sprint("swift-replicas-", firstReplica))
		var requestCount atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/tile") {
				io.WriteString(w, "tile")
				return
			}
			replica := (firstReplica + int(requestCount.Add(1))) % len(creationTimes)
			if r.Header.Get("X-Newest") != "" {
				replica = 0
			}
			w.Header().Set("X-Timestamp", creationTimes[replica])
			w.Header().Set("X-Container-Object-Count", fmt.Sprint(min(replica, 1)))
			w.Header().Set("X-Container-Bytes-Used", "0")
			if replica == 0 || r.URL.Query().Has("marker") {
				io.WriteString(w, "[]")
			} else {
				io.WriteString(w, `[{"name": "tile", "last_modified": "2020-01-01T00:00:00"}]`)
			}
		}))
		defer server.Close()
		output, err := runCopy(t, append(destination.formatCredentials(""), "OS_STORAGE_URL="+server.URL+"/v1/account", "OS_AUTH_TOKEN=token"), "swift:tiles", destination.formatLocation())
		require.NoError(t, err, output)
		require.Contains(t, destination.readObjects(), "tile")
	}
}

func testCopyToAFullDestination(t *testing.T, cluster *devclustertest.Cluster) {
	b := createBucket(t, cluster.NewS3Client(0), "full")
	b.putObject("tile", []byte("tile"), s3.PutObjectInput{})
	// With stamps, the identities of the buckets would replace the probe.
	startFullDestination := func() string {
		return startFilter(t, b, func(w http.ResponseWriter, r *http.Request) bool {
			return hideStamps(w, r) || r.Method == http.MethodPut && strings.Contains(r.URL.Path, "probe") && answerStatus(http.StatusInsufficientStorage)(w)
		})
	}
	location := startFullDestination()
	output, err := runCopy(t, formatCopyCredentials(b, b), b.formatLocation(), location)
	require.NoError(t, err, output)
	require.Contains(t, output, "1 unchanged")

	// With nested prefixes, only a key that the source lacks shows that the stores differ.
	b.putObject("monday/old", []byte("old"), s3.PutObjectInput{})
	b.putObject("monday/tile", []byte("tile"), s3.PutObjectInput{})
	for _, isSameStore := range []bool{true, false} {
		source := startInterceptor(t, b, func(r *http.Request) bool {
			return r.Method == http.MethodHead && strings.HasSuffix(r.URL.Path, "/old")
		}, func(w http.ResponseWriter) bool {
			return !isSameStore && answerStatus(http.StatusNotFound)(w)
		})
		location = startFullDestination()
		output, err = runCopy(t, formatCopyCredentials(b, b), source+"/monday/", location)
		require.Equal(t, isSameStore, err != nil, output)
	}
}

func answerStatus(status int) func(http.ResponseWriter) bool {
	return func(w http.ResponseWriter) bool {
		w.WriteHeader(status)
		return true
	}
}

func testCopyReplacesAnUnreadableObject(t *testing.T, cluster *devclustertest.Cluster) {
	source, destination := createBucket(t, cluster.NewS3Client(0), "unreadable"), createBucket(t, cluster.NewS3Client(0), "unreadable-copy")
	source.putObject("tile", []byte("tile"), s3.PutObjectInput{})
	requireCopy(t, source, destination, `^1 copied`)
	location := startInterceptor(t, destination, func(r *http.Request) bool {
		return r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, "/tile")
	}, answerStatus(http.StatusServiceUnavailable))
	output, err := runCopy(t, formatCopyCredentials(source, destination), source.formatLocation(), location)
	require.NoError(t, err, output)
	require.Regexp(t, `^1 copied`, output)
}

func testCopyOfAKeyThatTheListingMisses(t *testing.T, cluster *devclustertest.Cluster) {
	source, destination := createBucket(t, cluster.NewS3Client(0), "unlisted"), createBucket(t, cluster.NewS3Client(0), "unlisted-copy")
	source.putObject("b", nil, s3.PutObjectInput{})
	for _, key := range []string{"a", "c", "deleted"} {
		destination.putObject(key, []byte("render 1"), s3.PutObjectInput{})
	}
	location := startRelay(t, source, func(_ *http.Response, body string) string {
		if strings.Contains(body, "<Key>b</Key>") {
			source.putObject("a", []byte("render 3"), s3.PutObjectInput{})
			source.putObject("c", []byte("render 3"), s3.PutObjectInput{})
		}
		return body
	})
	output, err := runCopy(t, formatCopyCredentials(source, destination), location, destination.formatLocation())
	require.NoError(t, err, output)
	actual := destination.readObjects()
	require.Contains(t, actual, "deleted")
	delete(actual, "deleted")
	require.Equal(t, source.readObjects(), actual)
}

func testRestoreBesideOtherKeys(t *testing.T, cluster *devclustertest.Cluster) {
	source, destination := createBucket(t, cluster.NewS3Client(0), "other-keys"), createBucket(t, cluster.NewS3Client(0), "other-keys-copy")
	source.putObject("monday/tile", []byte("tile"), s3.PutObjectInput{})
	location := startInterceptor(t, destination, func(r *http.Request) bool { return r.URL.Query().Get("max-keys") == "1000" }, answerStatus(http.StatusForbidden))
	output, err := runCopy(t, formatCopyCredentials(source, destination), source.formatLocation()+"/monday/", location)
	require.Error(t, err, output)
	require.Contains(t, destination.readObjects(), "tile", "after a failed listing of the destination")

	destination.putObject(strings.Repeat("k", 1020), nil, s3.PutObjectInput{})
	output, err = runCopy(t, formatCopyCredentials(source, destination), source.formatLocation()+"/monday/", destination.formatLocation())
	require.NoError(t, err, output)
	output, err = runCopy(t, formatCopyCredentials(source, destination), "--delete", source.formatLocation()+"/monday/", destination.formatLocation())
	require.NoError(t, err, output)
	require.Len(t, destination.readObjects(), 1)
}
