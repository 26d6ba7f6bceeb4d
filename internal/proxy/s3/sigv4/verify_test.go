package sigv4_test

import (
	"crypto/sha256"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/smithy-go/encoding/httpbinding"
	"github.com/stretchr/testify/require"

	"ecstore/internal/proxy/s3/sigv4"
	"ecstore/internal/s3api/httpheader"
	"ecstore/internal/s3api/s3err"
	"ecstore/internal/s3api/uri"
)

// The secret and the time of the examples in the S3 API reference.
const secret = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"

var (
	now      = time.Date(2013, 5, 24, 0, 0, 0, 0, time.UTC)
	verifier = sigv4.NewVerifier("us-east-1")
)

func verifyRequest(request *sigv4.Request, secret string) error {
	signature, err := verifier.Parse(request, now)
	if err != nil {
		return err
	}
	return verifier.Verify(request, &signature, secret)
}

func convertRequest(t *testing.T, target *url.URL, header http.Header) *sigv4.Request {
	query, err := uri.AppendQuery(nil, target.RawQuery)
	require.NoError(t, err)
	request := &sigv4.Request{Method: "GET", Path: target.Path, RawPath: target.EscapedPath(), Query: query, Headers: httpheader.List{{Name: "host", Value: target.Host}}}
	for name := range header {
		if name != "Host" {
			request.Headers = append(request.Headers, httpheader.Field{Name: strings.ToLower(name), Value: header.Get(name)})
		}
	}
	return request
}

// FuzzSDKSignatures checks that whatever the SDK signs is accepted, and only with its secret and path.
func FuzzSDKSignatures(f *testing.F) {
	f.Add("a b/+é%2F", "x y+&=", "two  spaces", true, true)
	f.Add("//../(a)", "", "v", false, false)
	f.Fuzz(func(t *testing.T, key, parameter, headerValue string, isPresigned, isCanonicalPath bool) {
		if strings.TrimSpace(headerValue) != headerValue || strings.ContainsFunc(headerValue, func(c rune) bool { return c < ' ' }) {
			t.Skip("HTTP cannot carry the header value, or the SDK keeps a tab that AWS collapses")
		}
		target := &url.URL{Scheme: "http", Host: "s3.test", Path: "/" + key, RawQuery: url.Values{"p": {parameter, "z"}}.Encode()}
		if isCanonicalPath {
			target.RawPath = httpbinding.EscapePath(target.Path, false)
		}
		original := &http.Request{Method: "GET", URL: target, Header: http.Header{"X-Amz-Meta-A": {headerValue}}}
		signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
		credentials := aws.Credentials{AccessKeyID: "id", SecretAccessKey: secret}
		if isPresigned {
			target.RawQuery += "&X-Amz-Expires=60"
			signedURL, header, err := signer.PresignHTTP(t.Context(), credentials, original, sigv4.UnsignedPayload, "s3", "us-east-1", now)
			require.NoError(t, err)
			original.Header = header
			original.URL, err = url.Parse(signedURL)
			require.NoError(t, err)
		} else {
			original.Header.Set("x-amz-content-sha256", sigv4.UnsignedPayload)
			require.NoError(t, signer.SignHTTP(t.Context(), credentials, original, sigv4.UnsignedPayload, "s3", "us-east-1", now))
		}
		request := convertRequest(t, original.URL, original.Header)
		require.NoError(t, verifyRequest(request, secret))
		require.Error(t, verifyRequest(request, secret+"x"))
		request.Path, request.RawPath = request.Path+"x", request.RawPath+"x"
		require.Error(t, verifyRequest(request, secret))
	})
}

// FuzzMalformedSignatures checks that arbitrary input gets a client error.
func FuzzMalformedSignatures(f *testing.F) {
	f.Add("AWS4-HMAC-SHA256 Credential=id/20130524/us-east-1/s3/aws4_request,SignedHeaders=host;x-amz-date,Signature=00", "20130524T000000Z", "a=b")
	f.Add("", "", "X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=id%2F20130524%2Fus-east-1%2Fs3%2Faws4_request"+
		"&X-Amz-Date=20130524T000000Z&X-Amz-Expires=1&X-Amz-SignedHeaders=host&X-Amz-Signature=00")
	f.Fuzz(func(t *testing.T, authorization, date, rawQuery string) {
		query, _ := uri.AppendQuery(nil, rawQuery)
		request := &sigv4.Request{Method: "GET", Path: "/", RawPath: "/", Query: query, Headers: httpheader.List{{Name: "host", Value: "s3.test"}}}
		if authorization != "" {
			request.Headers = append(request.Headers, httpheader.Field{Name: "authorization", Value: authorization},
				httpheader.Field{Name: "x-amz-date", Value: date}, httpheader.Field{Name: "x-amz-content-sha256", Value: sigv4.UnsignedPayload})
		}
		failure, isClientError := errors.AsType[*s3err.Error](verifyRequest(request, secret))
		require.True(t, isClientError && failure.Code.Status/100 == 4)
	})
}

// The signatures are those of the S3 API reference's example of an upload with a signed trailer.
func TestChainMatchesReferenceExample(t *testing.T) {
	seed, err := verifier.Parse(&sigv4.Request{Headers: httpheader.List{
		{Name: "authorization", Value: "AWS4-HMAC-SHA256 Credential=id/20130524/us-east-1/s3/aws4_request,SignedHeaders=host," +
			"Signature=106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e"},
		{Name: "x-amz-date", Value: "20130524T000000Z"}, {Name: "x-amz-content-sha256", Value: "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"},
	}}, now)
	require.NoError(t, err)
	computeDigest := func(text string) []byte { digest := sha256.Sum256([]byte(text)); return digest[:] }
	chain := sigv4.NewChain(&seed, secret)
	require.NoError(t, chain.VerifyChunk(computeDigest(strings.Repeat("a", 65536)), "b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2"))
	require.NoError(t, chain.VerifyChunk(computeDigest(strings.Repeat("a", 1024)), "1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7"))
	require.NoError(t, chain.VerifyChunk(computeDigest(""), "2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992"))
	const trailerSignature = "d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435"
	require.Error(t, chain.VerifyTrailer(computeDigest("x-amz-checksum-crc32c:AAAAAA==\n"), trailerSignature))
	require.NoError(t, chain.VerifyTrailer(computeDigest("x-amz-checksum-crc32c:sOO8/Q==\n"), trailerSignature))
}
