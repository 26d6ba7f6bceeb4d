package s3

import (
	"encoding/xml"
	"errors"
	"mime"
	"net/http"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/object"
	"ecstore/internal/proxy/s3/policy"
)

const (
	// maxMetadataPageSize bounds a page with metadata=true, MinIO's extension, which costs one read per key.
	maxMetadataPageSize    = 100
	maxMetadataConcurrency = 16
)

// listedMetadata holds the elements that metadata=true adds to an object or a version.
type listedMetadata struct {
	UserMetadata *metadataElement
	UserTags     string `xml:",omitempty"`
}

// parseMetadataParameter lowers the limit of l if the request has metadata=true.
func (r *request) parseMetadataParameter(l *listing) (hasMetadata bool) {
	hasMetadata = strings.EqualFold(r.query.Get("metadata"), "true")
	if hasMetadata {
		l.limit = min(l.limit, maxMetadataPageSize)
	}
	return hasMetadata
}

type metadataElement struct {
	Headers []namedElement `xml:",any"`
}

// elementNamePattern matches the header names that are XML names too.
var elementNamePattern = regexp.MustCompile(`^[\w.-]+$`)

// readTags replaces the Info of each listed object, which lacks tags, by the current one. It reports by index
// which objects were deleted meanwhile.
func (s *Server) readTags(entries []object.ListEntry) ([]bool, error) {
	isDeleted := make([]bool, len(entries))
	var group errgroup.Group
	group.SetLimit(maxMetadataConcurrency)
	for index, entry := range entries {
		if entry.IsPrefix {
			continue
		}
		group.Go(func() error {
			result, err := s.config.Store.Get(object.GetRequest{Key: entry.Key, MetadataOnly: true})
			if err == nil {
				entries[index].Info = result.Info
			} else {
				isDeleted[index] = errors.Is(err, object.ErrNotFound)
				if !isDeleted[index] {
					return err
				}
			}
			return nil
		})
	}
	return isDeleted, group.Wait()
}

// addVersionMetadata reads each of elements that is an object, and returns them without those that were deleted meanwhile.
func (s *Server) addVersionMetadata(r *request, elements []versionElement) ([]versionElement, error) {
	infos := make([]*object.Info, len(elements))
	var group errgroup.Group
	group.SetLimit(maxMetadataConcurrency)
	for index, element := range elements {
		if element.Size == nil {
			continue
		}
		group.Go(func() error {
			result, err := s.readVersion(object.GetRequest{Key: r.bucket.FormatKey(element.plainKey), MetadataOnly: true}, &element.id)
			if errors.Is(err, object.ErrNotFound) {
				return nil
			}
			infos[index] = &result.Info
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	remaining := elements[:0]
	for index, element := range elements {
		if infos[index] != nil {
			listed, err := decodeVersion(infos[index])
			if err != nil {
				return nil, err
			}
			element.listedMetadata = s.describeMetadata(r, element.plainKey, &listed, !element.IsLatest)
		}
		if infos[index] != nil || element.Size == nil {
			remaining = append(remaining, element)
		}
	}
	return remaining, nil
}

// describeMetadata returns the headers and tags of v, as far as the caller may read them.
func (s *Server) describeMetadata(r *request, key string, v *version, isNoncurrent bool) (element listedMetadata) {
	tagAction := policy.GetObjectTagging
	if isNoncurrent {
		tagAction = policy.GetObjectVersionTagging
	}
	if s.isAllowed(r.caller, r.bucket, tagAction, key) {
		element.UserTags = v.tags.Query
	}
	if !s.isAllowed(r.caller, r.bucket, getReadAction(isNoncurrent), key) {
		return element
	}
	element.UserMetadata = new(metadataElement)
	for line := range strings.Lines(v.headers.Lines) {
		if name, value, _ := strings.Cut(strings.TrimSuffix(line, "\r\n"), ": "); elementNamePattern.MatchString(name) {
			element.UserMetadata.Headers = append(element.UserMetadata.Headers, namedElement{xml.Name{Local: http.CanonicalHeaderKey(name)}, encodeListedValue(value)})
		}
	}
	return element
}

// encodeListedValue returns value, or its bytes as an RFC 2047 encoded word if encoding/xml would replace some by U+FFFD.
func encodeListedValue(value string) string {
	if utf8.ValidString(value) && !strings.ContainsFunc(value, func(c rune) bool { return c < ' ' && c != '\t' || c == 0xfffe || c == 0xffff }) {
		return value
	}
	return mime.BEncoding.Encode("ISO-8859-1", value)
}
