package policy

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const validDocument = `{"Version":"2012-10-17","Id":"x","Statement":[{"Sid":"s","Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::tiles/a/*"}]}`

func TestResourcePatterns(t *testing.T) {
	for pattern, subjects := range map[string]map[string]bool{
		"a/*":     {"a/": true, "a/b/c": true, "a": false, "b/a/": false},
		"*.png":   {"a/b.png": true, "a\n.png": true, "a.pngx": false, "axpng": false},
		"?/(x)":   {"é/(x)": true, "ab/(x)": false, "a/x": false},
		`a\\*.b`:  {`a\x.b`: true, "a*.b": false},
		"literal": {"literal": true, "literal2": false},
	} {
		policy, err := Parse("tiles", strings.Replace(validDocument, "a/*", pattern, 1))
		require.NoError(t, err)
		for subject, expected := range subjects {
			require.Equal(t, expected, policy.Allows(GetObject, subject), "%s on %q", pattern, subject)
			require.False(t, policy.Allows(ListBucket, subject))
		}
	}
}

func TestNoStatementIsIgnored(t *testing.T) {
	for _, change := range [][3]string{
		{`"Allow"`, `"Deny"`, "NotImplemented"},
		{`"*",`, `{"AWS":"arn:aws:iam::1:root"},`, "NotImplemented"},
		{`s3:GetObject`, `s3:*`, "NotImplemented"},
		{`"Action"`, `"NotAction"`, "NotImplemented"},
		{`"Sid":"s"`, `"Condition":{"Bool":{"aws:SecureTransport":true}}`, "NotImplemented"},
		{`a/*`, `${aws:username}/*`, "NotImplemented"},
		{`"Sid":"s"`, `"Condition":{"StringEquals":{"s3:prefix":"a"}}`, "MalformedPolicy"},
		{`"Sid"`, `"Unknown"`, "MalformedPolicy"},
		{`tiles/a/*`, `tiles2/*`, "MalformedPolicy"},
		{`tiles/a/*`, `tiles`, "MalformedPolicy"},
		{`]}`, `]}{}`, "MalformedPolicy"},
		{`"Effect"`, `"Effect":"Deny","Effect"`, "is repeated"},
		{`"Effect"`, `"\u0065ffect":"Deny","Effect"`, "is repeated"},
		{`"Statement"`, `"ſtatement":{"Effect":"Deny"},"Statement"`, "is repeated"},
		{`"Sid":"s"`, `"Condition":{"Bool":{"aws:SecureTransport":true},"Bool":{}}`, "is repeated"},
		{`"Sid":"s"`, `"Condition":{"IpAddress":null}`, "is null"},
		{`"Sid":"s"`, `"Condition":{"IpAddress":{}}`, "has no key"},
		{`a/*`, "Z\xfcrich/*", "UTF-8"},
	} {
		_, err := Parse("tiles", strings.Replace(validDocument, change[0], change[1], 1))
		require.ErrorContains(t, err, change[2], change[1])
	}
}

func FuzzParse(f *testing.F) {
	f.Add(validDocument, "a/b")
	f.Fuzz(func(t *testing.T, document, subject string) {
		if policy, err := Parse("tiles", document); err == nil {
			require.NotEmpty(t, policy.grants)
			require.False(t, policy.Allows(^ReadActions, subject), "a policy must grant only reads")
		}
	})
}
