package bucketcopy

import (
	"crypto/md5"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"
)

func formatMD5(content string) string { return fmt.Sprintf("%x", md5.Sum([]byte(content))) }

// readStaticLargeObject reads an object with every kind of manifest entry from a mock of Swift. serveFault answers the
// GET of an object or manifest that has faultIndex. It also returns the number of those requests.
func readStaticLargeObject(t *testing.T, faultIndex int32, serveFault func(w http.ResponseWriter, content string)) (string, int32, error) {
	nestedETag := formatMD5(formatMD5("ab") + formatMD5("cdef") + formatMD5(""))
	objects := map[string]struct{ content, etag, manifest string }{
		"second": {content: "cdef", etag: formatMD5("cdef")},
		"nested": {"abcdef", nestedETag, fmt.Sprintf(`[{"name": "/segments/first", "bytes": 2, "hash": %q},
			{"name": "/segments/second", "bytes": 4, "hash": %q}, {"name": "/segments/empty", "bytes": 0, "hash": %q}]`,
			formatMD5("ab"), formatMD5("cdef"), formatMD5(""))},
		"layer": {"abcdef" + "xyz" + "de" + "bc" + "ef",
			formatMD5(fmt.Sprintf("%[1]s%[3]s%[2]s:1-2;%[1]s:1-2;%[2]s:2-3;", nestedETag, formatMD5("cdef"), formatMD5("xyz"))),
			fmt.Sprintf(`[{%[1]s}, {"data": "eHl6"}, {%[2]s, "range": "1-2"}, {%[1]s, "range": "1-2"}, {%[2]s, "range": "2-3"}]`,
				fmt.Sprintf(`"name": "/segments/nested", "bytes": 6, "sub_slo": true, "hash": %q`, nestedETag),
				fmt.Sprintf(`"name": "/segments/second", "bytes": 4, "hash": %q`, formatMD5("cdef")))},
	}
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		object, isObject := objects[path.Base(r.URL.Path)]
		if !isObject {
			serveEmptyContainer(w)
			return
		}
		if object.manifest != "" {
			w.Header().Set("X-Static-Large-Object", "True")
		}
		if r.URL.Query().Get("multipart-manifest") == "get" {
			object.content, object.etag = object.manifest, formatMD5(object.manifest)
		}
		w.Header().Set("Etag", object.etag)
		if requestCount.Add(1)-1 == faultIndex {
			serveFault(w, object.content)
		} else {
			io.WriteString(w, object.content)
		}
	}))
	defer server.Close()
	source := openTestContainer(t, map[string]string{"OS_STORAGE_URL": server.URL + "/v1/maps", "OS_AUTH_TOKEN": "token"})
	_, body, err := source.openObject(t.Context(), "layer", time.NewTimer(requestTimeout))
	if err != nil {
		return "", requestCount.Load(), err
	}
	defer body.Close()
	content, err := io.ReadAll(body)
	return string(content), requestCount.Load(), err
}

func TestCorruptStaticLargeObjectIsNeverReadCompletely(t *testing.T) {
	const expected = "abcdefxyzdebcef"
	content, requestCount, err := readStaticLargeObject(t, -1, nil)
	require.NoError(t, err)
	require.Equal(t, expected, content)
	for name, serveFault := range map[string]func(http.ResponseWriter, string){
		"last byte": func(w http.ResponseWriter, content string) { io.WriteString(w, content[:len(content)-1]+"!") },
		"truncated": func(w http.ResponseWriter, content string) { io.WriteString(w, content[:len(content)-1]) },
		"empty":     func(w http.ResponseWriter, _ string) { io.WriteString(w, "[]") },
		"not found": func(w http.ResponseWriter, _ string) { w.WriteHeader(http.StatusNotFound) },
	} {
		t.Run(name, func(t *testing.T) {
			for faultIndex := range requestCount {
				content, _, err := readStaticLargeObject(t, faultIndex, serveFault)
				if err == nil {
					require.Equal(t, expected, content, "faultIndex=%d", faultIndex)
				} else {
					require.Less(t, len(content), len(expected), "faultIndex=%d", faultIndex)
					if faultIndex > 0 {
						require.NotErrorIs(t, err, errNotFound, "faultIndex=%d", faultIndex)
					}
				}
			}
		})
	}
}

func TestMultipartUploadIsCompletedOnlyWithTheSourceMD5(t *testing.T) {
	for content, isIntact := range map[string]bool{"layer": true, "mayer": false} {
		var isCompleted atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			if r.Method == http.MethodPost {
				isCompleted.Store(r.URL.Query().Has("uploadId"))
				io.WriteString(w, "<Result><UploadId>1</UploadId></Result>")
			}
		}))
		t.Cleanup(server.Close)
		bucket, err := OpenBucket(server.URL+"/tiles", "us-east-1", aws.Credentials{AccessKeyID: "id", SecretAccessKey: "secret"})
		require.NoError(t, err)
		bucket.PartSize = 2
		digest := md5.Sum([]byte("layer"))
		_, err = destinationWrite{Bucket: bucket, key: "layer"}.putObject(t.Context(), description{size: 5, md5: digest[:]}, strings.NewReader(content))
		require.Equal(t, isIntact, err == nil, "content=%q, error=%v", content, err)
		require.Equal(t, isIntact, isCompleted.Load(), "content=%q", content)
	}
}
