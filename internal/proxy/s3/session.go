package s3

import (
	"context"
	"errors"
	"time"

	"ecstore/internal/control/catalog"
	"ecstore/internal/proxy/s3/sigv4"
	"ecstore/internal/s3api/s3err"
)

const sessionTokenHeader = "x-amz-security-token"

// authenticateSession is the part of authenticate for temporary credentials.
func (s *Server) authenticateSession(verifier *sigv4.Verifier, r *request, signed *sigv4.Request) error {
	// The token of a presigned URL is in the query. signed keeps the headers as they were sent.
	if err := r.copyQueryHeaders(); err != nil {
		return err
	}
	session, err := s.sessions.GetSession(r.signature.AccessKeyID, r.Headers.Get(sessionTokenHeader), s.getParentKey)
	if err != nil {
		return err
	}
	if err := verifier.Verify(signed, &r.signature, session.Secret); err != nil {
		return err
	}
	r.session = session
	parent, err := s.getParentKey(session.ParentKeyID)
	if err != nil {
		return err
	}
	if err := r.checkValidity(parent, r.now); err != nil {
		return err
	}
	r.caller = caller{parent, session.Policy}
	r.MarkAuthenticated()
	return nil
}

func (s *Server) getParentKey(id string) (*catalog.AccessKey, error) {
	parent, err := s.config.Catalog.GetAccessKey(context.Background(), id)
	if errors.Is(err, catalog.ErrNoSuchAccessKey) {
		return nil, s3err.InvalidAccessKeyID.Errorf("the access key from which the session derives does not exist")
	}
	return parent, convertCatalogError(err)
}

// checkValidity fails once the credentials of r have ended. accessKey is the current state of its permanent key.
func (r *request) checkValidity(accessKey *catalog.AccessKey, now time.Time) error {
	if r.session != nil {
		if err := r.session.CheckValidity(accessKey, now); err != nil {
			return err
		}
	}
	return checkExpiry(accessKey, now)
}

// getSigningSecret requires an authenticated request.
func (r *request) getSigningSecret() string {
	if r.session != nil {
		return r.session.Secret
	}
	return r.accessKey.Secret
}
