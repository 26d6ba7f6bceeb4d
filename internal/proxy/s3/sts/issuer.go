package sts

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"ecstore/internal/s3api/s3err"
)

const (
	issuerTimeout = 5 * time.Second
	// keySetLifetime bounds the time for which a key is still trusted after its issuer has withdrawn it.
	keySetLifetime = 10 * time.Minute
	// Anyone can send a token with an unknown key, which makes the proxy fetch the keys again. These limit that load on the issuer.
	issuerRequestsPerSecond, issuerRequestBurst = 2, 10
	maxIssuerResponseSize                       = 1 << 20
)

// signingAlgorithms has no HMAC, whose key would be public here.
var signingAlgorithms = []string{oidc.RS256, oidc.RS384, oidc.RS512, oidc.ES256, oidc.ES384, oidc.ES512, oidc.PS256, oidc.PS384, oidc.PS512, oidc.EdDSA}

// issuer verifies the tokens of one OIDC issuer. It is safe for concurrent use.
type issuer struct {
	url       string
	client    *http.Client
	discovery singleflight.Group
	// keys is nil until a discovery has succeeded.
	keys atomic.Pointer[discoveredKeys]
}

type discoveredKeys struct {
	keySet  *oidc.RemoteKeySet
	expires time.Time
}

func newIssuer(issuerURL string) *issuer {
	transport := issuerTransport{rate.NewLimiter(issuerRequestsPerSecond, issuerRequestBurst)}
	return &issuer{url: issuerURL, client: &http.Client{Transport: transport, Timeout: issuerTimeout}}
}

// verifyToken checks the signature, the issuer, the audience and the period of validity.
func (i *issuer) verifyToken(ctx context.Context, rawToken, audience string, now time.Time) (*oidc.IDToken, error) {
	keys := &lazyKeySet{issuer: i, now: now}
	config := &oidc.Config{ClientID: audience, SupportedSigningAlgs: signingAlgorithms, Now: func() time.Time { return now }}
	token, err := oidc.NewVerifier(i.url, keys, config).Verify(ctx, rawToken)
	if keys.fetchError != nil {
		return nil, fmt.Errorf("%w: %w", s3err.IDPCommunicationError.Errorf("the proxy cannot get the keys of issuer %s; its log has the cause", i.url), keys.fetchError)
	}
	if expired, isExpired := errors.AsType[*oidc.TokenExpiredError](err); isExpired {
		return nil, s3err.ExpiredTokenException.Errorf("the WebIdentityToken expired at %s", expired.Expiry.UTC().Format(time.RFC3339))
	}
	if err != nil {
		return nil, s3err.InvalidIdentityToken.Errorf("the WebIdentityToken is invalid: %.300s", err.Error())
	}
	return token, nil
}

// getKeySet repeats the discovery after keySetLifetime, because an oidc.RemoteKeySet never drops a key by itself.
func (i *issuer) getKeySet(now time.Time) (*oidc.RemoteKeySet, error) {
	if keys := i.keys.Load(); keys != nil && now.Before(keys.expires) {
		return keys.keySet, nil
	}
	_, err, _ := i.discovery.Do("", func() (any, error) {
		ctx := oidc.ClientContext(context.Background(), i.client)
		provider, err := oidc.NewProvider(ctx, i.url)
		if err != nil {
			return nil, err
		}
		var metadata oidc.ProviderConfig
		if err := provider.Claims(&metadata); err != nil {
			return nil, err
		}
		i.keys.Store(&discoveredKeys{oidc.NewRemoteKeySet(ctx, metadata.JWKSURL), now.Add(keySetLifetime)})
		return nil, nil
	})
	if err != nil {
		return nil, err
	}
	return i.keys.Load().keySet, nil
}

// lazyKeySet is the oidc.KeySet of one verification. It keeps the error of a fetch, which the verifier would reduce to text.
type lazyKeySet struct {
	issuer     *issuer
	now        time.Time
	fetchError error
}

func (k *lazyKeySet) VerifySignature(ctx context.Context, rawToken string) ([]byte, error) {
	keySet, err := k.issuer.getKeySet(k.now)
	if err != nil {
		k.fetchError = err
		return nil, err
	}
	payload, err := keySet.VerifySignature(ctx, rawToken)
	// Of the errors for a well-formed token, only that of a fetch wraps another one.
	k.fetchError = errors.Unwrap(err)
	return payload, err
}

// issuerTransport applies its limits to every request, which includes redirects and the URL of the keys.
type issuerTransport struct{ limiter *rate.Limiter }

func (t issuerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := checkSecureURL(request.URL); err != nil {
		return nil, err
	}
	if err := t.limiter.Wait(request.Context()); err != nil {
		return nil, err
	}
	response, err := http.DefaultTransport.RoundTrip(request)
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, maxIssuerResponseSize)
	}
	return response, err
}

// checkSecureURL fails for a location whose keys could be replaced on the network.
func checkSecureURL(location *url.URL) error {
	if location.Scheme == "https" && location.Host != "" || location.Scheme == "http" && net.ParseIP(location.Hostname()).IsLoopback() {
		return nil
	}
	return fmt.Errorf("%q is neither an https URL nor an http URL with a loopback IP address", location)
}
