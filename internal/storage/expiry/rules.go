package expiry

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"ecstore/internal/control/catalog"
	"ecstore/internal/removal"
)

// maxRuleAge is how long a server reuses the rules, whose read loads the control plane.
const maxRuleAge = removal.RuleLifetime * 5 / 6

var errNoRules = errors.New("the bucket has no lifecycle rules")

// newRuleReader returns a reader that fails with errNoRules unless the named bucket exists and is unversioned.
func (s *Service) newRuleReader(bucketName string) *removal.RuleReader {
	return removal.NewRuleReader(func(ctx context.Context) (*catalog.Bucket, error) {
		bucket, err := s.Catalog.ReadCurrentBucket(ctx, bucketName)
		// The expiry of a versioned bucket has to copy bytes, so the proxies run it.
		if errors.Is(err, catalog.ErrNoSuchBucket) || err == nil && bucket.IsVersioned() {
			return nil, errNoRules
		}
		return bucket, err
	}, maxRuleAge)
}

// scanRules is the lifecycle configuration of a bucket, with the time by which a scan selects candidates.
type scanRules struct {
	*removal.Rules
	// keyPrefix precedes the S3 key in a store key.
	keyPrefix string
	// now is the time of the servers of some partition.
	now time.Time
}

// hasStampedMarkers reports whether any key of the bucket can have the hidden marker of a stamped deletion.
func (r *scanRules) hasStampedMarkers() bool { return r.now.Before(r.Bucket.StampedMarkersUntil) }

// listPrefixes returns the ordered prefixes of the keys that can expire.
func (r *scanRules) listPrefixes() []string {
	if r.hasStampedMarkers() {
		return []string{""}
	}
	return r.ListExpiringPrefixes(r.now)
}

// readRules replaces scan.rules, or fails with errNoRules.
func (s *Service) readRules(ctx context.Context, scan *bucketScan) error {
	rules, err := scan.ruleReader.GetRules(ctx)
	if err != nil || rules == scan.rules.Rules {
		return err
	}
	now, err := s.Cluster.ReadClock(rand.Text())
	next := scanRules{rules, rules.Bucket.FormatKey(""), now}
	if rules.Bucket.Lifecycle == "" && !next.hasStampedMarkers() {
		return errNoRules
	} else if err != nil {
		return fmt.Errorf("read the servers' clocks: %w", err)
	}
	scan.hasNewRules = scan.hasNewRules || next.keyPrefix != scan.rules.keyPrefix || rules.Bucket.Lifecycle != scan.rules.Bucket.Lifecycle
	scan.rules = next
	return nil
}
