package lifecycle

import (
	"slices"
	"time"

	"ecstore/internal/s3api/s3err"
)

// maxNewerVersionCount bounds NoncurrentExpiration.NewerNoncurrentVersions, as in AWS.
const maxNewerVersionCount = 100

// NoncurrentExpiration is the action NoncurrentVersionExpiration. A version must exceed each limit that is set.
type NoncurrentExpiration struct {
	NoncurrentDays          *int64
	NewerNoncurrentVersions *int64
}

// FindRequiredNewerCount returns the fewest newer noncurrent versions, delete markers included, with which a rule has expired
// the noncurrent version at the time now. version.Written is when it became noncurrent.
func (c *Configuration) FindRequiredNewerCount(version *Object, now time.Time) (requiredCount int64, isSelected bool) {
	for index := range c.Rules {
		rule := &c.Rules[index]
		action := rule.NoncurrentVersionExpiration
		if action == nil || !rule.matchesKey(version.Key) || !rule.matchesContent(version) ||
			action.NoncurrentDays != nil && now.Before(addDays(version.Written, *action.NoncurrentDays)) {
			continue
		}
		if action.NewerNoncurrentVersions == nil {
			return 0, true
		}
		if !isSelected || *action.NewerNoncurrentVersions < requiredCount {
			requiredCount, isSelected = *action.NewerNoncurrentVersions, true
		}
	}
	return requiredCount, isSelected
}

// IsDeleteMarkerExpired reports whether a rule has expired marker, the only version of its key, at the time now.
func (c *Configuration) IsDeleteMarkerExpired(marker *Object, now time.Time) bool {
	return c.IsExpired(marker, now) || slices.ContainsFunc(c.Rules, func(rule Rule) bool {
		return rule.Expiration != nil && rule.Expiration.ExpiredObjectDeleteMarker && rule.matchesKey(marker.Key) && rule.matchesContent(marker)
	})
}

// HasVersionActions reports whether a rule has an action that releases before cluster version 4 cannot parse.
func (c *Configuration) HasVersionActions() bool {
	return slices.ContainsFunc(c.Rules, hasVersionAction)
}

func hasVersionAction(rule Rule) bool {
	return rule.NoncurrentVersionExpiration != nil || rule.Expiration != nil && rule.Expiration.ExpiredObjectDeleteMarker
}

// ListVersionedPrefixes is ListExpiringPrefixes for a versioned bucket.
func (c *Configuration) ListVersionedPrefixes(now time.Time) []string {
	prefixes := c.ListExpiringPrefixes(now)
	for _, rule := range c.Rules {
		if rule.Status == statusEnabled && hasVersionAction(rule) {
			prefixes = append(prefixes, rule.predicates.getPrefix())
		}
	}
	return findCoveringPrefixes(prefixes)
}

func (p *parser) parseNoncurrentExpiration(e *element) *NoncurrentExpiration {
	p.checkChildren(e, "NoncurrentDays", "NewerNoncurrentVersions")
	action := &NoncurrentExpiration{p.findInteger(e, "NoncurrentDays", 32, 1), p.findInteger(e, "NewerNoncurrentVersions", 32, 1)}
	if count := action.NewerNoncurrentVersions; count == nil && action.NoncurrentDays == nil {
		p.fail(s3err.MalformedXML, "NoncurrentVersionExpiration requires NoncurrentDays or NewerNoncurrentVersions")
	} else if count != nil && *count > maxNewerVersionCount {
		p.fail(s3err.InvalidArgument, "NewerNoncurrentVersions must be at most %d, got %d", maxNewerVersionCount, *count)
	}
	return action
}
