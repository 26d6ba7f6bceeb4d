package s3

import (
	"errors"
	"io"

	"ecstore/internal/fetch"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/stamp"
	"ecstore/internal/proxy/s3/policy"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/s3err"
)

// A restore writes beside the clients of its destination, whose changes have no stamps. It therefore names the state that it has
// found lost, and replaces no other.

var errUnexpectedState = s3err.PreconditionFailed.Errorf("the key no longer has the state that %s and %s describe", stamp.ExpectedParameter, stamp.LostParameter)

var errUnprovenLoss = s3err.ServiceUnavailable.Errorf("the object cannot be read, but its fragments may be on servers that are down or have read errors; retry once those work or have been replaced")

// parseExpectedState replaces r.condition if the write has stamp.ExpectedParameter.
func (s *Server) parseExpectedState(r *request) error {
	text, hasParameter := r.query.Lookup(stamp.ExpectedParameter)
	if !hasParameter {
		return nil
	}
	if _, hasVersion := r.query.Lookup("versionId"); hasVersion || r.accessKey == nil || r.operation.conditions == 0 || !r.operation.acceptsStamp {
		return s3err.InvalidArgument.Errorf("%s applies only to a signed upload or deletion of the current version", stamp.ExpectedParameter)
	}
	if err := s.admitCondition(r, r.key); err != nil {
		return err
	}
	if text == stamp.Unreadable {
		return s.prepareUnconditionalWrite(r)
	}
	seen, err := s.readExpectedState(r)
	if err != nil {
		return err
	}
	isAbsent := seen.Version == [16]byte{} || seen.IsHidden()
	r.condition = &object.Condition{GetDate: metadata.GetDate, DependsOnTags: !isAbsent, Evaluate: func(current *object.Info) error {
		if current == nil {
			current = new(object.Info)
		}
		if current.Version != seen.Version || !isAbsent && current.TagTimestamp != seen.TagTimestamp {
			return errors.Join(object.ErrPreconditionFailed, errUnexpectedState)
		}
		return nil
	}}
	return s.confirmLoss(r, seen.Size)
}

// prepareUnconditionalWrite serves the expected state stamp.Unreadable, on which no condition can be evaluated.
func (s *Server) prepareUnconditionalWrite(r *request) (err error) {
	r.condition = nil
	if _, err := s.readExpectedState(r); err != nil || !r.bucket.IsVersioned() {
		return err
	} else if !s.isAllowed(r.caller, r.bucket, policy.DeleteObjectVersion, r.key) {
		return s3err.ServiceUnavailable.Errorf("the current version cannot be read, and the access key must not delete versions")
	}
	r.idAfterLoss, err = s.getVersionStore().ChooseIDAfterLoss(r.getStoreKey())
	return err
}

// readExpectedState returns the present object, which may be hidden or zero. It fails unless the key has the state that r expects, if
// any. It is called again after the body, because no condition sees a new tombstone, new headers, or the write of an unreadable key.
func (s *Server) readExpectedState(r *request) (object.Info, error) {
	text, hasParameter := r.query.Lookup(stamp.ExpectedParameter)
	if !hasParameter || text == stamp.Unreadable && s.isUnreadable(r.getStoreKey()) {
		return object.Info{}, nil
	} else if text == stamp.Unreadable {
		return object.Info{}, errUnexpectedState
	}
	expected, err := stamp.Parse(text)
	if err != nil {
		return object.Info{}, s3err.InvalidArgument.Errorf("%s: %v", stamp.ExpectedParameter, err)
	}
	result, err := s.config.Store.Get(object.GetRequest{Key: r.getStoreKey(), MetadataOnly: true, NeedsStateID: true})
	isAbsent := errors.Is(err, object.ErrNotFound)
	if err != nil && !isAbsent {
		return object.Info{}, err
	}
	if stamp.New(computeOrigin(r.bucket, r.key), *result.StateID, isAbsent) != expected {
		return object.Info{}, errUnexpectedState
	}
	if hidden, isHidden := errors.AsType[*object.HiddenError](err); isHidden {
		return hidden.Info, nil
	} else if isAbsent {
		return object.Info{}, nil
	}
	return result.Info, nil
}

// confirmLoss checks stamp.LostParameter. The writer may have met an outage that has ended since, and an object that can be read
// again must not be replaced by an older one.
func (s *Server) confirmLoss(r *request, size int64) error {
	text, hasParameter := r.query.Lookup(stamp.LostParameter)
	if !hasParameter {
		return nil
	}
	offset, isValid := parseOffset(text)
	if !isValid || offset > size {
		return s3err.InvalidArgument.Errorf("%s is %.64q, and must be an offset from 0 to %d", stamp.LostParameter, text, size)
	}
	if _, err := s.config.Store.ReadClock(r.getStoreKey()); err != nil {
		return err
	}
	length := min(size-offset, maxVerifiedLength)
	result, err := s.config.Store.Get(object.GetRequest{
		Key: r.getStoreKey(), BypassesCache: true, SelectRange: func(object.Info) (int64, int64) { return offset, length },
	})
	if err == nil {
		defer result.Close()
		if result.Size != size {
			return errUnexpectedState
		} else if result.Body != nil {
			err = result.Body.WriteRange(io.Discard, offset, length)
		}
	}
	switch {
	case err == nil, errors.Is(err, object.ErrNotFound):
		return errUnexpectedState
	case !isLastingRefusal(err):
		return err
	case !s.verifyLoss(r.getStoreKey()):
		return errUnprovenLoss
	}
	return nil
}

// isLastingRefusal is false for a read that has failed by a timeout or by a lost connection.
func isLastingRefusal(err error) bool {
	return errors.Is(err, object.ErrUnavailable) && !errors.Is(err, protocol.ErrDeadline) && !errors.Is(err, fetch.ErrSourceUnavailable)
}

// verifyLoss follows a refused Get, whose error does not tell missing fragments from those of overloaded servers or failing disks.
func (s *Server) verifyLoss(storeKey string) bool {
	verifier, isVerifier := s.config.Store.(interface{ VerifyLoss(key string) bool })
	return !isVerifier || verifier.VerifyLoss(storeKey)
}

// getWriteVersioning lets a write from another cluster replace a version whose bytes are lost. The deletion of that version, which
// any other write needs first, would be replicated, and destroy the last copy.
func (s *Server) getWriteVersioning(r *request, keepsReplaced bool) *object.Versioning {
	if !r.idAfterLoss.IsZero() {
		return nil
	}
	versioning := r.bucket.GetWriteVersioning(keepsReplaced)
	if versioning != nil && (r.stampedWrite != nil || r.query.Get(stamp.LostParameter) != "") {
		versioning.MayDiscard = s.isAllowed(r.caller, r.bucket, policy.DeleteObjectVersion, r.key)
	}
	return versioning
}
