package s3

import (
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/feed"
	"ecstore/internal/protocol/stamp"
	"ecstore/internal/proxy/s3/multipart"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/s3err"
)

// maxTagTimeLead bounds the distance by which the tags of a stamp may be in the future. Each later update of those tags needs
// a higher timestamp, which must not overflow. The limit is generous, because the source may once have had wrong clocks.
const maxTagTimeLead = 100 * 365 * 24 * time.Hour

// computeOrigin returns the identity of bucket itself for the empty key.
func computeOrigin(bucket *catalog.Bucket, key string) stamp.Origin {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64([]byte(bucket.FormatKey(key)), uint64(bucket.Created.UnixNano())))
	return stamp.Origin(digest[:])
}

// supportsStamps is false below version 4, where an older proxy would ignore the stamp of a write.
func (s *Server) supportsStamps() bool { return s.config.Store.GetClusterVersion() >= format.Version4 }

// getStampedObject is getObject with the stamps of the state that it finds.
func (s *Server) getStampedObject(r *request) error {
	if r.accessKey == nil {
		return errAccessDenied
	}
	for _, parameter := range r.query {
		if parameter.Name == "versionId" {
			return s3err.InvalidArgument.Errorf("%s applies only to the current version, and excludes versionId", stamp.ReadSubresource)
		}
	}
	r.preconditions = r.parseConditions()
	result, err := s.config.Store.Get(object.GetRequest{
		Key: r.getStoreKey(), MetadataOnly: r.Method == "HEAD", SelectRange: r.getRangeSelector(), NeedsStateID: true,
	})
	isAbsent := errors.Is(err, object.ErrNotFound)
	if (err == nil || isAbsent) && s.admitCondition(r, r.key) == nil {
		r.AddHeader(stamp.Header, stamp.New(computeOrigin(r.bucket, r.key), *result.StateID, isAbsent).String())
		info := &result.Info
		if hidden, isHidden := errors.AsType[*object.HiddenError](err); isHidden {
			info = &hidden.Info
		}
		r.addStoredStamp(stamp.GetStored(info.GetEnvelope(), info.TagTimestamp))
		if result.HasLocalTags {
			r.AddHeader(stamp.LocalTagsHeader, "true")
		}
		if r.query.Get(stamp.ReadSubresource) == stamp.ReadAge {
			if err := s.addStateAge(r, result.StateID.WithoutTags()); err != nil {
				result.Close()
				return err
			}
		}
	}
	return s.answerGet(r, &result, err)
}

// addStateAge reads the clocks that have dated id, so that the difference between those and any other clock has no effect.
func (s *Server) addStateAge(r *request, id protocol.StateID) error {
	now, err := s.config.Store.ReadClock(r.getStoreKey())
	if err == nil {
		r.AddIntegerHeader(stamp.AgeHeader, max(now.Sub(time.Unix(0, int64(feed.GetChangeNanos(&id)))).Milliseconds(), 0))
	}
	return err
}

func (r *request) addStoredStamp(stored stamp.Stamp) {
	if !stored.IsZero() {
		r.AddHeader(stamp.StoredHeader, stored.String())
	}
}

// parseStamp applies the parameters with which a write copies a state from another cluster.
func (s *Server) parseStamp(r *request) error {
	if err := s.parseWrittenStamp(r); err != nil {
		return err
	}
	return s.parseExpectedState(r)
}

// parseWrittenStamp sets r.stampedWrite and r.condition if a write has a stamp.
func (s *Server) parseWrittenStamp(r *request) error {
	text, hasStamp := r.query.Lookup(stamp.WriteParameter)
	switch {
	case !hasStamp:
		return nil
	case !r.operation.acceptsStamp || r.condition != nil:
		return s3err.NotImplemented.Errorf("%s does not support %s, or not together with a condition", r.operation.name, stamp.WriteParameter)
	case !s.supportsStamps():
		return s3err.NotImplemented.Errorf("%s needs cluster version 4", stamp.WriteParameter)
	}
	write := &stamp.Write{IsDeletion: r.Method == "DELETE"}
	var err error
	write.Stamp, err = stamp.Parse(text)
	replaces := r.query.Get(stamp.ReplacesParameter)
	if err == nil && replaces != stamp.Unreadable {
		write.Replaces, err = stamp.Parse(replaces)
	}
	if err != nil {
		return s3err.InvalidArgument.Errorf("%v", err)
	}
	if write.Origin == (stamp.Origin{}) {
		return s3err.InvalidArgument.Errorf("%s has no origin; expected the value of %s", stamp.WriteParameter, stamp.Header)
	}
	if limit := r.now.Add(maxTagTimeLead); write.Tags.Nanos() > uint64(limit.UnixNano()) {
		return s3err.InvalidArgument.Errorf("the tag timestamp %d of %s is later than %s", write.Tags.Nanos(), stamp.WriteParameter, limit.UTC().Format(time.DateOnly))
	}
	if _, hasVersion := r.query.Lookup("versionId"); hasVersion {
		return s3err.InvalidArgument.Errorf("%s applies only to the current version, and excludes versionId", stamp.WriteParameter)
	}
	if err := s.admitCondition(r, r.key); err != nil {
		return err
	}
	r.stampedWrite = write
	if replaces == stamp.Unreadable && r.query.Get(stamp.ExpectedParameter) == "" && s.isUnreadable(r.getStoreKey()) {
		return nil
	}
	r.condition = &object.Condition{GetDate: metadata.GetDate, DependsOnTags: write.DependsOnTags(), Evaluate: func(current *object.Info) error {
		if current == nil {
			return nil
		}
		return write.CheckReplacement(current.GetEnvelope(), current.TagTimestamp)
	}}
	return nil
}

// isUnreadable reports whether the servers of storeKey answer, and still refuse a read. Only an unconditional write can replace such a key.
func (s *Server) isUnreadable(storeKey string) bool {
	if _, err := s.config.Store.ReadClock(storeKey); err != nil {
		return false
	}
	_, err := s.config.Store.Get(object.GetRequest{Key: storeKey, MetadataOnly: true})
	return isLastingRefusal(err)
}

// parseOriginalETag returns nil unless a completion has stamp.ETagParameter.
func (r *request) parseOriginalETag() (*metadata.Attributes, error) {
	text, hasParameter := r.query.Lookup(stamp.ETagParameter)
	if !hasParameter {
		return nil, nil
	}
	digestText, countText, _ := strings.Cut(text, "-")
	digest, digestError := hex.DecodeString(digestText)
	partCount, countError := strconv.Atoi(countText)
	if digestError != nil || countError != nil || len(digest) != md5.Size || partCount < 2 || partCount > multipart.MaxPartNumber {
		return nil, s3err.InvalidArgument.Errorf("%s is %.64q, and must be the ETag of an object of several parts, without quotes", stamp.ETagParameter, text)
	}
	if _, isRestore := r.query.Lookup(stamp.ExpectedParameter); !isRestore && r.stampedWrite == nil {
		return nil, s3err.InvalidArgument.Errorf("%s needs %s or %s", stamp.ETagParameter, stamp.WriteParameter, stamp.ExpectedParameter)
	}
	return &metadata.Attributes{MD5: [md5.Size]byte(digest), PartCount: partCount}, nil
}

// getEnvelope returns the envelope of the version that r writes.
func (r *request) getEnvelope() (envelope object.Envelope) {
	if r.stampedWrite != nil {
		envelope = r.stampedWrite.BuildEnvelope()
	}
	envelope.HistoryID = r.idAfterLoss
	return envelope
}

// unprobedClient is the client of a write that is harmless after its client has left, because its stamp orders it.
type unprobedClient struct{ *request }

// PollProbe implements object.Client.
func (unprobedClient) PollProbe(*time.Duration) bool { return true }

// getWriteClient saves a replicated write the round trip to the other site. A run of `ecstore copy` keeps its probe, because
// it can write beside other clients, whose objects have no stamps.
func (r *request) getWriteClient() object.Client {
	if r.stampedWrite == nil || r.condition == nil {
		return r
	}
	if _, isUnprobed := r.query.Lookup(stamp.UnprobedParameter); isUnprobed || r.copyRunGuard == nil {
		return unprobedClient{r}
	}
	return r
}

// mergeStampedTags reports a merge that has kept later tags as a refusal. Only the writer can tell whether those are the source's.
func (s *Server) mergeStampedTags(r *request, tags string) error {
	write := r.stampedWrite
	var stored stamp.Stamp
	err := s.config.Store.MergeTags(object.TagMergeRequest{
		Key: r.getStoreKey(), Client: r.getWriteClient(), Tags: tags, Timestamp: write.Tags, IsVersioned: r.bucket.IsVersioned(),
		Check: func(current object.Info) error {
			stored = stamp.GetStored(current.GetEnvelope(), current.TagTimestamp)
			return write.CheckTagMerge(current.GetEnvelope())
		},
	})
	if errors.Is(err, object.ErrNotFound) {
		return &stamp.RefusedError{}
	} else if err != nil {
		return err
	} else if !write.Covers(stored) {
		return &stamp.RefusedError{Stored: stored}
	}
	return r.sendStatus(http.StatusOK)
}

func (s *Server) deleteStampedObject(r *request) error {
	err := r.checkDeletionPermission()
	if err == nil && !r.bucket.IsVersioned() {
		err = s.extendMarkerExpiry(r)
	}
	if err != nil {
		return err
	}
	_, err = s.writeDeleteMarker(r, r.key, r.condition)
	if errors.Is(err, object.ErrNoSpace) && s.config.Store.GetClusterVersion() < format.Version5 {
		// The full disks of an older server refuse every marker, and only a deletion frees them.
		_, err = s.deleteKey(r, r.key, nil, r.condition)
	}
	if err != nil {
		return err
	}
	return r.sendStatus(http.StatusNoContent)
}

// extendMarkerExpiry keeps the storage servers looking for old stamped markers in the bucket. It changes the catalog about once a day.
func (s *Server) extendMarkerExpiry(r *request) error {
	const scanDuration, extensionInterval = 7 * 24 * time.Hour, 24 * time.Hour
	end := r.now.Add(scanDuration).Truncate(extensionInterval).UTC()
	if !r.bucket.StampedMarkersUntil.Before(end) {
		return nil
	}
	_, err, _ := s.markerExtensions.Do(r.bucket.FormatKey(""), func() (any, error) {
		return nil, s.config.Catalog.UpdateBucket(context.Background(), r.bucket, func(bucket *catalog.Bucket) {
			if bucket.StampedMarkersUntil.Before(end) {
				bucket.StampedMarkersUntil = end
			}
		})
	})
	// An earlier extension covers this marker too, so an outage of the control plane need not stop deletions.
	if r.bucket.StampedMarkersUntil.After(r.now.Add(2 * catalog.StampedMarkerLifetime)) {
		return nil
	}
	return convertCatalogError(err)
}
