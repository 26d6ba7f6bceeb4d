package s3_test

import (
	"encoding/base64"
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"ecstore/internal/s3api/checksum"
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
