package sigv4

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"

	"ecstore/internal/s3api/httpheader"
)

// FuzzParseTimestamp compares parseTimestamp with package time.
func FuzzParseTimestamp(f *testing.F) {
	for _, seed := range []string{
		"20240229T235959Z", "20230229T000000Z", "20230431T000000Z", "20230100T000000Z", "20231301T000000Z", "20230001T000000Z", "20230199T000000Z",
		"20230101T240000Z", "20230101T006000Z", "20230101T000060Z", "20230101 000000Z", "2023010+T000000Z", "20230101T000000", "",
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		expected, expectedError := time.Parse(timestampLayout, text)
		actual, err := parseTimestamp(text)
		require.Equal(t, expectedError == nil && expected.Format(timestampLayout) == text, err == nil)
		require.True(t, err != nil || expected.Equal(actual))
	})
}

func BenchmarkVerify(b *testing.B) {
	signed, err := http.NewRequest("GET", "http://localhost:9000/tiles/14/8185/5447.png", nil)
	require.NoError(b, err)
	signed.Header.Set("X-Amz-Content-Sha256", UnsignedPayload)
	now, credentials := time.Now(), aws.Credentials{AccessKeyID: "AKIAIOSFODNN7EXAMPLE", SecretAccessKey: "secret"}
	require.NoError(b, v4.NewSigner().SignHTTP(b.Context(), credentials, signed, UnsignedPayload, "s3", "us-east-1", now))
	request := &Request{Method: "GET", Path: signed.URL.Path, RawPath: signed.URL.Path, Headers: httpheader.List{{Name: "host", Value: signed.Host}}}
	for name, values := range signed.Header {
		request.Headers = append(request.Headers, httpheader.Field{Name: strings.ToLower(name), Value: values[0]})
	}
	verifier := NewVerifier("us-east-1")
	for b.Loop() {
		signature, err := verifier.Parse(request, now)
		if err != nil || verifier.Verify(request, &signature, credentials.SecretAccessKey) != nil {
			b.Fatal("the signature was refused")
		}
	}
}
