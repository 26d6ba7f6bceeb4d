package object

import (
	"fmt"
	"strings"
)

const (
	// FeedNamespace starts the store key of every record of the change feeds.
	FeedNamespace = "\xfa"
	// FeedCheckpointPrefix starts the store keys of the checkpoints, which all feeds share.
	FeedCheckpointPrefix = FeedNamespace + "/"
	// FeedShardCount is the number of checkpoints. It is a part of the stored format and of every cursor.
	FeedShardCount = 16
)

// FormatFeedCheckpointKey returns the store key of the checkpoint of one shard.
func FormatFeedCheckpointKey(shard int) string {
	return fmt.Sprintf("%scheckpoint/%x", FeedCheckpointPrefix, shard)
}

// FormatFeedPrefix returns the start of the store keys of one feed.
func FormatFeedPrefix(feedID string) string { return FeedNamespace + feedID + "/" }

// FormatFeedShardPrefix returns the start of the store keys of a feed's segments in one shard.
func FormatFeedShardPrefix(feedID string, shard int) string {
	return fmt.Sprintf("%s%x/", FormatFeedPrefix(feedID), shard)
}

// FormatFeedSegmentKey returns the store key of one segment of a feed's log.
func FormatFeedSegmentKey(feedID string, shard int, number uint64) string {
	return fmt.Sprintf("%s%x", FormatFeedShardPrefix(feedID, shard), number)
}

// FormatFeedCursorKey returns the store key of a consumer's cursor. With an empty name, it returns the start of all of them.
func FormatFeedCursorKey(feedID, name string) string {
	return FormatFeedPrefix(feedID) + "cursor/" + name
}

// IsFeedCursorKey reports whether key is a result of FormatFeedCursorKey.
func IsFeedCursorKey(key string) bool {
	_, rest, _ := strings.Cut(key, "/")
	return strings.HasPrefix(key, FeedNamespace) && strings.HasPrefix(rest, "cursor/")
}
