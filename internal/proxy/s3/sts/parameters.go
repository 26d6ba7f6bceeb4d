package sts

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"ecstore/internal/proxy/s3/policy"
	"ecstore/internal/s3api/s3err"
)

// The supported values of the parameter Action.
const (
	AssumeRole                = "AssumeRole"
	AssumeRoleWithWebIdentity = "AssumeRoleWithWebIdentity"
	GetCallerIdentity         = "GetCallerIdentity"
)

// The limits of DurationSeconds are those of AWS.
const (
	minDuration     = 15 * time.Minute
	defaultDuration = time.Hour
	maxDuration     = 12 * time.Hour
)

const apiVersion = "2011-06-15"

// parametersByAction lists what each action accepts beside Action and Version.
var parametersByAction = map[string][]string{
	AssumeRole:                {"RoleArn", "RoleSessionName", "DurationSeconds", "Policy"},
	AssumeRoleWithWebIdentity: {"RoleArn", "RoleSessionName", "DurationSeconds", "Policy", "WebIdentityToken"},
	GetCallerIdentity:         nil,
}

var sessionNamePattern = regexp.MustCompile(`^[\w+=,.@-]{0,64}$`)

// Parameters are those of one call.
type Parameters struct {
	Action, RoleARN, SessionName, WebIdentityToken string
	// Duration is 0 if the call has no DurationSeconds.
	Duration time.Duration
	// Policy is nil if the call has none. An empty document is an error, and never means that there is no restriction.
	Policy *string
}

// ParseParameters refuses every parameter that it does not understand, because that might restrict the result.
func ParseParameters(values url.Values) (p Parameters, _ error) {
	p = Parameters{Action: values.Get("Action"), RoleARN: values.Get("RoleArn"), SessionName: values.Get("RoleSessionName")}
	p.WebIdentityToken = strings.TrimSpace(values.Get("WebIdentityToken"))
	accepted, isSupported := parametersByAction[p.Action]
	if !isSupported {
		return p, s3err.InvalidAction.Errorf("Action %.64q is not supported; the STS actions are %s", p.Action, strings.Join(slices.Sorted(maps.Keys(parametersByAction)), ", "))
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if name != "Action" && name != "Version" && !slices.Contains(accepted, name) {
			return p, s3err.ValidationError.Errorf("parameter %.64q of %s is not supported", name, p.Action)
		}
		if len(values[name]) > 1 {
			return p, s3err.ValidationError.Errorf("parameter %s is repeated", name)
		}
	}
	if version := cmp.Or(values.Get("Version"), apiVersion); version != apiVersion {
		return p, s3err.ValidationError.Errorf("Version is %.64q, expected %s", version, apiVersion)
	}
	if !sessionNamePattern.MatchString(p.SessionName) {
		return p, s3err.ValidationError.Errorf("RoleSessionName %.80q must have at most 64 letters, digits and characters of _+=,.@-", p.SessionName)
	}
	if values.Has("DurationSeconds") {
		seconds, err := strconv.ParseInt(values.Get("DurationSeconds"), 10, 32)
		p.Duration = time.Duration(seconds) * time.Second
		if err != nil || p.Duration < minDuration || p.Duration > maxDuration {
			return p, s3err.ValidationError.Errorf("DurationSeconds %.64q is not between %.0f and %.0f", values.Get("DurationSeconds"), minDuration.Seconds(), maxDuration.Seconds())
		}
	}
	if values.Has("Policy") {
		p.Policy = new(values.Get("Policy"))
	}
	return p, nil
}

// GetExpiry returns the end of a session that starts at now. role is nil for AssumeRole.
func (p *Parameters) GetExpiry(role *Role, now time.Time) (time.Time, error) {
	limit := maxDuration
	if role != nil {
		limit = role.getMaxDuration()
	}
	if p.Duration > limit {
		return now, s3err.ValidationError.Errorf("DurationSeconds %.0f exceeds the role's max_duration_seconds of %.0f", p.Duration.Seconds(), limit.Seconds())
	}
	return now.Add(cmp.Or(p.Duration, min(defaultDuration, limit))), nil
}

// CompactPolicy validates the policy, and returns it without white space. The result is empty if there is none.
func (p *Parameters) CompactPolicy() (string, error) {
	if p.Policy == nil {
		return "", nil
	}
	var compact bytes.Buffer
	if err := json.Compact(&compact, []byte(strings.TrimPrefix(*p.Policy, "\ufeff"))); err != nil {
		return "", s3err.MalformedPolicyDocument.Errorf("Policy is not valid JSON: %v", err)
	}
	if compact.Len() > policy.MaxSessionPolicySize {
		return "", s3err.PackedPolicyTooLarge.Errorf("Policy has %d bytes without its white space, and the limit is %d", compact.Len(), policy.MaxSessionPolicySize)
	}
	_, err := policy.ParseSessionPolicy(compact.String())
	if refusal, isRefusal := errors.AsType[*s3err.Error](err); isRefusal {
		return "", s3err.MalformedPolicyDocument.Errorf("%s", refusal.Message)
	}
	return compact.String(), err
}
