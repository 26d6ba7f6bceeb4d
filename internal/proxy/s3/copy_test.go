package s3_test

import (
	"errors"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
)

func TestCopyObject(t *testing.T) {
	f := newFixture(t)
	const source = "x-amz-copy-source: /tiles/a%20b%2B"
	for _, size := range []int{0, 100, 3 << 20} {
		data := generateBytes(1, size)
		etag := f.sendSigned("PUT", "/tiles/a%20b%2B", string(data), "x-amz-meta-a: 1", "x-amz-tagging: t=1").Header.Get("ETag")
		f.requireStatus(200, f.sendSigned("PUT", "/tiles/b", "", source, "x-amz-meta-a: 2", "x-amz-copy-source-if-match: "+etag))
		output := f.requireContent("b", data)
		require.Equal(t, []any{etag, "1", int32(1)}, []any{*output.ETag, output.Metadata["a"], *output.TagCount})
		f.requireStatus(200, f.sendSigned("PUT", "/tiles/b", "", source+"?versionId=null", "x-amz-meta-b: 2",
			"x-amz-metadata-directive: REPLACE", "x-amz-tagging-directive: REPLACE", "x-amz-checksum-algorithm: SHA1"))
		output = f.requireContent("b", data)
		require.Equal(t, map[string]string{"b": "2"}, output.Metadata)
		require.Nil(t, output.TagCount)
		require.NotNil(t, output.ChecksumSHA1)
		f.requireError(412, "PreconditionFailed", f.sendSigned("PUT", "/tiles/c", "", source, "x-amz-copy-source-if-none-match: "+etag))
	}
	f.requireError(404, "NoSuchKey", f.sendSigned("PUT", "/tiles/c", "", "x-amz-copy-source: tiles/missing"))
	f.requireError(404, "NoSuchBucket", f.sendSigned("PUT", "/tiles/c", "", "x-amz-copy-source: missing/a"))
	f.requireError(400, "InvalidArgument", f.sendSigned("PUT", "/tiles/c", "", "x-amz-copy-source: tiles"))
	for _, method := range []string{"WriteRange", "Put"} {
		f.injectError(method, object.ErrUnavailable)
		f.requireError(503, "ServiceUnavailable", f.sendSigned("PUT", "/tiles/c", "", source))
	}
	f.requireStatus(404, f.sendSigned("HEAD", "/tiles/c", ""))
}

func TestPlusInCopySourceIsASpace(t *testing.T) {
	f := newFixture(t)
	f.putObject("Noto Sans", []byte("space"))
	f.putObject("Noto+Sans", []byte("plus"))
	for source, expected := range map[string]string{"Noto+Sans": "space", "Noto%20Sans": "space", "Noto%2BSans": "plus"} {
		f.requireStatus(200, f.sendSigned("PUT", "/tiles/copy", "", "x-amz-copy-source: tiles/"+source))
		f.requireContent("copy", []byte(expected))
	}
}

func TestSelfCopyMovesNoBytes(t *testing.T) {
	f := newFixture(t)
	const source, replace = "x-amz-copy-source: tiles/a", "x-amz-metadata-directive: REPLACE"
	f.requireStatus(200, f.sendSigned("PUT", "/tiles/a", "data", "Cache-Control: no-store", "x-amz-tagging: t=1"))
	listObject := func() types.Object {
		page, err := f.client.ListObjectsV2(t.Context(), &awss3.ListObjectsV2Input{Bucket: bucket})
		require.NoError(t, err)
		return page.Contents[0]
	}
	before := listObject()
	time.Sleep(time.Until(before.LastModified.Add(time.Second))) // Dates have whole seconds.
	f.injectError("Put", errors.New("a self-copy must not write a version"))
	f.requireError(400, "InvalidRequest", f.sendSigned("PUT", "/tiles/a", "", source))
	f.requireError(412, "PreconditionFailed", f.sendSigned("PUT", "/tiles/a", "", source, replace, `x-amz-copy-source-if-match: "x"`))
	f.requireStatus(200, f.sendSigned("PUT", "/tiles/a", "", source, replace, "x-amz-meta-mtime: 5"))
	header := f.sendSigned("HEAD", "/tiles/a", "").Header
	require.Equal(t, []string{"5", "", "t=1"}, []string{header.Get("x-amz-meta-mtime"), header.Get("Cache-Control"), header.Get("X-Ecstore-Tagging")})
	require.Equal(t, before.ETag, listObject().ETag)
	require.True(t, listObject().LastModified.After(*before.LastModified))
	f.requireStatus(200, f.sendSigned("PUT", "/tiles/a", "", source, replace, "x-amz-tagging-directive: REPLACE", "x-amz-tagging: t=2"))
	require.Equal(t, "t=2", f.sendSigned("HEAD", "/tiles/a", "").Header.Get("X-Ecstore-Tagging"))
}

func TestUploadPartCopy(t *testing.T) {
	f := newFixture(t)
	data := generateBytes(1, 6<<20)
	f.putObject("source", data)
	u := f.createUpload("copy", "CRC32", "")
	copyPart := func(number int32, byteRange string) (types.CompletedPart, error) {
		output, err := f.client.UploadPartCopy(t.Context(), &awss3.UploadPartCopyInput{
			Bucket: bucket, Key: u.key, UploadId: u.id, PartNumber: &number, CopySource: aws.String("tiles/source"), CopySourceRange: &byteRange,
		})
		if err != nil {
			return types.CompletedPart{}, err
		}
		return types.CompletedPart{PartNumber: &number, ETag: output.CopyPartResult.ETag, ChecksumCRC32: output.CopyPartResult.ChecksumCRC32}, nil
	}
	first, err := copyPart(1, "bytes=1-5242880")
	require.NoError(t, err)
	second, err := copyPart(2, "bytes=5242881-6291455")
	require.NoError(t, err)
	_, err = copyPart(3, "bytes=0-6291456")
	requireCode(t, "InvalidRange", err)
	_, err = copyPart(3, "bytes=5-")
	requireCode(t, "InvalidArgument", err)
	_, err = u.completeParts(first, second)
	require.NoError(t, err)
	f.requireContent("copy", data[1:])
}
