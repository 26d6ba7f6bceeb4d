package bucketcopy

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/auth"
	smithyendpoints "github.com/aws/smithy-go/endpoints"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"ecstore/internal/s3api/s3err"
)

const skewedTimeDocument = "<Error><Code>RequestTimeTooSkewed</Code><Message>the clocks of this machine and of the proxy differ by more than 15 minutes</Message></Error>"

// endpointPause precedes each probe of an endpoint from which a request has got no response. It is also the timeout of the probe.
const endpointPause = 5 * time.Second

// buildSigningProperties selects the variant of Signature Version 4 that S3 uses, which encodes the path only once.
// The SDK modifies the result, so requests cannot share it.
func buildSigningProperties() (properties smithy.Properties) {
	option := &auth.Option{SchemeID: auth.SchemeIDSigV4}
	smithyhttp.SetDisableDoubleEncoding(&option.SignerProperties, true)
	auth.SetAuthOptions(&properties, []*auth.Option{option})
	return properties
}

// endpointSet spreads the requests of a Bucket over the proxies of one cluster. It is the SDK's resolver and its HTTP client.
type endpointSet struct {
	// transport follows no redirect. An http.Client would follow a 301 or 302 of a PUT with a GET, whose success the SDK would report.
	transport    *http.Transport
	endpoints    []*endpoint
	requestCount atomic.Uint64
}

type endpoint struct {
	bucketURL url.URL
	// probeTime is in Unix nanoseconds, and 0 unless the endpoint is avoided.
	probeTime atomic.Int64
}

// ResolveEndpoint implements s3.EndpointResolverV2.
func (s *endpointSet) ResolveEndpoint(context.Context, s3.EndpointParameters) (smithyendpoints.Endpoint, error) {
	return smithyendpoints.Endpoint{URI: s.chooseEndpoint().bucketURL, Properties: buildSigningProperties()}, nil
}

// chooseEndpoint tests no failed endpoint with the caller's request, whose failure can abort the upload of a large object.
func (s *endpointSet) chooseEndpoint() (chosen *endpoint) {
	first, now := s.requestCount.Add(1), time.Now().UnixNano()
	for offset := range uint64(len(s.endpoints)) {
		chosen = s.endpoints[(first+offset)%uint64(len(s.endpoints))]
		probeTime := chosen.probeTime.Load()
		if probeTime == 0 {
			break
		} else if probeTime < now && chosen.probeTime.CompareAndSwap(probeTime, now+int64(2*endpointPause)) {
			go s.probeEndpoint(chosen)
		}
	}
	return chosen
}

// probeEndpoint accepts any response, so its request needs no signature.
func (s *endpointSet) probeEndpoint(e *endpoint) {
	ctx, cancel := context.WithTimeout(context.Background(), endpointPause)
	defer cancel()
	request := &http.Request{Method: http.MethodHead, URL: new(e.bucketURL), Header: http.Header{}}
	if response, err := s.transport.RoundTrip(request.WithContext(ctx)); err == nil {
		response.Body.Close()
		e.probeTime.Store(0)
	}
}

// Do implements s3.HTTPClient.
func (s *endpointSet) Do(request *http.Request) (*http.Response, error) {
	response, err := s.transport.RoundTrip(request)
	if err != nil && len(s.endpoints) > 1 {
		for _, failed := range s.endpoints {
			if failed.bucketURL.Host == request.URL.Host {
				failed.probeTime.Store(time.Now().Add(endpointPause).UnixNano())
			}
		}
	}
	if err == nil && request.Method == http.MethodHead && response.Header.Get(s3err.CodeHeader) == s3err.RequestTimeTooSkewed.Name {
		// Both parsers of errors read the code from a document.
		response.Body.Close()
		response.Body = io.NopCloser(strings.NewReader(skewedTimeDocument))
	}
	return response, err
}
