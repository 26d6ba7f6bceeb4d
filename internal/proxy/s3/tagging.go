package s3

import (
	"net/http"
	"strings"

	"ecstore/internal/object"
	"ecstore/internal/s3api/metadata"
)

// maxDocumentSize bounds a configuration document. It holds the largest tag set even if every
// character is written as a character reference.
const maxDocumentSize = 64 << 10

func (s *Server) putObjectTagging(r *request) error {
	body, err := r.readBody(maxDocumentSize)
	if err != nil {
		return err
	}
	tags, err := metadata.ParseTaggingDocument(body)
	if err != nil {
		return err
	}
	if r.stampedWrite != nil {
		return s.mergeStampedTags(r, tags)
	}
	if err := s.updateTags(r, tags); err != nil {
		return err
	}
	return r.sendStatus(http.StatusOK)
}

func (s *Server) deleteObjectTagging(r *request) error {
	if err := s.updateTags(r, ""); err != nil {
		return err
	}
	return r.sendStatus(http.StatusNoContent)
}

func (s *Server) getObjectTagging(r *request) error {
	result, err := s.readObject(r, object.GetRequest{Key: r.getStoreKey(), MetadataOnly: true})
	if err != nil {
		return err
	}
	tags, err := metadata.DecodeTags(result.Tags)
	if err != nil {
		return err
	}
	tagSet, err := tags.GetTagSet()
	if err != nil {
		return err
	}
	return r.sendDocument("Tagging", metadata.TaggingDocument{TagSet: tagSet})
}

// maxTaggedHeadLength bounds a response head with X-Ecstore-Tagging, together with the request target. By default
// nginx answers 502 unless the head, its cache key and about 400 bytes of its own fit in 4 KiB.
const maxTaggedHeadLength = 3584

// addTagHeaders must follow the other headers of a response, because it omits the tags unless they fit beside them.
func (r *request) addTagHeaders(tags metadata.Tags) {
	if !r.canReadTags {
		return
	}
	if tags.Count > 0 {
		r.AddIntegerHeader("x-amz-tagging-count", int64(tags.Count))
	}
	if strings.EqualFold(r.Headers.Get("x-amz-tagging-directive"), "ACCESS") {
		r.AddHeader("X-Amz-Tagging", tags.Query)
	}
	if tags.Count > 0 && r.GetHeadLength()+len(r.RawPath)+len(r.RawQuery)+len(tags.Query) > maxTaggedHeadLength {
		r.AddHeaderLines("X-Ecstore-Tagging-Omitted: true\r\n")
	} else {
		r.AddHeader("X-Ecstore-Tagging", tags.Query)
	}
}
