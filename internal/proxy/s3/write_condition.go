package s3

import (
	"strings"

	"ecstore/internal/object"
	"ecstore/internal/proxy/s3/policy"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/s3err"
)

// conditionHeaders is the set of precondition headers that a write operation honors.
type conditionHeaders uint8

const (
	acceptsIfMatch conditionHeaders = 1 << iota
	acceptsIfNoneMatch
)

// parseWriteCondition sets r.condition if a write has a precondition header. It refuses every
// precondition that r.operation would not honor.
func (s *Server) parseWriteCondition(r *request) (err error) {
	var present conditionHeaders
	for _, header := range r.Headers {
		var current conditionHeaders
		switch header.Name {
		case "if-match":
			current = acceptsIfMatch
		case "if-none-match":
			current = acceptsIfNoneMatch
		case "if-unmodified-since":
		default:
			continue
		}
		present |= current
		if r.operation.conditions&current == 0 {
			return s3err.NotImplemented.Errorf("%s does not support the header %s", r.operation.name, header.Name)
		}
	}
	switch present {
	case 0:
		return nil
	case acceptsIfMatch:
		r.condition, err = newETagCondition("If-Match", r.joinHeader("if-match"))
	case acceptsIfNoneMatch:
		if value := r.joinHeader("if-none-match"); value != "*" {
			return s3err.NotImplemented.Errorf("If-None-Match %.64q is not supported on a write; expected *", value)
		}
		r.condition = &object.Condition{}
	default:
		return s3err.NotImplemented.Errorf("a write supports If-Match or If-None-Match, but not both")
	}
	if err != nil {
		return err
	}
	return s.admitCondition(r, r.key)
}

// newETagCondition matches the entity tags in etags, the value of the header or element name.
func newETagCondition(name, etags string) (*object.Condition, error) {
	if strings.Trim(etags, ", \t\r\n") == "" {
		return nil, s3err.InvalidArgument.Errorf("%s is empty; expected an entity tag or *", name)
	}
	if etags == "*" {
		return &object.Condition{GetDate: metadata.GetDate, Matches: func(object.Info) bool { return true }, MatchesEveryObject: true}, nil
	}
	// The store may call Matches after the request's buffer has been reused.
	etags = strings.Clone(etags)
	return &object.Condition{GetDate: metadata.GetDate, Matches: func(current object.Info) bool {
		attributes, err := metadata.DecodeAttributes(current.Attributes)
		return err == nil && matchETag(etags, &attributes, false)
	}}, nil
}

// admitCondition fails unless the cluster supports conditions, and the caller may learn what their
// outcome shows: whether key exists, and its ETag.
func (s *Server) admitCondition(r *request, key string) error {
	if !s.isAllowed(r.caller, r.bucket, policy.GetObject, key) || !s.isAllowed(r.caller, r.bucket, policy.ListBucket, key) {
		return errAccessDenied
	}
	return nil
}
