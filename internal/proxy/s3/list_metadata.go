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

// addListedMetadata adds the headers and tags of v, as far as the caller may read them.
func (s *Server) addListedMetadata(r *request, element *objectElement, key string, v *version) {
	if s.isAllowed(r.caller, r.bucket, policy.GetObjectTagging, key) {
		element.UserTags = v.tags.Query
	}
	if !s.isAllowed(r.caller, r.bucket, policy.GetObject, key) {
		return
	}
	element.UserMetadata = new(metadataElement)
	for line := range strings.Lines(v.headers.Lines) {
		if name, value, _ := strings.Cut(strings.TrimSuffix(line, "\r\n"), ": "); elementNamePattern.MatchString(name) {
			element.UserMetadata.Headers = append(element.UserMetadata.Headers, namedElement{xml.Name{Local: http.CanonicalHeaderKey(name)}, encodeListedValue(value)})
		}
	}
}

// encodeListedValue returns value, or its bytes as an RFC 2047 encoded word if encoding/xml would replace some by U+FFFD.
func encodeListedValue(value string) string {
	if utf8.ValidString(value) && !strings.ContainsFunc(value, func(c rune) bool { return c < ' ' && c != '\t' || c == 0xfffe || c == 0xffff }) {
		return value
	}
	return mime.BEncoding.Encode("ISO-8859-1", value)
}
