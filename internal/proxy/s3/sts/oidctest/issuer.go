// Package oidctest runs an OIDC issuer on a loopback port, for tests.
package oidctest

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"
)

// Audience is the default audience of a token.
const Audience = "ecstore"

// Issuer publishes one key at a time.
type Issuer struct {
	URL string
	// KeyNumber selects the key that signs and is published.
	KeyNumber atomic.Int32
	// IsDown makes every request fail.
	IsDown atomic.Bool

	t testing.TB
}

// StartIssuer runs an Issuer until the test ends.
func StartIssuer(t testing.TB) *Issuer {
	issuer := &Issuer{t: t}
	server := httptest.NewServer(issuer)
	t.Cleanup(server.Close)
	issuer.URL = server.URL
	return issuer
}

func (i *Issuer) getKey() (id string, key ed25519.PrivateKey) {
	id = fmt.Sprintf("%032d", i.KeyNumber.Load())
	return id, ed25519.NewKeyFromSeed([]byte(id))
}

func (i *Issuer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	id, key := i.getKey()
	switch {
	case i.IsDown.Load():
		http.Error(w, "down", http.StatusServiceUnavailable)
	case r.URL.Path == "/keys":
		publicKey := base64.RawURLEncoding.EncodeToString(key.Public().(ed25519.PublicKey))
		json.NewEncoder(w).Encode(map[string]any{"keys": []any{map[string]string{"kty": "OKP", "crv": "Ed25519", "kid": id, "x": publicKey}}})
	default:
		json.NewEncoder(w).Encode(map[string]string{"issuer": "http://" + r.Host, "jwks_uri": "http://" + r.Host + "/keys"})
	}
}

// SignToken returns a token for subject that is valid for a day. overrides replace its claims.
func (i *Issuer) SignToken(subject string, overrides map[string]any) string {
	claims := jwt.MapClaims{"iss": i.URL, "aud": Audience, "sub": subject, "exp": time.Now().Add(24 * time.Hour).Unix()}
	maps.Copy(claims, overrides)
	id, key := i.getKey()
	token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims)
	token.Header["kid"] = id
	signed, err := token.SignedString(key)
	require.NoError(i.t, err)
	return signed
}
