// Package lifecycle parses and evaluates the lifecycle configuration of a bucket, without I/O or a clock.
// Storage servers expire objects by it, and proxies expire versions and abort multipart uploads.
package lifecycle

import (
	"encoding/xml"
	"slices"
	"strings"
	"time"

	"ecstore/internal/s3api/metadata"
)

// Configuration is a LifecycleConfiguration document. It is immutable, and its zero value has no rule.
type Configuration struct {
	XMLName xml.Name `xml:"LifecycleConfiguration"`
	Rules   []Rule   `xml:"Rule"`
}

// Rule has either Prefix, which is the older form, or Filter.
type Rule struct {
	ID                             string
	Prefix                         *string
	Filter                         *Filter
	Status                         string
	Expiration                     *Expiration
	NoncurrentVersionExpiration    *NoncurrentExpiration
	AbortIncompleteMultipartUpload *AbortUpload

	// predicates are those of Prefix or Filter, and tagPairs their tags in the form of metadata.Tags.Query.
	predicates Predicates
	tagPairs   []string
}

// Filter has And, one predicate or nothing.
type Filter struct {
	Predicates
	And *Predicates
}

// Predicates must all hold for an object.
type Predicates struct {
	Prefix                                    *string
	Tags                                      []metadata.Tag `xml:"Tag"`
	ObjectSizeGreaterThan, ObjectSizeLessThan *int64
}

// Expiration has one of its fields.
type Expiration struct {
	Date                      *time.Time
	Days                      *int64
	ExpiredObjectDeleteMarker bool `xml:",omitempty"`
}

// AbortUpload is the action AbortIncompleteMultipartUpload.
type AbortUpload struct{ DaysAfterInitiation int64 }

// Object is what the rules depend on.
type Object struct {
	// Key is the S3 key.
	Key  string
	Size int64
	// TagQuery is the value of metadata.Tags.Query.
	TagQuery string
	// HasUnknownTags makes the object match every filter by tags.
	HasUnknownTags bool
	Written        time.Time
}

const (
	statusEnabled  = "Enabled"
	statusDisabled = "Disabled"
)

// FindExpiration returns the earliest time at which a rule expires object, and that rule, or nil.
func (c *Configuration) FindExpiration(object *Object) (expiry time.Time, found *Rule) {
	for index := range c.Rules {
		if rule := &c.Rules[index]; rule.expiresObjects() && rule.matchesKey(object.Key) && rule.matchesContent(object) {
			if candidate := rule.Expiration.getTime(object.Written); found == nil || candidate.Before(expiry) {
				expiry, found = candidate, rule
			}
		}
	}
	return expiry, found
}

// IsExpired reports whether a rule has expired object at the time now.
func (c *Configuration) IsExpired(object *Object, now time.Time) bool {
	expiry, rule := c.FindExpiration(object)
	return rule != nil && !now.Before(expiry)
}

// FindAbortTime returns the earliest time at which a rule aborts an upload to the S3 key.
func (c *Configuration) FindAbortTime(key string, initiated time.Time) (abortTime time.Time, isFound bool) {
	for index := range c.Rules {
		if rule := &c.Rules[index]; rule.AbortIncompleteMultipartUpload != nil && rule.matchesKey(key) {
			if candidate := addDays(initiated, rule.AbortIncompleteMultipartUpload.DaysAfterInitiation); !isFound || candidate.Before(abortTime) {
				abortTime, isFound = candidate, true
			}
		}
	}
	return abortTime, isFound
}

// ListExpiringPrefixes returns, in order, the fewest prefixes that cover all keys which can be expired at the time now.
func (c *Configuration) ListExpiringPrefixes(now time.Time) (prefixes []string) {
	for index := range c.Rules {
		if rule := &c.Rules[index]; rule.Status == statusEnabled && rule.expiresObjects() && (rule.Expiration.Date == nil || !now.Before(*rule.Expiration.Date)) {
			prefixes = append(prefixes, rule.predicates.getPrefix())
		}
	}
	return findCoveringPrefixes(prefixes)
}

func findCoveringPrefixes(prefixes []string) (covering []string) {
	slices.Sort(prefixes)
	for _, prefix := range prefixes {
		if len(covering) == 0 || !strings.HasPrefix(prefix, covering[len(covering)-1]) {
			covering = append(covering, prefix)
		}
	}
	return covering
}

func (p *Predicates) getPrefix() string {
	if p.Prefix == nil {
		return ""
	}
	return *p.Prefix
}

func (r *Rule) expiresObjects() bool {
	return r.Expiration != nil && !r.Expiration.ExpiredObjectDeleteMarker
}

func (r *Rule) matchesKey(key string) bool {
	return r.Status == statusEnabled && strings.HasPrefix(key, r.predicates.getPrefix())
}

func (r *Rule) matchesContent(object *Object) bool {
	if lower, upper := r.predicates.ObjectSizeGreaterThan, r.predicates.ObjectSizeLessThan; lower != nil && object.Size <= *lower || upper != nil && object.Size >= *upper {
		return false
	}
	matchCount := 0
	for pair := range strings.SplitSeq(object.TagQuery, "&") {
		if slices.Contains(r.tagPairs, pair) {
			matchCount++
		}
	}
	return matchCount == len(r.tagPairs) || object.HasUnknownTags
}

func (e *Expiration) getTime(written time.Time) time.Time {
	if e.Date != nil {
		return *e.Date
	}
	return addDays(written, *e.Days)
}

const secondsPerDay = 24 * 60 * 60

// addDays returns the first midnight in UTC after start plus dayCount days, as in AWS.
func addDays(start time.Time, dayCount int64) time.Time {
	return time.Unix((start.Unix()/secondsPerDay+dayCount+1)*secondsPerDay, 0).UTC()
}
