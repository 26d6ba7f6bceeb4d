package policy

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func parseStatementList(statements string) (*SessionPolicy, error) {
	return ParseSessionPolicy(`{"Version": "2012-10-17", "Statement": [` + statements + `]}`)
}

func TestWildcardAllowsEveryAction(t *testing.T) {
	policy, err := parseStatementList(`{"Effect": "Allow", "Action": "s3:*", "Resource": "*"}`)
	require.NoError(t, err)
	allowed, denied := policy.Evaluate(actionLimit-1, "tiles", "a")
	require.Equal(t, actionLimit-1, allowed, "an action has no entry in actionsByName")
	require.Zero(t, denied)
}

func TestSessionPolicyMatchesActionsResourcesAndPrefixes(t *testing.T) {
	policy, err := parseStatementList(`
		{"Effect": "Deny", "Action": "s3:Get*", "Resource": "arn:aws:s3:::*/secret/*"},
		{"Effect": "Allow", "Action": ["s3:GetObject", "S3:putobject"], "Resource": ["arn:aws:s3:::tiles/*", "arn:aws:s3:::layers/?.png"]},
		{"Effect": "Allow", "Action": "s3:ListBucket", "Resource": "arn:aws:s3:::tiles", "Condition": {"StringLike": {"s3:prefix": "12/*"}}},
		{"Effect": "Allow", "Action": "s3:*", "Resource": "arn:aws:s3:::scratch"}`)
	require.NoError(t, err)
	for _, test := range []struct {
		action              Action
		bucketName, subject string
		isAllowed           bool
	}{
		{GetObject, "tiles", "a", true},
		{GetObject, "tiles2", "a", false},
		{GetObject, "tiles", "secret/a", false},
		{PutObject, "tiles", "secret/a", true},
		{PutObjectTagging, "tiles", "a", false},
		{GetObjectVersion, "tiles", "a", false},
		{DeleteObject, "tiles", "a", false},
		{GetObject, "layers", "a.png", true},
		{GetObject, "layers", "ab.png", false},
		{ListBucket, "tiles", "12/3", true},
		{ListBucket, "tiles", "", false},
		{ListVersions, "tiles", "12/3", false},
		{UseCopyRun, "tiles", "a", false},
		{PutBucketPolicy, "scratch", "", true},
		{PutBucketPolicy, "tiles", "", false},
		{GetObject, "scratch", "a", false},
		{ListBuckets, "", "", false},
	} {
		allowed, _ := policy.Evaluate(test.action, test.bucketName, test.subject)
		require.Equal(t, test.isAllowed, allowed != 0, "%+v", test)
	}
}

func TestSessionPolicyRefusesWhatItDoesNotUnderstand(t *testing.T) {
	for members, expected := range map[string]string{
		`"Effect": "allow", "Action": "s3:*", "Resource": "*"`:                                                         "requires Effect",
		`"Effect": "Deny", "Action": [], "Resource": "*"`:                                                              "requires Effect",
		`"Effect": "Deny", "NotAction": "s3:GetObject", "Resource": "*"`:                                               "NotAction",
		`"Effect": "Deny", "Action": "s3:*", "Resource": "*", "NotResource": "*"`:                                      "NotResource",
		`"Effect": "Deny", "Action": "s3:*", "Resource": "*", "Principal": "*"`:                                        "no Principal",
		`"Effect": "Deny", "Action": "s3:*", "Resource": "*", "Conditions": {}`:                                        "Conditions",
		`"Effect": "Deny", "Action": "s3:*", "Resource": "*", "effect": "Allow"`:                                       "repeated",
		`"Effect": "Deny", "Action": "s3:DeleteObjects", "Resource": "*"`:                                              "s3:DeleteObjects",
		`"Effect": "Deny", "Action": "ec2:*", "Resource": "*"`:                                                         "ec2:*",
		`"Effect": "Deny", "Action": "s3:*", "Resource": "tiles/*"`:                                                    "tiles/*",
		`"Effect": "Deny", "Action": "s3:*", "Resource": "arn:aws:s3:::tiles/${aws:userid}"`:                           "variables",
		`"Effect": "Deny", "Action": "s3:DeleteObject", "Resource": "arn:aws:s3:::tiles"`:                              "no Action",
		`"Effect": "Deny", "Action": "s3:ListBucket", "Resource": "arn:aws:s3:::tiles/a/*"`:                            "no Action",
		`"Effect": "Allow", "Action": "s3:*", "Resource": "*", "Condition": {"StringLike": {"s3:prefix": "a"}}`:        "does not apply",
		`"Effect": "Allow", "Action": "s3:*", "Resource": "*", "Condition": {"IpAddress": {"aws:SourceIp": "::1/64"}}`: "IpAddress",
	} {
		_, err := parseStatementList("{" + members + "}")
		require.ErrorContains(t, err, expected, members)
	}
}

func TestSessionPolicyRefusesADenialThatCanMatchNothing(t *testing.T) {
	for members, expected := range map[string]string{
		`"Action": ["s3:ListBucket", "s3:GetObject"], "Resource": "arn:aws:s3:::tiles"`:              `Action "s3:GetObject"`,
		`"Action": ["s3:ListBucket", "s3:GetObject"], "Resource": "arn:aws:s3:::tiles/secret/*"`:     `Action "s3:ListBucket"`,
		`"Action": "s3:ListAllMyBuckets", "Resource": "arn:aws:s3:::tiles"`:                          "no Action",
		`"Action": "s3:GetObject", "Resource": "arn:aws:s3:::Tiles/*"`:                               "bucket name",
		`"Action": "s3:GetObject", "Resource": "arn:aws:s3:::/tiles/*"`:                              "bucket name",
		`"Action": "s3:ListBucket", "Resource": "*", "Condition": {"StringLike": {"s3:prefix": []}}`: "no value",
	} {
		_, err := parseStatementList(`{"Effect": "Deny", ` + members + "}")
		require.ErrorContains(t, err, expected, members)
	}
	_, err := parseStatementList(`
		{"Effect": "Deny", "Action": ["s3:GetObject", "s3:Put*"], "Resource": ["arn:aws:s3:::tiles", "arn:aws:s3:::tiles/*"]},
		{"Effect": "Deny", "Action": "s3:*", "Resource": "arn:aws:s3:::layers-*/secret/*"},
		{"Effect": "Allow", "Action": ["s3:ListBucket", "s3:GetObject"], "Resource": "arn:aws:s3:::tiles/*"}`)
	require.NoError(t, err)
}
