package catalog

import "time"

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
