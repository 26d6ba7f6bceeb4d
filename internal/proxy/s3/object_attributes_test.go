package s3_test

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/s3api/checksum"
	"ecstore/internal/s3api/metadata"
)

func (f *fixture) getAttributes(key string, input awss3.GetObjectAttributesInput) *awss3.GetObjectAttributesOutput {
	f.Helper()
	input.Bucket, input.Key = bucket, &key
	if input.ObjectAttributes == nil {
		input.ObjectAttributes = types.ObjectAttributes("").Values()
	}
	output, err := f.client.GetObjectAttributes(f.Context(), &input)
	require.NoError(f, err)
	return output
}

func encodeDigest(algorithm checksum.Algorithm, data []byte) *string {
	return aws.String(base64.StdEncoding.EncodeToString(digestBytes(algorithm, data)))
}

func TestObjectAttributes(t *testing.T) {
	f := newFixture(t)
	for _, body := range []string{"", "tile"} {
		etag := f.requireStatus(200, f.sendSigned("PUT", "/tiles/a", body)).Header.Get("ETag")
		output := f.getAttributes("a", awss3.GetObjectAttributesInput{})
		require.Equal(t, []any{strings.Trim(etag, `"`), int64(len(body)), types.StorageClassStandard, f.requireContent("a", []byte(body)).LastModified},
			[]any{*output.ETag, *output.ObjectSize, output.StorageClass, output.LastModified})
		require.Equal(t, &types.Checksum{ChecksumCRC64NVME: encodeDigest(checksum.CRC64NVME, []byte(body)), ChecksumType: types.ChecksumTypeFullObject}, output.Checksum)
		require.Nil(t, output.ObjectParts)
		f.requireStatus(304, f.sendSigned("GET", "/tiles/a?attributes", "", "x-amz-object-attributes: ETag", "If-None-Match: "+etag))
	}
	f.requireStatus(200, f.sendSigned("PUT", "/tiles/a", "", "x-amz-copy-source: tiles/a", "x-amz-checksum-algorithm: SHA1"))
	output := f.getAttributes("a", awss3.GetObjectAttributesInput{ObjectAttributes: []types.ObjectAttributes{types.ObjectAttributesChecksum}})
	require.Equal(t, encodeDigest(checksum.SHA1, []byte("tile")), output.Checksum.ChecksumSHA1)
	require.True(t, output.ETag == nil && output.ObjectSize == nil && output.StorageClass == "", "%+v", output)

	f.requireError(412, "PreconditionFailed", f.sendSigned("GET", "/tiles/a?attributes", "", "x-amz-object-attributes: ETag", `If-Match: "other"`))
	f.requireError(404, "NoSuchKey", f.sendSigned("GET", "/tiles/b?attributes", "", "x-amz-object-attributes: ETag"))
	f.requireError(400, "InvalidRequest", f.sendSigned("GET", "/tiles/a?attributes", ""))
	for _, header := range []string{"x-amz-object-attributes: Size", "x-amz-max-parts: -1", "x-amz-part-number-marker: x"} {
		f.requireError(400, "InvalidArgument", f.sendSigned("GET", "/tiles/a?attributes", "", "x-amz-object-attributes: ETag, ObjectSize", header))
	}
}

func TestObjectAttributesOfMultipartObject(t *testing.T) {
	f := newFixture(t)
	first, second := generateBytes(1, 5<<20), generateBytes(2, 1000)
	u := f.createUpload("layer", types.ChecksumAlgorithmSha256, "")
	completed, err := u.completeParts(u.putPart(1, first), u.putPart(7, second))
	require.NoError(t, err)
	output := f.getAttributes("layer", awss3.GetObjectAttributesInput{})
	require.Equal(t, strings.Trim(*completed.ETag, `"`), *output.ETag)
	composite := encodeDigest(checksum.SHA256, slices.Concat(digestBytes(checksum.SHA256, first), digestBytes(checksum.SHA256, second)))
	require.Equal(t, &types.Checksum{ChecksumSHA256: composite, ChecksumType: types.ChecksumTypeComposite}, output.Checksum)
	require.Equal(t, []types.ObjectPart{
		{PartNumber: aws.Int32(1), Size: aws.Int64(5 << 20), ChecksumSHA256: encodeDigest(checksum.SHA256, first)},
		{PartNumber: aws.Int32(2), Size: aws.Int64(1000), ChecksumSHA256: encodeDigest(checksum.SHA256, second)},
	}, output.ObjectParts.Parts)
}

// putParts stores an object with the attributes of a multipart upload, without its minimum part size.
func (f *fixture) putParts(key string, sizes []int64) {
	var size int64
	for _, partSize := range sizes {
		size += partSize
	}
	stored, err := f.catalog.GetBucket(f.Context(), *bucket)
	require.NoError(f, err)
	attributes := metadata.Attributes{PartCount: len(sizes), PartSizes: metadata.EncodePartSizes(sizes)}
	_, err = f.store.Put(object.PutRequest{
		Key: stored.FormatKey(key), Body: strings.NewReader(strings.Repeat("x", int(size))), Size: size, Headers: metadata.Headers{}.Encode(),
		Finish: func(uint64) (string, error) { return attributes.Encode(), nil },
	})
	require.NoError(f, err)
}

func TestObjectPartsArePaged(t *testing.T) {
	f := newFixture(t)
	f.putParts("uniform", slices.Repeat([]int64{3}, 2500))
	for _, page := range []struct {
		marker, limit, expectedCount int32
		isTruncated                  bool
	}{{0, 5000, 1000, true}, {2000, 500, 500, false}, {2000, 499, 499, true}, {2499, 10, 1, false}, {2500, 10, 0, false}, {1<<31 - 1, 1<<31 - 1, 0, false}, {0, 0, 0, false}} {
		parts := f.getAttributes("uniform", awss3.GetObjectAttributesInput{PartNumberMarker: aws.String(fmt.Sprint(page.marker)), MaxParts: &page.limit}).ObjectParts
		require.Equal(t, []any{int32(2500), int(page.expectedCount), page.isTruncated, min(page.limit, 1000)},
			[]any{*parts.TotalPartsCount, len(parts.Parts), *parts.IsTruncated, *parts.MaxParts}, "%+v", page)
		if page.expectedCount > 0 {
			require.Equal(t, types.ObjectPart{PartNumber: aws.Int32(page.marker + 1), Size: aws.Int64(3)}, parts.Parts[0])
			require.Equal(t, fmt.Sprint(page.marker+page.expectedCount), *parts.NextPartNumberMarker)
		}
	}
	f.putParts("irregular", slices.Repeat([]int64{1, 2}, 100))
	require.Equal(t, &types.GetObjectAttributesParts{TotalPartsCount: aws.Int32(200)}, f.getAttributes("irregular", awss3.GetObjectAttributesInput{}).ObjectParts)
}

func TestObjectAttributesRequireTwoPermissions(t *testing.T) {
	f := newFixture(t)
	f.putObject("a", []byte("tile"))
	for actions, allowedTarget := range map[string]string{
		"s3:GetObject": "", "s3:GetObjectAttributes": "", "s3:GetObjectVersion s3:GetObjectAttributes": "",
		"s3:GetObject s3:GetObjectAttributes":               "a?attributes",
		"s3:GetObjectVersion s3:GetObjectVersionAttributes": "a?attributes&versionId=null",
	} {
		f.grantToEveryone("*", strings.Fields(actions)...)
		for _, target := range []string{"a?attributes", "a?attributes&versionId=null", "missing?attributes"} {
			expectedStatus := 403
			if target == allowedTarget {
				expectedStatus = 200
			}
			actual := f.sendRequest(f.newRequest("GET", "/tiles/"+target, "", "x-amz-object-attributes: ETag"))
			require.Equal(t, expectedStatus, actual.StatusCode, "actions=%q target=%s", actions, target)
		}
	}
}
