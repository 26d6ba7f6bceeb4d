// Package notification parses and evaluates the notification configuration of a bucket, and defines S3's message format.
package notification

import (
	"crypto/rand"
	"encoding/xml"
	"net/url"
	"slices"
	"strings"

	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/s3api/s3err"
	"ecstore/internal/s3api/xmlinput"
)

const (
	// MaxSize bounds a document, which is a part of the bucket's record in the catalog.
	MaxSize         = 32 << 10
	maxRuleCount    = 100
	maxRuleIDLength = 255
	maxFilterLength = 1024

	eventPrefix = "s3:"
)

var eventTypes = []feedapi.EventType{feedapi.TypeCreated, feedapi.TypeDeleted, feedapi.TypeDeleteMarker, feedapi.TypeTagged, feedapi.TypeUntagged}

// Configuration is a NotificationConfiguration. The zero value has no rule.
type Configuration struct {
	Rules       []Rule     `xml:"QueueConfiguration"`
	Unsupported []xml.Name `xml:",any"`
}

// Rule sends the events that match it to the target that Queue names.
type Rule struct {
	ID          xmlinput.Single[string] `xml:"Id"`
	Queue       xmlinput.Single[string]
	Events      []string                   `xml:"Event"`
	KeyFilter   xmlinput.Single[keyFilter] `xml:"Filter"`
	Unsupported []xml.Name                 `xml:",any"`

	target string
	// S3 requires the values of a filter to be URL-encoded, and MinIO takes them as they are. A surplus event is harmless, so both forms select.
	filter, decodedFilter Filter
}

type keyFilter struct {
	S3Key xmlinput.Single[struct {
		FilterRule  []filterRule
		Unsupported []xml.Name `xml:",any"`
	}]
	Unsupported []xml.Name `xml:",any"`
}

type filterRule struct {
	Name, Value xmlinput.Single[string]
	Unsupported []xml.Name `xml:",any"`
}

// Filter selects events.
type Filter struct {
	Types          []feedapi.EventType
	Prefix, Suffix string
}

// Matches reports whether f selects event.
func (f *Filter) Matches(event *feedapi.Event) bool {
	return slices.Contains(f.Types, event.Type) && strings.HasPrefix(event.Key, f.Prefix) && strings.HasSuffix(event.Key, f.Suffix)
}

// FindTypes returns the types that a name such as s3:ObjectCreated:* selects, or nil if no event has that name.
func FindTypes(name string) (types []feedapi.EventType) {
	group, isGroup := strings.CutSuffix(name, ":*")
	for _, eventType := range eventTypes {
		if fullName := eventPrefix + string(eventType); fullName == name || isGroup && strings.HasPrefix(fullName, group+":") {
			types = append(types, eventType)
		}
	}
	return types
}

// Parse fails unless it supports all of document, so that no event that a client expects is silently missing. It gives
// an ID to each rule without one.
func Parse(document string) (*Configuration, error) {
	var root struct {
		XMLName xml.Name `xml:"NotificationConfiguration"`
		Configuration
	}
	if err := xmlinput.Decode(strings.NewReader(document), &root); err != nil {
		return nil, err
	}
	c := &root.Configuration
	if len(c.Unsupported) > 0 {
		return nil, s3err.NotImplemented.Errorf("element %.64q is not supported; only QueueConfiguration is", c.Unsupported[0].Local)
	}
	if len(c.Rules) > maxRuleCount {
		return nil, s3err.InvalidArgument.Errorf("rule count %d exceeds the limit of %d", len(c.Rules), maxRuleCount)
	}
	for index := range c.Rules {
		rule := &c.Rules[index]
		if rule.ID.Value == "" {
			rule.ID = xmlinput.Single[string]{Value: rand.Text(), IsPresent: true}
		}
		if len(rule.ID.Value) > maxRuleIDLength || slices.ContainsFunc(c.Rules[:index], func(other Rule) bool { return other.ID == rule.ID }) {
			return nil, s3err.InvalidArgument.Errorf("rule ID %.64q is repeated or exceeds %d bytes", rule.ID.Value, maxRuleIDLength)
		}
		if err := rule.compile(); err != nil {
			return nil, err
		}
	}
	return c, nil
}

func (r *Rule) compile() error {
	fields := strings.Split(r.Queue.Value, ":")
	if len(fields) != 6 || !strings.HasPrefix(r.Queue.Value, "arn:ecstore:sqs:") || !feedapi.IsValidName(fields[5]) {
		return s3err.InvalidArgument.Errorf("Queue %.128q is not arn:ecstore:sqs:::NAME, with a NAME of %s", r.Queue.Value, feedapi.NameRule)
	}
	r.target = fields[5]
	if len(r.Events) == 0 {
		return s3err.InvalidArgument.Errorf("the rule for Queue %q has no Event", r.Queue.Value)
	}
	for _, name := range r.Events {
		types := FindTypes(name)
		if types == nil {
			return s3err.InvalidArgument.Errorf("Event %.64q is not supported; use s3:ObjectCreated:* (which includes copies and multipart uploads), "+
				"s3:ObjectRemoved:* (which includes expiry) or s3:ObjectTagging:*", name)
		}
		r.filter.Types = append(r.filter.Types, types...)
	}
	if err := r.compileKeyFilter(); err != nil {
		return err
	}
	return rejectElements(slices.Concat(r.Unsupported, r.KeyFilter.Value.Unsupported, r.KeyFilter.Value.S3Key.Value.Unsupported))
}

func (r *Rule) compileKeyFilter() error {
	unset := map[string]*string{"prefix": &r.filter.Prefix, "suffix": &r.filter.Suffix}
	for _, rule := range r.KeyFilter.Value.S3Key.Value.FilterRule {
		if err := rejectElements(rule.Unsupported); err != nil {
			return err
		}
		name := strings.ToLower(rule.Name.Value)
		if unset[name] == nil {
			return s3err.InvalidArgument.Errorf("FilterRule %.64q is repeated, or is neither prefix nor suffix", rule.Name.Value)
		}
		if len(rule.Value.Value) > maxFilterLength {
			return s3err.InvalidArgument.Errorf("the value of FilterRule %q exceeds %d bytes", rule.Name.Value, maxFilterLength)
		}
		*unset[name] = rule.Value.Value
		delete(unset, name)
	}
	r.decodedFilter = Filter{r.filter.Types, decodeFilterValue(r.filter.Prefix), decodeFilterValue(r.filter.Suffix)}
	return nil
}

// decodeFilterValue returns value itself if that is no valid URL encoding.
func decodeFilterValue(value string) string {
	if decoded, err := url.QueryUnescape(value); err == nil {
		return decoded
	}
	return value
}

func rejectElements(names []xml.Name) error {
	if len(names) > 0 {
		return s3err.MalformedXML.Errorf("element %.64q is not expected in a QueueConfiguration", names[0].Local)
	}
	return nil
}

// Encode returns a document for Parse, or "" if there is no rule.
func (c *Configuration) Encode() (string, error) {
	if len(c.Rules) == 0 {
		return "", nil
	}
	var document strings.Builder
	err := xml.NewEncoder(&document).EncodeElement(c, xml.StartElement{Name: xml.Name{Local: "NotificationConfiguration"}})
	if err == nil && document.Len() > 2*MaxSize {
		err = s3err.MaxMessageLengthExceeded.Errorf("the configuration exceeds %d bytes when its text is escaped", 2*MaxSize)
	}
	return document.String(), err
}

// HasTarget reports whether a rule has the named target.
func (c *Configuration) HasTarget(target string) bool {
	return slices.ContainsFunc(c.Rules, func(rule Rule) bool { return rule.target == target })
}

// FindRule returns the first rule that sends event to target, or nil.
func (c *Configuration) FindRule(target string, event *feedapi.Event) *Rule {
	for index := range c.Rules {
		if rule := &c.Rules[index]; rule.target == target && (rule.filter.Matches(event) || rule.decodedFilter.Matches(event)) {
			return rule
		}
	}
	return nil
}
