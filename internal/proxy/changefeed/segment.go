package changefeed

import (
	"bytes"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"ecstore/internal/base/codec"
	"ecstore/internal/object"
	"ecstore/internal/protocol/feed"
	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/versionapi"
)

// maxSegmentBytes ends a segment. One more event still leaves it an object of one stripe, which a proxy caches whole.
const maxSegmentBytes = 512 << 10

// The byte with the type of an event is its feed.Kind or kindDeleteMarker, plus kindHasVersionID.
const kindDeleteMarker, kindHasVersionID = feed.KindCount, 8

var eventTypes = [kindDeleteMarker + 1]feedapi.EventType{
	feed.KindCreated: feedapi.TypeCreated, feed.KindDeleted: feedapi.TypeDeleted, feed.KindTagged: feedapi.TypeTagged, feed.KindUntagged: feedapi.TypeUntagged,
	kindDeleteMarker: feedapi.TypeDeleteMarker,
}

// segmentID names one segment.
type segmentID struct {
	feedID string
	shard  int
	number uint64
}

func (id segmentID) formatKey() string {
	return object.FormatFeedSegmentKey(id.feedID, id.shard, id.number)
}

// segmentHead is the metadata of a segment, which is known without its bytes.
type segmentHead struct {
	// watermarkNanos is a time before which every change of the shard has an event in this segment or an earlier one, or 0.
	watermarkNanos uint64
	// stored is the servers' time of the write.
	stored time.Time
}

// decodeSegmentHead takes a malformed number as 0, with which a segment promises nothing and expires first.
func decodeSegmentHead(info *object.Info) segmentHead {
	watermarkNanos, _ := strconv.ParseUint(info.Attributes, 10, 64)
	stored := parseStoredTime(info)
	return segmentHead{limitWatermark(watermarkNanos, stored), stored}
}

// encodeSegment returns the bytes of a segment with the first of events, whose keys start with prefix, and the other events.
func encodeSegment(prefix string, events []feed.Event, isGap bool) (data []byte, remaining []feed.Event) {
	data = codec.AppendBool([]byte{recordFormat}, isGap)
	for ; len(events) > 0 && len(data) < maxSegmentBytes; events = events[1:] {
		event := &events[0]
		sequencer := feed.NewSequencer(&event.ID)
		// An object with malformed attributes still gets its event, with the ETag of zeros.
		attributes, _ := metadata.DecodeAttributes(event.Attributes)
		id := attributes.Envelope.HistoryID
		data = append(append(codec.AppendString(data, event.Key[len(prefix):]), encodeKind(event.Kind, &attributes.Envelope)), sequencer[:]...)
		data = codec.AppendUvarint(data, feed.GetChangeNanos(&event.ID)/uint64(time.Millisecond))
		if !id.IsZero() {
			data = codec.AppendUint64(codec.AppendUint64(data, id.Nanos), id.Nonce)
		}
		if !event.IsDeleted && !attributes.Envelope.IsHidden {
			data = append(codec.AppendUvarint(data, uint64(event.Size)), attributes.MD5[:]...)
			data = codec.AppendUvarint(data, uint64(attributes.PartCount))
		}
	}
	return data, events
}

// encodeKind reports a hidden marker as a delete marker, or as a deletion if replication has written it into an unversioned bucket.
func encodeKind(kind feed.Kind, envelope *object.Envelope) byte {
	switch {
	case envelope.HistoryID.IsZero() && envelope.IsHidden:
		return byte(feed.KindDeleted)
	case envelope.HistoryID.IsZero():
		return byte(kind)
	case envelope.IsHidden:
		return byte(kindDeleteMarker) | kindHasVersionID
	}
	return byte(kind) | kindHasVersionID
}

// decodeSegment calls visit with each event whose key starts with prefix, which it must not retain. It returns errGap for a gap.
// Every consumer decodes every segment, so it allocates nothing for the other events.
func decodeSegment(data []byte, prefix string, visit func(*feedapi.Event)) error {
	r := codec.NewReader(data)
	checkFormat(&r)
	if r.ReadBool() {
		return errGap
	}
	var event feedapi.Event
	var size int64
	for r.Len() > 0 && r.Err() == nil {
		key, kind := r.ReadBytes(object.MaxKeyLength), r.ReadUint8()
		if kind&^kindHasVersionID > byte(kindDeleteMarker) {
			r.Fail("kind=%d is unknown", kind)
			break
		}
		eventType, sequencer, millis := eventTypes[kind&^kindHasVersionID], r.ReadRaw(len(feed.Sequencer{})), r.ReadSize()
		var id object.HistoryID
		if kind&kindHasVersionID != 0 {
			id = object.HistoryID{Nanos: r.ReadUint64(), Nonce: r.ReadUint64()}
		}
		var digest []byte
		var partCount uint64
		if !eventType.IsRemoval() {
			size, digest, partCount = r.ReadSize(), r.ReadRaw(md5.Size), r.ReadBounded("part_count", math.MaxUint16)
		}
		if r.Err() != nil || len(key) < len(prefix) || string(key[:len(prefix)]) != prefix {
			continue
		}
		event = feedapi.Event{Key: string(key), Type: eventType, Time: time.UnixMilli(millis).UTC(), Sequencer: hex.EncodeToString(sequencer)}
		if !eventType.IsRemoval() {
			attributes := metadata.Attributes{MD5: [md5.Size]byte(digest), PartCount: int(partCount)}
			event.Size, event.ETag = &size, strings.Trim(attributes.FormatETag(), `"`)
		}
		if !id.IsZero() {
			event.VersionID = versionapi.FormatID(id)
		}
		visit(&event)
	}
	return r.Finish()
}

// createSegment fails with object.ErrPreconditionFailed if the segment exists.
func (s *Service) createSegment(id segmentID, data []byte, watermarkNanos uint64) error {
	_, err := s.Store.Put(object.PutRequest{
		Key: id.formatKey(), Body: bytes.NewReader(data), Size: int64(len(data)), Condition: new(object.Condition),
		Finish:      func(uint64) (string, error) { return strconv.FormatUint(watermarkNanos, 10), nil },
		DateHeaders: formatStoredTime,
	})
	if err != nil {
		return fmt.Errorf("create segment %d of shard %d: %w", id.number, id.shard, err)
	}
	return nil
}

func (s *Service) readSegmentHead(id segmentID) (_ segmentHead, exists bool, _ error) {
	result, err := s.Store.Get(object.GetRequest{Key: id.formatKey(), MetadataOnly: true})
	if errors.Is(err, object.ErrNotFound) {
		return segmentHead{}, false, nil
	} else if err != nil {
		return segmentHead{}, false, fmt.Errorf("read segment %d of shard %d: %w", id.number, id.shard, err)
	}
	return decodeSegmentHead(&result.Info), true, nil
}

// findLogEnd returns the first number from that of id on without a segment, and the highest watermark of those before it.
// After an error both are still valid as far as it has come.
func (s *Service) findLogEnd(id segmentID) (next, watermarkNanos uint64, _ error) {
	for ; ; id.number++ {
		head, exists, err := s.readSegmentHead(id)
		if !exists {
			return id.number, watermarkNanos, err
		}
		watermarkNanos = max(watermarkNanos, head.watermarkNanos)
	}
}
