package lifecycle

import (
	"crypto/rand"
	"encoding/xml"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/s3err"
	"ecstore/internal/s3api/xmlinput"
)

const (
	// MaxSize bounds a document, as it is sent and as it is stored.
	MaxSize = 512 << 10

	maxRuleCount    = 1000
	maxIDLength     = 255
	maxPrefixLength = 1024
)

var (
	unsupportedActions = []string{"Transition", "NoncurrentVersionTransition"}
	predicateNames     = []string{"Prefix", "Tag", "ObjectSizeGreaterThan", "ObjectSizeLessThan"}
)

// Parse decodes and validates document. It gives each rule without an ID a random one.
func Parse(document string) (*Configuration, error) {
	var root element
	if err := xmlinput.Decode(strings.NewReader(document), &root); err != nil {
		return nil, err
	}
	var p parser
	if root.XMLName.Local != "LifecycleConfiguration" {
		p.fail(s3err.MalformedXML, "the root element is %.64q, expected LifecycleConfiguration", root.XMLName.Local)
	}
	p.checkChildren(&root, "Rule")
	if len(root.Children) == 0 || len(root.Children) > maxRuleCount {
		p.fail(s3err.MalformedXML, "Rule count %d is not between 1 and %d", len(root.Children), maxRuleCount)
	}
	configuration, ids := new(Configuration), map[string]bool{}
	for index := 0; index < len(root.Children) && p.err == nil; index++ {
		rule := p.parseRule(&root.Children[index])
		if ids[rule.ID] {
			p.fail(s3err.InvalidArgument, "more than one rule has the ID %.64q", rule.ID)
		}
		configuration.Rules, ids[rule.ID] = append(configuration.Rules, rule), true
	}
	if p.err != nil {
		return nil, p.err
	}
	return configuration, nil
}

// Encode returns a document that Parse decodes to c.
func (c *Configuration) Encode() (string, error) {
	document, err := xml.Marshal(c)
	if err == nil && len(document) > MaxSize {
		err = s3err.MaxMessageLengthExceeded.Errorf("the stored form of the rules has %d bytes, and the limit is %d", len(document), MaxSize)
	}
	return string(document), err
}

func (p *parser) parseRule(e *element) Rule {
	p.checkChildren(e, append([]string{"ID", "Prefix", "Filter", "Status", "Expiration", "NoncurrentVersionExpiration", "AbortIncompleteMultipartUpload"}, unsupportedActions...)...)
	rule := Rule{ID: p.getText(e, "ID"), Prefix: p.findText(e, "Prefix"), Status: p.getText(e, "Status")}
	if length := utf8.RuneCountInString(rule.ID); length > maxIDLength {
		p.fail(s3err.InvalidArgument, "ID has %d characters, and the limit is %d", length, maxIDLength)
	} else if length == 0 {
		rule.ID = rand.Text()
	}
	if rule.Status != statusEnabled && rule.Status != statusDisabled {
		p.fail(s3err.MalformedXML, "Status is %.64q, expected %s or %s", rule.Status, statusEnabled, statusDisabled)
	}
	p.parseSelection(e, &rule)
	p.parseActions(e, &rule)
	return rule
}

// parseSelection requires that rule.Prefix is set.
func (p *parser) parseSelection(e *element, rule *Rule) {
	filter := p.findChild(e, "Filter")
	if (filter == nil) == (rule.Prefix == nil) {
		p.fail(s3err.MalformedXML, "a Rule requires either Filter or Prefix")
	}
	rule.predicates.Prefix = rule.Prefix
	if filter != nil {
		rule.Filter, rule.predicates = p.parseFilter(filter)
	}
	predicates := &rule.predicates
	if length := len(predicates.getPrefix()); length > maxPrefixLength {
		p.fail(s3err.InvalidRequest, "Prefix has %d bytes, and the limit is %d", length, maxPrefixLength)
	}
	if lower, upper := predicates.ObjectSizeGreaterThan, predicates.ObjectSizeLessThan; lower != nil && upper != nil && *lower >= *upper {
		p.fail(s3err.InvalidRequest, "ObjectSizeGreaterThan=%d must be below ObjectSizeLessThan=%d", *lower, *upper)
	}
	if query, err := metadata.EncodeBucketTags(&metadata.TagSet{Tags: predicates.Tags}); err != nil && p.err == nil {
		p.err = err
	} else if query != "" {
		rule.tagPairs = strings.Split(query, "&")
	}
}

func (p *parser) parseFilter(e *element) (*Filter, Predicates) {
	p.checkChildren(e, append([]string{"And"}, predicateNames...)...)
	if len(e.Children) > 1 {
		p.fail(s3err.MalformedXML, "Filter has %d elements; more than one predicate requires And", len(e.Children))
	}
	and := p.findChild(e, "And")
	if and == nil {
		predicates := p.parsePredicates(e)
		return &Filter{Predicates: predicates}, predicates
	}
	p.checkChildren(and, predicateNames...)
	if len(and.Children) == 0 {
		p.fail(s3err.MalformedXML, "And has no predicate")
	}
	predicates := p.parsePredicates(and)
	return &Filter{And: &predicates}, predicates
}

func (p *parser) parsePredicates(e *element) Predicates {
	predicates := Predicates{
		Prefix:                p.findText(e, "Prefix"),
		ObjectSizeGreaterThan: p.findInteger(e, "ObjectSizeGreaterThan", 64, 0), ObjectSizeLessThan: p.findInteger(e, "ObjectSizeLessThan", 64, 1),
	}
	keys := map[string]bool{}
	for index := range e.Children {
		if child := &e.Children[index]; child.XMLName.Local == "Tag" {
			p.checkChildren(child, "Key", "Value")
			tag := metadata.Tag{Key: p.getText(child, "Key"), Value: p.getText(child, "Value")}
			if keys[tag.Key] {
				p.fail(s3err.InvalidRequest, "the filter has more than one tag with the key %.64q", tag.Key)
			}
			predicates.Tags, keys[tag.Key] = append(predicates.Tags, tag), true
		}
	}
	return predicates
}

// parseActions requires that rule.predicates is set.
func (p *parser) parseActions(e *element, rule *Rule) {
	for _, child := range e.Children {
		if name := child.XMLName.Local; slices.Contains(unsupportedActions, name) {
			p.fail(s3err.NotImplemented, "the action %s is not supported: buckets have one storage class", name)
		}
	}
	if expiration := p.findChild(e, "Expiration"); expiration != nil {
		rule.Expiration = p.parseExpiration(expiration)
	}
	if noncurrent := p.findChild(e, "NoncurrentVersionExpiration"); noncurrent != nil {
		rule.NoncurrentVersionExpiration = p.parseNoncurrentExpiration(noncurrent)
	}
	if rule.Expiration != nil && rule.Expiration.ExpiredObjectDeleteMarker && len(rule.predicates.Tags) > 0 {
		p.fail(s3err.InvalidRequest, "ExpiredObjectDeleteMarker cannot have a filter by tag")
	}
	abort := p.findChild(e, "AbortIncompleteMultipartUpload")
	if abort == nil {
		if rule.Expiration == nil && rule.NoncurrentVersionExpiration == nil {
			p.fail(s3err.InvalidRequest, "a Rule requires at least one action")
		}
		return
	}
	p.checkChildren(abort, "DaysAfterInitiation")
	if dayCount := p.findInteger(abort, "DaysAfterInitiation", 32, 1); dayCount != nil {
		rule.AbortIncompleteMultipartUpload = &AbortUpload{*dayCount}
	} else {
		p.fail(s3err.MalformedXML, "AbortIncompleteMultipartUpload requires DaysAfterInitiation")
	}
	if predicates := &rule.predicates; len(predicates.Tags) > 0 || predicates.ObjectSizeGreaterThan != nil || predicates.ObjectSizeLessThan != nil {
		p.fail(s3err.InvalidRequest, "AbortIncompleteMultipartUpload cannot have a filter by tag or size")
	}
}

func (p *parser) parseExpiration(e *element) *Expiration {
	p.checkChildren(e, "Date", "Days", "ExpiredObjectDeleteMarker")
	expiration := &Expiration{Days: p.findInteger(e, "Days", 32, 1)}
	if text := p.findText(e, "Date"); text != nil {
		date, err := time.Parse(time.RFC3339, strings.TrimSpace(*text))
		date = date.UTC()
		if err != nil || date.Year() < 0 || date.Year() > 9999 {
			p.fail(s3err.MalformedXML, "Date %.64q is not a time in the format of RFC 3339", *text)
		} else if date.Unix()%secondsPerDay != 0 || date.Nanosecond() != 0 {
			p.fail(s3err.InvalidArgument, "Date %.64q must be at midnight UTC", *text)
		}
		expiration.Date = &date
	}
	// The value false, which some clients add to every rule, requests nothing.
	if text := p.findText(e, "ExpiredObjectDeleteMarker"); text != nil {
		if isRequested, err := strconv.ParseBool(strings.TrimSpace(*text)); err != nil || isRequested && len(e.Children) > 1 {
			p.fail(s3err.MalformedXML, "ExpiredObjectDeleteMarker is %.64q; it must be false, or true without Days and Date", *text)
		} else if isRequested {
			return &Expiration{ExpiredObjectDeleteMarker: true}
		}
	}
	if (expiration.Date == nil) == (expiration.Days == nil) {
		p.fail(s3err.MalformedXML, "Expiration requires either Days or Date")
	}
	return expiration
}
