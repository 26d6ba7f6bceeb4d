package s3

import (
	"cmp"
	"errors"
	"net/http"

	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
	"ecstore/internal/s3api/s3err"
	"ecstore/internal/s3api/versionapi"
)

const versionIDHeader, deleteMarkerHeader = "x-amz-version-id", "x-amz-delete-marker"

var (
	errNoSuchVersion     = s3err.NoSuchVersion.Errorf("the version does not exist")
	errIsDeleteMarker    = s3err.MethodNotAllowed.Errorf("the version is a delete marker, which can only be deleted")
	errVersioningChanged = s3err.ServiceUnavailable.Errorf("the versioning of the bucket has changed during the request, which had no effect; retry")
)

// getVersionStore requires a versioned bucket, which putBucketVersioning creates only with such a store.
func (s *Server) getVersionStore() object.VersionStore { return s.config.Store.(object.VersionStore) }

// parseVersionID returns nil if text selects the only version that a key of bucket can have.
func parseVersionID(bucket *catalog.Bucket, text string) (*object.HistoryID, error) {
	if bucket == nil || !bucket.IsVersioned() {
		if text != versionapi.NullID {
			return nil, s3err.InvalidArgument.Errorf("version ID %.64q is not %s, and the bucket is unversioned", text, versionapi.NullID)
		}
		return nil, nil
	}
	id, err := versionapi.ParseID(text)
	return &id, err
}

// selectVersion sets r.versionID for the parameter versionId.
func (r *request) selectVersion(text string) (err error) {
	previous := r.versionID
	r.versionID, err = parseVersionID(r.bucket, text)
	switch {
	case err != nil || r.versionID == nil:
		return err
	case r.operation.versionAction == 0:
		return s3err.InvalidArgument.Errorf("%s does not accept versionId", r.operation.name)
	case previous != nil && *previous != *r.versionID:
		return s3err.InvalidArgument.Errorf("the request has more than one versionId")
	}
	return nil
}

// checkVersioning fails a change of an object if the setting with which it has begun is outdated or unconfirmed. It does not block.
func (r *request) checkVersioning() error {
	if r.bucket == nil || r.key == "" && r.operation.route != deleteObjectsRoute {
		return nil
	}
	bucket, err := r.config.Catalog.GetBucket(canceledContext, r.bucket.Name)
	switch {
	case errors.Is(err, catalog.ErrNoSuchBucket):
		return nil // retainBucket reports that.
	case err != nil:
		return convertCatalogError(err)
	case bucket != r.bucket && bucket.Versioning != r.bucket.Versioning && bucket.HasSameIdentity(r.bucket):
		return errVersioningChanged
	}
	return nil
}

// readVersion is Get for the version with id, or for the current one if id is nil.
func (s *Server) readVersion(get object.GetRequest, id *object.HistoryID) (object.Object, error) {
	if id == nil {
		return s.config.Store.Get(get)
	}
	return s.getVersionStore().GetVersion(get, *id)
}

// addVersionID does nothing in an unversioned bucket, and once heartbeats have sent the headers.
func (r *request) addVersionID(id object.HistoryID) {
	if !r.bucket.IsVersioned() {
		return
	}
	r.stopHeartbeat()
	if r.Status == 0 {
		r.EndHeader(versionapi.AppendID(r.BeginHeader(versionIDHeader), id))
	}
}

// addWrittenVersionID omits the header for the null version that a suspended bucket writes, as AWS does.
func (r *request) addWrittenVersionID(id object.HistoryID) {
	if !id.IsNull() {
		r.addVersionID(id)
	}
}

// describeRead adds the headers about the version that a read in a versioned bucket has found, and returns the error for the client.
func (r *request) describeRead(result *object.Object, err error) error {
	if err == nil {
		r.addVersionID(result.GetEnvelope().HistoryID)
		return nil
	}
	hidden, isHidden := errors.AsType[*object.HiddenError](err)
	if isHidden {
		r.AddHeader(deleteMarkerHeader, "true")
		r.addVersionID(hidden.Info.GetEnvelope().HistoryID)
	}
	switch {
	case r.versionID == nil:
	case isHidden:
		if marker, err := decodeVersion(&hidden.Info); err == nil {
			r.addLastModified(&marker)
		}
		r.AddHeader("Allow", http.MethodDelete)
		return errIsDeleteMarker
	case errors.Is(err, object.ErrNotFound):
		return errNoSuchVersion
	}
	return err
}

// updateTags replaces the tags of the version that r addresses.
func (s *Server) updateTags(r *request, tags string) error {
	if !r.bucket.IsVersioned() {
		return s.config.Store.UpdateTags(r.getStoreKey(), tags, r)
	}
	id, err := s.getVersionStore().UpdateVersionTags(r.getStoreKey(), r.versionID, tags, r)
	if err == nil {
		r.addVersionID(id)
	} else if errors.Is(err, object.ErrNotFound) && r.versionID != nil {
		// Only a read tells a delete marker from a missing version.
		_, readErr := s.readVersion(object.GetRequest{Key: r.getStoreKey(), MetadataOnly: true}, r.versionID)
		return r.describeRead(nil, cmp.Or(readErr, err))
	}
	return err
}
