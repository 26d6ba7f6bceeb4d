package s3_test

import (
	"crypto/md5"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/proxy/s3"
)

func TestObjectRoundTrip(t *testing.T) {
	f := newFixture(t)
	for _, size := range []int{0, 1, 20 << 10, 1<<20 + 1, 9<<20 + 7} {
		data := generateBytes(1, size)
		etag := fmt.Sprintf(`"%x"`, md5.Sum(data))
		require.Equal(t, etag, *f.putObject("a", data).ETag)
		require.Equal(t, etag, *f.requireContent("a", data).ETag)
		require.EqualValues(t, size, f.requireStatus(200, f.sendSigned("HEAD", "/tiles/a", "")).ContentLength)
	}
	f.requireStatus(204, f.sendSigned("DELETE", "/tiles/a", ""))
	f.requireStatus(204, f.sendSigned("DELETE", "/tiles/a", ""))
	f.requireError(404, "NoSuchKey", f.sendSigned("GET", "/tiles/a", ""))
	f.requireError(404, "NoSuchBucket", f.sendSigned("GET", "/missing/a", ""))
}

func TestKeysAreOpaque(t *testing.T) {
	f := newFixture(t)
	keys := []string{"a", "a/", "a/b", "a//b", "/a", "a/./b", "a/c/../b", "a+b", "a b", "a%20b", "\u00e9", "e\u0301",
		"?#&=<>\"'\\", "a\r\nb", strings.Repeat("k", 1024)}
	for _, key := range keys {
		f.putObject(key, []byte(key))
	}
	for _, key := range keys {
		f.requireContent(key, []byte(key))
	}
	require.Equal(t, "a+b", f.sendSigned("GET", "/tiles/a+b?v=3&x-id=GetObject", "").body)
	f.requireError(400, "KeyTooLongError", f.sendSigned("PUT", "/tiles/"+strings.Repeat("k", 1025), ""))
	f.requireError(400, "InvalidURI", f.sendSigned("PUT", "/tiles/a%00%FF", ""))
}

func TestRange(t *testing.T) {
	f := newFixture(t)
	f.putObject("a", []byte("0123456789"))
	for header, expected := range map[string][2]string{
		"bytes=2-4": {"234", "bytes 2-4/10"}, "bytes=7-": {"789", "bytes 7-9/10"}, "bytes=-2": {"89", "bytes 8-9/10"},
		"bytes=8-99999999999999999999": {"89", "bytes 8-9/10"}, "bytes=-50": {"0123456789", "bytes 0-9/10"},
		"bytes=0-1,3-4": {"0123456789", ""}, "bytes=5-2": {"0123456789", ""}, "bytes=5": {"0123456789", ""},
	} {
		actual := f.sendSigned("GET", "/tiles/a", "", "Range: "+header, "x-amz-checksum-mode: ENABLED")
		require.Equal(t, expected, [2]string{actual.body, actual.Header.Get("Content-Range")}, header)
		require.Equal(t, expected[1] != "", actual.StatusCode == 206, header)
		require.Equal(t, expected[1] != "", actual.Header.Get("x-amz-checksum-crc32") == "", header)
	}
	f.requireError(416, "InvalidRange", f.sendSigned("GET", "/tiles/a", "", "Range: bytes=10-"))
	f.requireError(416, "InvalidRange", f.sendSigned("GET", "/tiles/a", "", "Range: bytes=-0"))
	f.requireStatus(200, f.sendSigned("GET", "/tiles/a", "", "Range: bytes=1-", `If-Range: "other"`))
	large := generateBytes(2, 3<<20)
	etag := *f.putObject("large", large).ETag
	require.True(t, string(large[5:2000001]) == f.sendSigned("GET", "/tiles/large", "", "Range: bytes=5-2000000", "If-Range: "+etag).body)
}

func TestConditionalGet(t *testing.T) {
	f := newFixture(t)
	etag := f.sendSigned("PUT", "/tiles/a", "data", "Cache-Control: max-age=5", "x-amz-tagging: k=v").Header.Get("ETag")
	const past, future = "Mon, 01 Jan 2001 00:00:00 GMT", "Fri, 01 Jan 2100 00:00:00 GMT"
	notModified := f.requireStatus(304, f.sendSigned("GET", "/tiles/a", "", `If-None-Match: "x", W/`+etag))
	require.Equal(t, etag, notModified.Header.Get("ETag"))
	require.Equal(t, "max-age=5", notModified.Header.Get("Cache-Control"))
	require.Equal(t, "k=v", notModified.Header.Get("X-Ecstore-Tagging"))
	for status, cases := range map[int][][]string{
		200: {{`If-None-Match: "x"`, "If-Modified-Since: " + future}, {"If-Match: " + etag, "If-Unmodified-Since: " + past},
			{"If-Modified-Since: " + past}, {"If-Modified-Since: invalid"}, {"If-Match: *"},
			{"If-Modified-Since: " + past, "If-Modified-Since: " + future}, {"If-Unmodified-Since: " + future, "If-Unmodified-Since: " + past}},
		304: {{"If-Modified-Since: " + notModified.Header.Get("Last-Modified")}, {"If-None-Match: *"}},
		412: {{`If-Match: "x"`}, {"If-Match: W/" + etag}, {"If-Unmodified-Since: " + past}},
	} {
		for _, headers := range cases {
			require.Equal(t, status, f.sendSigned("GET", "/tiles/a", "", headers...).StatusCode, headers)
			require.Equal(t, status, f.sendSigned("HEAD", "/tiles/a", "", headers...).StatusCode, headers)
		}
	}
}

func TestTagging(t *testing.T) {
	f := newFixture(t)
	const document = "<Tagging><TagSet><Tag><Key>b</Key><Value>x &amp; é</Value></Tag><Tag><Key>a</Key><Value/></Tag></TagSet></Tagging>"
	f.requireError(404, "NoSuchKey", f.sendSigned("PUT", "/tiles/a?tagging", document))
	etag := *f.putObject("a", []byte("data")).ETag
	f.requireStatus(200, f.sendSigned("PUT", "/tiles/a?tagging", document))
	header := f.sendSigned("GET", "/tiles/a", "").Header
	require.Equal(t, "a=&b=x%20%26%20%C3%A9", header.Get("X-Ecstore-Tagging"))
	require.Equal(t, "2", header.Get("x-amz-tagging-count"))
	require.Equal(t, etag, header.Get("ETag"))
	require.Contains(t, f.sendSigned("GET", "/tiles/a?tagging", "").body, "<Tag><Key>b</Key><Value>x &amp; é</Value></Tag>")
	f.requireError(400, "MalformedXML", f.sendSigned("PUT", "/tiles/a?tagging", document[:40]))
	for _, tags := range []string{"a=1&a=2", "=1", "a=" + strings.Repeat("v", 257), strings.Repeat("k", 129), "a&b&c&d&e&f&g&h&i&j&k", "a=%0A"} {
		f.requireError(400, "InvalidTag", f.sendSigned("PUT", "/tiles/a", "", "x-amz-tagging: "+tags))
	}
	f.requireStatus(204, f.sendSigned("DELETE", "/tiles/a?tagging", ""))
	require.Equal(t, []string{""}, f.sendSigned("HEAD", "/tiles/a", "").Header.Values("X-Ecstore-Tagging"))
}

func TestRefusalsAreRetryable(t *testing.T) {
	f := newFixture(t)
	f.putObject("large", generateBytes(3, 8<<20))
	for code, err := range map[string]error{"ServiceUnavailable": object.ErrUnavailable, "SlowDown": object.ErrOverloaded} {
		f.injectError("Get", fmt.Errorf("wrapped: %w", err))
		refused := f.sendSigned("GET", "/tiles/large", "")
		f.requireError(503, code, refused)
		require.Equal(t, "1", refused.Header.Get("X-Ecstore-Backend-Requests"))
		f.injectError("Put", err)
		f.requireError(503, code, f.sendSigned("PUT", "/tiles/a", "data"))
	}

	f.injectError("WriteRange", object.ErrUnavailable)
	beforeFirstByte := f.sendSigned("GET", "/tiles/large", "", "Range: bytes=0-0")
	f.requireError(503, "ServiceUnavailable", beforeFirstByte)
	require.Empty(t, beforeFirstByte.Header.Get("ETag"))
	midway, err := f.httpClient.Do(signRequest(t, f.newRequest("GET", "/tiles/large", ""), time.Now()))
	require.NoError(t, err)
	defer midway.Body.Close()
	_, err = io.ReadAll(midway.Body)
	require.Error(t, err)
}

func TestShedWritesHaveNoEffectAndLeaveReadsAlone(t *testing.T) {
	var shedsWrites atomic.Bool
	f := newFixture(t, func(config *s3.Config) {
		config.ShedEarly = func(_ string, isWrite bool) error {
			if isWrite && shedsWrites.Load() {
				return object.ErrOverloaded
			}
			return nil
		}
	})
	f.putObject("a", []byte("old"))
	shedsWrites.Store(true)
	f.requireError(503, "SlowDown", f.sendSigned("PUT", "/tiles/a", strings.Repeat("new", 10_000)))
	require.Equal(t, "old", f.sendSigned("GET", "/tiles/a", "").body)
}
