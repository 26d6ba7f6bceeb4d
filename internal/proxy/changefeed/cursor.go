package changefeed

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"ecstore/internal/base/codec"
	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/s3api/s3err"
)

// The causes of an expired cursor. The events that its consumer lacks are lost in each case.
var (
	errTrimmed   = s3err.CursorExpired.Errorf("the feed no longer has the events after the cursor, because of its retention, a gap, an accepted loss or a time without a feed; synchronize again, and continue with a new cursor")
	errGap       = s3err.CursorExpired.Errorf("the feed has a gap after the cursor, because it was stuck while deletions were reclaimed; synchronize again, and continue with a new cursor")
	errOtherFeed = s3err.CursorExpired.Errorf("the cursor belongs to another bucket, or to a feed that has been disabled since; synchronize again, and continue with a new cursor")
)

// Cursor is a consumer's position in one feed.
type Cursor struct {
	feedID string
	// next has the number of the first unread segment of each shard.
	next [ShardCount]uint64
	// watermarkMillis has, for each shard, a time before which every change has an event before next, or 0.
	watermarkMillis [ShardCount]int64
}

// GetWatermark returns the zero time unless each shard has a watermark.
func (c *Cursor) GetWatermark() time.Time {
	return convertMillis(slices.Min(c.watermarkMillis[:]))
}

// GetPosition returns a copy.
func (c *Cursor) GetPosition() feedapi.Position { return slices.Clone(c.next[:]) }

func convertMillis(millis int64) time.Time {
	if millis == 0 {
		return time.Time{}
	}
	return time.UnixMilli(millis).UTC()
}

func (c *Cursor) raiseWatermark(shard int, watermarkNanos uint64) {
	const millisecond = uint64(time.Millisecond)
	c.watermarkMillis[shard] = int64(advanceWatermark(uint64(c.watermarkMillis[shard])*millisecond, watermarkNanos) / millisecond)
}

// advanceWatermark returns the higher watermark, unless presentNanos leads by more than a late read explains. It then stems from
// clocks that have been set back since, and would cover changes that have yet to be made.
func advanceWatermark(presentNanos, nextNanos uint64) uint64 {
	if nextNanos != 0 && presentNanos > nextNanos+uint64(takeoverTimeout) {
		return nextNanos
	}
	return max(presentNanos, nextNanos)
}

// String returns the text that clients get. It has a checksum, because a damaged cursor could otherwise skip events.
func (c *Cursor) String() string {
	lowestNext, lowestMillis := slices.Min(c.next[:]), slices.Min(c.watermarkMillis[:])
	data := codec.AppendUvarint(codec.AppendUvarint(codec.AppendString([]byte{recordFormat}, c.feedID), lowestNext), uint64(lowestMillis))
	for shard := range ShardCount {
		data = codec.AppendUvarint(codec.AppendUvarint(data, c.next[shard]-lowestNext), uint64(c.watermarkMillis[shard]-lowestMillis))
	}
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// parseCursor reverses Cursor.String, and requires a cursor of the given feed.
func parseCursor(text, feedID string) (*Cursor, error) {
	errMalformed := s3err.InvalidArgument.Errorf("cursor %.64q is neither now, nor oldest, nor a cursor that the feed has returned", text)
	data, err := base64.RawURLEncoding.DecodeString(text)
	length := len(data) - crc32.Size
	if err != nil || length < 0 || binary.BigEndian.Uint32(data[length:]) != crc32.ChecksumIEEE(data[:length]) {
		return nil, errMalformed
	}
	const maxMillis = 1 << 48
	r := codec.NewReader(data[:length])
	checkFormat(&r)
	c := &Cursor{feedID: r.ReadString(maxFeedIDLength)}
	lowestNext, lowestMillis := r.ReadUvarint(), r.ReadBounded("watermark", maxMillis)
	for shard := range ShardCount {
		c.next[shard], c.watermarkMillis[shard] = lowestNext+r.ReadUvarint(), int64(lowestMillis+r.ReadBounded("watermark", maxMillis))
	}
	switch {
	case r.Finish() != nil:
		return nil, errMalformed
	case c.feedID != feedID:
		return nil, errOtherFeed
	}
	return c, nil
}
