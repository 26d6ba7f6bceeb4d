// Package sts issues and verifies temporary credentials.
//
// Nothing is stored about them. The session token states what they are, and both its MAC and the secret key derive from
// the secret of a permanent access key. Every proxy can therefore verify them from its copy of the catalog, and they end with that key.
package sts

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"ecstore/internal/control/catalog"
	"ecstore/internal/proxy/s3/policy"
	"ecstore/internal/s3api/s3err"
)

const (
	// maxTokenLength exceeds the length of every token that Issue returns.
	maxTokenLength = 8 << 10
	// sessionKeyIDLength includes catalog.SessionKeyIDPrefix, and leaves 100 random bits.
	sessionKeyIDLength = 26
	secretLength       = 40
)

// Identity says whose session it is.
type Identity struct {
	// ParentKeyID is the permanent access key from which the session derives.
	ParentKeyID string `json:"key"`
	SessionName string `json:"name,omitempty"`
	// Role and WebSubject are empty unless the session is that of a web identity.
	Role       string `json:"role,omitempty"`
	WebSubject string `json:"web_subject,omitempty"`
}

// tokenClaims is the content of a session token, which is a JWT. Its ID is the access key ID of the session.
type tokenClaims struct {
	jwt.RegisteredClaims
	Identity
	// Policy is a document without white space, or empty. As bytes, it needs no escapes, which could multiply its length.
	Policy []byte `json:"policy,omitempty"`
}

// Session is a verified session token. It is immutable.
type Session struct {
	Identity
	AccessKeyID, Secret, Token string
	Expires                    time.Time
	// Policy is nil if the session has all permissions of its parent key.
	Policy *policy.SessionPolicy

	// parentSecret is the secret with which Token was verified.
	parentSecret string
}

// Issue returns new credentials. policyDocument must be a result of CompactPolicy, or empty.
func Issue(parent *catalog.AccessKey, identity Identity, policyDocument string, expires time.Time) (*Session, error) {
	if parent.IsExpired(expires) {
		expires = parent.Expires
	}
	identity.ParentKeyID = parent.ID
	claims := tokenClaims{Identity: identity, Policy: []byte(policyDocument)}
	claims.ID, claims.ExpiresAt = (catalog.SessionKeyIDPrefix + rand.Text())[:sessionKeyIDLength], jwt.NewNumericDate(expires)
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(deriveKey(parent.Secret, "token", ""))
	if err != nil {
		return nil, err
	}
	return newSession(&claims, token, parent.Secret)
}

// verifyToken does not check the expiry.
func verifyToken(token string, getParent func(id string) (*catalog.AccessKey, error)) (*Session, error) {
	var claims tokenClaims
	var parent *catalog.AccessKey
	var lookupError error
	_, err := jwt.ParseWithClaims(token, &claims, func(*jwt.Token) (any, error) {
		if parent, lookupError = getParent(claims.ParentKeyID); lookupError != nil {
			return nil, lookupError
		}
		return deriveKey(parent.Secret, "token", ""), nil
	}, jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Name}), jwt.WithoutClaimsValidation(), jwt.WithStrictDecoding())
	if lookupError != nil {
		return nil, lookupError
	}
	if err != nil || claims.ExpiresAt == nil {
		return nil, errInvalidToken
	}
	return newSession(&claims, token, parent.Secret)
}

var errInvalidToken = s3err.InvalidToken.Errorf("the session token is malformed, or was not issued for this access key ID")

func newSession(claims *tokenClaims, token, parentSecret string) (_ *Session, err error) {
	session := &Session{
		Identity: claims.Identity, AccessKeyID: claims.ID, Token: token, Expires: claims.ExpiresAt.UTC(), parentSecret: parentSecret,
		Secret: base32.StdEncoding.EncodeToString(deriveKey(parentSecret, "secret", token))[:secretLength],
	}
	if len(claims.Policy) > 0 {
		session.Policy, err = policy.ParseSessionPolicy(string(claims.Policy))
	}
	return session, err
}

// deriveKey separates its results by purpose, and from the keys of Signature Version 4, which start with "AWS4".
func deriveKey(parentSecret, purpose, message string) []byte {
	mac := hmac.New(sha256.New, []byte("ecstore session "+purpose+"\x00"+parentSecret))
	mac.Write([]byte(message))
	return mac.Sum(nil)
}

// CheckValidity fails once s has expired, or parent is no longer the key that s was derived from.
func (s *Session) CheckValidity(parent *catalog.AccessKey, now time.Time) error {
	if parent.Secret != s.parentSecret {
		return errInvalidToken
	}
	if !now.Before(s.Expires) {
		return s3err.ExpiredToken.Errorf("the session expired at %s", s.Expires.Format(time.RFC3339))
	}
	return nil
}
