package s3_test

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/proxy/s3"
	"ecstore/internal/proxy/s3/sts"
	"ecstore/internal/proxy/s3/sts/oidctest"
)

const rendererARN = "arn:aws:iam::ecstore:role/renderer"

var rendererKey = catalog.AccessKey{ID: "renderer", Secret: "renderer-secret", Buckets: []string{"tiles/12/"}}

// stsFixture has a clock that the test advances, and the role "renderer".
type stsFixture struct {
	*fixture
	issuer      *oidctest.Issuer
	clockOffset atomic.Int64
}

func newSTSFixture(t *testing.T, options ...func(*s3.Config)) *stsFixture {
	f := &stsFixture{issuer: oidctest.StartIssuer(t)}
	f.fixture = newFixture(t, append(options, func(config *s3.Config) {
		config.Now = f.getTime
		require.NoError(t, config.Roles.AddRole(sts.Role{
			Name: "renderer", Issuer: f.issuer.URL, Audience: oidctest.Audience, AccessKeyID: rendererKey.ID,
			Claims: map[string][]string{"sub": {"render:*"}},
		}))
	})...)
	f.catalog.PutAccessKey(rendererKey)
	return f
}

func (f *stsFixture) getTime() time.Time { return time.Now().Add(time.Duration(f.clockOffset.Load())) }

func (f *stsFixture) newSTSRequest(credentials aws.Credentials, form string) *http.Request {
	request, digest := f.newRequest("POST", "/", form, "Content-Type: application/x-www-form-urlencoded"), sha256.Sum256([]byte(form))
	require.NoError(f, v4.NewSigner().SignHTTP(f.Context(), credentials, request, hex.EncodeToString(digest[:]), "sts", "any-region", f.getTime()))
	return request
}

func (f *stsFixture) callSTS(credentials aws.Credentials, form string) response {
	return f.sendRequest(f.newSTSRequest(credentials, form))
}

func (f *stsFixture) parseCredentials(result response) aws.Credentials {
	f.Helper()
	_, element, _ := strings.Cut(f.requireStatus(200, result).body, "Result>")
	var parsed struct {
		AccessKeyId, SecretAccessKey, SessionToken string
		Expiration                                 time.Time
	}
	require.NoError(f, xml.Unmarshal([]byte(element), &parsed))
	return aws.Credentials{AccessKeyID: parsed.AccessKeyId, SecretAccessKey: parsed.SecretAccessKey, SessionToken: parsed.SessionToken, Expires: parsed.Expiration}
}

// assumeRole takes the statements of the session policy, if any.
func (f *stsFixture) assumeRole(parent catalog.AccessKey, statements ...string) aws.Credentials {
	f.Helper()
	form := "Action=AssumeRole&RoleSessionName=job-1"
	if len(statements) > 0 {
		form += "&Policy=" + url.QueryEscape(`{"Statement": [`+strings.Join(statements, ",")+`]}`)
	}
	return f.parseCredentials(f.callSTS(getCredentials(parent), form))
}

func formatStatement(effect, action, resource string) string {
	return fmt.Sprintf(`{"Effect": %q, "Action": %q, "Resource": "arn:aws:s3:::%s"}`, effect, action, resource)
}

func (f *stsFixture) sendAs(credentials aws.Credentials, method, target, body string, headers ...string) response {
	request := f.newRequest(method, target, body, append(headers, "x-amz-content-sha256: UNSIGNED-PAYLOAD")...)
	require.NoError(f, v4.NewSigner().SignHTTP(f.Context(), credentials, request, "UNSIGNED-PAYLOAD", "s3", s3.DefaultRegion, f.getTime()))
	return f.sendRequest(request)
}

func (f *stsFixture) assumeWebRole(token string) response {
	return f.sendRequest(f.newRequest("POST", "/", "Action=AssumeRoleWithWebIdentity&RoleArn="+rendererARN+"&WebIdentityToken="+token))
}

func TestSessionHasTheIntersectionOfKeyAndPolicy(t *testing.T) {
	f := newSTSFixture(t)
	session := f.assumeRole(rendererKey, formatStatement("Allow", "s3:*", "*"), formatStatement("Deny", "s3:DeleteObject", "tiles/12/keep*"))
	f.requireStatus(200, f.sendAs(session, "PUT", "/tiles/12/keep", "tile"))
	f.requireStatus(200, f.sendAs(session, "PUT", "/tiles/12/a", "tile"))
	f.requireStatus(200, f.sendAs(session, "HEAD", "/tiles", ""))
	f.requireError(403, "AccessDenied", f.sendAs(session, "PUT", "/tiles/13/a", "tile"))
	f.requireError(403, "AccessDenied", f.sendAs(session, "GET", "/tiles?policy", ""))
	f.requireError(403, "AccessDenied", f.sendAs(session, "DELETE", "/tiles/12/keep", ""))
	result := f.sendAs(session, "POST", "/tiles?delete", "<Delete><Object><Key>12/keep</Key></Object><Object><Key>12/a</Key></Object></Delete>")
	require.Contains(t, result.body, "<Deleted><Key>12/a</Key></Deleted><Error><Key>12/keep</Key><Code>AccessDenied</Code>")
	f.requireContent("12/keep", []byte("tile"))
}

func TestSessionGetsNoActionThatItsPolicyDoesNotName(t *testing.T) {
	f := newSTSFixture(t)
	f.putObject("secret", []byte("tile"))
	f.requireStatus(200, f.sendSigned("PUT", "/tiles/tagged", "tile", "x-amz-tagging: a=b"))
	session := f.assumeRole(adminKey, formatStatement("Allow", "s3:PutObject", "tiles/*"), formatStatement("Allow", "s3:Get*", "tiles/tagged"),
		formatStatement("Allow", "s3:CreateBucket", "scratch"))
	for _, request := range [][]string{
		{"GET", "/"}, {"GET", "/tiles"}, {"GET", "/tiles/secret"}, {"DELETE", "/tiles/secret"}, {"PUT", "/tiles/a?tagging"},
		{"DELETE", "/tiles/a?tagging"}, {"PUT", "/tiles/a?acl"}, {"DELETE", "/tiles/a?uploadId=1"}, {"PUT", "/tiles?lifecycle"},
		{"POST", "/tiles?x-ecstore-copy-run&prefix=a"}, {"GET", "/tiles?policy&prefix=tagged"}, {"PUT", "/other"}, {"DELETE", "/tiles"},
		{"PUT", "/tiles/a", "x-amz-tagging: expire=now"}, {"POST", "/tiles/a?uploads", "x-amz-tagging: expire=now"},
		{"PUT", "/tiles/a?x-amz-tagging=expire%3Dnow"}, {"PUT", "/tiles/a", "x-amz-copy-source: tiles/secret"},
		{"PUT", "/tiles/secret", "If-None-Match: *"}, {"PUT", "/scratch", "x-amz-acl: public-read"},
	} {
		result := f.sendAs(session, request[0], request[1], "", request[2:]...)
		require.Contains(t, result.body, "<Code>AccessDenied</Code>", "%q", request)
	}
	f.requireStatus(200, f.sendAs(session, "PUT", "/scratch", ""))
	f.requireStatus(200, f.sendAs(session, "PUT", "/tiles/copy", "", "x-amz-copy-source: tiles/tagged"))
	require.Empty(t, f.sendSigned("HEAD", "/tiles/copy", "").Header.Get("X-Ecstore-Tagging"))
}

func TestSessionEndsAtItsExpiryAndWithItsKey(t *testing.T) {
	f := newSTSFixture(t)
	session := f.assumeRole(rendererKey)
	f.clockOffset.Store(int64(50 * time.Minute))
	f.requireStatus(200, f.sendAs(session, "PUT", "/tiles/12/a", "tile"))
	f.requireError(403, "AccessDenied", f.callSTS(session, "Action=AssumeRole"))
	f.clockOffset.Store(int64(time.Hour))
	f.requireError(400, "ExpiredToken", f.sendAs(session, "GET", "/tiles/12/a", ""))

	expiringKey := rendererKey
	expiringKey.Expires = f.getTime().Add(20 * time.Minute).Truncate(time.Second).UTC()
	f.catalog.PutAccessKey(expiringKey)
	session = f.assumeRole(expiringKey)
	require.Equal(t, expiringKey.Expires, session.Expires)
	f.requireStatus(200, f.sendAs(session, "GET", "/tiles/12/a", ""))
	f.catalog.DeleteAccessKey(rendererKey.ID)
	f.requireError(403, "InvalidAccessKeyId", f.sendAs(session, "GET", "/tiles/12/a", ""))
	f.catalog.PutAccessKey(catalog.AccessKey{ID: rendererKey.ID, Secret: "another-secret"})
	f.requireError(400, "InvalidToken", f.sendAs(session, "GET", "/tiles/12/a", ""))
}

func TestSessionThatExpiresDuringAnUploadChangesNothing(t *testing.T) {
	f := newSTSFixture(t)
	session := f.assumeRole(adminKey)
	injector := func(string, string) error {
		f.clockOffset.Store(int64(time.Hour))
		return nil
	}
	f.injector.Store(&injector)
	f.requireError(400, "ExpiredToken", f.sendAs(session, "PUT", "/tiles/a", "tile"))
	f.requireError(404, "NoSuchKey", f.sendAs(getCredentials(adminKey), "GET", "/tiles/a", ""))
}

func TestSessionTokenCannotBeChangedOrExchanged(t *testing.T) {
	f := newSTSFixture(t)
	narrow, wide := f.assumeRole(adminKey, formatStatement("Allow", "s3:GetObject", "tiles/a")), f.assumeRole(adminKey)
	sendWithToken := func(credentials aws.Credentials, token string) response {
		credentials.SessionToken = token
		return f.sendAs(credentials, "PUT", "/tiles/a", "tile")
	}
	f.requireStatus(200, sendWithToken(wide, wide.SessionToken))
	f.requireError(403, "InvalidAccessKeyId", sendWithToken(narrow, ""))
	f.requireError(400, "InvalidToken", sendWithToken(narrow, wide.SessionToken))
	f.requireError(400, "InvalidToken", sendWithToken(getCredentials(adminKey), narrow.SessionToken))
	f.requireError(403, "SignatureDoesNotMatch", sendWithToken(aws.Credentials{AccessKeyID: wide.AccessKeyID, SecretAccessKey: narrow.SecretAccessKey}, wide.SessionToken))

	claims := jwt.MapClaims{}
	_, _, err := jwt.NewParser().ParseUnverified(narrow.SessionToken, claims)
	require.NoError(t, err)
	delete(claims, "policy")
	unsigned, err := jwt.NewWithClaims(jwt.SigningMethodNone, claims).SignedString(jwt.UnsafeAllowNoneSignatureType)
	require.NoError(t, err)
	resigned, err := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte(narrow.SecretAccessKey))
	require.NoError(t, err)
	for _, token := range []string{unsigned, resigned, narrow.SessionToken + "A", "text", strings.Repeat("a", 9000)} {
		f.requireError(400, "InvalidToken", sendWithToken(narrow, token))
	}
}

func TestSessionPresignsURLs(t *testing.T) {
	f := newSTSFixture(t)
	f.putObject("a", []byte("tile"))
	longestPolicy := formatStatement("Deny", "s3:GetObject", "tiles/"+strings.Repeat("<", 1850))
	session := f.assumeRole(adminKey, formatStatement("Allow", "s3:GetObject", "tiles/a"), longestPolicy)
	client := awss3.NewPresignClient(f.newClient(adminKey, func(options *awss3.Options) {
		options.Credentials = aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return session, nil })
	}))
	for key, expectedStatus := range map[string]int{"a": 200, "b": 403} {
		presigned, err := client.PresignGetObject(t.Context(), &awss3.GetObjectInput{Bucket: bucket, Key: &key})
		require.NoError(t, err)
		f.requireStatus(expectedStatus, f.sendRequest(f.newRequest("GET", strings.TrimPrefix(presigned.URL, f.endpoint), "")))
	}
}

func TestSTSRefusesWhatItDoesNotUnderstand(t *testing.T) {
	f := newSTSFixture(t)
	for form, expected := range map[string]string{
		"Action=GetSessionToken":                      "<Code>InvalidAction</Code>",
		"Action=AssumeRole&PolicyArns.member.1.arn=a": "PolicyArns.member.1.arn",
		"Action=AssumeRole&Policy=":                   "<Code>MalformedPolicyDocument</Code>",
		"Action=AssumeRole&Policy={}":                 "no Statement",
		"Action=AssumeRole&Policy=a&Policy=b":         "repeated",
		"Action=AssumeRole&DurationSeconds=43201":     "between 900 and 43200",
		"Action=AssumeRole&RoleSessionName=a%0Ab":     "RoleSessionName",
		"Action=AssumeRole&RoleArn=" + rendererARN:    "only for AssumeRoleWithWebIdentity",
		"Action=AssumeRole&%zz":                       "x-www-form-urlencoded",

		`Action=AssumeRole&Policy="` + strings.Repeat("a", 2048) + `"`: "<Code>PackedPolicyTooLarge</Code>",
		"Action=AssumeRole&Policy=" + strings.Repeat("a", 40<<10):      "<Code>MaxMessageLengthExceeded</Code>",
	} {
		result := f.callSTS(getCredentials(adminKey), form)
		require.Contains(t, result.body, "<ErrorResponse ", "%.80s", form)
		require.Contains(t, result.body, expected, "%.80s", form)
	}
	require.Contains(t, f.sendRequest(f.newRequest("POST", "/tiles", "", "Content-Type: multipart/form-data; boundary=a")).body, "form uploads")
}

func TestAssumeRoleRequiresASignatureOfItsBody(t *testing.T) {
	f := newSTSFixture(t)
	const form = "Action=AssumeRole"
	f.requireError(403, "MissingAuthenticationToken", f.sendRequest(f.newRequest("POST", "/", form)))
	f.requireError(400, "XAmzContentSHA256Mismatch", f.sendSigned("POST", "/", form))
	f.requireError(403, "SignatureDoesNotMatch", f.callSTS(aws.Credentials{AccessKeyID: adminKey.ID, SecretAccessKey: "wrong"}, form))
	changed := f.newRequest("POST", "/", form+"&RoleSessionName=b")
	changed.Header = f.newSTSRequest(getCredentials(adminKey), form+"&RoleSessionName=a").Header
	f.requireError(403, "SignatureDoesNotMatch", f.sendRequest(changed))
}

func TestWebIdentityGetsTheKeyOfItsRole(t *testing.T) {
	trail := newAuditTrail(t)
	f := newSTSFixture(t, trail.configureServer)
	query := "/?Action=AssumeRoleWithWebIdentity&RoleArn=" + rendererARN + "&WebIdentityToken=" + f.issuer.SignToken("render:7", nil)
	result := f.sendRequest(f.newRequest("GET", query, ""))
	require.Equal(t, "no-store", result.Header.Get("Cache-Control"))
	session := f.parseCredentials(result)
	trail.requireLine(map[string]any{"action": "AssumeRoleWithWebIdentity", "issued_key_id": session.AccessKeyID, "web_subject": "render:7"})
	f.requireStatus(200, f.sendAs(session, "PUT", "/tiles/12/a", "tile"))
	trail.requireLine(map[string]any{"access_key_id": session.AccessKeyID, "parent_key_id": "renderer", "role": "renderer", "web_subject": "render:7"})
	f.requireError(403, "AccessDenied", f.sendAs(session, "PUT", "/tiles/13/a", "tile"))
	f.requireError(400, "ValidationError", f.sendRequest(f.newRequest("GET", query+"&DurationSeconds=3601", "")))
	f.catalog.DeleteAccessKey(rendererKey.ID)
	f.requireError(403, "AccessDenied", f.sendRequest(f.newRequest("GET", query, "")))
}

func TestWebIdentityRefusesInvalidTokens(t *testing.T) {
	f := newSTSFixture(t)
	valid := f.issuer.SignToken("render:7", nil)
	otherParts, validParts := strings.Split(f.issuer.SignToken("render:8", nil), "."), strings.Split(valid, ".")
	const unsignedHeader = "eyJhbGciOiJub25lIn0" // {"alg":"none"}
	for _, test := range []struct{ token, code string }{
		{"", "InvalidIdentityToken"},
		{unsignedHeader + "." + validParts[1] + ".", "InvalidIdentityToken"},
		{validParts[0] + "." + otherParts[1] + "." + validParts[2], "InvalidIdentityToken"},
		{f.issuer.SignToken("render:7", map[string]any{"aud": "other"}), "InvalidIdentityToken"},
		{f.issuer.SignToken("render:7", map[string]any{"iss": f.issuer.URL + "/other"}), "InvalidIdentityToken"},
		{f.issuer.SignToken("render:7", map[string]any{"nbf": time.Now().Add(time.Hour).Unix()}), "InvalidIdentityToken"},
		{f.issuer.SignToken("render:7", map[string]any{"exp": time.Now().Unix() - 1}), "ExpiredTokenException"},
		{f.issuer.SignToken("viewer:render:7", nil), "AccessDenied"},
	} {
		require.Contains(t, f.assumeWebRole(test.token).body, "<Code>"+test.code+"</Code>", test.token)
	}
	f.parseCredentials(f.assumeWebRole(valid))
}

func TestWebIdentityFollowsTheKeysOfItsIssuer(t *testing.T) {
	f := newSTSFixture(t)
	oldToken := f.issuer.SignToken("render:7", nil)
	f.issuer.IsDown.Store(true)
	f.requireError(503, "IDPCommunicationError", f.assumeWebRole(oldToken))
	f.issuer.IsDown.Store(false)
	f.parseCredentials(f.assumeWebRole(oldToken))

	f.issuer.KeyNumber.Add(1)
	f.clockOffset.Store(int64(10 * time.Minute))
	f.requireError(400, "InvalidIdentityToken", f.assumeWebRole(oldToken))
	f.parseCredentials(f.assumeWebRole(f.issuer.SignToken("render:7", nil)))
}
