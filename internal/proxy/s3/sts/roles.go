package sts

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"ecstore/internal/proxy/s3/policy"
	"ecstore/internal/s3api/s3err"
)

// maxSubjectLength is the limit of OpenID Connect.
const maxSubjectLength = 255

var roleNamePattern = regexp.MustCompile(`^[\w+=,.@-]{1,64}$`)

// Role says which tokens of an OIDC issuer are exchanged for sessions of which access key.
type Role struct {
	Name     string `json:"name"`
	Issuer   string `json:"issuer"`
	Audience string `json:"audience"`
	// Claims maps the name of a claim to patterns with * and ?. A token must match one pattern of every claim.
	Claims             map[string][]string `json:"claims"`
	AccessKeyID        string              `json:"access_key_id"`
	MaxDurationSeconds int32               `json:"max_duration_seconds"`

	matchers map[string]func(string) bool
	issuer   *issuer
}

func (r *Role) getMaxDuration() time.Duration {
	return cmp.Or(time.Duration(r.MaxDurationSeconds)*time.Second, defaultDuration)
}

// Roles is the set of configured roles. The zero Roles has none.
type Roles struct{ roles []*Role }

// AddRole validates role. It does not contact the issuer, so that a proxy can start while that is down.
func (r *Roles) AddRole(role Role) error {
	if err := role.compileConditions(); err != nil {
		return err
	}
	role.issuer = newIssuer(role.Issuer)
	for _, other := range r.roles {
		if other.Name == role.Name {
			return fmt.Errorf("name %q is used twice", role.Name)
		}
		if other.Issuer == role.Issuer {
			role.issuer = other.issuer
		}
	}
	r.roles = append(r.roles, &role)
	return nil
}

func (r *Role) compileConditions() (err error) {
	switch {
	case !roleNamePattern.MatchString(r.Name):
		return errors.New("name must have 1 to 64 letters, digits and characters of _+=,.@-")
	case r.Audience == "" || r.AccessKeyID == "":
		return errors.New("audience and access_key_id are required")
	case len(r.Claims) == 0:
		// A shared issuer, such as that of a CI service, gives anyone a token for any audience.
		return errors.New(`claims is required; {"sub": ["*"]} accepts every token of the issuer for the audience`)
	case r.getMaxDuration() < minDuration || r.getMaxDuration() > maxDuration:
		return fmt.Errorf("max_duration_seconds %d is not between %.0f and %.0f", r.MaxDurationSeconds, minDuration.Seconds(), maxDuration.Seconds())
	}
	location, err := url.Parse(r.Issuer)
	if err == nil {
		err = checkSecureURL(location)
	}
	if err != nil {
		return fmt.Errorf("issuer: %w", err)
	}
	r.matchers = map[string]func(string) bool{}
	for name, patterns := range r.Claims {
		if len(patterns) == 0 {
			return fmt.Errorf("claim %q has no pattern", name)
		}
		if r.matchers[name], err = policy.CompileMatcher(patterns); err != nil {
			return fmt.Errorf("claim %q: %w", name, err)
		}
	}
	return nil
}

// FindRole returns the role that roleARN names in the form arn:PARTITION:iam::ACCOUNT:role/NAME, or nil.
func (r *Roles) FindRole(roleARN string) *Role {
	_, name, _ := strings.Cut(roleARN, ":role/")
	for _, role := range r.roles {
		if role.Name == name {
			return role
		}
	}
	return nil
}

// VerifyToken returns the subject of an OIDC token that may assume r.
func (r *Role) VerifyToken(ctx context.Context, rawToken string, now time.Time) (subject string, _ error) {
	token, err := r.issuer.verifyToken(ctx, rawToken, r.Audience, now)
	if err != nil {
		return "", err
	}
	var claims map[string]any
	if err := token.Claims(&claims); err != nil || token.Subject == "" || len(token.Subject) > maxSubjectLength {
		return "", s3err.InvalidIdentityToken.Errorf("the claim sub must have 1 to %d bytes", maxSubjectLength)
	}
	if err := checkClaimNames(claims); err != nil {
		return "", err
	}
	for name, matchPatterns := range r.matchers {
		values, isArray := claims[name].([]any)
		if !isArray {
			values = []any{claims[name]}
		}
		isMatch := func(value any) bool {
			text, isString := value.(string)
			return isString && matchPatterns(text)
		}
		if !slices.ContainsFunc(values, isMatch) {
			return token.Subject, s3err.AccessDenied.Errorf("the claim %q of the token does not match role %q", name, r.Name)
		}
	}
	return token.Subject, nil
}

// checkClaimNames refuses a custom claim that package oidc has taken for a registered one, because package json ignores the case of names.
func checkClaimNames(claims map[string]any) error {
	for name := range claims {
		for _, registered := range [...]string{"iss", "sub", "aud", "exp", "nbf"} {
			if name != registered && strings.EqualFold(name, registered) {
				return s3err.InvalidIdentityToken.Errorf("the name of the claim %q differs from %q only in its case", name, registered)
			}
		}
	}
	return nil
}
