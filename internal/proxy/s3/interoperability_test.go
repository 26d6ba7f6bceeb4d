package s3_test

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"ecstore/internal/proxy/s3"

	"ecstore/internal/object"
)

// presignTarget returns target with a signature that covers signedHeaders.
func (f *fixture) presignTarget(method, target string, signedHeaders ...string) string {
	signed, _, err := v4.NewSigner().PresignHTTP(f.Context(), getCredentials(adminKey), f.newRequest(method, target+"&X-Amz-Expires=60", "", signedHeaders...),
		"UNSIGNED-PAYLOAD", "s3", s3.DefaultRegion, time.Now(), func(options *v4.SignerOptions) { options.DisableHeaderHoisting = true })
	require.NoError(f, err)
	return strings.TrimPrefix(signed, f.endpoint)
}

func TestChunkFramingIsNeverStored(t *testing.T) {
	f := newFixture(t)
	const framed = "4\r\ntile\r\n0\r\n\r\n"
	for _, header := range []string{"Content-Encoding: aws-chunked", "Content-Encoding: gzip, AWS-Chunked", "x-amz-decoded-content-length: 4"} {
		f.requireError(400, "InvalidRequest", f.sendRequest(f.newRequest("PUT", f.presignTarget("PUT", "/tiles/a?", header), framed, header)))
		f.requireError(400, "InvalidRequest", f.sendSigned("PUT", "/tiles/a", framed, header))
	}
	f.requireStatus(404, f.sendSigned("GET", "/tiles/a", ""))
}

func TestPresignedMetadataIsStoredOnce(t *testing.T) {
	f := newFixture(t)
	target := f.presignTarget("PUT", "/tiles/a?x-amz-meta-layer=roads", "x-amz-meta-layer: roads")
	for _, headers := range [][]string{nil, {"x-amz-meta-layer: roads"}} {
		f.requireStatus(200, f.sendRequest(f.newRequest("PUT", target, "tile", headers...)))
		require.Equal(t, "roads", f.sendSigned("HEAD", "/tiles/a", "").Header.Get("x-amz-meta-layer"))
	}
	f.requireError(403, "SignatureDoesNotMatch", f.sendRequest(f.newRequest("PUT", target, "tile", "x-amz-meta-layer: rivers")))
	f.requireError(400, "InvalidArgument", f.sendSigned("PUT", "/tiles/a?x-amz-meta-layer=roads", "tile", "x-amz-meta-layer: rivers"))
}

func TestTagsNeverEnlargeTheHeadBeyondAProxyBuffer(t *testing.T) {
	f := newFixture(t)
	omittedCount := 0
	for valueLength := 128; valueLength <= 256; valueLength += 8 {
		tags := url.Values{}
		for index := range 10 {
			tags.Set(fmt.Sprint(index, strings.Repeat("k", 127)), strings.Repeat("v", valueLength))
		}
		etag := f.requireStatus(200, f.sendSigned("PUT", "/tiles/a", "tile", "x-amz-tagging: "+tags.Encode())).Header.Get("ETag")
		for _, header := range []string{"Accept: */*", "Range: bytes=0-1", "If-None-Match: " + etag} {
			result := f.sendSigned("GET", "/tiles/a", "", header)
			head, err := httputil.DumpResponse(result.Response, false)
			require.NoError(t, err)
			require.Less(t, len(head), 3600)
			if result.Header.Get("X-Ecstore-Tagging-Omitted") == "true" {
				omittedCount++
				require.Greater(t, valueLength, 128)
				require.NotContains(t, result.Header, "X-Ecstore-Tagging")
			} else {
				require.Equal(t, tags.Encode(), result.Header.Get("X-Ecstore-Tagging"))
			}
		}
		require.Equal(t, tags.Encode(), f.sendSigned("HEAD", "/tiles/a", "", "X-Amz-Tagging-Directive: ACCESS").Header.Get("X-Amz-Tagging"))
	}
	require.Positive(t, omittedCount)
}

func TestNotModifiedRefreshesContentHeaders(t *testing.T) {
	f := newFixture(t)
	etag := *f.putObject("a", []byte("tile")).ETag
	f.requireStatus(200, f.sendSigned("PUT", "/tiles/a", "", "x-amz-copy-source: tiles/a", "x-amz-metadata-directive: REPLACE",
		"Content-Type: application/x-protobuf", "Content-Encoding: gzip"))
	headers := f.requireStatus(304, f.sendSigned("GET", "/tiles/a", "", "If-None-Match: "+etag)).Header
	require.Equal(t, "application/x-protobuf", headers.Get("Content-Type"))
	require.Equal(t, "gzip", headers.Get("Content-Encoding"))
}

func TestListingDateEqualsLastModified(t *testing.T) {
	now := time.Now().Truncate(time.Second).Add(750 * time.Millisecond)
	f := newFixture(t, func(config *s3.Config) { config.Now = func() time.Time { return now } })
	f.putObject("a", nil)
	listing, err := f.client.ListObjectsV2(t.Context(), &awss3.ListObjectsV2Input{Bucket: bucket})
	require.NoError(t, err)
	require.Zero(t, aws.ToTime(listing.Contents[0].LastModified).Nanosecond())
}

func TestCopyDateConditionIsHonoredOrRefused(t *testing.T) {
	f := newFixture(t)
	f.putObject("a", []byte("tile"))
	const condition = "x-amz-copy-source-if-unmodified-since: "
	for date, status := range map[string]int{
		"Tue, 2 Jan 2024 03:04:05 GMT": 412, "Tue, 02 Jan 2024 03:04:05 +0100": 412, "2024-01-02T03:04:05Z": 412, "yesterday": 400,
	} {
		f.requireStatus(status, f.sendSigned("PUT", "/tiles/b", "", "x-amz-copy-source: tiles/a", condition+date))
	}
	past := condition + time.Unix(1e9, 0).UTC().Format(http.TimeFormat)
	f.requireStatus(400, f.sendSigned("PUT", "/tiles/b", "", "x-amz-copy-source: tiles/a", past, past))
	f.requireStatus(404, f.sendSigned("GET", "/tiles/b", ""))
}

func TestHarmlessValuesAreAccepted(t *testing.T) {
	f := newFixture(t)
	for _, header := range []string{
		"x-amz-storage-class: REDUCED_REDUNDANCY", "x-amz-storage-class: STANDARD_IA", "x-amz-storage-class: ", "x-amz-acl: ",
		"x-amz-security-token: ", "x-amz-server-side-encryption: ", "x-amz-object-lock-legal-hold: OFF",
	} {
		f.requireStatus(200, f.sendSigned("PUT", "/tiles/a", "tile", header))
	}
	const declaration = `<?xml version="1.0" encoding="US-ASCII"?>`
	f.requireStatus(200, f.sendSigned("PUT", "/tiles/a?tagging", declaration+"<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"))
	require.Equal(t, "a=b", f.sendSigned("HEAD", "/tiles/a", "").Header.Get("X-Ecstore-Tagging"))
	f.requireStatus(200, f.sendSigned("PUT", "/tiles?cors", declaration+
		"<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"))
	require.Equal(t, "ETag, Content-Range", f.sendSigned("GET", "/tiles/a", "", "Origin: http://viewer.test").Header.Get("Access-Control-Expose-Headers"))
	f.requireStatus(200, f.sendSigned("POST", "/tiles?delete", declaration+"<Delete><Object><Key>a</Key></Object></Delete>"))
	f.requireStatus(404, f.sendSigned("GET", "/tiles/a", ""))
}

func TestListingWithMetadataHasWhatTheCallerMayRead(t *testing.T) {
	f := newFixture(t)
	for _, key := range []string{"private", "public"} {
		f.requireStatus(200, f.sendSigned("PUT", "/tiles/"+key, "tile", "x-amz-tagging: a=1&b="+key, "x-amz-meta-layer: <"+key+">", "x-amz-meta-a&b: c"))
	}
	listing := f.requireStatus(200, f.sendSigned("GET", "/tiles?list-type=2&metadata=true", "")).body
	require.NoError(t, xml.Unmarshal([]byte(listing), new(struct{})))
	require.Contains(t, listing, "<UserTags>a=1&amp;b=private</UserTags>")
	require.Contains(t, listing, "<X-Amz-Meta-Layer>&lt;private&gt;</X-Amz-Meta-Layer>")
	require.NotContains(t, f.sendSigned("GET", "/tiles?list-type=2", "").body, "<User")

	f.requireStatus(204, f.sendSigned("PUT", "/tiles?policy", `{"Version": "2012-10-17", "Statement": [
		{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::tiles/public"},
		{"Effect": "Allow", "Principal": "*", "Action": "s3:ListBucket", "Resource": "arn:aws:s3:::tiles"}]}`))
	listing = f.requireStatus(200, f.sendRequest(f.newRequest("GET", "/tiles?list-type=2&metadata=true", ""))).body
	require.Contains(t, listing, "&lt;public&gt;")
	require.NotContains(t, listing, "&lt;private&gt;")
	require.NotContains(t, listing, "UserTags")
}

func TestListingWithMetadataOmitsAKeyThatIsDeletedMeanwhile(t *testing.T) {
	f := newFixture(t)
	for _, key := range []string{"a", "b"} {
		f.requireStatus(200, f.sendSigned("PUT", "/tiles/"+key, "tile", "x-amz-tagging: a=1"))
	}
	f.injectError("Get", object.ErrNotFound)
	listing := f.requireStatus(200, f.sendSigned("GET", "/tiles?metadata=true&max-keys=1", "")).body
	require.NotContains(t, listing, "<Key>")
	require.Contains(t, listing, "<NextMarker>a</NextMarker>")
}

func TestListingWithMetadataEncodesBytesThatXMLCannotHold(t *testing.T) {
	f := newFixture(t)
	f.requireStatus(200, f.sendSigned("PUT", "/tiles/a", "tile", "x-amz-meta-latin: caf\xe9", "x-amz-meta-unicode: café", "x-amz-meta-reserved: \uffff"))
	listing := f.requireStatus(200, f.sendSigned("GET", "/tiles?metadata=true", "")).body
	for _, expected := range []string{"Latin>=?ISO-8859-1?b?Y2Fm6Q==?=<", "Unicode>café<", "Reserved>=?ISO-8859-1?b?77+/?=<"} {
		require.Contains(t, listing, expected)
	}
}
