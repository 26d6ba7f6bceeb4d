package metadata

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"ecstore/internal/s3api/s3err"
	"ecstore/internal/s3api/uri"
)

// The limits of a tag set. Lengths are in UTF-16 code units, as in AWS.
const (
	maxTagCount       = 10
	maxBucketTagCount = 50
	maxTagKeyLength   = 128
	maxTagValueLength = 256
)

// Tags is the tags register. An empty set is stored as the empty string. Otherwise format 1 is:
// version(1) count(1) query(rest).
type Tags struct {
	Count int
	// Query is the set in the form of x-amz-tagging, sorted by key.
	Query string
}

// DecodeTags decodes the register without allocation.
func DecodeTags(encoded string) (Tags, error) {
	if encoded == "" {
		return Tags{}, nil
	}
	if len(encoded) < 2 || encoded[0] != formatVersion {
		return Tags{}, ErrCorrupt
	}
	return Tags{Count: int(encoded[1]), Query: encoded[2:]}, nil
}

// ParseTaggingHeader returns the register for the value of an x-amz-tagging header.
func ParseTaggingHeader(value string) (string, error) {
	tags, err := uri.AppendQuery(make(uri.Query, 0, maxTagCount), value)
	if err != nil {
		return "", s3err.InvalidArgument.Errorf("x-amz-tagging is not a valid query string: %v", err)
	}
	return encodeTags(tags, maxTagCount)
}

// GetTagSet returns the decoded tags.
func (t Tags) GetTagSet() (*TagSet, error) {
	query, err := uri.AppendQuery(nil, t.Query)
	if err != nil {
		return nil, ErrCorrupt
	}
	set := &TagSet{}
	for _, parameter := range query {
		set.Tags = append(set.Tags, Tag{parameter.Name, parameter.Value})
	}
	return set, nil
}

// encodeTags sorts and validates tags.
func encodeTags(tags uri.Query, maxCount int) (string, error) {
	if len(tags) == 0 {
		return "", nil
	}
	if len(tags) > maxCount {
		return "", s3err.InvalidTag.Errorf("tag count %d exceeds the limit of %d", len(tags), maxCount)
	}
	slices.SortFunc(tags, func(a, b uri.Parameter) int { return strings.Compare(a.Name, b.Name) })
	buffer := append(make([]byte, 0, 256), formatVersion, byte(len(tags)))
	for index, tag := range tags {
		switch {
		case tag.Name == "" || strings.HasPrefix(tag.Name, "aws:") || !isValidTagText(tag.Name, maxTagKeyLength):
			return "", s3err.InvalidTag.Errorf("tag key %.64q must have 1 to %d characters, no control character and no aws: prefix",
				tag.Name, maxTagKeyLength)
		case !isValidTagText(tag.Value, maxTagValueLength):
			return "", s3err.InvalidTag.Errorf("the value of tag %q must have at most %d characters and no control character",
				tag.Name, maxTagValueLength)
		case index > 0 && tag.Name == tags[index-1].Name:
			return "", s3err.InvalidTag.Errorf("tag key %q is repeated", tag.Name)
		case index > 0:
			buffer = append(buffer, '&')
		}
		buffer = uri.AppendEscaped(append(uri.AppendEscaped(buffer, tag.Name), '='), tag.Value)
	}
	return string(buffer), nil
}

// isValidTagText accepts only text that survives a round trip through XML.
func isValidTagText(text string, maxLength int) bool {
	length := 0
	for _, character := range text {
		if unicode.IsControl(character) || character == 0xfffe || character == 0xffff {
			return false
		}
		length += utf16.RuneLen(character)
	}
	return length <= maxLength && utf8.ValidString(text)
}
