package s3_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/proxy/s3"
)

// setScopes restricts the key with which the fixture signs.
func (f *fixture) setScopes(scopes ...string) {
	f.catalog.PutAccessKey(catalog.AccessKey{ID: adminKey.ID, Secret: adminKey.Secret, Buckets: scopes})
}

func (f *fixture) grantToEveryone(keyPattern string, actions ...string) {
	f.Helper()
	f.requireStatus(204, f.sendSigned("PUT", "/tiles?policy", `{"Statement":{"Effect":"Allow","Principal":"*","Action":["`+
		strings.Join(actions, `","`)+`"],"Resource":"arn:aws:s3:::tiles/`+keyPattern+`"}}`))
}

func TestScopedKeyHasObjectAccessOnly(t *testing.T) {
	f := newFixture(t)
	f.setScopes("tiles", "missing")
	for _, call := range s3.ListSampleCalls() {
		isExpected := !strings.Contains(call.Name, "Bucket") ||
			strings.Contains(" ListBuckets HeadBucket CreateBucket GetBucketLocation GetBucketVersioning ", " "+call.Name+" ")
		require.Equal(t, isExpected, f.sendSigned(call.Method, call.Target, "", call.Headers...).StatusCode != http.StatusForbidden, call.Name)
	}
	f.requireStatus(200, f.sendSigned("PUT", "/tiles", ""))
	f.requireError(409, "BucketAlreadyOwnedByYou", f.sendSigned("PUT", "/tiles", "", "x-amz-acl: public-read"))
	f.requireError(403, "AccessDenied", f.sendSigned("PUT", "/missing", ""))
	f.requireError(403, "AccessDenied", f.sendRequest(f.newRequest("GET", "/tiles", "")))
}

func TestPrefixScope(t *testing.T) {
	f := newFixture(t)
	f.putObject("private/a", []byte("secret"))
	f.setScopes("tiles/contractor/", "tiles/private", "other/private/")
	f.putObject("contractor/a", []byte("data"))
	for call, expectedStatus := range map[string]int{
		"GET /tiles/contractor/a": 200, "GET /tiles/contractor/missing": 404, "GET /tiles?prefix=contractor/": 200, "HEAD /tiles": 200,
		"GET /tiles?uploads&prefix=contractor/a": 200, "POST /tiles/contractor/b?uploads": 200,
		"GET /tiles/private/a": 403, "GET /tiles/private/missing": 403, "PUT /tiles/contractor2/a": 403, "DELETE /tiles/private/a": 403,
		"GET /tiles": 403, "GET /tiles?prefix=contractor": 403, "GET /tiles?uploads": 403, "GET /tiles?versions": 403,
		"GET /tiles/private/a?prefix=contractor/": 403, "GET /tiles?policy&prefix=contractor/": 403, "POST /tiles/private/b?uploads": 403,
	} {
		method, target, _ := strings.Cut(call, " ")
		require.Equal(t, expectedStatus, f.sendSigned(method, target, "").StatusCode, call)
	}
	f.requireError(403, "AccessDenied", f.sendSigned("PUT", "/tiles/contractor/b", "", "x-amz-copy-source: tiles/private/a"))
	require.Contains(t, f.sendSigned("GET", "/", "").body, "<Name>tiles</Name>")
}

func TestExpiredKeyIsRefused(t *testing.T) {
	f := newFixture(t)
	f.catalog.PutAccessKey(catalog.AccessKey{ID: adminKey.ID, Secret: adminKey.Secret, Expires: time.Now().Add(time.Hour)})
	f.putObject("a", []byte("data"))
	f.catalog.PutAccessKey(catalog.AccessKey{ID: adminKey.ID, Secret: adminKey.Secret, Expires: time.Now()})
	f.requireError(403, "InvalidAccessKeyId", f.sendRequest(signRequest(t, f.newRequest("GET", "/tiles/a", ""), time.Now().Add(-time.Minute))))
}

func TestMissingKeyInPublicReadBucket(t *testing.T) {
	f := newFixture(t)
	f.putObject("a", []byte("data"))
	f.requireStatus(200, f.sendSigned("PUT", "/tiles?acl", "", "x-amz-acl: public-read"))
	f.requireError(404, "NoSuchKey", f.sendRequest(f.newRequest("GET", "/tiles/missing", "")))
	f.requireStatus(404, f.sendRequest(f.newRequest("HEAD", "/tiles/missing", "")))
	f.requireError(403, "AccessDenied", f.sendRequest(f.newRequest("GET", "/tiles/a", "")))
}

func TestPublicReadACLIsAcceptedForPublicKeys(t *testing.T) {
	f := newFixture(t)
	f.grantToEveryone("public/*", "s3:GetObject")
	for _, call := range []string{"PUT a", "PUT a?acl", "POST a?uploads"} {
		method, target, _ := strings.Cut(call, " ")
		f.requireStatus(200, f.sendSigned(method, "/tiles/public/"+target, "", "x-amz-acl: public-read"))
		f.requireError(501, "NotImplemented", f.sendSigned(method, "/tiles/private/"+target, "", "x-amz-acl: public-read"))
	}
}

func TestBucketTags(t *testing.T) {
	f, name := newFixture(t), aws.String("tagged")
	var tags []types.Tag
	for index := range 51 {
		tags = append(tags, types.Tag{Key: aws.String(strings.Repeat("k", index+1)), Value: aws.String("<é & b>")})
	}
	requireTags := func(expected []types.Tag) {
		output, err := f.client.GetBucketTagging(t.Context(), &awss3.GetBucketTaggingInput{Bucket: name})
		require.NoError(t, err)
		require.Equal(t, expected, output.TagSet)
	}
	createBucket := func(tags []types.Tag) error {
		_, err := f.client.CreateBucket(t.Context(), &awss3.CreateBucketInput{Bucket: name, CreateBucketConfiguration: &types.CreateBucketConfiguration{Tags: tags}})
		return err
	}
	putTags := func(tags []types.Tag) error {
		_, err := f.client.PutBucketTagging(t.Context(), &awss3.PutBucketTaggingInput{Bucket: name, Tagging: &types.Tagging{TagSet: tags}})
		return err
	}
	require.NoError(t, createBucket(tags[:2]))
	require.NoError(t, createBucket(nil))
	requireCode(t, "BucketAlreadyOwnedByYou", createBucket(tags[:1]))
	requireTags(tags[:2])
	require.NoError(t, putTags(tags[:50]))
	requireCode(t, "InvalidTag", putTags(tags))
	requireTags(tags[:50])
	f.requireStatus(204, f.sendSigned("DELETE", "/tagged?tagging", ""))
	f.requireError(404, "NoSuchTagSet", f.sendSigned("GET", "/tagged?tagging", ""))
}

func TestDeleteObjectsAuthorizesEachKey(t *testing.T) {
	f := newFixture(t)
	f.putObject("private/a", []byte("secret"))
	f.putObject("contractor/a", nil)
	f.setScopes("tiles/contractor/")
	output, err := f.client.DeleteObjects(t.Context(), &awss3.DeleteObjectsInput{
		Bucket: bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: aws.String("contractor/a")}, {Key: aws.String("private/a")}}},
	})
	require.NoError(t, err)
	require.Len(t, output.Errors, 1)
	require.Equal(t, []string{"private/a", "AccessDenied"}, []string{*output.Errors[0].Key, *output.Errors[0].Code})
	f.setScopes()
	f.requireContent("private/a", []byte("secret"))
	f.requireError(404, "NoSuchKey", f.sendSigned("GET", "/tiles/contractor/a", ""))
}

func TestTagsRequireTheirOwnPermission(t *testing.T) {
	for _, actions := range [][]string{{"s3:GetObject"}, {"s3:GetObject", "s3:GetObjectTagging"}} {
		f, isExpected := newFixture(t), len(actions) == 2
		f.requireStatus(200, f.sendSigned("PUT", "/other", ""))
		etag := f.sendSigned("PUT", "/tiles/a", "data", "x-amz-tagging: t=1").Header.Get("ETag")
		f.grantToEveryone("*", actions...)
		f.setScopes("other")
		f.requireStatus(200, f.sendSigned("PUT", "/other/a", "", "x-amz-copy-source: tiles/a"))
		f.requireError(403, "AccessDenied", f.sendSigned("PUT", "/other/a", "", "x-amz-copy-source: tiles/a?versionId=null"))
		const directive = "x-amz-tagging-directive: ACCESS"
		for index, result := range []response{
			f.requireStatus(200, f.sendRequest(f.newRequest("GET", "/tiles/a", "", directive))),
			f.requireStatus(200, f.sendRequest(f.newRequest("HEAD", "/tiles/a", "", directive))),
			f.requireStatus(206, f.sendRequest(f.newRequest("GET", "/tiles/a", "", directive, "Range: bytes=0-1"))),
			f.requireStatus(304, f.sendRequest(f.newRequest("GET", "/tiles/a", "", directive, "If-None-Match: "+etag))),
			f.requireStatus(200, f.sendSigned("GET", "/tiles/a", "", directive)),
			f.requireStatus(200, f.sendSigned("GET", "/other/a", "", directive)),
		} {
			for _, name := range []string{"X-Ecstore-Tagging", "X-Amz-Tagging", "X-Amz-Tagging-Count"} {
				require.Equal(t, isExpected, result.Header.Get(name) != "", "%s in response %d with %v", name, index, actions)
			}
		}
	}
}
