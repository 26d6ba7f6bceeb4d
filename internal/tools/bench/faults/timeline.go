package faults

import (
	"encoding/json"
	"fmt"
	"strconv"
	"time"
)

// Instant is a time since the start of the measured load. JSON has it in seconds.
type Instant time.Duration

// Seconds returns the instant in seconds.
func (i Instant) Seconds() float64 { return time.Duration(i).Seconds() }

// MarshalJSON implements json.Marshaler.
func (i Instant) MarshalJSON() ([]byte, error) {
	return strconv.AppendFloat(nil, i.Seconds(), 'f', 3, 64), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (i *Instant) UnmarshalJSON(text []byte) error {
	var seconds float64
	err := json.Unmarshal(text, &seconds)
	*i = Instant(seconds * float64(time.Second))
	return err
}

// Event is the course of one fault on one process.
type Event struct {
	Kind       Kind   `json:"kind"`
	Process    string `json:"process"`
	Role       string `json:"role"`
	Parameters string `json:"parameters,omitempty"`
	// The fault took effect between Began and Applied, and ended between Ending,
	// when a stopped process is started, and Available.
	Began     Instant `json:"began"`
	Applied   Instant `json:"applied"`
	Ending    Instant `json:"ending"`
	Available Instant `json:"available"`
	// Voter and Redundant are set for an ecstore storage server that recovered.
	Voter     Instant `json:"voter,omitempty"`
	Redundant Instant `json:"redundant,omitempty"`
	Error     string  `json:"error,omitempty"`

	// isTolerable marks a fault that never justifies a refusal.
	isTolerable bool
	// impairedUntil replaces Redundant if a later event continues the impairment.
	impairedUntil Instant
}

func (e *Event) setError(err error) {
	if err != nil {
		e.Error = err.Error()
	}
}

// Summary is the fault section of a report.
type Summary struct {
	Seed   uint64   `json:"seed"`
	Events []*Event `json:"events"`
	// The longest times from the end of a fault (Event.Ending).
	MaxSecondsToVoter      float64 `json:"max_seconds_to_voter"`
	MaxSecondsToRedundancy float64 `json:"max_seconds_to_redundancy"`
	// ReplacedDiskCount counts the corrupted servers that exited and were given an empty disk.
	ReplacedDiskCount int64 `json:"replaced_disk_count"`
	// RefusalsByReason includes the refusals with ReasonNotPermitted.
	RefusalsByReason   map[Reason]int64 `json:"refusals_by_reason"`
	UnpermittedSamples []string         `json:"unpermitted_samples,omitempty"`
	// Errors lists faults that could not be applied or recovered from, and processes that crashed.
	Errors []string `json:"errors,omitempty"`
}

func (s *Summary) addEvent(event *Event) {
	s.Events = append(s.Events, event)
	s.MaxSecondsToVoter = max(s.MaxSecondsToVoter, (event.Voter - event.Ending).Seconds())
	s.MaxSecondsToRedundancy = max(s.MaxSecondsToRedundancy, (event.Redundant - event.Ending).Seconds())
	if event.Error != "" {
		s.Errors = append(s.Errors, fmt.Sprintf("%s of %s at %.3fs: %s", event.Kind, event.Process, event.Began.Seconds(), event.Error))
	}
}
