package s3_test

import (
	"encoding/base64"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy"
	"ecstore/internal/proxy/s3"
	"ecstore/internal/s3api/checksum"
	"ecstore/internal/storage/storagetest"
)

func TestRepeatedCompletionIsCheckedAgainstThePublishedObject(t *testing.T) {
	f := newFixture(t)
	data := []byte("data")
	encodeChecksum := func(algorithm checksum.Algorithm, data []byte) string {
		return base64.StdEncoding.EncodeToString(digestBytes(algorithm, data))
	}
	for _, uploadAlgorithm := range []types.ChecksumAlgorithm{"", "CRC64NVME"} {
		u := f.createUpload("layer", uploadAlgorithm, "")
		etag := *u.putPart(1, data).ETag
		complete := func(partElements string, headers ...string) response {
			document := fmt.Sprintf("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag>%s</Part></CompleteMultipartUpload>", etag, partElements)
			return f.sendSigned("POST", "/tiles/layer?uploadId="+*u.id, document, headers...)
		}
		f.requireStatus(200, complete(""))

		right, wrong := encodeChecksum(checksum.CRC64NVME, data), encodeChecksum(checksum.CRC64NVME, []byte("other"))
		f.requireError(400, "BadDigest", complete("", "x-amz-checksum-crc64nvme: "+wrong))
		f.requireError(400, "BadDigest", complete("", "x-amz-checksum-crc32: "+encodeChecksum(checksum.CRC32, []byte("other"))))
		f.requireError(400, "BadDigest", complete("", "x-amz-checksum-crc64nvme: "+right, "x-amz-checksum-type: COMPOSITE"))
		f.requireError(400, "InvalidRequest", complete("", "x-amz-mp-object-size: 5"))
		f.requireStatus(200, complete("", "x-amz-checksum-crc64nvme: "+right, "x-amz-checksum-type: FULL_OBJECT", "x-amz-mp-object-size: 4"))
		if uploadAlgorithm != "" {
			f.requireError(400, "InvalidPart", complete("<ChecksumCRC64NVME>"+wrong+"</ChecksumCRC64NVME>"))
			f.requireStatus(200, complete("<ChecksumCRC64NVME>"+right+"</ChecksumCRC64NVME>"))
		}
		f.requireContent("layer", data)
	}
}

// prepareCompletion uploads parts with their CRC32, and returns a function that completes the upload with further elements in each part.
func (f *fixture) prepareCompletion(parts ...[]byte) (complete func(getElements func(part []byte) string, headers ...string) response) {
	u := f.createUpload("layer", "CRC32", "")
	var etags []string
	for index, part := range parts {
		etags = append(etags, *u.putPart(int32(index+1), part).ETag)
	}
	return func(getElements func([]byte) string, headers ...string) response {
		var document string
		for index, part := range parts {
			document += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag>%s</Part>", index+1, etags[index], getElements(part))
		}
		return f.sendSigned("POST", "/tiles/layer?uploadId="+*u.id, "<CompleteMultipartUpload>"+document+"</CompleteMultipartUpload>", headers...)
	}
}

func formatCRC64Element(part []byte) string {
	return "<ChecksumCRC64NVME>" + base64.StdEncoding.EncodeToString(digestBytes(checksum.CRC64NVME, part)) + "</ChecksumCRC64NVME>"
}

func omitElements([]byte) string { return "" }

func TestRepeatedCompletionChecksPartChecksumsThatTheObjectHasNotKept(t *testing.T) {
	f := newFixture(t)
	for _, parts := range [][][]byte{{[]byte("data")}, {generateBytes(1, 5<<20), []byte("last")}} {
		complete := f.prepareCompletion(parts...)
		f.requireStatus(200, complete(omitElements))
		f.requireError(400, "InvalidPart", complete(func(part []byte) string { return formatCRC64Element(part[:min(len(part)-1, 5<<20)]) }))
		f.requireStatus(200, complete(formatCRC64Element))
	}
}

// recordKeepingStore fails the deletion of an upload's record while keepsRecord is set, as a crash of the proxy would.
type recordKeepingStore struct {
	*proxy.Proxy
	keepsRecord *atomic.Bool
}

func (s recordKeepingStore) EndCompose(recordKey string, receipt object.Receipt) error {
	if s.keepsRecord.Load() {
		return object.ErrUnavailable
	}
	return s.Proxy.EndCompose(recordKey, receipt)
}

func TestRepeatedCompletionSucceedsAfterAnOverwrite(t *testing.T) {
	t.Parallel()
	store := recordKeepingStore{newProxy(storagetest.StartCluster(t, protocol.SlotCount, 2), time.Now), new(atomic.Bool)}
	f := newFixture(t, func(config *s3.Config) { config.Store, config.VersioningDelay = store, time.Nanosecond })
	for _, versioning := range []string{"", "Enabled", "Suspended"} {
		if versioning != "" {
			f.requireStatus(200, f.sendVersioning(versioning))
		}
		for _, keepsRecord := range []bool{false, true} {
			complete := f.prepareCompletion([]byte("data"))
			store.keepsRecord.Store(keepsRecord)
			require.Equal(t, keepsRecord, complete(omitElements).StatusCode == 503)
			store.keepsRecord.Store(false)
			published := f.requireStatus(200, f.sendSigned("HEAD", "/tiles/layer", "")).Header
			f.changeKey("PUT", "layer", "later")
			for range 2 {
				result := f.requireStatus(200, complete(omitElements))
				require.Contains(t, result.body, strings.Trim(published.Get("ETag"), `"`))
				if versioning == "Enabled" {
					require.Equal(t, published.Get("x-amz-version-id"), result.Header.Get("x-amz-version-id"))
				}
			}
			f.requireError(404, "NoSuchUpload", complete(omitElements, "x-amz-mp-object-size: 5"))
			f.requireError(404, "NoSuchUpload", complete(omitElements, "If-Match: *"))
			f.requireContent("layer", []byte("later"))
		}
	}
}

func TestRepeatedCompletionNamesItsVersionBelowACopy(t *testing.T) {
	t.Parallel()
	store := newProxy(storagetest.StartCluster(t, protocol.SlotCount, 2), time.Now)
	f := newFixture(t, func(config *s3.Config) { config.Store, config.VersioningDelay = store, time.Nanosecond })
	f.requireStatus(200, f.sendVersioning("Enabled"))
	complete := f.prepareCompletion([]byte("data"))
	expectedID := f.requireStatus(200, complete(omitElements)).Header.Get("x-amz-version-id")
	for _, source := range []string{"tiles/layer", "tiles/layer?versionId=" + expectedID} {
		f.requireStatus(200, f.sendSigned("PUT", "/tiles/layer", "", "x-amz-copy-source: "+source, "x-amz-metadata-directive: REPLACE"))
		require.Equal(t, expectedID, f.requireStatus(200, complete(omitElements)).Header.Get("x-amz-version-id"))
	}
}

func TestRepeatedCompletionThatIsShedTwiceGetsSlowDown(t *testing.T) {
	f := newFixture(t)
	complete := f.prepareCompletion([]byte("data"))
	f.requireStatus(200, complete(omitElements))
	var readCount atomic.Int32
	f.interceptCalls("Get", func() error {
		if readCount.Add(1) <= 2 {
			return object.ErrOverloaded
		}
		return nil
	})
	f.requireError(503, "SlowDown", complete(omitElements, "x-amz-mp-object-size: 4"))
}
