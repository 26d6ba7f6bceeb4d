package s3_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/proxy/s3"
)

func TestSignatureCoversRequest(t *testing.T) {
	f := newFixture(t)
	newSigned := func(signedAt time.Time) *http.Request {
		return signRequest(t, f.newRequest("PUT", "/tiles/a?b=%20&a-b=2&a=1", "data", "x-amz-meta-a: x   y", "x-amz-meta-a: z"), signedAt)
	}
	for _, modify := range []func(*http.Request){
		func(request *http.Request) { request.Method = "DELETE" },
		func(request *http.Request) { request.URL.Path = "/tiles/b" },
		func(request *http.Request) { request.URL.RawQuery += "&tagging" },
		func(request *http.Request) { request.Host = "other.test" },
		func(request *http.Request) { request.Header.Add("x-amz-meta-a", "more") },
	} {
		request := newSigned(time.Now())
		modify(request)
		f.requireError(403, "SignatureDoesNotMatch", f.sendRequest(request))
	}
	extended := newSigned(time.Now())
	extended.Header.Set("x-amz-tagging", "a=1")
	f.requireError(403, "AccessDenied", f.sendRequest(extended))
	f.requireError(403, "RequestTimeTooSkewed", f.sendRequest(newSigned(time.Now().Add(-time.Hour))))
	skewedHead := signRequest(t, f.newRequest("HEAD", "/tiles", ""), time.Now().Add(-time.Hour))
	require.Equal(t, "RequestTimeTooSkewed", f.requireStatus(403, f.sendRequest(skewedHead)).Header.Get("X-Ecstore-Error-Code"))
	f.requireError(403, "AccessDenied", f.sendRequest(f.newRequest("PUT", "/tiles/a", "data")))
	f.requireError(403, "AccessDenied", f.sendRequest(f.newRequest("GET", "/", "")))
	f.requireError(400, "InvalidRequest", f.sendRequest(f.newRequest("GET", "/tiles/a?AWSAccessKeyId=admin&Signature=x", "")))
	_, err := f.newClient(catalog.AccessKey{ID: "unknown", Secret: "x"}).ListBuckets(t.Context(), nil)
	requireCode(t, "InvalidAccessKeyId", err)
	require.Zero(t, f.store.CountKeys())

	f.requireStatus(200, f.sendRequest(newSigned(time.Now())))
	require.Equal(t, "x   y,z", f.sendSigned("HEAD", "/tiles/a", "").Header.Get("x-amz-meta-a"))
	f.catalog.PutAccessKey(catalog.AccessKey{ID: adminKey.ID, Secret: "replaced"})
	f.requireError(403, "SignatureDoesNotMatch", f.sendRequest(newSigned(time.Now())))
}

func TestHolderOfASignatureCannotAddAnExtensionHeader(t *testing.T) {
	f := newFixture(t)
	sendWithUnsignedHeader := func(name string) response {
		request := signRequest(t, f.newRequest("DELETE", "/tiles/a", ""), time.Now())
		request.Header.Set(name, "true")
		return f.sendRequest(request)
	}
	for _, name := range []string{"X-Ecstore-Discard-Current", "X-Ecstore-History-Interval", "X-Ecstore-Unknown"} {
		f.requireError(403, "AccessDenied", sendWithUnsignedHeader(name))
	}
	for _, name := range []string{"X-Ecstore-Unconfirmed-Client", "X-Ecstore-Unconfirmed-Body", "X-Ecstore-Interim-Responses", "X-Ecstore-Heartbeat"} {
		f.requireStatus(204, sendWithUnsignedHeader(name))
	}
}

func TestPresignedURLs(t *testing.T) {
	var clockOffset atomic.Int64
	f := newFixture(t, func(config *s3.Config) {
		config.Now = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
	})
	presigner := awss3.NewPresignClient(f.client, awss3.WithPresignExpires(time.Hour))
	sendURL := func(method, url, body string, headers ...string) response {
		return f.sendRequest(f.newRequest(method, strings.TrimPrefix(url, f.endpoint), body, headers...))
	}
	put, err := presigner.PresignPutObject(t.Context(), &awss3.PutObjectInput{Bucket: bucket, Key: aws.String("a b+")})
	require.NoError(t, err)
	f.requireError(403, "AccessDenied", sendURL("PUT", put.URL, "", "x-amz-copy-source: tiles/private"))
	f.requireStatus(200, sendURL("PUT", put.URL, "data"))
	get, err := presigner.PresignGetObject(t.Context(), &awss3.GetObjectInput{Bucket: bucket, Key: aws.String("a b+"), ResponseContentType: aws.String("text/plain")})
	require.NoError(t, err)
	clockOffset.Store(int64(30 * time.Minute))
	download := f.requireStatus(200, sendURL("GET", get.URL, ""))
	require.Equal(t, "data", download.body)
	require.Equal(t, []string{"text/plain"}, download.Header.Values("Content-Type"))
	f.requireError(403, "SignatureDoesNotMatch", sendURL("GET", strings.Replace(get.URL, "Expires=3600", "Expires=9600", 1), ""))
	clockOffset.Store(int64(2 * time.Hour))
	f.requireError(403, "AccessDenied", sendURL("GET", get.URL, ""))
}

func TestRestrictedKeys(t *testing.T) {
	f := newFixture(t)
	f.requireStatus(200, f.sendSigned("PUT", "/private", ""))
	f.requireStatus(200, f.sendSigned("PUT", "/private/a", "secret"))
	f.putObject("a", []byte("data"))
	u := f.createUpload("b", "", "")

	f.catalog.PutAccessKey(catalog.AccessKey{ID: adminKey.ID, Secret: adminKey.Secret, Buckets: []string{"tiles"}})
	f.requireStatus(200, f.sendSigned("PUT", "/tiles/b", "", "x-amz-copy-source: tiles/a"))
	require.NotContains(t, f.requireStatus(200, f.sendSigned("GET", "/", "")).body, "private")
	for _, target := range []string{"/tiles/b", "/tiles/b?partNumber=1&uploadId=" + *u.id} {
		f.requireError(403, "AccessDenied", f.sendSigned("PUT", target, "", "x-amz-copy-source: private/a"))
	}
	for _, call := range []string{"GET /private/a", "GET /private", "PUT /private/b", "PUT /new", "DELETE /private"} {
		method, target, _ := strings.Cut(call, " ")
		f.requireError(403, "AccessDenied", f.sendSigned(method, target, ""))
	}

	f.catalog.PutAccessKey(catalog.AccessKey{ID: adminKey.ID, Secret: adminKey.Secret, ReadOnly: true})
	f.requireContent("a", []byte("data"))
	for _, call := range []string{"PUT /tiles/a", "DELETE /tiles/a", "DELETE /tiles/a?tagging", "POST /tiles?delete", "POST /tiles/a?uploads", "PUT /tiles?policy", "PUT /new"} {
		method, target, _ := strings.Cut(call, " ")
		f.requireError(403, "AccessDenied", f.sendSigned(method, target, ""))
	}
}

func TestEveryRouteChecksItsPermission(t *testing.T) {
	f := newFixture(t)
	f.putObject("a", []byte("data"))
	listAllowed := func(send func(s3.SampleCall) response) (names []string) {
		for _, call := range s3.ListSampleCalls() {
			if send(call).StatusCode != http.StatusForbidden {
				names = append(names, call.Name)
			}
		}
		return names
	}
	sendAnonymous := func(call s3.SampleCall) response {
		return f.sendRequest(f.newRequest(call.Method, call.Target, "", call.Headers...))
	}
	sendSigned := func(call s3.SampleCall) response { return f.sendSigned(call.Method, call.Target, "", call.Headers...) }

	require.Empty(t, listAllowed(sendAnonymous))
	for action, expected := range map[string][]string{
		"GetObject":          {"GetObject", "HeadObject"},
		"GetObjectVersion":   nil,
		"GetObjectTagging":   {"GetObjectTagging"},
		"ListBucket":         {"ListObjects", "ListObjectsV2", "HeadBucket"},
		"ListBucketVersions": {"ListObjectVersions"},
		"GetBucketLocation":  {"GetBucketLocation"},
	} {
		f.requireStatus(204, f.sendSigned("PUT", "/tiles?policy",
			`{"Statement":{"Effect":"Allow","Principal":"*","Action":"s3:`+action+`","Resource":["arn:aws:s3:::tiles","arn:aws:s3:::tiles/*"]}}`))
		require.ElementsMatch(t, expected, listAllowed(sendAnonymous), action)
	}
	f.requireStatus(204, f.sendSigned("DELETE", "/tiles?policy", ""))

	f.catalog.PutAccessKey(catalog.AccessKey{ID: adminKey.ID, Secret: adminKey.Secret, Buckets: []string{"other"}})
	require.Equal(t, []string{"ListBuckets"}, listAllowed(sendSigned))

	f.catalog.PutAccessKey(catalog.AccessKey{ID: adminKey.ID, Secret: adminKey.Secret, ReadOnly: true})
	allowed := listAllowed(sendSigned)
	require.Contains(t, allowed, "GetBucketPolicy")
	for _, name := range allowed {
		require.Regexp(t, "^(Get|Head|List)", name)
	}
}

func TestAnonymousReads(t *testing.T) {
	f := newFixture(t)
	f.requireStatus(200, f.sendSigned("PUT", "/tiles/public/a", "data"))
	f.putObject("private/a", nil)
	requireStatuses := func(expected map[string]int) {
		t.Helper()
		for call, status := range expected {
			method, target, _ := strings.Cut(call, " ")
			require.Equal(t, status, f.sendRequest(f.newRequest(method, target, "")).StatusCode, call)
		}
	}
	requireStatuses(map[string]int{"GET /tiles/public/a": 403, "GET /tiles": 403})
	f.requireError(404, "NoSuchBucketPolicy", f.sendSigned("GET", "/tiles?policy", ""))

	const readStatement = `{"Effect":"Allow","Principal":{"AWS":["*"]},"Action":"s3:GetObject","Resource":["arn:aws:s3:::tiles/public/*"]}`
	const document = `{"Version":"2012-10-17","Statement":` + readStatement + `}`
	f.requireStatus(204, f.sendSigned("PUT", "/tiles?policy", document))
	require.Equal(t, document, f.sendSigned("GET", "/tiles?policy", "").body)
	requireStatuses(map[string]int{
		"HEAD /tiles/public/a": 200, "GET /tiles/public/missing": 403, "GET /tiles/private/a": 403, "GET /tiles/public/../private/a": 403,
		"PUT /tiles/public/a": 403, "DELETE /tiles/public/a": 403, "GET /tiles?policy": 403, "GET /tiles/public/a?acl": 403, "GET /tiles": 403,
		"GET /tiles/public/a?response-content-type=text/html": 400,
	})

	f.requireStatus(204, f.sendSigned("PUT", "/tiles?policy", `{"Statement":[`+readStatement+`,{"Effect":"Allow","Principal":"*",
		"Action":["s3:ListBucket"],"Resource":"arn:aws:s3:::tiles","Condition":{"StringLike":{"s3:prefix":"public/*"}}}]}`))
	requireStatuses(map[string]int{"GET /tiles/public/missing": 404, "GET /tiles?prefix=public/": 200, "GET /tiles?prefix=p&prefix=public/": 403, "GET /tiles?uploads&prefix=public/": 403})
	f.requireStatus(204, f.sendSigned("DELETE", "/tiles?policy", ""))
	requireStatuses(map[string]int{"GET /tiles/public/a": 403})

	f.requireStatus(200, f.sendSigned("PUT", "/tiles?acl", "", "x-amz-acl: public-read"))
	acl, err := f.client.GetBucketAcl(t.Context(), &awss3.GetBucketAclInput{Bucket: bucket})
	require.NoError(t, err)
	require.Equal(t, []types.Type{types.TypeGroup, types.TypeCanonicalUser}, []types.Type{acl.Grants[0].Grantee.Type, acl.Grants[1].Grantee.Type})
	requireStatuses(map[string]int{"GET /tiles": 200, "GET /tiles/public/a": 403})
	_, err = f.client.PutBucketAcl(t.Context(), &awss3.PutBucketAclInput{Bucket: bucket, AccessControlPolicy: &types.AccessControlPolicy{Owner: acl.Owner, Grants: acl.Grants[1:]}})
	require.NoError(t, err)
	requireStatuses(map[string]int{"GET /tiles": 403})
	f.requireError(501, "NotImplemented", f.sendSigned("PUT", "/tiles?acl", "", "x-amz-acl: public-read-write"))
}

func TestObjectACLIsPrivate(t *testing.T) {
	f := newFixture(t)
	f.requireError(404, "NoSuchKey", f.sendSigned("PUT", "/tiles/a?acl", "", "x-amz-acl: private"))
	f.putObject("a", []byte("data"))
	f.requireStatus(200, f.sendSigned("PUT", "/tiles/a?acl", "", "x-amz-acl: private"))
	f.requireError(501, "NotImplemented", f.sendSigned("PUT", "/tiles/a?acl", "", "x-amz-acl: public-read"))
	acl, err := f.client.GetObjectAcl(t.Context(), &awss3.GetObjectAclInput{Bucket: bucket, Key: aws.String("a")})
	require.NoError(t, err)
	require.Len(t, acl.Grants, 1)
	require.Equal(t, types.PermissionFullControl, acl.Grants[0].Permission)
	f.requireContent("a", []byte("data"))
}
