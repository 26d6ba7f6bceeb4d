package s3

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
	"ecstore/internal/proxy/s3/sigv4"
	"ecstore/internal/proxy/s3/sts"
	"ecstore/internal/s3api/httpheader"
	"ecstore/internal/s3api/s3err"
)

const (
	stsNamespace = "https://sts.amazonaws.com/doc/2011-06-15/"
	// maxFormSize holds the longest WebIdentityToken of AWS and a policy.
	maxFormSize = 32 << 10
	// formTimeout bounds the whole body, because its sender is not yet authenticated.
	formTimeout = 30 * time.Second
)

// stsOperation stands for every call of the Security Token Service. Its handler authenticates the request itself.
var stsOperation = &operation{name: "STS", handle: (*Server).answerSTS}

// stsCall is what the log needs to know about a call.
type stsCall struct {
	action string
	// identity and issuedKeyID describe the new session, as far as the call has got.
	identity    sts.Identity
	issuedKeyID string
}

// isSTSCall takes a request without a bucket.
func (r *request) isSTSCall() bool {
	_, hasAction := r.query.Lookup("Action")
	return r.Method == "POST" || r.Method == "GET" && hasAction
}

func (s *Server) answerSTS(r *request) error {
	form, err := r.readForm()
	if err != nil {
		return err
	}
	values, err := url.ParseQuery(string(form))
	if err != nil {
		return s3err.ValidationError.Errorf("the body is not of the type application/x-www-form-urlencoded")
	}
	for _, parameter := range r.query {
		if !strings.HasPrefix(parameter.Name, "X-Amz-") {
			values.Add(parameter.Name, parameter.Value)
		}
	}
	parameters, err := sts.ParseParameters(values)
	r.stsCall = &stsCall{action: parameters.Action, identity: sts.Identity{SessionName: parameters.SessionName}}
	if err != nil {
		return err
	}
	if parameters.Action == sts.AssumeRoleWithWebIdentity {
		return s.assumeWebRole(r, &parameters)
	}
	if err := s.authenticateForm(r, form); err != nil {
		return err
	}
	if parameters.Action == sts.GetCallerIdentity {
		return r.sendCallerIdentity()
	}
	if r.session != nil {
		return s3err.AccessDenied.Errorf("AssumeRole requires a permanent access key, because a session could otherwise outlive its expiry")
	}
	if role := s.config.Roles.FindRole(parameters.RoleARN); role != nil {
		return s3err.AccessDenied.Errorf("role %q is only for AssumeRoleWithWebIdentity; AssumeRole gives the permissions of the caller's own key", role.Name)
	}
	return s.issueSession(r, r.accessKey, nil, &parameters)
}

// readForm charges the form like a head, because it too must arrive before its sender is authenticated.
func (r *request) readForm() ([]byte, error) {
	maxLength := r.ContentLength
	if maxLength > maxFormSize {
		return nil, r.newLengthError(maxFormSize)
	} else if maxLength < 0 {
		maxLength = maxFormSize
	}
	if !r.ChargeMemory(int(maxLength)) {
		return nil, object.ErrOverloaded
	}
	form := make([]byte, maxLength+1)
	for length := 0; length < len(form); {
		count, err := r.Body.Read(form[length:])
		length += count
		if err == io.EOF && length < len(form) {
			return form[:length], nil
		}
		if err != nil && err != io.EOF || r.config.Now().Sub(r.now) > formTimeout {
			return nil, s3err.RequestTimeout.Errorf("the body did not arrive completely within %s", formTimeout)
		}
	}
	return nil, r.newLengthError(maxFormSize)
}

// authenticateForm requires a signature that covers form.
func (s *Server) authenticateForm(r *request, form []byte) error {
	digest := sha256.Sum256(form)
	payloadHash := httpheader.Field{Name: "x-amz-content-sha256", Value: hex.EncodeToString(digest[:])}
	if declared, isDeclared := r.Headers.Lookup(payloadHash.Name); !isDeclared {
		r.Headers = append(r.Headers, payloadHash)
	} else if declared != payloadHash.Value {
		return s3err.XAmzContentSHA256Mismatch.Errorf("x-amz-content-sha256 of an STS call must be the SHA-256 of its body")
	}
	if err := s.authenticateWith(sigv4.NewSTSVerifier(), r); err != nil {
		return err
	}
	if r.accessKey == nil {
		return s3err.MissingAuthenticationToken.Errorf("%s requires a signature", r.stsCall.action)
	}
	return nil
}

func (s *Server) assumeWebRole(r *request, parameters *sts.Parameters) (err error) {
	role := s.config.Roles.FindRole(parameters.RoleARN)
	if role == nil {
		return s3err.AccessDenied.Errorf("RoleArn %.128q is not arn:aws:iam::%s:role/NAME with a name in the proxy's --roles-file", parameters.RoleARN, ownerID)
	}
	r.stsCall.identity.Role = role.Name
	if r.stsCall.identity.WebSubject, err = role.VerifyToken(context.Background(), parameters.WebIdentityToken, r.now); err != nil {
		return err
	}
	parent, err := s.config.Catalog.GetAccessKey(context.Background(), role.AccessKeyID)
	if errors.Is(err, catalog.ErrNoSuchAccessKey) || err == nil && parent.IsExpired(r.now) {
		return s3err.AccessDenied.Errorf("the access key of role %q does not exist or has expired", role.Name)
	} else if err != nil {
		return convertCatalogError(err)
	}
	return s.issueSession(r, parent, role, parameters)
}

// issueSession answers with new credentials. role is nil for AssumeRole.
func (s *Server) issueSession(r *request, parent *catalog.AccessKey, role *sts.Role, parameters *sts.Parameters) error {
	if err := s.config.Store.GetClusterVersion().Require(format.Version4, "issuing temporary credentials"); err != nil {
		return s3err.NotImplemented.Errorf("%v", err)
	}
	expires, expiryError := parameters.GetExpiry(role, r.now)
	document, policyError := parameters.CompactPolicy()
	if err := cmp.Or(expiryError, policyError); err != nil {
		return err
	}
	session, err := sts.Issue(parent, r.stsCall.identity, document, expires)
	if err != nil {
		return err
	}
	r.stsCall.identity, r.stsCall.issuedKeyID = session.Identity, session.AccessKeyID
	var result struct {
		Credentials                                     struct{ AccessKeyId, SecretAccessKey, SessionToken, Expiration string }
		AssumedRoleUser                                 struct{ Arn, AssumedRoleId string }
		SubjectFromWebIdentityToken, Audience, Provider string `xml:",omitempty"`
	}
	result.Credentials.AccessKeyId, result.Credentials.SecretAccessKey = session.AccessKeyID, session.Secret
	result.Credentials.SessionToken, result.Credentials.Expiration = session.Token, session.Expires.Format(time.RFC3339)
	result.AssumedRoleUser.Arn, result.AssumedRoleUser.AssumedRoleId = formatSessionUser(session)
	if role != nil {
		result.SubjectFromWebIdentityToken, result.Audience, result.Provider = session.WebSubject, role.Audience, role.Issuer
	}
	return r.sendSTSResult(result)
}

func formatSessionUser(session *sts.Session) (arn, userID string) {
	return "arn:aws:sts::" + ownerID + ":assumed-role/" + cmp.Or(session.Role, session.ParentKeyID) + "/" + session.SessionName,
		session.AccessKeyID + ":" + session.SessionName
}

func (r *request) sendCallerIdentity() error {
	result := struct{ Arn, UserId, Account string }{"arn:aws:iam::" + ownerID + ":user/" + r.accessKey.ID, r.accessKey.ID, ownerID}
	if r.session != nil {
		result.Arn, result.UserId = formatSessionUser(r.session)
	}
	return r.sendSTSResult(result)
}

// stsResponse encodes the element ACTIONResult, whose name is not fixed, and the request ID.
type stsResponse struct {
	action, requestID string
	result            any
}

func (s stsResponse) MarshalXML(encoder *xml.Encoder, root xml.StartElement) error {
	return errors.Join(
		encoder.EncodeToken(root),
		encoder.EncodeElement(s.result, xml.StartElement{Name: xml.Name{Local: s.action + "Result"}}),
		encoder.EncodeElement(struct{ RequestId string }{s.requestID}, xml.StartElement{Name: xml.Name{Local: "ResponseMetadata"}}),
		encoder.EncodeToken(root.End()))
}

func (r *request) sendSTSResult(result any) error {
	// A cache on the way must not give the response to a GET to anyone else.
	r.AddHeader("Cache-Control", "no-store")
	action := r.stsCall.action
	return r.sendXML(http.StatusOK, xml.Name{Space: stsNamespace, Local: action + "Response"}, stsResponse{action, string(r.appendID(nil)), result})
}

// sendSTSError uses the error document of STS, since its clients do not understand that of S3.
func (r *request) sendSTSError(failure *s3err.Error) error {
	var document struct {
		Error     struct{ Type, Code, Message string }
		RequestId string
	}
	document.Error.Type, document.Error.Code, document.Error.Message = "Sender", failure.Code.Name, truncateText(failure.Message)
	if failure.Code.Status >= http.StatusInternalServerError {
		document.Error.Type = "Receiver"
	}
	document.RequestId = string(r.appendID(nil))
	return r.sendXML(failure.Code.Status, xml.Name{Space: stsNamespace, Local: "ErrorResponse"}, document)
}
