package changefeed

import (
	"strconv"
	"time"

	"ecstore/internal/object"
)

// formatStoredTime is the object.PutRequest.DateHeaders of every record, whose headers are thus the servers' time of its write.
func formatStoredTime(_ string, modification object.Modification) string {
	return strconv.FormatInt(modification.Time.UnixNano(), 10)
}

// parseStoredTime returns the zero time for malformed headers.
func parseStoredTime(info *object.Info) time.Time {
	nanos, err := strconv.ParseInt(info.Headers, 10, 64)
	if err != nil || nanos <= 0 {
		return time.Time{}
	}
	return time.Unix(0, nanos).UTC()
}

// limitWatermark lowers a watermark to a time of the servers. Consumers apply that of the record, because a proxy of cluster
// version 4 has no limitedHost.
func limitWatermark(watermarkNanos uint64, stored time.Time) uint64 {
	if stored.IsZero() {
		return watermarkNanos
	}
	return min(watermarkNanos, uint64(stored.UnixNano()))
}
