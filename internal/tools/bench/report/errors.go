package report

import (
	"fmt"
	"sync"

	"ecstore/internal/tools/bench/history"
)

const maxMessagesPerGroup = 3

// ErrorSample counts the operations of one kind that had one outcome, and keeps the first messages.
type ErrorSample struct {
	Operation string   `json:"operation"`
	Outcome   string   `json:"outcome"`
	Count     int      `json:"count"`
	Messages  []string `json:"messages"`
}

// ErrorSampler collects ErrorSamples in bounded memory. It is safe for concurrent use.
type ErrorSampler struct {
	mutex      sync.Mutex
	errorCount int
	groups     [history.OutcomeCount][history.KindCount]ErrorSample
}

// AddError records that operation failed with err.
func (s *ErrorSampler) AddError(operation history.Operation, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	group := &s.groups[operation.Outcome][operation.Kind]
	group.Operation, group.Outcome = operation.Kind.String(), operation.Outcome.String()
	group.Count++
	s.errorCount++
	if len(group.Messages) < maxMessagesPerGroup {
		group.Messages = append(group.Messages, fmt.Sprintf("key=%d at %.3fs: %v", operation.Key, operation.Start.Seconds(), err))
	}
}

// CountErrors returns the number of errors added so far.
func (s *ErrorSampler) CountErrors() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.errorCount
}

// ListSamples returns the groups that have an error.
func (s *ErrorSampler) ListSamples() []ErrorSample {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var samples []ErrorSample
	for _, groupsByKind := range s.groups {
		for _, group := range groupsByKind {
			if group.Count > 0 {
				samples = append(samples, group)
			}
		}
	}
	return samples
}
