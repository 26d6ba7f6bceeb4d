package s3

import (
	"cmp"
	"encoding/xml"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/object"
	"ecstore/internal/proxy/s3/policy"
	"ecstore/internal/s3api/s3err"
	"ecstore/internal/s3api/versionapi"
)

const (
	maxDeleteCount       = 1000
	maxDeleteConcurrency = 64
)

func (s *Server) deleteObject(r *request) error {
	if r.stampedWrite != nil {
		return s.deleteStampedObject(r)
	}
	if r.bucket.IsVersioned() && r.Headers.Get(versionapi.DiscardHeader) != "" {
		return s.discardCurrentVersion(r)
	}
	result, err := s.deleteKey(r, r.key, r.versionID, r.condition)
	if errors.Is(err, errDeleteMarkerIsCurrent) {
		r.AddHeader(deleteMarkerHeader, "true")
	}
	if err != nil {
		return err
	}
	return r.sendDeletion(result)
}

// deleteKey deletes the version with id, or the current object if id is nil.
func (s *Server) deleteKey(r *request, key string, id *object.HistoryID, condition *object.Condition) (deletion, error) {
	switch err := r.checkDeletionPermission(); {
	case err != nil:
		return deletion{}, err
	case id != nil:
		return s.deleteVersion(r, key, *id, condition)
	case r.bucket.IsVersioned():
		return s.writeDeleteMarker(r, key, rejectDeleteMarker(condition))
	case condition != nil:
		return deletion{}, s.config.Store.DeleteIf(r.bucket.FormatKey(key), *condition, r)
	}
	return deletion{}, s.config.Store.Delete(r.bucket.FormatKey(key), r)
}

type deleteDocument struct {
	XMLName xml.Name `xml:"Delete"`
	Quiet   bool
	Object  []deleteTarget
}

type deleteTarget struct {
	Key       string
	VersionID string `xml:"VersionId"`
	ETag      []string
	// Others collects LastModifiedTime and Size, the conditions of AWS's directory buckets.
	Others []xml.Name `xml:",any"`
}

type deleteResult struct {
	Key                   xmlText
	VersionID             string `xml:"VersionId,omitempty"`
	DeleteMarker          bool   `xml:",omitempty"`
	DeleteMarkerVersionID string `xml:"DeleteMarkerVersionId,omitempty"`
	Code, Message         string `xml:",omitempty"`
}

func parseDeleteDocument(body []byte) (document deleteDocument, err error) {
	if err := decodeXML(body, &document); err != nil {
		return document, err
	}
	if count := len(document.Object); count == 0 || count > maxDeleteCount {
		return document, s3err.MalformedXML.Errorf("Object count %d is not between 1 and %d", count, maxDeleteCount)
	}
	for _, target := range document.Object {
		if target.Key == "" {
			return document, s3err.MalformedXML.Errorf("an Object has no Key")
		}
		if len(target.ETag) > 1 {
			return document, s3err.MalformedXML.Errorf("an Object has %d ETag elements", len(target.ETag))
		}
		if len(target.Others) > 0 {
			return document, s3err.NotImplemented.Errorf("element %.64q of an Object is not supported; the only condition is ETag", target.Others[0].Local)
		}
	}
	return document, nil
}

func (s *Server) deleteObjects(r *request) error {
	body, err := r.readBody(maxListDocumentSize)
	if err != nil {
		return err
	}
	document, err := parseDeleteDocument(body)
	if err != nil {
		return err
	}
	// The keys need more probes than the start of a status line has bytes for. The further ones are the spaces of the
	// heartbeats, or without chunks the remainder of the status line, since the status does not depend on the keys.
	if r.SupportsChunks() {
		r.startHeartbeat(s.config.HeartbeatInterval)
	} else {
		r.PromiseStatusOK()
	}
	deletions, failures := make([]deletion, len(document.Object)), make([]error, len(document.Object))
	var group errgroup.Group
	group.SetLimit(maxDeleteConcurrency)
	// Each further key would wait a whole deadline for the same probe, while the request holds its working memory.
	var isProbeUnanswered atomic.Bool
	for index, target := range document.Object {
		group.Go(func() error {
			if isProbeUnanswered.Load() {
				failures[index] = errProbeUnanswered
			} else {
				deletions[index], failures[index] = s.deleteTarget(r, target)
				failures[index] = r.explainAbandonment(failures[index])
				if errors.Is(failures[index], errProbeUnanswered) {
					isProbeUnanswered.Store(true)
				}
			}
			s.logDeletion(r, target, failures[index])
			return failures[index]
		})
	}
	if firstError := group.Wait(); firstError != nil {
		s.recordError(r, firstError)
	}
	var response struct{ Deleted, Error []deleteResult }
	for index, target := range document.Object {
		result := deleteResult{Key: newXMLText(target.Key), VersionID: target.VersionID}
		if failures[index] != nil {
			failure := classifyError(failures[index])
			result.Code, result.Message = failure.Code.Name, failure.Message
			response.Error = append(response.Error, result)
		} else if !document.Quiet {
			if deletions[index].isDeleteMarker {
				result.DeleteMarker, result.DeleteMarkerVersionID = true, versionapi.FormatID(deletions[index].id)
			}
			response.Deleted = append(response.Deleted, result)
		}
	}
	err = r.sendDocument("DeleteResult", response)
	if err != nil && r.Status != 0 {
		// The server aborts the incomplete response. A client would take an error document for a result without errors.
		s.recordError(r, err)
		return nil
	}
	return err
}

func (s *Server) deleteTarget(r *request, target deleteTarget) (deletion, error) {
	var id *object.HistoryID
	action, err := policy.DeleteObject, validateKey(target.Key)
	if err == nil && target.VersionID != "" {
		id, err = parseVersionID(r.bucket, target.VersionID)
	}
	if id != nil {
		action = policy.DeleteObjectVersion
	}
	if err = cmp.Or(err, requirePermission(s.isAllowed(r.caller, r.bucket, action, target.Key))); err != nil {
		return deletion{}, err
	}
	if len(target.ETag) == 0 {
		return s.deleteKey(r, target.Key, id, nil)
	}
	condition, err := newETagCondition("ETag", target.ETag[0])
	if err = cmp.Or(err, s.admitCondition(r, target.Key)); err != nil {
		return deletion{}, err
	}
	return s.deleteKey(r, target.Key, id, condition)
}
