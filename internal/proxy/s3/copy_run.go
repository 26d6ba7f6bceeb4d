package s3

import (
	"net/http"

	"ecstore/internal/base/format"
	"ecstore/internal/proxy/s3/copyrun"
	"ecstore/internal/s3api/s3err"
)

const (
	// copyRunName is both the subresource of the two calls in this file and the header that carries a token.
	copyRunName = "x-ecstore-copy-run"
	// startDelayHeader has the milliseconds that a run must wait before it reads the bucket.
	startDelayHeader = "X-Ecstore-Start-Delay"
)

// openCopyRuns fails below version 4, where an older proxy would ignore the token of a write. Its error is the one that
// such a proxy gives to a registration, after which a run continues without a token.
func (s *Server) openCopyRuns(r *request) (copyrun.Registry, error) {
	if err := s.config.Store.GetClusterVersion().Require(format.Version4, "a copy run"); err != nil {
		return copyrun.Registry{}, s3err.NotImplemented.Errorf("%v", err)
	}
	return copyrun.NewRegistry(s.config.Store, r.bucketName, &s.copyRuns), nil
}

func (s *Server) startCopyRun(r *request) error {
	registry, err := s.openCopyRuns(r)
	if err != nil {
		return err
	}
	prefix := r.query.Get("prefix")
	if err := validateKey(prefix); err != nil {
		return err
	}
	token, err := registry.Register(prefix)
	if err != nil {
		return err
	}
	r.AddHeader(copyRunName, token)
	r.AddIntegerHeader(startDelayHeader, copyrun.GetStartDelay().Milliseconds())
	return r.sendStatus(http.StatusOK)
}

func (s *Server) getCopyRun(r *request) error {
	registry, err := s.openCopyRuns(r)
	if err != nil {
		return err
	}
	token, err := registry.ReadNewestToken()
	if err != nil {
		return err
	}
	r.AddHeader(copyRunName, token)
	return r.sendStatus(http.StatusOK)
}

// openCopyRunGuard sets r.copyRunGuard if a write has a token. A superseded write is refused only by its check of the
// client, because a client that is still sending its body could miss an earlier response.
func (s *Server) openCopyRunGuard(r *request) error {
	token, hasToken := r.Headers.Lookup(copyRunName)
	if !hasToken {
		return nil
	}
	if r.key == "" {
		return s3err.NotImplemented.Errorf("%s does not support the header %s", r.operation.name, copyRunName)
	}
	if len(token) != copyrun.TokenLength {
		return s3err.InvalidArgument.Errorf("%s %.64q is not a token of %d characters", copyRunName, token, copyrun.TokenLength)
	}
	registry, err := s.openCopyRuns(r)
	if err != nil {
		return err
	}
	r.copyRunGuard, err = registry.NewGuard(token, r.key, s.config.Now)
	return err
}
