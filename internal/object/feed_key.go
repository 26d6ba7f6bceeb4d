package object

import "fmt"

const (
	// FeedNamespace starts the store key of every record of the change feeds.
	FeedNamespace = "\xfa"
	// FeedCheckpointPrefix starts the store keys of the checkpoints, which all feeds share.
	FeedCheckpointPrefix = FeedNamespace + "/"
)

// FormatFeedCheckpointKey returns the store key of the checkpoint of one shard.
func FormatFeedCheckpointKey(shard int) string {
	return fmt.Sprintf("%scheckpoint/%x", FeedCheckpointPrefix, shard)
}

// FormatFeedPrefix returns the start of the store keys of one feed.
func FormatFeedPrefix(feedID string) string { return FeedNamespace + feedID + "/" }

// FormatFeedSegmentKey returns the store key of one segment of a feed's log.
func FormatFeedSegmentKey(feedID string, shard int, number uint64) string {
	return fmt.Sprintf("%s%x/%x", FormatFeedPrefix(feedID), shard, number)
}

// FormatFeedCursorKey returns the store key of a consumer's cursor. With an empty name, it returns the start of all of them.
func FormatFeedCursorKey(feedID, name string) string {
	return FormatFeedPrefix(feedID) + "cursor/" + name
}
