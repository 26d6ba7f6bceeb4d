package s3_test

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ecstore/internal/object"
	"ecstore/internal/proxy/s3"
	"ecstore/internal/proxy/s3/multipart"
	"ecstore/internal/s3api/checksum"
)

type upload struct {
	*fixture
	key, id   *string
	algorithm types.ChecksumAlgorithm
}

func (f *fixture) createUpload(key string, algorithm types.ChecksumAlgorithm, checksumType types.ChecksumType) upload {
	output, err := f.client.CreateMultipartUpload(f.Context(), &awss3.CreateMultipartUploadInput{
		Bucket: bucket, Key: &key, ChecksumAlgorithm: algorithm, ChecksumType: checksumType,
		ContentType: aws.String("image/tiff"), Tagging: aws.String("layer=1"),
	})
	require.NoError(f, err)
	return upload{f, &key, output.UploadId, algorithm}
}

func (u upload) putPart(number int32, data []byte) types.CompletedPart {
	output, err := u.client.UploadPart(u.Context(), &awss3.UploadPartInput{
		Bucket: bucket, Key: u.key, UploadId: u.id, PartNumber: &number, Body: bytes.NewReader(data), ChecksumAlgorithm: u.algorithm,
	})
	require.NoError(u, err)
	return types.CompletedPart{
		PartNumber: &number, ETag: output.ETag, ChecksumCRC32: output.ChecksumCRC32, ChecksumCRC32C: output.ChecksumCRC32C,
		ChecksumCRC64NVME: output.ChecksumCRC64NVME, ChecksumSHA256: output.ChecksumSHA256,
	}
}

func (u upload) completeParts(parts ...types.CompletedPart) (*awss3.CompleteMultipartUploadOutput, error) {
	return u.client.CompleteMultipartUpload(u.Context(), &awss3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: u.key, UploadId: u.id, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
}

func TestMultipartUpload(t *testing.T) {
	f := newFixture(t)
	first, second := generateBytes(1, 5<<20), generateBytes(2, 1000)
	u := f.createUpload("layer", "", "")
	last, stale, unused := u.putPart(10000, second), u.putPart(3, second), u.putPart(5, second)
	_, err := u.completeParts(stale, last)
	requireCode(t, "EntityTooSmall", err)
	resent := u.putPart(3, first)
	_, err = u.completeParts(stale, last)
	requireCode(t, "InvalidPart", err)
	_, err = u.completeParts(last, resent)
	requireCode(t, "InvalidPartOrder", err)
	_, err = u.completeParts(resent, types.CompletedPart{PartNumber: aws.Int32(4), ETag: last.ETag})
	requireCode(t, "InvalidPart", err)
	f.requireError(404, "NoSuchKey", f.sendSigned("GET", "/tiles/layer", ""))

	page, err := f.client.ListParts(t.Context(), &awss3.ListPartsInput{Bucket: bucket, Key: u.key, UploadId: u.id, PartNumberMarker: aws.String("3"), MaxParts: aws.Int32(1)})
	require.NoError(t, err)
	require.Equal(t, []any{true, "5", *unused.ETag, *unused.ChecksumCRC32}, []any{*page.IsTruncated, *page.NextPartNumberMarker, *page.Parts[0].ETag, *page.Parts[0].ChecksumCRC32})

	firstMD5, secondMD5 := md5.Sum(first), md5.Sum(second)
	etag := fmt.Sprintf(`"%x-2"`, md5.Sum(slices.Concat(firstMD5[:], secondMD5[:])))
	var group errgroup.Group
	for range 4 {
		group.Go(func() error { _, err := u.completeParts(resent, last); return err })
	}
	require.NoError(t, group.Wait())
	repeated, err := u.completeParts(resent, last)
	require.NoError(t, err)
	require.Equal(t, etag, *repeated.ETag)
	_, err = u.completeParts(resent)
	requireCode(t, "NoSuchUpload", err)
	require.Equal(t, 1, f.store.CountKeys())

	output := f.requireContent("layer", slices.Concat(first, second))
	require.Equal(t, []any{etag, "image/tiff", int32(1)}, []any{*output.ETag, *output.ContentType, *output.TagCount})
	part := f.requireStatus(206, f.sendSigned("GET", "/tiles/layer?partNumber=2", ""))
	require.Equal(t, string(second), part.body)
	require.Equal(t, "2", part.Header.Get("x-amz-mp-parts-count"))
	f.requireError(416, "InvalidPartNumber", f.sendSigned("GET", "/tiles/layer?partNumber=3", ""))

	f.putObject("layer", second)
	repeated, err = u.completeParts(resent, last)
	require.NoError(t, err)
	require.Equal(t, etag, *repeated.ETag)
	_, err = u.completeParts(last)
	requireCode(t, "NoSuchUpload", err)
	f.requireContent("layer", second)
}

// unreadableStore fails every Compose after its commit, and every read of bytes.
type unreadableStore struct{ object.Store }

func (s unreadableStore) Compose(request object.ComposeRequest) error {
	return cmp.Or(s.Store.Compose(request), object.ErrUnavailable)
}

func (s unreadableStore) Get(request object.GetRequest) (object.Object, error) {
	result, err := s.Store.Get(request)
	if result.Bytes != nil {
		result.Close()
		return object.Object{}, object.ErrUnavailable
	}
	return result, err
}

func TestCompletionOfAnUnreadableObjectKeepsItsParts(t *testing.T) {
	f := newFixture(t, func(config *s3.Config) { config.Store = unreadableStore{config.Store} })
	u := f.createUpload("layer", "", "")
	_, err := u.completeParts(u.putPart(1, []byte("data")))
	requireCode(t, "ServiceUnavailable", err)
	require.Contains(t, f.requireStatus(200, f.sendSigned("GET", "/tiles/layer?uploadId="+*u.id, "")).body, "<PartNumber>1<")
}

func TestShedStepAfterAnOutcomeIsNotSlowDown(t *testing.T) {
	f := newFixture(t)
	completed, aborted := f.createUpload("layer", "", ""), f.createUpload("other", "", "")
	part := completed.putPart(1, []byte("data"))
	f.injectError("Delete", object.ErrOverloaded)
	_, err := completed.completeParts(part)
	requireCode(t, "ServiceUnavailable", err)
	f.requireError(503, "ServiceUnavailable", f.sendSigned("DELETE", "/tiles/other?uploadId="+*aborted.id, ""))
}

func digestBytes(algorithm checksum.Algorithm, data []byte) []byte {
	hash := algorithm.NewHash()
	hash.Write(data)
	return hash.Sum(nil)
}

func TestMultipartChecksums(t *testing.T) {
	f := newFixture(t)
	first, second := generateBytes(1, 5<<20), generateBytes(2, 777)
	for _, mode := range []struct {
		algorithm    checksum.Algorithm
		checksumType types.ChecksumType
	}{
		{checksum.CRC32, "COMPOSITE"}, {checksum.SHA256, "COMPOSITE"},
		{checksum.CRC32, "FULL_OBJECT"}, {checksum.CRC32C, "FULL_OBJECT"}, {checksum.CRC64NVME, "FULL_OBJECT"},
	} {
		covered, suffix := slices.Concat(first, second), ""
		if mode.checksumType == "COMPOSITE" {
			covered, suffix = slices.Concat(digestBytes(mode.algorithm, first), digestBytes(mode.algorithm, second)), "-2"
		}
		expected := base64.StdEncoding.EncodeToString(digestBytes(mode.algorithm, covered)) + suffix
		u := f.createUpload("layer", types.ChecksumAlgorithm(mode.algorithm.String()), mode.checksumType)
		document := fmt.Sprintf("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part>"+
			"<Part><PartNumber>2</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>", *u.putPart(1, first).ETag, *u.putPart(2, second).ETag)
		target, name := "/tiles/layer?uploadId="+*u.id, mode.algorithm.GetHeaderName()
		f.requireError(400, "BadDigest", f.sendSigned("POST", target, document, name+": "+base64.StdEncoding.EncodeToString(digestBytes(mode.algorithm, nil))))
		f.requireError(400, "InvalidRequest", f.sendSigned("POST", target, document, "x-amz-mp-object-size: 1"))
		require.Contains(t, f.requireStatus(200, f.sendSigned("POST", target, document, name+": "+expected)).body, expected)
		header := f.sendSigned("HEAD", "/tiles/layer", "", "x-amz-checksum-mode: ENABLED").Header
		require.Equal(t, []string{expected, string(mode.checksumType)}, []string{header.Get(name), header.Get("x-amz-checksum-type")})
		f.requireContent("layer", slices.Concat(first, second))
		for index, part := range [][]byte{first, second} {
			header := f.sendSigned("GET", fmt.Sprint("/tiles/layer?partNumber=", index+1), "", "x-amz-checksum-mode: ENABLED").Header
			require.Equal(t, base64.StdEncoding.EncodeToString(digestBytes(mode.algorithm, part)), header.Get(name))
		}
		require.Empty(t, f.sendSigned("GET", "/tiles/layer", "", "Range: bytes=0-1", "x-amz-checksum-mode: ENABLED").Header.Get(name))
	}
	f.requireError(400, "InvalidRequest", f.sendSigned("POST", "/tiles/a?uploads", "", "x-amz-checksum-algorithm: SHA1", "x-amz-checksum-type: FULL_OBJECT"))
}

func TestUploadsToOneKeyArePaged(t *testing.T) {
	f := newFixture(t)
	expected := []string{*f.createUpload("a", "", "").id, *f.createUpload("a", "", "").id, *f.createUpload("a", "", "").id}
	var actual []string
	for pages := awss3.NewListMultipartUploadsPaginator(f.client, &awss3.ListMultipartUploadsInput{Bucket: bucket, MaxUploads: aws.Int32(1)}); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		require.NoError(t, err)
		actual = append(actual, *page.Uploads[0].UploadId)
	}
	require.ElementsMatch(t, expected, actual)
}

func TestAbortAndCollectUploads(t *testing.T) {
	f := newFixture(t)
	aborted, orphaned, active := f.createUpload("a", "", ""), f.createUpload("a", "", ""), f.createUpload("a", "", "")
	for _, u := range []upload{aborted, orphaned, active} {
		u.putPart(1, []byte("data"))
	}
	f.requireError(404, "NoSuchUpload", f.sendSigned("DELETE", "/tiles/other?uploadId="+*aborted.id, ""))
	f.requireStatus(204, f.sendSigned("DELETE", "/tiles/a?uploadId="+*aborted.id, ""))
	f.requireError(404, "NoSuchUpload", f.sendSigned("PUT", "/tiles/a?partNumber=1&uploadId="+*aborted.id, "data"))
	f.injectError("List", object.ErrUnavailable)
	f.requireStatus(204, f.sendSigned("DELETE", "/tiles/a?uploadId="+*orphaned.id, ""))

	// An unreachable record is no proof that its parts are garbage.
	f.injectError("Get", object.ErrUnavailable)
	_, err := multipart.CollectUploads(t.Context(), f.store, &multipart.Expiry{Catalog: f.catalog, Default: time.Hour})
	require.ErrorIs(t, err, object.ErrUnavailable)
	require.Equal(t, 3, f.store.CountKeys())

	f.injectError("", nil)
	for _, step := range []struct {
		expiry                       time.Duration
		deletedCount, remainingCount int
	}{{time.Hour, 1, 2}, {time.Nanosecond, 2, 0}} {
		deletedCount, err := multipart.CollectUploads(t.Context(), f.store, &multipart.Expiry{Catalog: f.catalog, Default: step.expiry})
		require.NoError(t, err)
		require.Equal(t, []int{step.deletedCount, step.remainingCount}, []int{deletedCount, f.store.CountKeys()})
	}
}

func TestUploadWithAnUnknownOutcomeKeepsItsParts(t *testing.T) {
	f := newFixture(t)
	u := f.createUpload("a", "", "")
	u.putPart(1, []byte("data"))
	f.injectError("CancelCompose", object.ErrClaimed)
	f.requireError(503, "ServiceUnavailable", f.sendSigned("DELETE", "/tiles/a?uploadId="+*u.id, ""))
	_, err := multipart.CollectUploads(t.Context(), f.store, &multipart.Expiry{Catalog: f.catalog, Default: time.Nanosecond})
	require.ErrorIs(t, err, object.ErrClaimed)
	require.Equal(t, 2, f.store.CountKeys())
}

func TestCollectionResolvesTheCompletionsOfUnexpiredUploads(t *testing.T) {
	f := newFixture(t)
	f.createUpload("a", "", "")
	f.injectError("ResolveCompose", object.ErrClaimed)
	_, err := multipart.CollectUploads(t.Context(), f.store, &multipart.Expiry{Catalog: f.catalog, Default: time.Hour})
	require.ErrorIs(t, err, object.ErrClaimed)
}

func TestRepeatedCompletionOfAnEndedUploadIsConfirmed(t *testing.T) {
	f := newFixture(t)
	u := f.createUpload("layer", "", "")
	part := u.putPart(1, []byte("data"))
	f.injectError("ConfirmCompose", object.ErrUnavailable)
	_, err := u.completeParts(part)
	require.NoError(t, err)
	_, err = u.completeParts(part)
	requireCode(t, "ServiceUnavailable", err)
}

// refusingStore reports a refusal for every Compose, also after it has published the object.
type refusingStore struct{ object.Store }

func (s refusingStore) Compose(request object.ComposeRequest) error {
	if err := s.Store.Compose(request); err != nil {
		return err
	}
	return object.ErrUnavailable
}

func TestCurrentVersionDoesNotMakeARefusedCompletionSucceed(t *testing.T) {
	f := newFixture(t, func(config *s3.Config) { config.Store = refusingStore{config.Store} })
	u := f.createUpload("layer", "", "")
	_, err := u.completeParts(u.putPart(1, []byte("data")))
	requireCode(t, "ServiceUnavailable", err)
	require.Equal(t, 3, f.store.CountKeys())
}
