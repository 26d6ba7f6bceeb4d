package changefeed

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ecstore/internal/base/interruptible"
)

const (
	roundInterval      = time.Second
	checkpointInterval = 2500 * time.Millisecond
	// takeoverTimeout is how long a checkpoint must stay unchanged before another proxy claims it. It allows an owner one
	// round with a failed read.
	takeoverTimeout = 10 * time.Second
	// A proxy that does not own a shard reads its checkpoint at random intervals of about watchInterval.
	watchInterval = 2 * time.Second
	// maxStartDelay spreads the shards of a new feed over the proxies.
	maxStartDelay = 300 * time.Millisecond
)

// shard is one proxy's view of a shard.
type shard struct {
	service *Service
	index   int
	// latest is the checkpoint that this proxy has last read or written, or nil.
	latest atomic.Pointer[cachedCheckpoint]
	// refreshPermit lets concurrent consumers share one read.
	refreshPermit chan struct{}
	isOwned       atomic.Bool
	warnings      rate.Sometimes
}

type cachedCheckpoint struct {
	*checkpoint
	// current is a time at which the checkpoint was the stored one, or later than that.
	current time.Time
}

// getCheckpoint returns a checkpoint that was current less than maxAge ago.
func (s *shard) getCheckpoint(maxAge time.Duration) (*checkpoint, error) {
	s.refreshPermit <- struct{}{}
	defer func() { <-s.refreshPermit }()
	started := time.Now()
	if cached := s.latest.Load(); cached != nil && started.Sub(cached.current) < maxAge {
		return cached.checkpoint, nil
	}
	stored, err := s.readCheckpoint()
	if err == nil {
		s.latest.Store(&cachedCheckpoint{stored, started})
	}
	return stored, err
}

// run claims the shard whenever it has no working owner, until ctx ends.
func (s *shard) run(ctx context.Context) {
	var seen *checkpoint
	var unchangedSince time.Time
	for delay := rand.N(maxStartDelay); interruptible.Sleep(ctx, delay); delay = watchInterval/2 + rand.N(watchInterval) {
		stored, err := s.getCheckpoint(0)
		if err != nil {
			s.logFailure(err)
			continue
		}
		// An earlier run of this proxy has ended, unless two have the same name. So that those do not keep taking the
		// shard from each other, only the first look trusts the name.
		isFromEarlierRun := seen == nil && strings.HasPrefix(stored.owner, s.service.Name+tokenSeparator)
		if seen == nil || stored.version != seen.version {
			seen, unchangedSince = stored, time.Now()
		}
		isVacant := stored.owner == "" || stored.owner == s.service.token || isFromEarlierRun || time.Since(unchangedSince) >= takeoverTimeout
		if isVacant && s.service.feeds.Load().catalogSequence >= stored.catalogSequence {
			s.runOwner(ctx, stored)
		}
	}
}

func (s *shard) logFailure(err error) {
	s.service.metrics.failures.Inc()
	s.warnings.Do(func() {
		s.service.Logger.Warn("a step of the change feed failed and will be retried", "shard", s.index, "error", err)
	})
}
