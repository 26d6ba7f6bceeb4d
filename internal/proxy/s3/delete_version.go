package s3

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"

	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
	"ecstore/internal/proxy/s3/policy"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/s3err"
	"ecstore/internal/s3api/versionapi"
)

var errVersioningUnfinished = s3err.ServiceUnavailable.Errorf("the versioning of the bucket is being turned on; retry, and repeat PutBucketVersioning if that has failed")

var errDeleteMarkerIsCurrent = fmt.Errorf("%w: %w", object.ErrPreconditionFailed, s3err.PreconditionFailed.Errorf("the current version is a delete marker"))

// deletion is the result of a deletion in a versioned bucket.
type deletion struct {
	// id is that of the deleted version, or of the new delete marker.
	id             object.HistoryID
	isDeleteMarker bool
}

func (r *request) sendDeletion(result deletion) error {
	if result.isDeleteMarker {
		r.AddHeader(deleteMarkerHeader, "true")
	}
	r.addVersionID(result.id)
	return r.sendStatus(http.StatusNoContent)
}

// checkDeletionPermission refuses the deletion of a current version that the bucket would not keep, if the caller must not delete versions.
func (r *request) checkDeletionPermission() error {
	if r.accessKey != nil && r.accessKey.NoDeleteVersions && r.bucket.Versioning.Status != catalog.VersioningEnabled {
		return s3err.AccessDenied.Errorf("the access key must not delete versions, and the bucket does not have versioning enabled")
	}
	return nil
}

// writeDeleteMarker always keeps the version that it replaces, unless both are null versions.
func (s *Server) writeDeleteMarker(r *request, key string, condition *object.Condition) (deletion, error) {
	envelope, headers := r.getEnvelope(), metadata.Headers{LastModified: r.now}
	envelope.IsHidden = true
	info, err := s.config.Store.Put(object.PutRequest{
		Key: r.bucket.FormatKey(key), Client: r.getWriteClient(), Condition: condition, Versioning: s.getWriteVersioning(r, true),
		Body: strings.NewReader(""), Headers: headers.Encode(), DateHeaders: metadata.DateHeaders,
		Finish: func(uint64) (string, error) { return envelope.Wrap(""), nil },
	})
	if err == nil && r.bucket.IsVersioned() {
		err = s.retainBucket(r.bucket) // A delete marker keeps its bucket from being deleted.
	}
	return deletion{id: info.GetEnvelope().HistoryID, isDeleteMarker: true}, err
}

// rejectDeleteMarker makes the If-Match of a DELETE fail with 412 on a current delete marker, as on AWS. That of a PUT gets 404.
// It returns any other condition, including nil, unchanged.
func rejectDeleteMarker(condition *object.Condition) *object.Condition {
	if condition == nil || condition.Matches == nil {
		return condition
	}
	return &object.Condition{GetDate: condition.GetDate, Evaluate: func(current *object.Info) error {
		if current != nil && current.IsHidden() {
			return errDeleteMarkerIsCurrent
		}
		return condition.Check(current)
	}}
}

// deleteVersion checks condition before the deletion, which suffices because the ETag of a version never changes.
func (s *Server) deleteVersion(r *request, key string, id object.HistoryID, condition *object.Condition) (deletion, error) {
	if r.bucket.Versioning.Status == catalog.VersioningPreparing {
		return deletion{}, errVersioningUnfinished
	}
	wasDeleteMarker, err := s.getVersionStore().DeleteVersion(r.bucket.FormatKey(key), id, condition.Check, r)
	return deletion{id: id, isDeleteMarker: wasDeleteMarker}, err
}

// discardCurrentVersion serves a DeleteObject with versionapi.DiscardHeader in a versioned bucket.
func (s *Server) discardCurrentVersion(r *request) error {
	switch {
	case r.Headers.Get(versionapi.DiscardHeader) != "true" || r.versionID != nil || r.condition != nil:
		return s3err.InvalidArgument.Errorf("%s must be true, and excludes versionId and conditions", versionapi.DiscardHeader)
	case !s.isAllowed(r.caller, r.bucket, policy.DeleteObjectVersion, r.key):
		return errAccessDenied
	case r.bucket.Versioning.Status == catalog.VersioningPreparing:
		return errVersioningUnfinished
	}
	// A date from a slow clock of the proxy would make the ID of the marker look postdated.
	now, err := s.config.Store.ReadClock(r.getStoreKey())
	if err != nil {
		return err
	}
	id, err := s.getVersionStore().DiscardHead(r.getStoreKey(), metadata.Headers{LastModified: now}.Encode(), r)
	if err = cmp.Or(err, s.retainBucket(r.bucket)); err != nil {
		return err
	}
	return r.sendDeletion(deletion{id: id, isDeleteMarker: true})
}
