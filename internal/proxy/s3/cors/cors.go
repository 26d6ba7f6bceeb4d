// Package cors evaluates the CORS configuration of a bucket.
package cors

import (
	"encoding/xml"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"ecstore/internal/s3api/s3err"
	"ecstore/internal/s3api/xmlinput"
)

const maxRuleCount = 100

// Configuration is a CORSConfiguration document. The zero Configuration allows nothing.
type Configuration struct {
	XMLName xml.Name `xml:"CORSConfiguration"`
	Rules   []Rule   `xml:"CORSRule"`
}

// Rule is one CORSRule.
type Rule struct {
	ID             string   `xml:",omitempty"`
	AllowedOrigins []string `xml:"AllowedOrigin"`
	AllowedMethods []string `xml:"AllowedMethod"`
	AllowedHeaders []string `xml:"AllowedHeader"`
	ExposeHeaders  []string `xml:"ExposeHeader"`
	MaxAgeSeconds  *uint32

	exposedHeaders string
}

// versionHeaders are exposed by every rule. Without them a script that reads ranges cannot notice an
// overwrite, and joins the bytes of two versions.
var versionHeaders = []string{"ETag", "Content-Range"}

// GetExposedHeaders returns the value of Access-Control-Expose-Headers.
func (r *Rule) GetExposedHeaders() string { return r.exposedHeaders }

func formatExposedHeaders(configured []string) string {
	names := slices.Clone(configured)
	for _, name := range versionHeaders {
		if !slices.ContainsFunc(configured, func(other string) bool { return strings.EqualFold(name, other) }) {
			names = append(names, name)
		}
	}
	return strings.Join(names, ", ")
}

// Parse decodes and validates document.
func Parse(document string) (*Configuration, error) {
	var configuration Configuration
	if err := xmlinput.Decode(strings.NewReader(document), &configuration); err != nil {
		return nil, err
	}
	if count := len(configuration.Rules); count == 0 || count > maxRuleCount {
		return nil, s3err.MalformedXML.Errorf("CORSRule count %d is not between 1 and %d", count, maxRuleCount)
	}
	for index, rule := range configuration.Rules {
		if err := rule.validateFields(); err != nil {
			return nil, err
		}
		configuration.Rules[index].exposedHeaders = formatExposedHeaders(rule.ExposeHeaders)
	}
	return &configuration, nil
}

func (r *Rule) validateFields() error {
	if len(r.AllowedOrigins) == 0 || len(r.AllowedMethods) == 0 {
		return s3err.MalformedXML.Errorf("a CORSRule requires AllowedOrigin and AllowedMethod")
	}
	for _, method := range r.AllowedMethods {
		if !slices.Contains([]string{"GET", "HEAD", "PUT", "POST", "DELETE"}, method) {
			return s3err.InvalidRequest.Errorf("AllowedMethod %.64q is not supported", method)
		}
	}
	for _, pattern := range slices.Concat(r.AllowedOrigins, r.AllowedHeaders) {
		if strings.Count(pattern, "*") > 1 {
			return s3err.InvalidRequest.Errorf("pattern %.64q has more than one wildcard", pattern)
		}
	}
	for _, name := range r.ExposeHeaders {
		if !httpguts.ValidHeaderFieldName(name) {
			return s3err.InvalidRequest.Errorf("ExposeHeader %.64q is not a header name", name)
		}
	}
	return nil
}

// FindRule returns the first rule that allows a request, or nil. requestHeaders is the value of
// Access-Control-Request-Headers.
func (c *Configuration) FindRule(origin, method, requestHeaders string) *Rule {
	for index := range c.Rules {
		rule := &c.Rules[index]
		if slices.Contains(rule.AllowedMethods, method) && matchAny(rule.AllowedOrigins, origin) && rule.allowsHeaders(requestHeaders) {
			return rule
		}
	}
	return nil
}

func (r *Rule) allowsHeaders(requestHeaders string) bool {
	for name := range strings.SplitSeq(requestHeaders, ",") {
		name = strings.TrimSpace(name)
		if name != "" && !matchAny(r.AllowedHeaders, name) {
			return false
		}
	}
	return true
}

// matchAny ignores case, as both origins and header names do.
func matchAny(patterns []string, text string) bool {
	for _, pattern := range patterns {
		prefix, suffix, hasWildcard := strings.Cut(pattern, "*")
		if fixedLength := len(prefix) + len(suffix); len(text) == fixedLength || hasWildcard && len(text) > fixedLength {
			if strings.EqualFold(text[:len(prefix)], prefix) && strings.EqualFold(text[len(text)-len(suffix):], suffix) {
				return true
			}
		}
	}
	return false
}
