package s3

import (
	"net/http"

	"ecstore/internal/control/catalog"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/s3err"
)

// encodeBucketTags returns the value of catalog.Bucket.Tags.
func (s *Server) encodeBucketTags(set *metadata.TagSet) (string, error) {
	tags, err := metadata.EncodeBucketTags(set)
	if err != nil || tags == "" {
		return "", err
	}
	return tags, nil
}

func (s *Server) putBucketTagging(r *request) error {
	body, err := r.readBody(maxDocumentSize)
	if err != nil {
		return err
	}
	var document metadata.TaggingDocument
	if err := decodeXML(body, &document); err != nil {
		return err
	}
	tags, err := s.encodeBucketTags(document.TagSet)
	if err != nil {
		return err
	}
	return s.updateBucket(r, http.StatusNoContent, func(bucket *catalog.Bucket) { bucket.Tags = tags })
}

func (s *Server) getBucketTagging(r *request) error {
	if r.bucket.Tags == "" {
		return s3err.NoSuchTagSet.Errorf("bucket %q has no tags", r.bucketName)
	}
	tagSet, err := metadata.Tags{Query: r.bucket.Tags}.GetTagSet()
	if err != nil {
		return err
	}
	return r.sendDocument("Tagging", metadata.TaggingDocument{TagSet: tagSet})
}

func (s *Server) deleteBucketTagging(r *request) error {
	return s.updateBucket(r, http.StatusNoContent, func(bucket *catalog.Bucket) { bucket.Tags = "" })
}
