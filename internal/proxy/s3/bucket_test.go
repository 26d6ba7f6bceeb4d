package s3_test

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"ecstore/internal/proxy/s3"
)

func TestBucketLifecycle(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"ab", "Upper", "a..b", "-ab", "a_b", "10.0.0.1"} {
		f.requireError(400, "InvalidBucketName", f.sendSigned("PUT", "/"+name, ""))
	}
	f.requireStatus(200, f.sendSigned("PUT", "/layers/", ""))
	f.requireStatus(200, f.sendSigned("PUT", "/layers", ""))
	f.requireError(400, "IllegalLocationConstraintException", f.sendSigned("PUT", "/other",
		"<CreateBucketConfiguration><LocationConstraint>eu-west-1</LocationConstraint></CreateBucketConfiguration>"))
	var names []string
	for pages := awss3.NewListBucketsPaginator(f.client, &awss3.ListBucketsInput{MaxBuckets: aws.Int32(1)}); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		require.NoError(t, err)
		require.Len(t, page.Buckets, 1)
		names = append(names, *page.Buckets[0].Name)
	}
	require.Equal(t, []string{"layers", "tiles"}, names)
	require.Contains(t, f.sendSigned("GET", "/tiles?versioning", "").body, "<VersioningConfiguration")
	f.requireError(404, "ObjectLockConfigurationNotFoundError", f.sendSigned("GET", "/tiles?object-lock", ""))
	require.Equal(t, s3.DefaultRegion, f.requireStatus(200, f.sendSigned("HEAD", "/tiles", "")).Header.Get("x-amz-bucket-region"))

	f.putObject("a", nil)
	f.createUpload("b", "", "")
	f.requireError(409, "BucketNotEmpty", f.sendSigned("DELETE", "/tiles", ""))
	f.requireStatus(204, f.sendSigned("DELETE", "/tiles/a", ""))
	f.requireStatus(204, f.sendSigned("DELETE", "/tiles", ""))
	f.requireStatus(404, f.sendSigned("HEAD", "/tiles", ""))
	require.Equal(t, 1, f.store.CountKeys(), "only the fence of the deletion remains")
}

func TestOtherRegion(t *testing.T) {
	f := newFixture(t, func(config *s3.Config) { config.Region = "eu-north-1" })
	wrongRegion := f.sendSigned("GET", "/tiles", "")
	f.requireError(400, "AuthorizationHeaderMalformed", wrongRegion)
	require.Contains(t, wrongRegion.body, "<Region>eu-north-1</Region>")
	client := f.newClient(adminKey, func(options *awss3.Options) { options.Region = "eu-north-1" })
	location, err := client.GetBucketLocation(t.Context(), &awss3.GetBucketLocationInput{Bucket: bucket})
	require.NoError(t, err)
	require.EqualValues(t, "eu-north-1", location.LocationConstraint)
	_, err = client.CreateBucket(t.Context(), &awss3.CreateBucketInput{Bucket: bucket})
	requireCode(t, "BucketAlreadyOwnedByYou", err)
}

func TestVirtualHostedAddressing(t *testing.T) {
	f := newFixture(t, func(config *s3.Config) { config.Domains = []string{"test", "s3.test"} })
	pathStyleClient := f.client
	f.endpoint = "http://s3.test:9000"
	f.client = f.newClient(adminKey, func(options *awss3.Options) { options.UsePathStyle = false })
	f.putObject("a/b", []byte("data"))
	require.Equal(t, "data", f.sendSigned("GET", "/tiles/a/b", "").body)
	f.endpoint = "http://tiles.s3.test"
	require.Equal(t, "data", f.sendSigned("GET", "/a/b", "").body)
	f.client = pathStyleClient
	f.requireContent("a/b", []byte("data"))
}

func TestUnsupportedFeaturesAreRefused(t *testing.T) {
	f := newFixture(t)
	f.putObject("a", []byte("old"))
	for _, header := range []string{
		`If-None-Match: "x"`, "x-amz-server-side-encryption: AES256", "x-amz-storage-class: GLACIER",
		"x-amz-object-lock-mode: GOVERNANCE", "x-amz-acl: public-read", "x-amz-grant-read: id=x", "x-amz-write-offset-bytes: 3",
		"x-amz-website-redirect-location: /b", "x-amz-checksum-unknown: AAAA", "Content-Range: bytes 0-2/9",
	} {
		f.requireError(501, "NotImplemented", f.sendSigned("PUT", "/tiles/a", "new", header))
	}
	for _, target := range []string{"/tiles/a?retention", "/tiles/a?x-amz-storage-class=GLACIER", "/tiles?replication", "/tiles?versioning"} {
		f.requireError(501, "NotImplemented", f.sendSigned("PUT", target, "new"))
	}
	f.requireError(501, "NotImplemented", f.sendSigned("DELETE", "/tiles/a", "", "x-amz-if-match-size: 1"))
	f.requireError(400, "InvalidArgument", f.sendSigned("PUT", "/tiles/a?versionId=3", "new"))
	f.requireError(501, "NotImplemented", f.sendSigned("DELETE", "/tiles?website", ""))
	f.requireError(400, "InvalidArgument", f.sendSigned("PUT", "/tiles/a?partNumber=1", "new"))
	f.requireError(405, "MethodNotAllowed", f.sendSigned("PATCH", "/tiles/a", "new"))
	require.Equal(t, "old", f.sendSigned("GET", "/tiles/a?versionId=null", "").body)
	f.requireStatus(200, f.sendSigned("PUT", "/tiles/a", "new", "x-amz-acl: private", "x-amz-storage-class: STANDARD"))
}

func TestCORS(t *testing.T) {
	f := newFixture(t)
	const origin = "https://viewer.maps.test"
	sendPreflight := func(origin, method, headers string) response {
		return f.sendRequest(f.newRequest("OPTIONS", "/tiles/a?X-Amz-Algorithm=x", "",
			"Origin: "+origin, "Access-Control-Request-Method: "+method, "Access-Control-Request-Headers: "+headers))
	}
	f.requireError(404, "NoSuchCORSConfiguration", f.sendSigned("GET", "/tiles?cors", ""))
	f.requireStatus(403, sendPreflight(origin, "GET", ""))
	rules := []types.CORSRule{{
		AllowedOrigins: []string{"https://*.maps.test"}, AllowedMethods: []string{"GET"}, AllowedHeaders: []string{"Range", "x-amz-*"},
		ExposeHeaders: []string{"ETag", "X-Ecstore-Tagging"}, MaxAgeSeconds: aws.Int32(60),
	}}
	_, err := f.client.PutBucketCors(t.Context(), &awss3.PutBucketCorsInput{Bucket: bucket, CORSConfiguration: &types.CORSConfiguration{CORSRules: rules}})
	require.NoError(t, err)
	stored, err := f.client.GetBucketCors(t.Context(), &awss3.GetBucketCorsInput{Bucket: bucket})
	require.NoError(t, err)
	require.Equal(t, rules, stored.CORSRules)

	header := f.requireStatus(200, sendPreflight(origin, "GET", "range, x-amz-date")).Header
	require.Equal(t, []string{origin, "range, x-amz-date", "60"},
		[]string{header.Get("Access-Control-Allow-Origin"), header.Get("Access-Control-Allow-Headers"), header.Get("Access-Control-Max-Age")})
	f.requireStatus(403, sendPreflight(origin, "PUT", ""))
	f.requireStatus(403, sendPreflight(origin, "GET", "authorization"))
	f.requireStatus(403, sendPreflight("https://maps.test", "GET", ""))
	denied := f.requireStatus(403, f.sendRequest(f.newRequest("GET", "/tiles/a", "", "Origin: "+origin)))
	require.Equal(t, "ETag, X-Ecstore-Tagging, Content-Range", denied.Header.Get("Access-Control-Expose-Headers"))
	require.Equal(t, "Origin", f.sendSigned("GET", "/tiles/a", "").Header.Get("Vary"))
	f.requireStatus(204, f.sendSigned("DELETE", "/tiles?cors", ""))
	f.requireStatus(403, sendPreflight(origin, "GET", ""))
}

func TestCORSDocumentInAnotherEncodingIsStoredAsUTF8(t *testing.T) {
	f := newFixture(t)
	f.requireStatus(200, f.sendSigned("PUT", "/tiles?cors", "<?xml version='1.0' encoding='ISO-8859-1'?><CORSConfiguration><CORSRule>"+
		"<ID>Z\xfcrich</ID><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"))
	stored, err := f.catalog.GetBucket(t.Context(), *bucket)
	require.NoError(t, err)
	require.Contains(t, stored.CORS, "Zürich", "the catalog's JSON replaces invalid UTF-8")
	require.Contains(t, f.sendSigned("GET", "/tiles?cors", "").body, "<ID>Zürich</ID>")
}
