package policy

import (
	"slices"
	"strings"

	"ecstore/internal/control/catalog"
	"ecstore/internal/s3api/s3err"
)

// MaxSessionPolicySize bounds a session policy without its white space, because every request of the session carries it.
const MaxSessionPolicySize = 2048

const resourcePrefix = "arn:aws:s3:::"

// SessionPolicy restricts temporary credentials to a part of what their access key may do.
type SessionPolicy struct {
	rules []sessionRule
}

// sessionRule is one statement.
type sessionRule struct {
	isDeny  bool
	actions Action
	// resources match BUCKET/KEY for an object action, the empty string for ListBuckets, and otherwise BUCKET.
	resources patternSet
	// prefixes are the conditions on the subject of a prefix action.
	prefixes []patternSet
}

// ParseSessionPolicy returns a MalformedPolicy or NotImplemented error unless it supports all of document.
func ParseSessionPolicy(document string) (*SessionPolicy, error) {
	statements, err := parseStatements(document)
	if err != nil {
		return nil, err
	}
	policy := &SessionPolicy{}
	for _, statement := range statements {
		rule, err := statement.compileSessionRule()
		if err != nil {
			return nil, err
		}
		policy.rules = append(policy.rules, rule)
	}
	return policy, nil
}

// Evaluate returns the subsets of actions that a statement allows and that one denies. A denial has precedence.
func (p *SessionPolicy) Evaluate(actions Action, bucketName, subject string) (allowed, denied Action) {
	// SubmitDeletions has no effect by itself.
	allowed = actions & SubmitDeletions
	var objectPath string
	if actions&ObjectActions != 0 {
		objectPath = bucketName + "/" + subject
	}
	for index := range p.rules {
		rule := &p.rules[index]
		matched := rule.actions & actions
		if matched&ObjectActions != 0 && !rule.resources.matchSubject(objectPath) {
			matched &^= ObjectActions
		}
		if matched&^ObjectActions != 0 && !(rule.resources.matchSubject(bucketName) && matchAll(rule.prefixes, subject)) {
			matched &= ObjectActions
		}
		if rule.isDeny {
			denied |= matched
		} else {
			allowed |= matched
		}
	}
	return allowed &^ denied, denied
}

// GetAutomatonSize returns the bytes that the patterns with wildcards occupy, which can be many times the size of the document.
func (p *SessionPolicy) GetAutomatonSize() (size int) {
	for _, rule := range p.rules {
		size += rule.resources.getAutomatonSize()
		for _, condition := range rule.prefixes {
			size += condition.getAutomatonSize()
		}
	}
	return size
}

func (s *statement) compileSessionRule() (rule sessionRule, err error) {
	switch {
	case s.Principal != nil || s.NotPrincipal != nil:
		return rule, s3err.MalformedPolicy.Errorf("a session policy has no Principal or NotPrincipal")
	case s.NotAction != nil || s.NotResource != nil:
		return rule, s3err.NotImplemented.Errorf("NotAction and NotResource are not supported; use a statement with the Effect Deny")
	case s.Effect != "Allow" && s.Effect != "Deny" || len(s.Action) == 0 || len(s.Resource) == 0:
		return rule, s3err.MalformedPolicy.Errorf("a statement requires Effect (Allow or Deny), Action and Resource")
	}
	rule.isDeny = s.Effect == "Deny"
	if rule.prefixes, err = s.compileConditions(); err != nil {
		return rule, err
	}
	if slices.ContainsFunc(rule.prefixes, patternSet.isEmpty) {
		return rule, s3err.MalformedPolicy.Errorf("condition s3:prefix has no value")
	}
	patterns, err := parseSessionResources(s.Resource)
	if err != nil {
		return rule, err
	}
	const resourceRule = "an action on objects requires BUCKET/KEY, s3:ListAllMyBuckets requires *, and any other action BUCKET"
	var ineffectiveName string
	for _, name := range s.Action {
		actions, err := expandActionName(name)
		if err != nil {
			return rule, err
		}
		if len(rule.prefixes) > 0 && actions&^PrefixActions != 0 {
			return rule, s3err.MalformedPolicy.Errorf("condition s3:prefix does not apply to Action %.64q", name)
		}
		if !canApply(actions, patterns) {
			ineffectiveName = name
		}
		rule.actions |= actions
	}
	if !canApply(rule.actions, patterns) {
		return rule, s3err.MalformedPolicy.Errorf("no Action of a statement applies to its Resource %.128q; %s", s.Resource[0], resourceRule)
	}
	// Such a denial would protect nothing, whereas such a permission is harmless and common.
	if rule.isDeny && ineffectiveName != "" {
		return rule, s3err.MalformedPolicy.Errorf("the denied Action %.64q applies to no Resource of its statement; %s", ineffectiveName, resourceRule)
	}
	// As in AWS, HeadBucket requires s3:ListBucket.
	if rule.actions&ListBucket != 0 {
		rule.actions |= ProbeBucket
	}
	rule.resources, err = compilePatterns(patterns, true)
	return rule, err
}

// expandActionName returns the actions that name matches, which may contain wildcards.
func expandActionName(name string) (actions Action, _ error) {
	pattern, err := compilePatterns([]string{strings.ToLower(name)}, true)
	if err != nil {
		return 0, err
	}
	for knownName, action := range actionsByName {
		if pattern.matchSubject(knownName) {
			actions |= action
		}
	}
	if actions == 0 {
		return 0, s3err.NotImplemented.Errorf("Action %.64q is not supported", name)
	}
	return actions, nil
}

// parseSessionResources returns the patterns of resources, without their resourcePrefix.
func parseSessionResources(resources []string) (patterns []string, _ error) {
	for _, resource := range resources {
		pattern, hasPrefix := strings.CutPrefix(resource, resourcePrefix)
		if resource != "*" && (!hasPrefix || pattern == "") {
			return nil, s3err.MalformedPolicy.Errorf(`Resource %.128q is not "*", %sBUCKET or %[2]sBUCKET/KEY`, resource, resourcePrefix)
		}
		if bucketName, _, _ := strings.Cut(pattern, "/"); !strings.ContainsAny(bucketName, "*?$") && !catalog.IsValidBucketName(bucketName) {
			return nil, s3err.MalformedPolicy.Errorf("Resource %.128q has an invalid bucket name", resource)
		}
		patterns = append(patterns, pattern)
	}
	return patterns, nil
}

// canApply reports whether one of actions can match one of the resource patterns.
func canApply(actions Action, patterns []string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		return actions&ObjectActions != 0 && strings.ContainsAny(pattern, "/*?") ||
			actions&^(ObjectActions|ListBuckets) != 0 && !strings.Contains(pattern, "/") ||
			actions&ListBuckets != 0 && strings.Trim(pattern, "*") == ""
	})
}
