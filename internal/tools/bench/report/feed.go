package report

import (
	"iter"
	"time"
)

// Feed describes the change feed of the bucket during the measured load.
type Feed struct {
	ChangeCount int64 `json:"change_count"`
	// EventCount is lower than ChangeCount if keys change more than once a second.
	EventCount int64 `json:"event_count"`
	// Lag is the time from the acknowledgement of each change until a consumer has an event that includes it.
	Lag Percentiles `json:"lag_ms"`
}

// SummarizeFeed takes the lag of each change.
func SummarizeFeed(lags iter.Seq[time.Duration], eventCount int64) *Feed {
	feed := &Feed{EventCount: eventCount}
	var values histogram
	for lag := range lags {
		values.recordDuration(lag)
		feed.ChangeCount++
	}
	feed.Lag = values.getPercentiles()
	return feed
}
