package object

import (
	"fmt"
	"strconv"
	"strings"
)

const (
	// FeedNamespace starts the store key of every record of the change feeds.
	FeedNamespace = "\xfa"
	// FeedCheckpointPrefix starts the store keys of the checkpoints, which all feeds share.
	FeedCheckpointPrefix = FeedNamespace + "/"
	// FeedShardCount is the number of checkpoints. It is a part of the stored format and of every cursor.
	FeedShardCount = 16
	// GroupedFeedIDPrefix starts the ID of a feed whose consecutive segments share a partition, which needs cluster version 5.
	GroupedFeedIDPrefix = "g"
	// feedGroupSize is the number of those segments. A busy shard writes them in about an hour.
	feedGroupSize = 0x1000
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

// FormatFeedSegmentKey returns the store key of one segment of a feed's log. A log cannot pass an unavailable segment, so
// without groups it soon stops at any unavailable partition.
func FormatFeedSegmentKey(feedID string, shard int, number uint64) string {
	prefix := FormatFeedShardPrefix(feedID, shard)
	if strings.HasPrefix(feedID, GroupedFeedIDPrefix) {
		return fmt.Sprintf("%s%x%s%03x", prefix, number/feedGroupSize, SuffixSeparator, number%feedGroupSize)
	}
	return fmt.Sprintf("%s%x", prefix, number)
}

// ParseFeedSegmentNumber returns the number in a result of FormatFeedSegmentKey.
func ParseFeedSegmentNumber(key string) (uint64, error) {
	return strconv.ParseUint(strings.Replace(key[strings.LastIndexByte(key, '/')+1:], SuffixSeparator, "", 1), 16, 64)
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
