package s3_test

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy/s3"
	"ecstore/internal/s3api/versionapi"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/knownissue"
)

// newVersioningFixture has an unversioned bucket on a cluster, whose store it also returns.
func newVersioningFixture(t *testing.T) (f *fixture, store object.Store) {
	t.Parallel()
	store = newProxy(storagetest.StartCluster(t, protocol.SlotCount, 2), time.Now)
	return newFixture(t, func(config *s3.Config) { config.Store, config.VersioningDelay = store, time.Nanosecond }), store
}

func (f *fixture) sendVersioning(status string, headers ...string) response {
	return f.sendSigned("PUT", "/tiles?versioning", "<VersioningConfiguration><Status>"+status+"</Status></VersioningConfiguration>", headers...)
}

func newVersionedFixture(t *testing.T) *fixture {
	f, _ := newVersioningFixture(t)
	f.requireStatus(200, f.sendVersioning("Enabled"))
	return f
}

// changeKey returns the version ID of a successful request.
func (f *fixture) changeKey(method, target, body string, headers ...string) string {
	f.Helper()
	result := f.sendSigned(method, "/tiles/"+target, body, headers...)
	require.Less(f, result.StatusCode, 300, result.body)
	return result.Header.Get("x-amz-version-id")
}

// listVersions returns each version as KEY:SIZE or KEY:marker, with a star if it is the latest, and the common prefixes. It follows
// the markers of pages of pageSize.
func (f *fixture) listVersions(query string, pageSize int) string {
	f.Helper()
	var listed []string
	for markers := ""; ; {
		var page struct {
			IsTruncated                        bool
			NextKeyMarker, NextVersionIdMarker string
			Elements                           []struct {
				XMLName           xml.Name
				Key, Prefix, Size string
				IsLatest          bool
			} `xml:",any"`
		}
		body := f.requireStatus(200, f.sendSigned("GET", fmt.Sprintf("/tiles?versions&max-keys=%d%s%s", pageSize, query, markers), "")).body
		require.NoError(f, xml.Unmarshal([]byte(body), &page))
		for _, element := range page.Elements {
			text := map[string]string{"Version": element.Key + ":" + element.Size, "DeleteMarker": element.Key + ":marker", "CommonPrefixes": element.Prefix}[element.XMLName.Local]
			if element.IsLatest {
				text += "*"
			}
			if text != "" {
				listed = append(listed, text)
			}
		}
		if !page.IsTruncated {
			return strings.Join(listed, " ")
		}
		markers = "&key-marker=" + url.QueryEscape(page.NextKeyMarker) + "&version-id-marker=" + page.NextVersionIdMarker
	}
}

func TestVersioningConfiguration(t *testing.T) {
	f, _ := newVersioningFixture(t)
	require.NotContains(t, f.sendSigned("GET", "/tiles?versioning", "").body, "Status")
	for _, interval := range []string{"-1", "1.5", "1h", "99999999999"} {
		f.requireError(400, "InvalidArgument", f.sendVersioning("Enabled", "x-ecstore-history-interval: "+interval))
	}
	f.requireError(400, "InvalidArgument", f.sendVersioning("Suspended", "x-ecstore-history-interval: 60"))
	f.requireError(400, "MalformedXML", f.sendVersioning("Preparing"))
	f.requireError(400, "MalformedXML", f.sendVersioning("Enabled</Status><Status>Suspended"))
	f.requireError(501, "NotImplemented", f.sendSigned("PUT", "/tiles?versioning",
		"<VersioningConfiguration><Status>Enabled</Status><MfaDelete>Enabled</MfaDelete></VersioningConfiguration>"))
	require.Empty(t, f.changeKey("PUT", "a", "1"))

	f.requireStatus(200, f.sendVersioning("Enabled", "x-ecstore-history-interval: 3600"))
	configuration := f.sendSigned("GET", "/tiles?versioning", "")
	require.Contains(t, configuration.body, "<Status>Enabled</Status>")
	require.Equal(t, "3600", configuration.Header.Get("x-ecstore-history-interval"))
}

func TestVersionedBucketHasARecordBeforeItsFirstVersion(t *testing.T) {
	f, store := newVersioningFixture(t)
	f.requireStatus(200, f.sendVersioning("Enabled"))
	page, err := store.List(object.ListRequest{Prefix: object.ExpiryKeyPrefix, Limit: 10})
	require.NoError(t, err)
	require.Len(t, page.Entries, 1)
}

func TestVersionsAreReadTaggedAndDeletedByID(t *testing.T) {
	f, _ := newVersioningFixture(t)
	f.changeKey("PUT", "a", "1", "x-amz-tagging: t=old", "x-amz-meta-m: old")
	f.requireStatus(200, f.sendVersioning("Enabled"))
	second, third := f.changeKey("PUT", "a", "22"), f.changeKey("PUT", "a", "333")
	require.Equal(t, third, f.changeKey("GET", "a", ""))
	old := f.requireStatus(200, f.sendSigned("GET", "/tiles/a?versionId=null", ""))
	require.Equal(t, []string{"1", "null", "t=old", "old"}, []string{old.body, old.Header.Get("x-amz-version-id"), old.Header.Get("X-Ecstore-Tagging"), old.Header.Get("x-amz-meta-m")})
	require.Equal(t, "2", f.requireStatus(206, f.sendSigned("GET", "/tiles/a?versionId="+second, "", "Range: bytes=1-")).body)
	require.Equal(t, second, f.changeKey("PUT", "a?tagging&versionId="+second, "<Tagging><TagSet><Tag><Key>t</Key><Value>2</Value></Tag></TagSet></Tagging>"))
	for _, subresource := range []string{"tagging", "acl", "attributes"} {
		require.Equal(t, second, f.changeKey("GET", "a?"+subresource+"&versionId="+second, "", "x-amz-object-attributes: ETag"))
	}
	f.requireError(400, "InvalidArgument", f.sendSigned("GET", "/tiles/a?versionId=7", ""))
	f.requireError(400, "InvalidArgument", f.sendSigned("PUT", "/tiles/a?versionId="+second, "x"))
	f.requireError(404, "NoSuchVersion", f.sendSigned("GET", "/tiles/b?versionId="+second, ""))

	current := f.sendSigned("GET", "/tiles/a", "")
	f.requireError(412, "PreconditionFailed", f.sendSigned("DELETE", "/tiles/a?versionId="+third, "", "If-Match: "+old.Header.Get("ETag")))
	require.Equal(t, third, f.changeKey("DELETE", "a?versionId="+third, ""))
	promoted := f.requireStatus(200, f.sendSigned("GET", "/tiles/a", "", "If-Modified-Since: "+current.Header.Get("Last-Modified")))
	require.Equal(t, []string{"22", second, "t=2"}, []string{promoted.body, promoted.Header.Get("x-amz-version-id"), promoted.Header.Get("X-Ecstore-Tagging")})
	f.requireError(404, "NoSuchVersion", f.sendSigned("GET", "/tiles/a?versionId="+third, ""))
	f.requireError(404, "NoSuchVersion", f.sendSigned("DELETE", "/tiles/a?tagging&versionId="+third, ""))
	require.Equal(t, "a:2* a:1", f.listVersions("", 10))
}

func TestListingAtATimeHasOnlyTheCurrentVersionAndThatOfTheTime(t *testing.T) {
	f, _ := newVersioningFixture(t)
	f.changeKey("PUT", "null", "1")
	f.requireStatus(200, f.sendVersioning("Enabled"))
	f.changeKey("PUT", "a", "1")
	f.changeKey("PUT", "directory/a", "1")
	f.changeKey("PUT", "kept", "1")
	f.changeKey("PUT", "kept", "22")
	id, err := versionapi.ParseID(f.changeKey("PUT", "a", "22"))
	require.NoError(t, err)
	f.changeKey("PUT", "a", "333")
	f.changeKey("DELETE", "a", "")
	f.changeKey("PUT", "new", "1")
	f.changeKey("PUT", "null", "22")
	query := "&x-ecstore-version-at=" + url.QueryEscape(versionapi.GetTime(id).Format(time.RFC3339Nano))
	for _, pageSize := range []int{1, 3, 1000} {
		require.Equal(t, "a:marker* a:2 directory/a:1* kept:2* new:1* null:2* null:1", f.listVersions(query, pageSize))
	}
	require.Equal(t, "a:marker* a:2 directory/ kept:2* new:1* null:2* null:1", f.listVersions(query+"&delimiter=/", 2))
	require.Equal(t, "new:1* null:2* null:1", f.listVersions("&prefix=n&x-ecstore-version-at=0001-01-01T00:00:00Z", 10))
	require.Equal(t, "new:1* null:2*", f.listVersions("&prefix=n&x-ecstore-version-at=9999-01-01T00:00:00Z", 10))
	f.requireError(400, "InvalidArgument", f.sendSigned("GET", "/tiles?versions&x-ecstore-version-at=yesterday", ""))
	f.requireError(400, "InvalidArgument", f.sendSigned("GET", "/tiles?versions&key-marker=a&version-id-marker=null"+query, ""))
}

func TestConditionalDeleteOfADeleteMarkerGets412(t *testing.T) {
	f := newVersionedFixture(t)
	f.requireError(404, "NoSuchKey", f.sendSigned("DELETE", "/tiles/a", "", "If-Match: *"))
	etag := f.requireStatus(200, f.sendSigned("PUT", "/tiles/a", "1")).Header.Get("ETag")
	require.Empty(t, f.requireStatus(412, f.sendSigned("DELETE", "/tiles/a", "", `If-Match: "other"`)).Header.Get("x-amz-delete-marker"))
	f.changeKey("DELETE", "a", "", "If-Match: "+etag)
	for _, value := range []string{"*", etag} {
		response := f.sendSigned("DELETE", "/tiles/a", "", "If-Match: "+value)
		f.requireError(412, "PreconditionFailed", response)
		require.Equal(t, "true", response.Header.Get("x-amz-delete-marker"))
	}
	targets := []types.ObjectIdentifier{{Key: aws.String("a"), ETag: aws.String("*")}}
	output, err := f.client.DeleteObjects(t.Context(), &awss3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{Objects: targets}})
	require.NoError(t, err)
	require.Len(t, output.Errors, 1)
	require.Equal(t, "PreconditionFailed", *output.Errors[0].Code)
	require.Equal(t, "a:marker* a:1", f.listVersions("", 10))
}

func TestDeleteMarkers(t *testing.T) {
	f, store := newVersioningFixture(t)
	f.requireStatus(200, f.sendVersioning("Enabled"))
	version, first, second := f.changeKey("PUT", "a", "1"), f.changeKey("DELETE", "a", ""), f.changeKey("DELETE", "a", "")
	hidden := f.requireStatus(404, f.sendSigned("HEAD", "/tiles/a", ""))
	require.Equal(t, []string{"true", second}, []string{hidden.Header.Get("x-amz-delete-marker"), hidden.Header.Get("x-amz-version-id")})
	f.requireError(405, "MethodNotAllowed", f.sendSigned("GET", "/tiles/a?versionId="+first, ""))
	f.requireError(405, "MethodNotAllowed", f.sendSigned("DELETE", "/tiles/a?tagging&versionId="+second, ""))
	f.requireError(404, "NoSuchKey", f.putTag("a", "1"))
	f.requireError(404, "NoSuchKey", f.sendSigned("PUT", "/tiles/a", "x", "If-Match: *"))
	f.requireError(400, "InvalidRequest", f.sendSigned("PUT", "/tiles/a", "", "x-amz-copy-source: tiles/a?versionId="+first))
	require.NotContains(t, f.sendSigned("GET", "/tiles?list-type=2", "").body, "<Contents>")
	require.Equal(t, "a:marker* a:marker a:1", f.listVersions("", 10))

	deleteVersions := func(ids ...*string) []types.DeletedObject {
		input := &awss3.DeleteObjectsInput{Bucket: bucket, Delete: new(types.Delete)}
		for _, id := range ids {
			input.Delete.Objects = append(input.Delete.Objects, types.ObjectIdentifier{Key: aws.String("a"), VersionId: id})
		}
		output, err := f.client.DeleteObjects(t.Context(), input)
		require.NoError(t, err)
		require.Empty(t, output.Errors)
		return output.Deleted
	}
	require.Equal(t, first, *deleteVersions(&first, &second)[0].DeleteMarkerVersionId)
	f.requireContent("a", []byte("1"))
	last := deleteVersions(nil)[0].DeleteMarkerVersionId
	require.Nil(t, deleteVersions(&version)[0].DeleteMarker)
	f.requireError(409, "BucketNotEmpty", f.sendSigned("DELETE", "/tiles", ""))
	deleteVersions(last)
	f.requireStatus(204, f.sendSigned("DELETE", "/tiles", ""))

	recordCount, err := s3.CollectOrphans(t.Context(), store, f.catalog)
	require.NoError(t, err)
	require.Equal(t, 5, recordCount, "four deletion records, and the record of expiry")
}

func TestListingOfVersionsHasTheMetadataThatItsCallerMayRead(t *testing.T) {
	f := newDatesFixture(t)
	for _, render := range []string{"old", "new"} {
		f.changeKey("PUT", "a", "tile", "x-amz-tagging: render="+render, "x-amz-meta-render: "+render)
	}
	f.changeKey("DELETE", "b", "")
	const target = "/tiles?versions&metadata=true"
	require.Equal(t, "a:4* a:4 b:marker*", f.listVersions("&metadata=true", 2))
	require.Regexp(t, "Render>new<.*<UserTags>render=new<.*Render>old<.*<UserTags>render=old<", f.sendSigned("GET", target, "").body)
	require.NotContains(t, f.sendSigned("GET", "/tiles?versions", "").body, "<User")
	session := f.assumeRole(adminKey, formatStatement("Allow", "s3:*", "*"), formatStatement("Deny", "s3:GetObjectVersion*", "*"))
	listing := f.requireStatus(200, f.sendAs(session, "GET", target, "")).body
	require.Regexp(t, "Render>new<.*<UserTags>render=new<", listing)
	require.NotRegexp(t, "[>=]old<", listing)
}

func TestListingOfVersionsAtEveryPageSize(t *testing.T) {
	f := newVersionedFixture(t)
	for _, key := range []string{"a", "a/1", "a0", "b/gone", "c"} {
		f.changeKey("PUT", key, "1")
		f.changeKey("DELETE", key+"?versionId="+f.changeKey("PUT", key, "22"), "")
		f.changeKey("PUT", key, "333")
	}
	f.changeKey("DELETE", "b/gone", "")
	for _, pageSize := range []int{1, 2, 3, 1000} {
		require.Equal(t, "a:3* a:1 a/1:3* a/1:1 a0:3* a0:1 b/gone:marker* b/gone:3 b/gone:1 c:3* c:1", f.listVersions("", pageSize))
		require.ElementsMatch(t, strings.Fields("a:3* a:1 a/ a0:3* a0:1 b/ c:3* c:1"), strings.Fields(f.listVersions("&delimiter=/", pageSize)))
		require.ElementsMatch(t, strings.Fields("a:3* a:1 a/1:3* a/1:1 a0"), strings.Fields(f.listVersions("&prefix=a&delimiter=0", pageSize)))
	}
	require.NotContains(t, f.sendSigned("GET", "/tiles?delimiter=/", "").body, "b/")
	require.Equal(t, "c:3* c:1", f.listVersions("&key-marker=b/gone", 10))
	f.requireError(400, "InvalidArgument", f.sendSigned("GET", "/tiles?versions&version-id-marker=null", ""))
}

func TestCopiesAndCompletionsWriteVersions(t *testing.T) {
	f := newVersionedFixture(t)
	first := f.changeKey("PUT", "a", "1", "x-amz-meta-m: first", "x-amz-tagging: t=1")
	upload, err := f.client.CreateMultipartUpload(t.Context(), &awss3.CreateMultipartUploadInput{Bucket: bucket, Key: aws.String("a")})
	require.NoError(t, err)
	large := generateBytes(1, 3<<20)
	part, err := f.client.UploadPart(t.Context(), &awss3.UploadPartInput{Bucket: bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: aws.Int32(1), Body: bytes.NewReader(large)})
	require.NoError(t, err)
	completion := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + *part.ETag + "</ETag></Part></CompleteMultipartUpload>"
	completed := f.changeKey("POST", "a?uploadId="+*upload.UploadId, completion)
	require.Equal(t, completed, f.changeKey("POST", "a?uploadId="+*upload.UploadId, completion))
	etag := *f.requireContent("a", large).ETag

	f.requireError(412, "PreconditionFailed", f.sendSigned("PUT", "/tiles/a", "", "x-amz-copy-source: tiles/a?versionId="+first, `If-Match: "other"`))
	copied := f.requireStatus(200, f.sendSigned("PUT", "/tiles/a", "", "x-amz-copy-source: tiles/a?versionId="+first, "If-Match: "+etag))
	require.Equal(t, first, copied.Header.Get("x-amz-copy-source-version-id"))
	restored := f.sendSigned("GET", "/tiles/a", "")
	require.Equal(t, []string{"1", "first", "t=1", copied.Header.Get("x-amz-version-id")},
		[]string{restored.body, restored.Header.Get("x-amz-meta-m"), restored.Header.Get("X-Ecstore-Tagging"), restored.Header.Get("x-amz-version-id")})
	f.requireError(400, "InvalidRequest", f.sendSigned("PUT", "/tiles/a", "", "x-amz-copy-source: tiles/a"))
	f.requireStatus(200, f.sendSelfCopy("a"))
	f.changeKey("PUT", "a", "", "x-amz-copy-source: tiles/a?versionId="+completed)
	require.Equal(t, etag, *f.requireContent("a", large).ETag)
	f.changeKey("PUT", "b", "", "x-amz-copy-source: tiles/a?versionId="+first)
	require.Equal(t, "a:3145728* a:1 a:1 a:3145728 a:1 b:1*", f.listVersions("", 10))
}

func TestSuspendedWritesReplaceTheNullVersion(t *testing.T) {
	f, _ := newVersioningFixture(t)
	f.changeKey("PUT", "a", "1")
	f.requireStatus(200, f.sendVersioning("Enabled"))
	f.changeKey("PUT", "a", "22")
	f.requireStatus(200, f.sendVersioning("Suspended"))
	require.Empty(t, f.changeKey("PUT", "a", "333"))
	require.Equal(t, "null", f.changeKey("HEAD", "a", ""))
	require.Equal(t, "a:3* a:2", f.listVersions("", 1))
	require.Equal(t, "null", f.changeKey("DELETE", "a", ""))
	require.Equal(t, "a:marker* a:2", f.listVersions("", 1))
	f.changeKey("PUT", "a", "4444")
	f.requireStatus(200, f.sendVersioning("Enabled"))
	f.changeKey("PUT", "a", "55555")
	require.Equal(t, "4444", f.sendSigned("GET", "/tiles/a?versionId=null", "").body)
	require.Equal(t, "a:2", f.listVersions("&key-marker=a&version-id-marker=null", 10))
	f.changeKey("DELETE", "a?versionId=null", "")
	require.Equal(t, "a:5* a:2", f.listVersions("", 1))
}

func TestWriteThatBeganBeforeVersioningIsRefused(t *testing.T) {
	f, store := newVersioningFixture(t)
	f.putObject("a", []byte("old"))
	slow := newFixture(t, func(config *s3.Config) {
		config.Catalog, config.Store = f.catalog, hookedPutStore{store, func() { f.sendVersioning("Enabled") }}
	})
	slow.requireError(503, "ServiceUnavailable", slow.sendSigned("PUT", "/tiles/a", "new"))
	require.Equal(t, "a:3*", f.listVersions("", 10))
	f.requireContent("a", []byte("old"))
}

// hookedPutStore calls beforePut between the start of a request and its write.
type hookedPutStore struct {
	object.Store
	beforePut func()
}

func (s hookedPutStore) Put(request object.PutRequest) (object.Info, error) {
	s.beforePut()
	return s.Store.Put(request)
}

func TestKeysThatMustNotDelete(t *testing.T) {
	f, _ := newVersioningFixture(t)
	writer, marker := catalog.AccessKey{ID: "writer", Secret: "s", NoDelete: true}, catalog.AccessKey{ID: "marker", Secret: "s", NoDeleteVersions: true}
	f.catalog.PutAccessKey(writer)
	f.catalog.PutAccessKey(marker)
	key := aws.String("a")
	_, err := f.newClient(marker).DeleteObject(t.Context(), &awss3.DeleteObjectInput{Bucket: bucket, Key: key})
	requireCode(t, "AccessDenied", err)
	f.requireStatus(200, f.sendVersioning("Enabled"))
	for _, accessKey := range []catalog.AccessKey{writer, marker} {
		client := f.newClient(accessKey)
		put, err := client.PutObject(t.Context(), &awss3.PutObjectInput{Bucket: bucket, Key: key, Body: strings.NewReader("1")})
		require.NoError(t, err)
		_, err = client.DeleteObject(t.Context(), &awss3.DeleteObjectInput{Bucket: bucket, Key: key, VersionId: put.VersionId})
		requireCode(t, "AccessDenied", err)
		_, err = client.DeleteObjectTagging(t.Context(), &awss3.DeleteObjectTaggingInput{Bucket: bucket, Key: key, VersionId: put.VersionId})
		requireCode(t, "AccessDenied", err)
		_, err = client.PutBucketVersioning(t.Context(), &awss3.PutBucketVersioningInput{Bucket: bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: "Suspended"}})
		requireCode(t, "AccessDenied", err)
		_, err = client.DeleteBucketLifecycle(t.Context(), &awss3.DeleteBucketLifecycleInput{Bucket: bucket})
		requireCode(t, "AccessDenied", err)
		deleted, err := client.DeleteObjects(t.Context(), &awss3.DeleteObjectsInput{
			Bucket: bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: key, VersionId: put.VersionId}, {Key: key}}},
		})
		require.NoError(t, err)
		require.Equal(t, accessKey.NoDeleteVersions, len(deleted.Deleted) == 1)
	}
	require.Equal(t, "a:marker* a:1 a:1", f.listVersions("", 10))
}

func TestPublicBucketHidesItsNoncurrentVersions(t *testing.T) {
	f := newVersionedFixture(t)
	old := f.changeKey("PUT", "a", "secret")
	f.changeKey("PUT", "a", "public")
	f.requireStatus(204, f.sendSigned("PUT", "/tiles?policy",
		`{"Version":"2012-10-17","Statement":{"Effect":"Allow","Principal":"*","Action":["s3:GetObject","s3:GetObjectTagging"],"Resource":"arn:aws:s3:::tiles/*"}}`))
	require.Equal(t, "public", f.sendRequest(f.newRequest("GET", "/tiles/a", "")).body)
	for _, query := range []string{"versionId=", "tagging&versionId="} {
		f.requireError(403, "AccessDenied", f.sendRequest(f.newRequest("GET", "/tiles/a?"+query+old, "")))
	}
}

// slowListingStore finds only a delete marker in its first page, as a store does that has more of them than fit in its deadline.
type slowListingStore struct{ object.Store }

func (s slowListingStore) List(request object.ListRequest) (object.ListPage, error) {
	switch {
	case request.StartAfter == "" && request.AllowsEmptyPage:
		return object.ListPage{Truncated: true, SkippedKey: "tiles/a/deleted"}, nil
	case request.StartAfter == "":
		return object.ListPage{}, object.ErrUnavailable
	case request.FollowsSkippedKey:
		request.StartAfter = ""
	}
	return s.Store.List(request)
}

func newSlowListingFixture(t *testing.T) *fixture {
	f := newFixture(t, func(config *s3.Config) { config.Store = slowListingStore{config.Store} })
	f.putObject("a/kept", nil)
	return f
}

func TestListingContinuesAfterAnEmptyPage(t *testing.T) {
	f := newSlowListingFixture(t)
	pages := awss3.NewListObjectsV2Paginator(f.client, &awss3.ListObjectsV2Input{Bucket: bucket, Delimiter: aws.String("/")})
	for expectedCount := range 2 {
		page, err := pages.NextPage(t.Context())
		require.NoError(t, err)
		require.Len(t, page.CommonPrefixes, expectedCount)
	}
	require.Contains(t, f.sendSigned("GET", "/tiles", "").body, "<NextMarker>a/deleted</NextMarker>")
}

func TestKnownIssueListingWithAMarkerAndADelimiterStopsAtManyDeleteMarkers(t *testing.T) {
	f := newSlowListingFixture(t)
	knownissue.ExpectFailure(t, func(t assert.TestingT) {
		assert.Equal(t, 200, f.sendSigned("GET", "/tiles?delimiter=/", "").StatusCode)
	})
}
