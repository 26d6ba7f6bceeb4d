// Package policy evaluates the subset of bucket policies that grants read access to everyone.
// Parse refuses every other policy, so no statement is ever ignored.
package policy

import (
	"encoding/json"
	"errors"
	"regexp"
	"slices"
	"strings"

	"ecstore/internal/proxy/s3/s3err"
)

// MaxSize bounds a policy document.
const MaxSize = 20 << 10

// Action is a permission that a policy can grant, in lower case.
type Action string

// The supported actions.
const (
	GetObject         Action = "s3:getobject"
	GetObjectTagging  Action = "s3:getobjecttagging"
	ListBucket        Action = "s3:listbucket"
	ListVersions      Action = "s3:listbucketversions"
	GetBucketLocation Action = "s3:getbucketlocation"
	// GetObjectVersion takes the role of GetObject in a request with a versionId.
	GetObjectVersion Action = "s3:getobjectversion"
)

// Policy is a parsed policy. The zero Policy grants nothing.
type Policy struct{ grants []grant }

// grant allows an action on the subjects that satisfy every condition. The subject is the key of
// an object action and the prefix parameter of a bucket action.
type grant struct {
	action     Action
	conditions []condition
}

// condition is satisfied if any of its matchers is.
type condition []func(subject string) bool

// Allows reports whether everyone may perform action on subject: the key for an object action,
// and the prefix parameter for a bucket action.
func (p *Policy) Allows(action Action, subject string) bool {
	isViolated := func(c condition) bool {
		return !slices.ContainsFunc(c, func(match func(string) bool) bool { return match(subject) })
	}
	for _, grant := range p.grants {
		if grant.action == action && !slices.ContainsFunc(grant.conditions, isViolated) {
			return true
		}
	}
	return false
}

// list is a JSON value that is either one element or an array of them.
type list[T any] []T

func (l *list[T]) UnmarshalJSON(data []byte) error {
	if data[0] == '[' {
		return decodeStrictly(string(data), (*[]T)(l))
	}
	*l = make(list[T], 1)
	return decodeStrictly(string(data), &(*l)[0])
}

func decodeStrictly(data string, target any) error {
	if !json.Valid([]byte(data)) {
		return errors.New("not valid JSON")
	}
	decoder := json.NewDecoder(strings.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode(target)
}

type statement struct {
	Sid, Effect                          string
	Principal                            json.RawMessage
	Action, Resource                     list[string]
	Condition                            map[string]map[string]json.RawMessage
	NotPrincipal, NotAction, NotResource json.RawMessage
}

// Parse returns a MalformedPolicy or NotImplemented error unless it supports all of document.
func Parse(bucketName, document string) (*Policy, error) {
	var parsed struct {
		Version, ID string
		Statement   list[statement]
	}
	if err := decodeStrictly(document, &parsed); err != nil {
		return nil, s3err.MalformedPolicy.Errorf("invalid policy: %.200v", err)
	}
	if parsed.Version != "" && parsed.Version != "2012-10-17" && parsed.Version != "2008-10-17" {
		return nil, s3err.MalformedPolicy.Errorf("unknown policy Version %.64q", parsed.Version)
	}
	if len(parsed.Statement) == 0 {
		return nil, s3err.MalformedPolicy.Errorf("the policy has no Statement")
	}
	policy := &Policy{}
	for _, statement := range parsed.Statement {
		grants, err := statement.compileGrants(bucketName)
		if err != nil {
			return nil, err
		}
		policy.grants = append(policy.grants, grants...)
	}
	return policy, nil
}

func (s *statement) validateForm() error {
	switch {
	case s.Effect == "Deny" || s.NotPrincipal != nil || s.NotAction != nil || s.NotResource != nil:
		return s3err.NotImplemented.Errorf("Deny, NotPrincipal, NotAction and NotResource are not supported")
	case s.Effect != "Allow" || s.Principal == nil || len(s.Action) == 0 || len(s.Resource) == 0:
		return s3err.MalformedPolicy.Errorf("a statement requires Effect (Allow or Deny), Principal, Action and Resource")
	}
	var principal struct{ AWS list[string] }
	if string(s.Principal) != `"*"` && (decodeStrictly(string(s.Principal), &principal) != nil || !slices.Contains(principal.AWS, "*")) {
		return s3err.NotImplemented.Errorf(`Principal %.64q is not supported; only "*" is`, s.Principal)
	}
	return nil
}

func (s *statement) compileGrants(bucketName string) ([]grant, error) {
	if err := s.validateForm(); err != nil {
		return nil, err
	}
	coversBucket, keys, err := s.compileResources(bucketName)
	if err != nil {
		return nil, err
	}
	prefixes, err := s.compileConditions()
	if err != nil {
		return nil, err
	}
	var grants []grant
	for _, name := range s.Action {
		switch action := Action(strings.ToLower(name)); {
		case !slices.Contains([]Action{GetObject, GetObjectVersion, GetObjectTagging, ListBucket, ListVersions, GetBucketLocation}, action):
			return nil, s3err.NotImplemented.Errorf("Action %.64q is not supported; a policy can only grant reads", name)
		case len(prefixes) > 0 && action != ListBucket && action != ListVersions:
			return nil, s3err.MalformedPolicy.Errorf("condition s3:prefix does not apply to Action %.64q", name)
		case strings.HasPrefix(string(action), string(GetObject)):
			if len(keys) > 0 {
				grants = append(grants, grant{action, []condition{keys}})
			}
		case coversBucket:
			grants = append(grants, grant{action, prefixes})
		}
	}
	if len(grants) == 0 {
		return nil, s3err.MalformedPolicy.Errorf("no Action of a statement applies to its Resource")
	}
	return grants, nil
}

func (s *statement) compileResources(bucketName string) (coversBucket bool, keys condition, err error) {
	bucketARN := "arn:aws:s3:::" + bucketName
	for _, resource := range s.Resource {
		pattern, isObject := strings.CutPrefix(resource, bucketARN+"/")
		switch {
		case resource == bucketARN:
			coversBucket = true
		case !isObject:
			return false, nil, s3err.MalformedPolicy.Errorf("Resource %.128q is outside %s", resource, bucketARN)
		default:
			match, err := compilePattern(pattern, true)
			if err != nil {
				return false, nil, err
			}
			keys = append(keys, match)
		}
	}
	return coversBucket, keys, nil
}

func (s *statement) compileConditions() (conditions []condition, err error) {
	for operator, operands := range s.Condition {
		for name, encoded := range operands {
			if operator != "StringEquals" && operator != "StringLike" || !strings.EqualFold(name, "s3:prefix") {
				return nil, s3err.NotImplemented.Errorf("condition %.64q on %.64q is not supported", operator, name)
			}
			var patterns list[string]
			if err := json.Unmarshal(encoded, &patterns); err != nil {
				return nil, s3err.MalformedPolicy.Errorf("the value of s3:prefix must be a string or an array of strings")
			}
			matchers := make(condition, len(patterns))
			for index, pattern := range patterns {
				if matchers[index], err = compilePattern(pattern, operator == "StringLike"); err != nil {
					return nil, err
				}
			}
			conditions = append(conditions, matchers)
		}
	}
	return conditions, nil
}

// compilePattern supports the wildcards * and ?. The usual form, a prefix, needs no regexp.
func compilePattern(pattern string, hasWildcards bool) (func(string) bool, error) {
	switch index := strings.IndexAny(pattern, "*?"); {
	case strings.Contains(pattern, "${"):
		return nil, s3err.NotImplemented.Errorf("policy variables are not supported in %.128q", pattern)
	case index < 0 || !hasWildcards:
		return func(subject string) bool { return subject == pattern }, nil
	case pattern[index:] == "*":
		return func(subject string) bool { return strings.HasPrefix(subject, pattern[:index]) }, nil
	}
	expression, err := regexp.Compile("(?s)^" + strings.NewReplacer(`\*`, ".*", `\?`, ".", `\\`, `\\`).Replace(regexp.QuoteMeta(pattern)) + "$")
	if err != nil {
		return nil, s3err.MalformedPolicy.Errorf("invalid pattern %.128q", pattern)
	}
	return expression.MatchString, nil
}
