// Package policy evaluates the bucket policies that grant read access to everyone, and the session policies
// that restrict temporary credentials. It refuses every policy that it does not support, so no statement is ever ignored.
package policy

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"unicode/utf8"

	"ecstore/internal/s3api/s3err"
)

// MaxSize bounds a policy document.
const MaxSize = 20 << 10

// Policy is a parsed policy. The zero Policy grants nothing.
type Policy struct {
	grants []grant
	// namedActions includes those that apply to no resource of their statement.
	namedActions Action
}

// NamesAction reports whether the document has the name of any of actions.
func (p *Policy) NamesAction(actions Action) bool { return p.namedActions&actions != 0 }

// grant allows actions on the subjects that match every condition.
type grant struct {
	actions    Action
	conditions []patternSet
}

// Allows reports whether everyone may perform any of actions on subject. It evaluates each pattern of
// the document at most once.
func (p *Policy) Allows(actions Action, subject string) bool {
	for _, grant := range p.grants {
		if grant.actions&actions != 0 && matchAll(grant.conditions, subject) {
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
	if !json.Valid([]byte(data)) || !utf8.ValidString(data) {
		return errors.New("not valid JSON in UTF-8")
	}
	if err := checkMembers(json.NewDecoder(strings.NewReader(data))); err != nil {
		return err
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

func parseStatements(document string) ([]statement, error) {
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
	return parsed.Statement, nil
}

// Parse returns a MalformedPolicy or NotImplemented error unless it supports all of document.
func Parse(bucketName, document string) (*Policy, error) {
	statements, err := parseStatements(document)
	if err != nil {
		return nil, err
	}
	policy := &Policy{}
	for _, statement := range statements {
		grants, err := statement.compileGrants(bucketName)
		if err != nil {
			return nil, err
		}
		policy.grants = append(policy.grants, grants...)
		for _, name := range statement.Action {
			policy.namedActions |= actionsByName[strings.ToLower(name)]
		}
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
	coversBucket, keyPatterns, err := s.compileResources(bucketName)
	if err != nil {
		return nil, err
	}
	prefixes, err := s.compileConditions()
	if err != nil {
		return nil, err
	}
	var actions Action
	for _, name := range s.Action {
		action := actionsByName[strings.ToLower(name)] & publicActions
		if action == 0 {
			return nil, s3err.NotImplemented.Errorf("Action %.64q is not supported; a policy can only grant reads", name)
		}
		if len(prefixes) > 0 && action&ListingActions == 0 {
			return nil, s3err.MalformedPolicy.Errorf("condition s3:prefix does not apply to Action %.64q", name)
		}
		actions |= action
	}
	keys, err := compilePatterns(keyPatterns, true)
	if err != nil {
		return nil, err
	}
	var grants []grant
	if len(keyPatterns) > 0 && actions&ObjectActions != 0 {
		grants = append(grants, grant{actions & ObjectActions, []patternSet{keys}})
	}
	if coversBucket && actions&^ObjectActions != 0 {
		grants = append(grants, grant{actions &^ ObjectActions, prefixes})
	}
	if len(grants) == 0 {
		return nil, s3err.MalformedPolicy.Errorf("no Action of a statement applies to its Resource")
	}
	return grants, nil
}

func (s *statement) compileResources(bucketName string) (coversBucket bool, keyPatterns []string, err error) {
	bucketARN := resourcePrefix + bucketName
	for _, resource := range s.Resource {
		pattern, isObject := strings.CutPrefix(resource, bucketARN+"/")
		switch {
		case resource == bucketARN:
			coversBucket = true
		case !isObject:
			return false, nil, s3err.MalformedPolicy.Errorf("Resource %.128q is outside %s", resource, bucketARN)
		default:
			keyPatterns = append(keyPatterns, pattern)
		}
	}
	return coversBucket, keyPatterns, nil
}

func (s *statement) compileConditions() (conditions []patternSet, err error) {
	for operator, operands := range s.Condition {
		if len(operands) == 0 {
			return nil, s3err.MalformedPolicy.Errorf("condition %.64q has no key", operator)
		}
		for name, encoded := range operands {
			if operator != "StringEquals" && operator != "StringLike" || !strings.EqualFold(name, "s3:prefix") {
				return nil, s3err.NotImplemented.Errorf("condition %.64q on %.64q is not supported", operator, name)
			}
			var patterns list[string]
			if err := json.Unmarshal(encoded, &patterns); err != nil {
				return nil, s3err.MalformedPolicy.Errorf("the value of s3:prefix must be a string or an array of strings")
			}
			condition, err := compilePatterns(patterns, operator == "StringLike")
			if err != nil {
				return nil, err
			}
			conditions = append(conditions, condition)
		}
	}
	return conditions, nil
}
