package audit

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
)

const (
	// counterPrefix starts the keys that only IncrementCounter changes.
	counterPrefix = "counter/"
	counterSize   = 2000
)

// IncrementCounter makes one attempt to raise the count of key, which starts with counterPrefix, by
// compare-and-swap. It returns the last request. An absent key has the count 0.
func IncrementCounter(pickClient func() *Client, key string) *Request {
	read := pickClient().GetObject(key, GetOptions{})
	if read.isRefused() {
		return read
	}
	r := newWrite(key, counterSize, read.getCondition())
	r.Value = fmt.Sprint(parseCount(read.Header)+1, "-", r.Value)
	return pickClient().recordPut(r)
}

// parseCount returns 0 for an empty value.
func parseCount(value string) (count int) {
	fmt.Sscanf(value, "%d-", &count)
	return count
}

// checkCounters applies RuleCounter. It uses no ETag and no model, so it also checks RuleOrder's conditions.
func (c *checker) checkCounters() {
	for key, increments := range c.versionChanges {
		if !strings.HasPrefix(key, counterPrefix) {
			continue
		}
		var acknowledgedAt, attemptedAt []time.Duration
		winners := map[int]*Request{}
		for _, r := range increments {
			if r.isSuccess() || r.isRefused() {
				attemptedAt = append(attemptedAt, r.Start)
			}
			if !r.isSuccess() {
				continue
			}
			if other := winners[parseCount(r.Value)]; other != nil {
				c.report(RuleCounter, r, "the increment %q set the same count", other.Value)
			}
			acknowledgedAt, winners[parseCount(r.Value)] = append(acknowledgedAt, r.End), r
		}
		c.IncrementCount += len(acknowledgedAt)
		slices.Sort(acknowledgedAt)
		slices.Sort(attemptedAt)
		for index := range c.history.Requests {
			if r := &c.history.Requests[index]; r.Key == key && r.Kind == KindGet && r.RequestedID == "" && (r.isSuccess() || r.Status == http.StatusNotFound) {
				minimum, _ := slices.BinarySearch(acknowledgedAt, r.Start)
				maximum, _ := slices.BinarySearch(attemptedAt, r.End+1)
				if count := parseCount(r.Header); count < minimum || count > maximum {
					c.report(RuleCounter, r, "count=%d, expected %d to %d", count, minimum, maximum)
				}
			}
		}
	}
}
