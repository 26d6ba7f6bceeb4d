package audit

import (
	"net/http"
	"slices"
	"strings"
)

// reasonUnsettled is the reason of a refusal that an unfinished change of the same key permits.
const reasonUnsettled = "conditional change after an unfinished change"

// unsettledMessage tells such a refusal from all others.
const unsettledMessage = "an earlier PUT or DELETE of the key is unfinished"

// mayBeUnsettled reports whether r is a conditional change or a completion that was refused for an unfinished change, and
// the history has such a change: an unconditional one that has failed and was not overwritten before r, or that has kept r waiting.
func (c *checker) mayBeUnsettled(r *Request) bool {
	if r.Status != http.StatusServiceUnavailable || !strings.Contains(r.Error, unsettledMessage) || !r.isConditionalChange() && !r.Content.IsMultipart {
		return false
	}
	var writes []*Request
	for index := range c.history.Requests {
		other := &c.history.Requests[index]
		isWrite := other.Kind == KindWrite || other.Kind == KindDelete || other.Kind == KindCopy
		if isWrite && other.Key == r.Key && other.Start <= r.End && !other.isConditionalChange() && (other.Start != r.Start || other.ProxyIndex != r.ProxyIndex) {
			writes = append(writes, other)
		}
	}
	return slices.ContainsFunc(writes, func(unfinished *Request) bool {
		if !unfinished.isRefused() {
			return r.Start <= unfinished.End && r.End-r.Start >= replyTimeout
		}
		// A completion can be a retry, which keeps the position of its first attempt.
		return !slices.ContainsFunc(writes, func(later *Request) bool {
			return later.isSuccess() && !later.Content.IsMultipart && later.Start > unfinished.End+failedChangeWindow && later.End < r.Start
		})
	})
}
