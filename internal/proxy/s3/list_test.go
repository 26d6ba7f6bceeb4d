package s3_test

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
)

// foldKeys is the reference implementation of a listing.
func foldKeys(keys []string, prefix, delimiter string) (names []string) {
	for _, key := range keys {
		if suffix, found := strings.CutPrefix(key, prefix); found {
			if index := strings.Index(suffix, delimiter); delimiter != "" && index >= 0 {
				key = prefix + suffix[:index+len(delimiter)]
			}
			names = append(names, key)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// pageReader returns the names on the page after marker, and the next marker or nil.
type pageReader func(prefix, delimiter, marker *string, limit *int32) (keys []*string, prefixes []types.CommonPrefix, next *string)

func (f *fixture) getPageReaders() map[string]pageReader {
	getKeys := func(objects []types.Object) (keys []*string) {
		for _, listed := range objects {
			require.EqualValues(f, len(*listed.Key), *listed.Size)
			keys = append(keys, listed.Key)
		}
		return keys
	}
	return map[string]pageReader{
		"V1": func(prefix, delimiter, marker *string, limit *int32) ([]*string, []types.CommonPrefix, *string) {
			page, err := f.client.ListObjects(f.Context(), &awss3.ListObjectsInput{Bucket: bucket, Prefix: prefix, Delimiter: delimiter, Marker: marker, MaxKeys: limit})
			require.NoError(f, err)
			require.Equal(f, page.NextMarker != nil, *page.IsTruncated)
			return getKeys(page.Contents), page.CommonPrefixes, page.NextMarker
		},
		"V2": func(prefix, delimiter, marker *string, limit *int32) ([]*string, []types.CommonPrefix, *string) {
			page, err := f.client.ListObjectsV2(f.Context(), &awss3.ListObjectsV2Input{Bucket: bucket, Prefix: prefix, Delimiter: delimiter, ContinuationToken: marker, MaxKeys: limit})
			require.NoError(f, err)
			require.EqualValues(f, len(page.Contents)+len(page.CommonPrefixes), *page.KeyCount)
			return getKeys(page.Contents), page.CommonPrefixes, page.NextContinuationToken
		},
		"versions": func(prefix, delimiter, marker *string, limit *int32) (keys []*string, _ []types.CommonPrefix, _ *string) {
			page, err := f.client.ListObjectVersions(f.Context(), &awss3.ListObjectVersionsInput{Bucket: bucket, Prefix: prefix, Delimiter: delimiter, KeyMarker: marker, MaxKeys: limit})
			require.NoError(f, err)
			for _, version := range page.Versions {
				require.Equal(f, "null", *version.VersionId)
				keys = append(keys, version.Key)
			}
			return keys, page.CommonPrefixes, page.NextKeyMarker
		},
		"uploads": func(prefix, delimiter, marker *string, limit *int32) (keys []*string, _ []types.CommonPrefix, next *string) {
			page, err := f.client.ListMultipartUploads(f.Context(), &awss3.ListMultipartUploadsInput{Bucket: bucket, Prefix: prefix, Delimiter: delimiter, KeyMarker: marker, MaxUploads: limit})
			require.NoError(f, err)
			for _, upload := range page.Uploads {
				keys = append(keys, upload.Key)
			}
			if *page.IsTruncated {
				next = page.NextKeyMarker
			}
			return keys, page.CommonPrefixes, next
		},
	}
}

func TestListingsMatchReference(t *testing.T) {
	f := newFixture(t)
	f.requireStatus(200, f.sendSigned("PUT", "/tiles2", ""))
	f.requireStatus(200, f.sendSigned("PUT", "/tiles2/a", ""))
	keys := []string{"a", "a/", "a/b", "a//b", "a/b/c", "a0", "a+b", "a b", "/a", "b<&>\r\n", "é/1", "é/2", "z", "\U0001F5FA"}
	for _, key := range keys {
		f.putObject(key, []byte(key))
		f.createUpload(key, "", "")
	}
	for name, readPage := range f.getPageReaders() {
		for _, query := range [][2]string{{"", ""}, {"", "/"}, {"a", "/"}, {"a/", "/"}, {"", "0"}, {"", "/b"}, {"missing", ""}} {
			for _, limit := range []int32{1, 3, 1000} {
				var actual []string
				for marker, isFirst := (*string)(nil), true; marker != nil || isFirst; isFirst = false {
					pageKeys, prefixes, next := readPage(&query[0], &query[1], marker, &limit)
					names := aws.ToStringSlice(pageKeys)
					require.True(t, slices.IsSorted(names))
					for _, prefix := range prefixes {
						names = append(names, *prefix.Prefix)
					}
					require.LessOrEqual(t, len(names), int(limit))
					slices.Sort(names)
					actual, marker = append(actual, names...), next
				}
				require.Equal(t, foldKeys(keys, query[0], query[1]), actual, "%s %q %d", name, query, limit)
			}
		}
	}
}

func TestListingParameters(t *testing.T) {
	f := newFixture(t)
	for _, key := range []string{"a+b c/d", "b\x01"} {
		f.putObject(key, nil)
	}
	require.Contains(t, f.sendSigned("GET", "/tiles?list-type=2&encoding-type=url", "").body, "<Key>a%2Bb%20c/d</Key>")
	afterFirst := f.sendSigned("GET", "/tiles/?list-type=2&start-after="+url.QueryEscape("a+b c/d"), "").body
	require.Contains(t, afterFirst, "<Key>b&#x1;</Key>")
	require.Contains(t, afterFirst, "<KeyCount>1</KeyCount>")
	require.NotContains(t, f.sendSigned("GET", "/tiles?max-keys=0", "").body, "<Key>")
	for _, query := range []string{"max-keys=-1", "encoding-type=x", "list-type=3", "list-type=2&continuation-token=!", "prefix=%FF"} {
		f.requireError(400, "InvalidArgument", f.sendSigned("GET", "/tiles?"+query, ""))
	}
	f.injectError("List", object.ErrUnavailable)
	f.requireError(503, "ServiceUnavailable", f.sendSigned("GET", "/tiles", ""))
	f.requireError(503, "ServiceUnavailable", f.sendSigned("DELETE", "/tiles", ""))
}

func TestDeleteObjects(t *testing.T) {
	f := newFixture(t)
	input := &awss3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{}}
	for index := range 1000 {
		input.Delete.Objects = append(input.Delete.Objects, types.ObjectIdentifier{Key: aws.String(fmt.Sprint(" <", index))})
	}
	f.putObject(" <7", nil)
	f.putObject("kept", nil)
	f.injectError("Delete", object.ErrUnavailable)
	output, err := f.client.DeleteObjects(t.Context(), input)
	require.NoError(t, err)
	require.Len(t, output.Errors, 1000)
	require.Equal(t, "ServiceUnavailable", *output.Errors[0].Code)

	f.injectError("", nil)
	output, err = f.client.DeleteObjects(t.Context(), input)
	require.NoError(t, err)
	require.Len(t, output.Deleted, 1000)
	require.Equal(t, 1, f.store.CountKeys())

	input.Delete.Objects = append(input.Delete.Objects, input.Delete.Objects[0])
	_, err = f.client.DeleteObjects(t.Context(), input)
	requireCode(t, "MalformedXML", err)
	const document = "<Delete><Quiet>true</Quiet><Object><Key>kept</Key>%s</Object></Delete>"
	f.requireError(501, "NotImplemented", f.sendSigned("POST", "/tiles?delete", fmt.Sprintf(document, "<Size>1</Size>")))
	f.requireError(200, "InvalidArgument", f.sendSigned("POST", "/tiles?delete", fmt.Sprintf(document, "<VersionId>7</VersionId>")))
	require.Equal(t, 1, f.store.CountKeys())
	require.NotContains(t, f.sendSigned("POST", "/tiles?delete", fmt.Sprintf(document, "<VersionId>null</VersionId>")).body, "kept")
	require.Zero(t, f.store.CountKeys())
}
