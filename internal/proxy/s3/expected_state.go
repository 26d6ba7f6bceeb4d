package s3

import (
	"errors"
	"io"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/stamp"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/s3err"
)

// A restore writes beside the clients of its destination, whose changes have no stamps. It therefore names the state that it has
// found lost, and replaces no other.

var errUnexpectedState = s3err.PreconditionFailed.Errorf("the key no longer has the state that %s and %s describe", stamp.ExpectedParameter, stamp.LostParameter)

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
		if !s.isUnreadable(r.getStoreKey()) {
			return errUnexpectedState
		}
		r.condition = nil
		return nil
	}
	expected, err := stamp.Parse(text)
	if err != nil {
		return s3err.InvalidArgument.Errorf("%s: %v", stamp.ExpectedParameter, err)
	}
	result, err := s.config.Store.Get(object.GetRequest{Key: r.getStoreKey(), MetadataOnly: true, NeedsStateID: true})
	isAbsent := errors.Is(err, object.ErrNotFound)
	if err != nil && !isAbsent {
		return err
	}
	if stamp.New(computeOrigin(r.bucket, r.key), *result.StateID, isAbsent) != expected {
		return errUnexpectedState
	}
	seen := result.Info
	if hidden, isHidden := errors.AsType[*object.HiddenError](err); isHidden {
		seen = hidden.Info
	}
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
	isLost := errors.Is(err, object.ErrUnavailable) && !errors.Is(err, protocol.ErrDeadline)
	switch {
	case isLost:
		return nil
	case err == nil, errors.Is(err, object.ErrNotFound):
		return errUnexpectedState
	}
	return err
}
