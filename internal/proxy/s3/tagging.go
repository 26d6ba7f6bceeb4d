package s3

import (
	"net/http"

	"ecstore/internal/object"
	"ecstore/internal/proxy/s3/metadata"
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
	if err := s.config.Store.UpdateTags(r.getStoreKey(), tags); err != nil {
		return err
	}
	return r.sendStatus(http.StatusOK)
}

func (s *Server) deleteObjectTagging(r *request) error {
	if err := s.config.Store.UpdateTags(r.getStoreKey(), ""); err != nil {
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
