// Package bench is a load generator that verifies every answer. It preloads a
// dataset, runs a workload at a fixed rate or in a closed loop, reads every key
// back, and checks the recorded history.
package bench

import (
	"errors"
	"fmt"
	"io"
	"time"

	"ecstore/internal/tools/bench/faults"
	"ecstore/internal/tools/bench/group"
	"ecstore/internal/tools/bench/workload"
	"ecstore/internal/tools/clusterfile"
)

const (
	maxRate            = 10_000_000
	maxConnectionCount = 1 << 16
	maxRetryCount      = 10
	maxThreadCount     = 256
	maxTimelineLength  = 100_000
	maxTimeout         = 30 * time.Minute
)

// Config describes one run.
type Config struct {
	Cluster *clusterfile.Cluster
	// GroupAffinity, if not nil, divides the keys among the endpoints by placement group.
	GroupAffinity PlacementSource
	// ClusterPath is the file that Cluster was read from, or empty for an endpoint list.
	ClusterPath string
	Workload    workload.Workload

	// Rate is the open-loop rate in operations per second.
	Rate float64
	// Bursts raise the rate of the measured load. They are in order of time.
	Bursts []Burst
	// RetryCount is how often the load repeats a refused request.
	RetryCount int
	// RequestsPerConnection, if positive, closes each connection of the load after that many requests.
	RequestsPerConnection int
	// SecondBucket may be nil.
	SecondBucket *SecondBucket
	// Writers may be nil.
	Writers *Writers
	// HistoryInterval, if not nil, enables versioning with that interval after the preload. With 0, every version is kept.
	HistoryInterval *time.Duration
	// FollowsFeed enables the bucket's change feed, and measures its lag as a consumer.
	FollowsFeed bool
	// ClientCount, if positive, selects a closed loop with that many clients.
	ClientCount int
	// MaxConnections bounds the open loop's requests in flight.
	MaxConnections int
	// ThreadCount is the number of event loops, or 0 to derive it from the load.
	ThreadCount int
	// Warmup is load that is checked but not measured.
	Warmup, Duration time.Duration
	Timeout          time.Duration
	TimelineInterval time.Duration
	// SearchCapacity replaces the single load phase with a search that starts at
	// Rate, probes for ProbeDuration and confirms for Duration.
	SearchCapacity bool
	ProbeDuration  time.Duration
	// AllowRefusals lets a run pass with refusals that no fault explains, as in an overload test.
	AllowRefusals bool

	Faults faults.Options
	// Audit examines the servers' fragments and disk use after the final read.
	Audit bool

	// ResumeHistoryPath names a saved history whose dataset replaces the
	// workload's and whose objects replace the preload.
	ResumeHistoryPath string
	SaveHistoryPath   string
	// SkipFinalRead leaves the read of every key to a run that resumes the saved history.
	SkipFinalRead bool
	// SkipCheck leaves the check of the history to such a run. Each response is still checked by itself.
	SkipCheck bool

	// Group, if enabled, makes this one of several generators that share the keys and one history.
	Group group.Config

	// Progress receives progress bars if it is a terminal, and one line per phase otherwise.
	Progress io.Writer
}

// NewDefaultConfig returns a Config that lacks only a cluster and a workload.
func NewDefaultConfig() Config {
	return Config{Rate: 1000, MaxConnections: 2048, Warmup: time.Second, Duration: time.Minute, Timeout: 10 * time.Second,
		TimelineInterval: time.Second, ProbeDuration: 5 * time.Second, Progress: io.Discard,
		Faults: faults.Options{Seed: 1, RecoveryTimeout: 2 * time.Minute}}
}

func (c *Config) validate() error {
	switch {
	case !(c.Rate >= 1 && c.Rate <= maxRate):
		return fmt.Errorf("rate=%g must be from 1 to %d", c.Rate, maxRate)
	case c.ClientCount < 0 || c.ClientCount > maxConnectionCount:
		return fmt.Errorf("client_count=%d must be from 0 to %d", c.ClientCount, maxConnectionCount)
	case c.MaxConnections < 1 || c.MaxConnections > maxConnectionCount:
		return fmt.Errorf("max_connections=%d must be from 1 to %d", c.MaxConnections, maxConnectionCount)
	case c.ThreadCount < 0 || c.ThreadCount > maxThreadCount:
		return fmt.Errorf("thread_count=%d must be from 0 to %d", c.ThreadCount, maxThreadCount)
	case c.Warmup < 0 || c.Duration < 0:
		return fmt.Errorf("warmup=%s and duration=%s must not be negative", c.Warmup, c.Duration)
	case c.Timeout <= 0 || c.Timeout > maxTimeout:
		return fmt.Errorf("timeout=%s must be positive and at most %s", c.Timeout, maxTimeout)
	case c.TimelineInterval <= 0 || max(c.Duration, c.ProbeDuration)/c.TimelineInterval > maxTimelineLength:
		return fmt.Errorf("interval=%s must be positive and divide the run into at most %d intervals", c.TimelineInterval, maxTimelineLength)
	case c.RetryCount < 0 || c.RetryCount > maxRetryCount:
		return fmt.Errorf("retries=%d must be from 0 to %d", c.RetryCount, maxRetryCount)
	case c.RequestsPerConnection < 0:
		return fmt.Errorf("requests_per_connection=%d must not be negative", c.RequestsPerConnection)
	case len(c.Bursts) > 0 && (c.SearchCapacity || c.ClientCount > 0):
		return errors.New("a burst needs an open loop, and cannot be combined with a capacity search")
	case c.SearchCapacity && c.ClientCount > 0:
		return errors.New("a capacity search needs an open loop, so client_count must be 0")
	case c.SearchCapacity && (c.ProbeDuration <= 0 || c.Duration <= 0):
		return fmt.Errorf("a capacity search needs a positive probe_duration=%s and duration=%s", c.ProbeDuration, c.Duration)
	case c.Faults.IsEnabled() && (c.SearchCapacity || c.Duration == 0):
		return errors.New("faults need a positive duration and cannot be combined with a capacity search")
	case c.Group.IsEnabled() && (c.SearchCapacity || c.Faults.IsEnabled() || c.Group.Index > 0 && c.ResumeHistoryPath+c.SaveHistoryPath != ""):
		return errors.New("a group of generators cannot search for the capacity or inject faults, and only generator 0 has the history file")
	case c.Group.IsEnabled() && c.Group.Validate() != nil:
		return c.Group.Validate()
	case c.SkipFinalRead && c.SaveHistoryPath == "":
		return errors.New("--skip-final-read needs --save-history, so that a later run can read every key")
	case c.SkipCheck && c.SaveHistoryPath == "":
		return errors.New("--skip-check needs --save-history, so that a later run can check the history")
	case c.Workload.Mix.IsConditional() && c.Cluster.API != clusterfile.APIS3:
		return fmt.Errorf("put-if and delete-if need api=%q, got %q", clusterfile.APIS3, c.Cluster.API)
	case c.Audit && (c.ClusterPath == "" || len(c.Cluster.FilterByRole(clusterfile.RoleStorage)) == 0):
		return errors.New("an audit needs a cluster file that lists the storage servers")
	}
	for _, scripted := range c.Faults.Script {
		if scripted.At >= c.Duration {
			return fmt.Errorf("%s fault at=%s is not within duration=%s", scripted.Kind, scripted.At, c.Duration)
		}
	}
	return errors.Join(validateBursts(c.Bursts, c.Duration), c.validateWriters(), c.Workload.Validate())
}
