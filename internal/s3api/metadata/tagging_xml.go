package metadata

import (
	"bytes"
	"encoding/xml"
	"strings"

	"ecstore/internal/base/buffer"
	"ecstore/internal/s3api/s3err"
	"ecstore/internal/s3api/uri"
	"ecstore/internal/s3api/xmlinput"
)

// TaggingDocument is the body of PutObjectTagging and of the response to GetObjectTagging.
type TaggingDocument struct {
	XMLName xml.Name `xml:"Tagging"`
	TagSet  *TagSet  `xml:"TagSet"`
}

// TagSet is the TagSet element.
type TagSet struct {
	Tags []Tag `xml:"Tag"`
}

// Tag is the Tag element.
type Tag struct{ Key, Value string }

// ParseTaggingDocument returns the tags register for the body of PutObjectTagging.
func ParseTaggingDocument(body []byte) (string, error) {
	// encodeTags copies, so the scanned strings may alias body.
	if tags, isPlain := scanPlainTagging(make(uri.Query, 0, maxTagCount), buffer.AliasString(body)); isPlain {
		return encodeTags(tags, maxTagCount)
	}
	return unmarshalTagging(body)
}

func unmarshalTagging(body []byte) (string, error) {
	var document TaggingDocument
	if err := xmlinput.Decode(bytes.NewReader(body), &document); err != nil {
		return "", err
	}
	return encodeTagSet(document.TagSet, maxTagCount)
}

// EncodeBucketTags validates the tags of a bucket, and returns them in the form of Tags.Query.
func EncodeBucketTags(set *TagSet) (string, error) {
	encoded, err := encodeTagSet(set, maxBucketTagCount)
	if err != nil {
		return "", err
	}
	tags, err := DecodeTags(encoded)
	return tags.Query, err
}

func encodeTagSet(set *TagSet, maxCount int) (string, error) {
	if set == nil {
		return "", s3err.MalformedXML.Errorf("the Tagging document has no TagSet")
	}
	var tags uri.Query
	for _, tag := range set.Tags {
		tags = append(tags, uri.Parameter{Name: tag.Key, Value: tag.Value})
	}
	return encodeTags(tags, maxCount)
}

// scanPlainTagging appends the tags of a document in the form that SDKs write, without entities,
// comments or prefixes. It rejects nothing: encoding/xml, which is many times slower, decides
// about every other document. FuzzParseTaggingDocument checks that the two agree.
func scanPlainTagging(tags uri.Query, document string) (_ uri.Query, isPlain bool) {
	s := tagScanner(document)
	s.skipMarkup(`<?xml version="1.0" encoding="UTF-8"?>`)
	if !s.skipMarkup(`<Tagging xmlns="http://s3.amazonaws.com/doc/2006-03-01/">`) && !s.skipMarkup("<Tagging>") || !s.skipMarkup("<TagSet>") {
		return nil, false
	}
	for s.skipMarkup("<Tag>") {
		key, hasKey := s.scanElement("<Key>", "</Key>")
		value, hasValue := s.scanElement("<Value>", "</Value>")
		if !hasKey || !hasValue || !s.skipMarkup("</Tag>") {
			return nil, false
		}
		tags = append(tags, uri.Parameter{Name: key, Value: value})
	}
	return tags, s.skipMarkup("</TagSet>") && s.skipMarkup("</Tagging>")
}

// tagScanner is the unread part of a document.
type tagScanner string

// skipMarkup consumes whitespace, and then markup if it follows.
func (s *tagScanner) skipMarkup(markup string) bool {
	rest := string(*s)
	for rest != "" && (rest[0] == ' ' || rest[0] == '\n' || rest[0] == '\r' || rest[0] == '\t') {
		rest = rest[1:]
	}
	rest, found := strings.CutPrefix(rest, markup)
	*s = tagScanner(rest)
	return found
}

func (s *tagScanner) scanElement(startTag, endTag string) (text string, isPlain bool) {
	if !s.skipMarkup(startTag) {
		return "", false
	}
	length := max(strings.IndexAny(string(*s), "<>&"), 0)
	text = string((*s)[:length])
	rest, found := strings.CutPrefix(string((*s)[length:]), endTag)
	*s = tagScanner(rest)
	return text, found
}
