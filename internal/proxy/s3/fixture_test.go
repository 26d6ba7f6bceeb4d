package s3_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/catalogtest"
	"ecstore/internal/object/objecttest"
	"ecstore/internal/proxy/s3"
)

var (
	bucket   = aws.String("tiles")
	adminKey = catalog.AccessKey{ID: "admin", Secret: "admin-secret"}
)

// fixture is a server on a loopback port, with the bucket "tiles".
type fixture struct {
	*testing.T
	server     *s3.Server
	store      *objecttest.Store
	catalog    *catalogtest.Catalog
	address    string
	endpoint   string
	httpClient *http.Client
	client     *awss3.Client
	injector   atomic.Pointer[func(method, key string) error]
}

func newFixture(t *testing.T, options ...func(*s3.Config)) *fixture {
	f := &fixture{T: t, store: objecttest.NewStore(), catalog: catalogtest.NewCatalog(adminKey)}
	f.injectError("", nil)
	f.store.InjectError = func(method, key string) error { return (*f.injector.Load())(method, key) }
	require.NoError(t, f.catalog.CreateBucket(t.Context(), catalog.Bucket{Name: *bucket}))
	config := s3.Config{Store: f.store, Catalog: f.catalog, Logger: slog.New(slog.DiscardHandler)}
	for _, option := range options {
		option(&config)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := s3.NewServer(config)
	f.server = server
	serveError := make(chan error, 1)
	go func() { serveError <- server.Serve(listener) }()
	f.address, f.endpoint = listener.Addr().String(), "http://"+listener.Addr().String()
	// Every host name resolves to the fixture, so no test reaches another address.
	f.httpClient = &http.Client{Transport: &http.Transport{
		DisableCompression: true, ExpectContinueTimeout: time.Minute,
		DialContext: func(context.Context, string, string) (net.Conn, error) { return net.Dial("tcp", f.address) },
	}}
	f.client = f.newClient(adminKey)
	t.Cleanup(func() {
		f.httpClient.CloseIdleConnections()
		require.NoError(t, server.Shutdown(context.Background()))
		require.NoError(t, <-serveError)
		require.Zero(t, f.store.CountOpenBodies())
	})
	return f
}

// injectError makes every call of one store method fail with err.
func (f *fixture) injectError(failingMethod string, err error) {
	injector := func(method, _ string) error {
		if method == failingMethod {
			return err
		}
		return nil
	}
	f.injector.Store(&injector)
}

func getCredentials(accessKey catalog.AccessKey) aws.Credentials {
	return aws.Credentials{AccessKeyID: accessKey.ID, SecretAccessKey: accessKey.Secret}
}

func (f *fixture) newClient(accessKey catalog.AccessKey, options ...func(*awss3.Options)) *awss3.Client {
	return awss3.New(awss3.Options{
		Region: s3.DefaultRegion, BaseEndpoint: aws.String(f.endpoint), UsePathStyle: true, HTTPClient: f, Retryer: aws.NopRetryer{},
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return getCredentials(accessKey), nil
		}),
	}, options...)
}

// Do implements awss3.HTTPClient. The SDK closes the request's body when the response's headers arrive,
// and its WriteTo then fails with io.EOF. If net/http has not yet checked for the body's end, it takes
// that for a write error and closes the connection during the response. Do therefore hides WriteTo.
func (f *fixture) Do(request *http.Request) (*http.Response, error) {
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = struct{ io.ReadCloser }{request.Body}
	}
	return f.httpClient.Do(request)
}

// newRequest returns an unsigned request. Each header has the form "Name: value".
func (f *fixture) newRequest(method, target, body string, headers ...string) *http.Request {
	request, err := http.NewRequest(method, f.endpoint+target, strings.NewReader(body))
	require.NoError(f, err)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Add(name, value)
	}
	return request
}

func signRequest(t testing.TB, request *http.Request, signedAt time.Time) *http.Request {
	if request.Header.Get("x-amz-content-sha256") == "" {
		request.Header.Set("x-amz-content-sha256", "UNSIGNED-PAYLOAD")
	}
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	require.NoError(t, signer.SignHTTP(t.Context(), getCredentials(adminKey), request,
		request.Header.Get("x-amz-content-sha256"), "s3", s3.DefaultRegion, signedAt))
	return request
}

type response struct {
	*http.Response
	body string
}

func (f *fixture) sendRequest(request *http.Request) response {
	f.Helper()
	result, err := f.httpClient.Do(request)
	require.NoError(f, err)
	defer result.Body.Close()
	body, err := io.ReadAll(result.Body)
	require.NoError(f, err)
	require.NotContains(f, string(body), ` xmlns=""`, "an element has left the namespace of its document")
	return response{result, string(body)}
}

func (f *fixture) sendSigned(method, target, body string, headers ...string) response {
	f.Helper()
	return f.sendRequest(signRequest(f, f.newRequest(method, target, body, headers...), time.Now()))
}

func (f *fixture) requireStatus(status int, actual response) response {
	f.Helper()
	require.Equal(f, status, actual.StatusCode, "%.500s", actual.body)
	return actual
}

func (f *fixture) requireError(status int, code string, actual response) {
	f.Helper()
	require.Contains(f, f.requireStatus(status, actual).body, "<Code>"+code+"</Code>")
}

func requireCode(t testing.TB, code string, err error) {
	t.Helper()
	apiError, found := errors.AsType[smithy.APIError](err)
	require.True(t, found, "expected %s, got %v", code, err)
	require.Equal(t, code, apiError.ErrorCode(), "%v", err)
}

func (f *fixture) putObject(key string, data []byte) *awss3.PutObjectOutput {
	f.Helper()
	output, err := f.client.PutObject(f.Context(), &awss3.PutObjectInput{Bucket: bucket, Key: &key, Body: bytes.NewReader(data)})
	require.NoError(f, err)
	return output
}

// requireContent also makes the SDK validate the checksum that the server returns.
func (f *fixture) requireContent(key string, expected []byte) *awss3.GetObjectOutput {
	f.Helper()
	output, err := f.client.GetObject(f.Context(), &awss3.GetObjectInput{Bucket: bucket, Key: &key})
	require.NoError(f, err)
	defer output.Body.Close()
	actual, err := io.ReadAll(output.Body)
	require.NoError(f, err)
	require.True(f, bytes.Equal(expected, actual), "key %q: expected %d bytes, got %d different ones", key, len(expected), len(actual))
	return output
}

// getTLSConfigs borrows the fixed loopback certificate of package httptest.
func getTLSConfigs() (server, client *tls.Config) {
	source := httptest.NewTLSServer(nil)
	defer source.Close()
	roots := x509.NewCertPool()
	roots.AddCert(source.Certificate())
	return &tls.Config{Certificates: source.TLS.Certificates}, &tls.Config{RootCAs: roots, ServerName: "127.0.0.1"}
}

func generateBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}
