package s3

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"ecstore/internal/object"
	"ecstore/internal/s3api/checksum"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/s3err"
)

// version is the decoded form of object.Info.
type version struct {
	size       int64
	attributes metadata.Attributes
	headers    metadata.Headers
	tags       metadata.Tags
	// storedTime has the meaning that it has in object.Info.
	storedTime time.Time
}

func decodeVersion(info *object.Info) (decoded version, err error) {
	decoded.size, decoded.storedTime = info.Size, info.StoredTime
	if decoded.attributes, err = metadata.DecodeAttributes(info.Attributes); err != nil {
		return decoded, err
	}
	if decoded.headers, err = metadata.DecodeHeaders(info.Headers); err != nil {
		return decoded, err
	}
	if replacement := decoded.headers.Checksum; replacement.Algorithm != checksum.None {
		decoded.attributes.Checksum, decoded.attributes.IsComposite = replacement, false
	}
	decoded.tags, err = metadata.DecodeTags(info.Tags)
	return decoded, err
}

// conditions holds the values of the precondition headers of a read or of a copy source.
type conditions struct{ match, noneMatch, modifiedSince, unmodifiedSince string }

// addHeader records a header if name is that of a precondition. Repeated headers form a list, and a
// list of dates is invalid and so ignored (RFC 9110 sections 13.1.3 and 13.1.4).
func (c *conditions) addHeader(name, value string) {
	switch name {
	case "if-match":
		c.match = appendMember(c.match, value)
	case "if-none-match":
		c.noneMatch = appendMember(c.noneMatch, value)
	case "if-modified-since":
		c.modifiedSince = appendMember(c.modifiedSince, value)
	case "if-unmodified-since":
		c.unmodifiedSince = appendMember(c.unmodifiedSince, value)
	}
}

func appendMember(list, member string) string { return strings.TrimPrefix(list+","+member, ",") }

// joinHeader returns the values of all headers with name as one list.
func (r *request) joinHeader(name string) (list string) {
	for _, header := range r.Headers {
		if header.Name == name {
			list = appendMember(list, header.Value)
		}
	}
	return list
}

// evaluateVersion returns 200, 304 or 412, by RFC 9110 section 13.2.2. An entity tag overrides a date.
func (c conditions) evaluateVersion(v *version) int {
	if c.match != "" {
		if !matchETag(c.match, &v.attributes, false) {
			return http.StatusPreconditionFailed
		}
	} else if isModified, isValid := checkModification(v, c.unmodifiedSince); isValid && isModified {
		return http.StatusPreconditionFailed
	}
	if c.noneMatch != "" {
		if matchETag(c.noneMatch, &v.attributes, true) {
			return http.StatusNotModified
		}
	} else if isModified, isValid := checkModification(v, c.modifiedSince); isValid && !isModified {
		return http.StatusNotModified
	}
	return http.StatusOK
}

var errPreconditionFailed = &s3err.Error{Code: s3err.PreconditionFailed, Message: "a precondition of the request does not hold"}

// matchETag accepts entity tags without quotes too, as AWS does.
func matchETag(candidates string, attributes *metadata.Attributes, allowWeak bool) bool {
	etag := attributes.AppendETag(make([]byte, 0, 48))
	for candidate := range strings.SplitSeq(candidates, ",") {
		candidate = strings.TrimSpace(candidate)
		if allowWeak {
			candidate = strings.TrimPrefix(candidate, "W/")
		}
		if candidate == "*" || strings.Trim(candidate, `"`) == string(etag[1:len(etag)-1]) {
			return true
		}
	}
	return false
}

func checkModification(v *version, httpDate string) (isModified, isValid bool) {
	if httpDate == "" {
		return false, false
	}
	date, isValid := parseDate(httpDate)
	modification := v.headers.GetModification()
	modification.StoredTime = v.storedTime
	return modification.MayBeModifiedSince(date), isValid
}

// dateLayouts has the three forms of HTTP, and those that SDKs send: a one-digit day, a numeric zone and RFC 3339.
var dateLayouts = []string{"Mon, 2 Jan 2006 15:04:05 GMT", "Mon, 2 Jan 2006 15:04:05 UTC", "Mon, 2 Jan 2006 15:04:05 -0700", time.RFC850, time.ANSIC, time.RFC3339}

func parseDate(text string) (_ time.Time, isValid bool) {
	for _, layout := range dateLayouts {
		if date, err := time.Parse(layout, text); err == nil {
			return date, true
		}
	}
	return time.Time{}, false
}

// byteRange is the part of an object that a response or a copy contains.
type byteRange struct {
	offset, length int64
	isPartial      bool
	// partNumber is 0 unless the request named a part.
	partNumber int
}

// parseRange resolves a Range header. As in AWS, a malformed header or one with several ranges
// selects the whole object.
func parseRange(header string, size int64) (byteRange, error) {
	whole := byteRange{length: size}
	specification, hasUnit := strings.CutPrefix(header, "bytes=")
	if !hasUnit {
		return whole, nil
	}
	firstText, lastText, hasSeparator := strings.Cut(specification, "-")
	first, hasFirst := parseOffset(firstText)
	last, hasLast := parseOffset(lastText)
	switch {
	case firstText == "" && hasLast:
		first, last = max(size-last, 0), size-1
	case hasFirst && hasSeparator && lastText == "":
		last = size - 1
	case !hasFirst || !hasLast || last < first:
		return whole, nil
	}
	if first >= size {
		return whole, s3err.InvalidRange.Errorf("range %.64q selects no byte of an object of %d bytes", header, size)
	}
	return byteRange{offset: first, length: min(last, size-1) - first + 1, isPartial: true}, nil
}

// parseOffset accepts digits only, and saturates on overflow.
func parseOffset(text string) (offset int64, isValid bool) {
	if text == "" || strings.Trim(text, "0123456789") != "" {
		return 0, false
	}
	offset, _ = strconv.ParseInt(text, 10, 64)
	return offset, true
}
