package guides

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol/stamp"
	"ecstore/internal/tools/devcluster/devclustertest"
)

// startRelay returns the location of b behind a relay that lets editResponse change each response and its body.
// The relay stands for another store, and so hides the support of stamps.
func startRelay(t *testing.T, b bucket, editResponse func(response *http.Response, body string) string) (location string) {
	target, err := url.Parse(*b.client.Options().BaseEndpoint)
	require.NoError(t, err)
	relay := httputil.NewSingleHostReverseProxy(target)
	relay.Transport = &http.Transport{DisableCompression: true}
	relay.ModifyResponse = func(response *http.Response) error {
		defer response.Body.Close()
		response.Header.Del(stamp.BucketHeader)
		body, err := io.ReadAll(response.Body)
		edited := []byte(editResponse(response, string(body)))
		response.Body = io.NopCloser(bytes.NewReader(edited))
		if len(edited) != len(body) {
			response.Header.Del("Content-Length")
		}
		return err
	}
	server := httptest.NewServer(relay)
	t.Cleanup(server.Close)
	return server.URL + "/" + b.name
}

func removeTagHeaders(response *http.Response) {
	response.Header.Del("X-Amz-Tagging")
	response.Header.Del("X-Ecstore-Tagging")
}

// testCopyFromFaultySource requires that a run which exits with status 0 has copied every key, and that no run
// deletes a key that the source still has.
func testCopyFromFaultySource(t *testing.T, cluster *devclustertest.Cluster) {
	source := createBucket(t, cluster.NewS3Client(0), "faulty")
	for _, key := range []string{"a+b", "other"} {
		source.putObject(key, []byte(key), s3.PutObjectInput{})
	}
	for name, scenario := range map[string]struct {
		expectedFailure string
		editResponse    func(*http.Response, string) string
	}{
		"unserved-key": {"lists the key", func(response *http.Response, body string) string {
			if strings.HasSuffix(response.Request.URL.Path, "/a+b") {
				response.StatusCode = http.StatusNotFound
			}
			return body
		}},
		"no-tag-set": {"", func(response *http.Response, body string) string {
			removeTagHeaders(response)
			if response.Request.URL.Query().Has("tagging") {
				response.StatusCode = http.StatusNotFound
				return "<Error><Code>NoSuchTagSet</Code></Error>"
			}
			return body
		}},
		"unencoded-listing": {"", func(_ *http.Response, body string) string {
			return strings.NewReplacer("<EncodingType>url</EncodingType>", "", "%2B", "+").Replace(body)
		}},
		"no-continuation-token": {"continuation token", func(_ *http.Response, body string) string {
			return strings.ReplaceAll(body, "<IsTruncated>false", "<IsTruncated>true")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			destination := createBucket(t, cluster.NewS3Client(0), name)
			destination.putObject("a+b", []byte("earlier copy"), s3.PutObjectInput{})
			output, err := runCopy(t, slices.Concat(source.formatCredentials("SOURCE_"), destination.formatCredentials("")),
				"--delete", startRelay(t, source, scenario.editResponse), destination.formatLocation())
			require.Contains(t, destination.readObjects(), "a+b", output)
			if scenario.expectedFailure == "" {
				require.NoError(t, err, output)
				require.Equal(t, source.readObjects(), destination.readObjects(), output)
			} else {
				require.Error(t, err, output)
				require.Contains(t, output, scenario.expectedFailure)
			}
		})
	}
}
