package sts

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/proxy/s3/sts/oidctest"
)

func newRole(issuerURL string) Role {
	return Role{Name: "renderer", Issuer: issuerURL, Audience: oidctest.Audience, AccessKeyID: "key", Claims: map[string][]string{"sub": {"*"}, "groups": {"render"}}}
}

func TestUnsafeRoleIsRefused(t *testing.T) {
	for expected, change := range map[string]func(*Role){
		"claims is required":         func(r *Role) { r.Claims = nil },
		`claim "sub" has no pattern`: func(r *Role) { r.Claims["sub"] = nil },
		"audience and":               func(r *Role) { r.Audience = "" },
		"neither an https URL":       func(r *Role) { r.Issuer = "http://issuer.invalid" },
		"not between 900 and 43200":  func(r *Role) { r.MaxDurationSeconds = 60 },
		"used twice":                 func(*Role) {},
	} {
		var roles Roles
		require.NoError(t, roles.AddRole(newRole("https://issuer.invalid")))
		role := newRole("https://issuer.invalid")
		change(&role)
		require.ErrorContains(t, roles.AddRole(role), expected)
	}
}

func TestTokenMustMatchEveryClaim(t *testing.T) {
	issuer := oidctest.StartIssuer(t)
	var roles Roles
	require.NoError(t, roles.AddRole(newRole(issuer.URL)))
	verifyGroups := func(groups any) error {
		token := issuer.SignToken("job", map[string]any{"groups": groups})
		_, err := roles.FindRole("arn:aws:iam::ecstore:role/renderer").VerifyToken(t.Context(), token, time.Now())
		return err
	}
	require.NoError(t, verifyGroups("render"))
	require.NoError(t, verifyGroups([]any{7, "view", "render"}))
	for _, groups := range []any{nil, "renderers", []string{}, []string{"view"}, map[string]bool{"render": true}} {
		require.ErrorContains(t, verifyGroups(groups), `the claim "groups"`)
	}
}

func TestCustomClaimCannotReplaceARegisteredOne(t *testing.T) {
	issuer := oidctest.StartIssuer(t)
	var roles Roles
	require.NoError(t, roles.AddRole(newRole(issuer.URL)))
	// Package json takes the last matching member, and U+017F sorts after "s" and folds to it.
	for _, name := range []string{"\u017fub", "SUB", "Aud", "EXP"} {
		claims := map[string]any{"groups": "render", name: map[string]any{"Aud": oidctest.Audience, "EXP": 1 << 40}[name]}
		if claims[name] == nil {
			claims[name] = "administrator"
		}
		_, err := roles.FindRole("arn:aws:iam::ecstore:role/renderer").VerifyToken(t.Context(), issuer.SignToken("job", claims), time.Now())
		require.ErrorContains(t, err, "only in its case", name)
	}
}
