package expiry

import (
	"context"
	"errors"
	"fmt"
	"time"

	"ecstore/internal/control/catalog"
	"ecstore/internal/s3api/lifecycle"
)

// ruleLifetime is how long after reading the rules a server may start a deletion by them.
const ruleLifetime = 3 * time.Second

var errNoRules = errors.New("the bucket has no lifecycle rules")

// currentRules is the lifecycle configuration of a bucket, with the time by which to evaluate it.
type currentRules struct {
	*lifecycle.Configuration
	document string
	// keyPrefix precedes the S3 key in a store key.
	keyPrefix string
	// now is the servers' time. The local wall clock decides nothing.
	now time.Time
	// confirmed is the local time before the rules were read.
	confirmed time.Time
	// hasStampedMarkers says that any key of the bucket can have the hidden marker of a stamped deletion.
	hasStampedMarkers bool
}

// listPrefixes returns the ordered prefixes of the keys that can expire.
func (r *currentRules) listPrefixes() []string {
	if r.hasStampedMarkers {
		return []string{""}
	}
	return r.ListExpiringPrefixes(r.now)
}

// isCurrent also asks the wall clock, because the monotonic one stops while the machine is suspended.
func (r *currentRules) isCurrent() bool {
	return time.Since(r.confirmed) < ruleLifetime && time.Since(r.confirmed.Round(0)) < ruleLifetime
}

// readRules replaces scan.rules, or returns errNoRules. It reads the clock first, so that the wait for a
// slow server does not use up ruleLifetime.
func (s *Service) readRules(ctx context.Context, scan *bucketScan) error {
	now, clockError := s.Cluster.ReadClock()
	started := time.Now()
	bucket, err := s.Catalog.ReadCurrentBucket(ctx, scan.name)
	switch {
	case errors.Is(err, catalog.ErrNoSuchBucket) || err == nil && bucket.Lifecycle == "" && !now.Before(bucket.StampedMarkersUntil):
		return errNoRules
	case err == nil && bucket.IsVersioned():
		return errNoRules // Its expiry has to copy bytes, so the proxies run it.
	case err != nil:
		return fmt.Errorf("read the rules: %w", err)
	case clockError != nil:
		return fmt.Errorf("read the servers' clocks: %w", clockError)
	}
	configuration := scan.rules.Configuration
	if bucket.Lifecycle == "" {
		configuration = new(lifecycle.Configuration)
	} else if bucket.Lifecycle != scan.rules.document {
		if configuration, err = lifecycle.Parse(bucket.Lifecycle); err != nil {
			return fmt.Errorf("parse the stored rules: %w", err)
		}
	}
	keyPrefix := bucket.FormatKey("")
	scan.hasNewRules = scan.hasNewRules || bucket.Lifecycle != scan.rules.document || keyPrefix != scan.rules.keyPrefix
	scan.rules = currentRules{configuration, bucket.Lifecycle, keyPrefix, now, started, now.Before(bucket.StampedMarkersUntil)}
	return nil
}
