package s3_test

import (
	"cmp"
	"encoding/base64"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy"
	"ecstore/internal/proxy/s3"
	"ecstore/internal/s3api/checksum"
	"ecstore/internal/storage/storagetest"
)

func TestSelfCopyReplacesTheChecksum(t *testing.T) {
	f := newFixture(t)
	for _, size := range []int{0, 3 << 20} {
		data := generateBytes(1, size)
		f.requireStatus(200, f.sendSigned("PUT", "/tiles/a", string(data), "x-amz-meta-a: 1", "x-amz-tagging: t=1"))
		expected := base64.StdEncoding.EncodeToString(digestBytes(checksum.SHA256, data))
		copied := f.sendSigned("PUT", "/tiles/a", "", "x-amz-copy-source: tiles/a", "x-amz-checksum-algorithm: SHA256")
		require.Contains(t, copied.body, expected+"</ChecksumSHA256>")
		output := f.requireContent("a", data)
		require.Equal(t, []any{expected, "1", int32(1)}, []any{*output.ChecksumSHA256, output.Metadata["a"], *output.TagCount})

		f.requireStatus(200, f.sendSelfCopy("a"))
		output = f.requireContent("a", data)
		require.Equal(t, expected, *output.ChecksumSHA256)
		require.Empty(t, output.Metadata)
		require.Empty(t, f.sendSigned("HEAD", "/tiles/a", "").Header.Get("X-Ecstore-Checksum"))
	}
}

// The change that precedes the update may be an expiry, which new headers or tags would have prevented.
func TestSelfCopyOfAReplacedVersionSucceedsOnlyWithItsMetadata(t *testing.T) {
	f := newFixture(t)
	sendRacingCopy := func(method string, changeCount int, headers ...string) response {
		f.requireStatus(200, f.sendSigned("PUT", "/tiles/a", "old"))
		f.injector.Store(new(func(storeMethod, _ string) error {
			if storeMethod == "UpdateMetadata" && changeCount > 0 {
				changeCount--
				f.sendSigned(method, "/tiles/a", "")
			}
			return nil
		}))
		return f.sendSigned("PUT", "/tiles/a", "", append(headers, "x-amz-copy-source: tiles/a", "x-amz-checksum-algorithm: SHA256")...)
	}
	const replacesHeaders, replacesTags = "x-amz-metadata-directive: REPLACE", "x-amz-tagging-directive: REPLACE"
	f.requireStatus(200, sendRacingCopy("DELETE", 1))
	f.requireError(404, "NoSuchKey", sendRacingCopy("DELETE", 1, replacesHeaders))
	f.requireError(404, "NoSuchKey", sendRacingCopy("DELETE", 1, replacesTags))
	f.requireError(503, "ServiceUnavailable", sendRacingCopy("PUT", 8, replacesHeaders))
	f.requireStatus(200, sendRacingCopy("PUT", 7, replacesHeaders, "x-amz-meta-a: 1"))
	output := f.requireContent("a", []byte{})
	require.Equal(t, []string{base64.StdEncoding.EncodeToString(digestBytes(checksum.SHA256, nil)), "1"}, []string{*output.ChecksumSHA256, output.Metadata["a"]})
}

func TestSelfCopyThatNamesOnlyAStorageClass(t *testing.T) {
	f := newFixture(t)
	sendCopy := func(headers ...string) response {
		return f.sendSigned("PUT", "/tiles/a", "", append(headers, "x-amz-copy-source: tiles/a")...)
	}
	f.requireError(404, "NoSuchKey", sendCopy("x-amz-storage-class: STANDARD"))
	etag := f.requireStatus(200, f.sendSigned("PUT", "/tiles/a", "data", "x-amz-meta-a: 1", "x-amz-tagging: t=1")).Header.Get("ETag")
	f.requireError(400, "InvalidRequest", sendCopy())
	f.requireError(501, "NotImplemented", sendCopy("x-amz-storage-class: GLACIER"))
	f.requireStatus(200, sendCopy("x-amz-storage-class: STANDARD_IA"))
	output := f.requireContent("a", []byte("data"))
	require.Equal(t, []any{etag, "1", int32(1)}, []any{*output.ETag, output.Metadata["a"], *output.TagCount})
}

// interruptingStore runs concurrentChange once, between the read of the source of a copy and its write.
type interruptingStore struct {
	*proxy.Proxy
	concurrentChange *atomic.Pointer[func()]
}

func (s interruptingStore) RestoreVersion(request object.RestoreRequest) (object.Info, error) {
	computeHeaders := request.ComputeHeaders
	request.ComputeHeaders = func(info object.Info) (string, error) {
		if change := s.concurrentChange.Swap(nil); change != nil {
			(*change)()
		}
		return computeHeaders(info)
	}
	return s.Proxy.RestoreVersion(request)
}

func newInterruptingFixture(t *testing.T) (*fixture, interruptingStore) {
	t.Parallel()
	store := interruptingStore{newProxy(storagetest.StartCluster(t, protocol.SlotCount, 2), time.Now), new(atomic.Pointer[func()])}
	return newFixture(t, func(config *s3.Config) { config.Store, config.VersioningDelay = store, time.Nanosecond }), store
}

func TestVersionedSelfCopyKeepsAConcurrentTagUpdate(t *testing.T) {
	f, store := newInterruptingFixture(t)
	const replacesHeaders = "x-amz-metadata-directive: REPLACE"
	// copyDuringUpdate returns the tags after a self-copy, during which the current version gets the tag "concurrent".
	copyDuringUpdate := func(sourceQuery string, headers ...string) string {
		store.concurrentChange.Store(new(func() {
			assert.Equal(t, 200, f.sendSigned("PUT", "/tiles/a?tagging", "<Tagging><TagSet><Tag><Key>t</Key><Value>concurrent</Value></Tag></TagSet></Tagging>").StatusCode)
		}))
		f.changeKey("PUT", "a", "", append(headers, "x-amz-copy-source: tiles/a"+sourceQuery)...)
		return f.requireStatus(200, f.sendSigned("GET", "/tiles/a?tagging", "")).body
	}
	putVersion := func() (query string) {
		return "?versionId=" + cmp.Or(f.changeKey("PUT", "a", "data", "x-amz-tagging: t=initial"), "null")
	}
	for _, versioning := range [][]string{{"Enabled"}, {"Enabled", "x-ecstore-history-interval: 3600"}, {"Suspended"}} {
		f.requireStatus(200, f.sendVersioning(versioning[0], versioning[1:]...))
		putVersion()
		require.Contains(t, copyDuringUpdate("", replacesHeaders), "concurrent", versioning)
		require.Contains(t, copyDuringUpdate(putVersion(), replacesHeaders), "concurrent", versioning)
		require.Contains(t, copyDuringUpdate(putVersion()), "concurrent", versioning)
		require.Contains(t, copyDuringUpdate("", replacesHeaders, "x-amz-tagging-directive: REPLACE", "x-amz-tagging: t=replaced"), "replaced", versioning)
	}
	f.requireStatus(200, f.sendVersioning("Enabled"))
	noncurrent := putVersion()
	putVersion()
	require.Contains(t, copyDuringUpdate(noncurrent), "initial")
}

func TestVersionedSelfCopyKeepsTheETagOfAMultipartObject(t *testing.T) {
	f := newVersionedFixture(t)
	first, last := generateBytes(1, 5<<20), []byte("last")
	f.requireStatus(200, f.prepareCompletion(first, last)(omitElements))
	etag := f.sendSigned("HEAD", "/tiles/layer", "").Header.Get("ETag")
	for _, change := range []string{"x-amz-checksum-algorithm: SHA256", "x-amz-metadata-directive: REPLACE"} {
		f.changeKey("PUT", "layer", "", "x-amz-copy-source: tiles/layer", "x-amz-meta-a: 1", change)
		require.Equal(t, etag, f.sendSigned("HEAD", "/tiles/layer", "").Header.Get("ETag"))
		require.Equal(t, string(last), f.sendSigned("GET", "/tiles/layer?partNumber=2", "").body)
	}
	whole := append(first, last...)
	output := f.requireContent("layer", whole)
	require.Equal(t, []string{base64.StdEncoding.EncodeToString(digestBytes(checksum.SHA256, whole)), "1"}, []string{*output.ChecksumSHA256, output.Metadata["a"]})
}

func TestVersionedSelfCopyNamesTheSourceOfItsLastAttempt(t *testing.T) {
	f, store := newInterruptingFixture(t)
	f.requireStatus(200, f.sendVersioning("Enabled"))
	f.changeKey("PUT", "a", "first")
	secondIDs := make(chan string, 1)
	store.concurrentChange.Store(new(func() { secondIDs <- f.sendSigned("PUT", "/tiles/a", "second").Header.Get("x-amz-version-id") }))
	result := f.requireStatus(200, f.sendSigned("PUT", "/tiles/a", "", "x-amz-copy-source: tiles/a", "x-amz-metadata-directive: REPLACE"))
	require.Equal(t, <-secondIDs, result.Header.Get("x-amz-copy-source-version-id"))
	f.requireContent("a", []byte("second"))
}
