// Package feedapi defines the requests and JSON documents of the change feed, which proxies and clients share.
// docs/user/change-feed.md describes them.
package feedapi

import (
	"encoding/json"
	"time"
)

// The subresources of a bucket.
const (
	// FeedSubresource has a Configuration as its input, and a Status as its output.
	FeedSubresource = "x-ecstore-feed"
	// ChangesSubresource returns a Page.
	ChangesSubresource = "x-ecstore-changes"
	// CursorSubresource has the name of a StoredCursor as its value.
	CursorSubresource = "x-ecstore-cursor"
)

// These cursors stand for the two ends of a feed.
const (
	CursorOldest = "oldest"
	CursorNow    = "now"
	// CursorCurrent is the end of a feed once that has an event for every change from before the request. It needs cluster version 5.
	CursorCurrent = "current"
)

// The limits of the requests.
const (
	DefaultRetention = 7 * 24 * time.Hour
	MinRetention     = time.Minute
	MaxRetention     = 365 * 24 * time.Hour
	MaxWait          = 20 * time.Second
	// MaxStoredCursors applies to each bucket.
	MaxStoredCursors = 100
	// MaxStoredCursorSize bounds the document that stores a cursor, with its state.
	MaxStoredCursorSize = 2 << 20
	maxNameLength       = 64
)

// EventType says what has happened to a key. The values are S3's.
type EventType string

// An event describes the newest state of a key, and not the request that has led to it. TypeCreated therefore stands for
// every new version and for new headers, and TypeDeleted also for an expiry.
const (
	TypeCreated  EventType = "ObjectCreated:Put"
	TypeDeleted  EventType = "ObjectRemoved:Delete"
	TypeTagged   EventType = "ObjectTagging:Put"
	TypeUntagged EventType = "ObjectTagging:Delete"
	// TypeDeleteMarker says that the current version of a key in a versioned bucket is a delete marker.
	TypeDeleteMarker EventType = "ObjectRemoved:DeleteMarkerCreated"
)

// IsRemoval reports whether the key of such an event has no current object.
func (t EventType) IsRemoval() bool { return t == TypeDeleted || t == TypeDeleteMarker }

// Event is a state that a key has had.
type Event struct {
	Key  string    `json:"key"`
	Type EventType `json:"type"`
	// Time is that of the latest change in the state, by the servers' clocks.
	Time time.Time `json:"time"`
	// Size and ETag, which has no quotes, are absent for a removal.
	Size *int64 `json:"size,omitempty"`
	ETag string `json:"etag,omitempty"`
	// VersionID is absent for TypeDeleted, and for an object from before its bucket was versioned.
	VersionID string `json:"version_id,omitempty"`
	// Sequencer has a fixed length, and orders the states of one key as a string. Its first VersionDigits identify the version.
	Sequencer string `json:"sequencer"`
	// Rule is the ID of the notification rule that has selected the event, if the request names a target.
	Rule string `json:"rule,omitempty"`
}

// VersionDigits is the length of the part of Event.Sequencer that no change of metadata affects.
const VersionDigits = 32

// Page is a part of a feed.
type Page struct {
	Events []Event `json:"events"`
	// Cursor continues after Events.
	Cursor string `json:"cursor"`
	// Position is that of Cursor.
	Position Position `json:"position,omitempty"`
	// Watermark is a time before which every acknowledged change has an event before Cursor. It is absent until that is known.
	Watermark time.Time `json:"watermark,omitzero"`
	// HasMore says that the next page is available at once.
	HasMore bool `json:"has_more"`
}

// Position has the number of the next segment of each shard. It orders the cursors of a feed without a clock.
type Position []uint64

// Covers reports whether every event before other is also before p. It is false if either is empty.
func (p Position) Covers(other Position) bool {
	if len(p) == 0 || len(p) != len(other) {
		return false
	}
	for shard, next := range other {
		if p[shard] < next {
			return false
		}
	}
	return true
}

// Configuration enables a feed. A RetentionSeconds of 0 keeps the present value, or selects DefaultRetention.
type Configuration struct {
	RetentionSeconds int64 `json:"retention_seconds,omitempty"`
}

// Status describes a feed.
type Status struct {
	Configuration
	// Watermark is that of CursorNow. It is absent while the feed is starting.
	Watermark time.Time      `json:"watermark,omitzero"`
	Cursors   []StoredCursor `json:"cursors"`
}

// StoredCursor is the position of one consumer. Name and Prefix together identify it. A request that stores one has only Cursor and State.
type StoredCursor struct {
	Name      string    `json:"name,omitempty"`
	Prefix    string    `json:"prefix,omitempty"`
	Cursor    string    `json:"cursor"`
	Watermark time.Time `json:"watermark,omitzero"`
	// State is any JSON value that the consumer stores atomically with Cursor. A Status omits it.
	State json.RawMessage `json:"state,omitempty"`
	// StoredTime is the servers' time at which Cursor was stored.
	StoredTime time.Time `json:"stored_time,omitzero"`
}

// NameRule describes the names that IsValidName accepts.
const NameRule = "1 to 64 letters, digits, hyphens, underscores or dots"

// IsValidName reports whether name can be that of a StoredCursor or of a notification target.
func IsValidName(name string) bool {
	for _, c := range []byte(name) {
		if (c < 'a' || c > 'z') && (c < 'A' || c > 'Z') && (c < '0' || c > '9') && c != '-' && c != '_' && c != '.' {
			return false
		}
	}
	return name != "" && len(name) <= maxNameLength
}
