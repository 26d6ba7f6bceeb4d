package catalog

import (
	"net/url"
	"slices"
	"strings"
	"time"
)

// Feed is the configuration of a bucket's change feed.
type Feed struct {
	// ID names the feed's log. A feed that is enabled again gets a new one, because it has missed the changes in between.
	ID               string `json:"id"`
	RetentionSeconds int64  `json:"retention_seconds"`
	// Notifications is the result of notification.Configuration.Encode, or empty.
	Notifications string `json:"notifications,omitempty"`
	// IsImplicit says that only Notifications has enabled the feed, which therefore ends with them.
	IsImplicit bool `json:"is_implicit,omitempty"`
}

// GetRetention returns how long the feed keeps an event.
func (f *Feed) GetRetention() time.Duration { return time.Duration(f.RetentionSeconds) * time.Second }

// HasFeed reports whether the bucket has a change feed.
func (b *Bucket) HasFeed() bool { return b.Feed.ID != "" }

// CursorSet has the name and the prefix of each stored cursor of a bucket, as a URL query. It tells a consumer whose cursor has ended
// with a feed or a disk from a new consumer.
type CursorSet string

// ListPrefixes returns the prefixes of the cursors by their name.
func (s CursorSet) ListPrefixes() url.Values {
	prefixes, _ := url.ParseQuery(string(s)) // Only Add and Remove produce a CursorSet.
	return prefixes
}

// Count returns the number of cursors.
func (s CursorSet) Count() int { return strings.Count(string(s), "=") }

// Contains reports whether s has the cursor.
func (s CursorSet) Contains(name, prefix string) bool {
	return strings.Contains("&"+string(s)+"&", "&"+url.Values{name: {prefix}}.Encode()+"&")
}

// Add returns s with the cursor.
func (s CursorSet) Add(name, prefix string) CursorSet {
	prefixes := s.Remove(name, prefix).ListPrefixes()
	prefixes.Add(name, prefix)
	return CursorSet(prefixes.Encode())
}

// Remove returns s without the cursor.
func (s CursorSet) Remove(name, prefix string) CursorSet {
	prefixes := s.ListPrefixes()
	prefixes[name] = slices.DeleteFunc(prefixes[name], func(other string) bool { return other == prefix })
	return CursorSet(prefixes.Encode())
}
