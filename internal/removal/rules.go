// Package removal decides whether a lifecycle rule may remove an object or a version. The scans of the storage servers and of the
// proxies only select candidates, and each removal needs a Permit. docs/design/lifecycle.md gives the reasons.
package removal

import (
	"context"
	"fmt"
	"time"

	"ecstore/internal/control/catalog"
	"ecstore/internal/s3api/lifecycle"
)

// RuleLifetime is how long after a read of the rules a removal may be proposed by them.
const RuleLifetime = 3 * time.Second

// Rules is the lifecycle configuration of a bucket. It is immutable.
type Rules struct {
	*lifecycle.Configuration
	Bucket *catalog.Bucket
	// readTime is the local time before the read of Bucket.
	readTime time.Time
}

// isYoungerThan also asks the wall clock, because the monotonic one stops while the machine is suspended.
func (r *Rules) isYoungerThan(maxAge time.Duration) bool {
	return time.Since(r.readTime) < maxAge && time.Since(r.readTime.Round(0)) < maxAge
}

// RuleReader reads the rules of one bucket. It is safe for concurrent use.
type RuleReader struct {
	readBucket func(context.Context) (*catalog.Bucket, error)
	maxAge     time.Duration
	// latest has one value, which is nil before the first read. A read holds it, so that concurrent ones share the result.
	latest chan *Rules
}

// NewRuleReader takes a readBucket that fails if the rules may be outdated. GetRules reuses a result for maxAge, which must be below RuleLifetime.
func NewRuleReader(readBucket func(context.Context) (*catalog.Bucket, error), maxAge time.Duration) *RuleReader {
	r := &RuleReader{readBucket: readBucket, maxAge: maxAge, latest: make(chan *Rules, 1)}
	r.latest <- nil
	return r
}

// ReadRules returns rules with every change that was acknowledged before the call. No later GetRules returns older ones.
func (r *RuleReader) ReadRules(ctx context.Context) (*Rules, error) { return r.refreshRules(ctx, 0) }

// GetRules is ReadRules that may reuse a recent result.
func (r *RuleReader) GetRules(ctx context.Context) (*Rules, error) {
	return r.refreshRules(ctx, r.maxAge)
}

func (r *RuleReader) refreshRules(ctx context.Context, maxAge time.Duration) (rules *Rules, err error) {
	previous := <-r.latest
	// A failure discards previous, because its cause may be a change of the bucket.
	defer func() { r.latest <- rules }()
	if previous != nil && maxAge > 0 && previous.isYoungerThan(maxAge) {
		return previous, nil
	}
	readTime := time.Now()
	bucket, err := r.readBucket(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the lifecycle rules: %w", err)
	}
	configuration := new(lifecycle.Configuration)
	if previous != nil && previous.Bucket.Lifecycle == bucket.Lifecycle {
		configuration = previous.Configuration
	} else if bucket.Lifecycle != "" {
		if configuration, err = lifecycle.Parse(bucket.Lifecycle); err != nil {
			return nil, fmt.Errorf("parse the stored lifecycle rules: %w", err)
		}
	}
	return &Rules{configuration, bucket, readTime}, nil
}

// IsStampOutdated reports whether the marker of a stamped deletion, which refuses the delayed writes of its key, may be removed.
func IsStampOutdated(ageOrigin, now time.Time) bool {
	return now.Sub(ageOrigin) >= catalog.StampedMarkerLifetime
}
