package expiry

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/removal"
	"ecstore/internal/s3api/lifecycle"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/storage/background"
	"ecstore/internal/storage/engine"
)

const (
	// A turn scans for at most turnDuration, and then deletes at most maxBatchLength objects.
	turnDuration   = 5 * time.Second
	maxBatchLength = 512
	// scanTaskDuration is how long a scan runs before it asks the scheduler again.
	scanTaskDuration = time.Millisecond

	// The pause after a pass grows with its cost, so that a server averages at most 200 reads of a state per
	// second and bucket. A small bucket gets a pass every minPause, and 2 billion keys on 600 servers four a day.
	minPause          = time.Minute
	maxPause          = 6 * time.Hour
	pausePerStateRead = 5 * time.Millisecond
	pausePerKey       = 50 * time.Microsecond
	// minPausePerBucket bounds the reads of the control plane if many buckets have rules.
	minPausePerBucket = 5 * time.Second

	ownershipLifetime = 30 * time.Second
	// rotationPeriod bounds the time for which a server that votes, but fails to scan, keeps a partition.
	rotationPeriod = 24 * time.Hour
)

// bucketScan is the sequence of passes over one bucket. A pass consists of turns.
type bucketScan struct {
	name       string
	ruleReader *removal.RuleReader
	rules      scanRules
	// hasNewRules says that the rules have changed since the latest pass began.
	hasNewRules bool
	isRunning   bool
	// pause is the cost of the running pass so far.
	pause time.Duration
	// completed is the end of the latest pass, or else the start of this scan.
	nextTurn, nextPass, completed time.Time
}

// candidate is an object that is expired according to its local state.
type candidate struct {
	storeKey string
	state    protocol.StateID
	object   lifecycle.Object
	// isStampedMarker says that the key has no object, but the hidden marker of a stamped deletion, which needs no rule.
	isStampedMarker bool
	// reserved is nil until a deletion has failed with a change.ReservedError.
	reserved *change.ReservedUpdates
}

// advanceScan runs one turn, and sets scan.nextTurn unless it fails.
func (s *Service) advanceScan(ctx context.Context, scan *bucketScan) error {
	if err := s.readRules(ctx, scan); err != nil {
		return err
	}
	if !scan.isRunning && !scan.hasNewRules && time.Now().Before(scan.nextPass) {
		scan.nextTurn = scan.nextPass
		return nil
	}
	if !scan.isRunning || time.Since(s.ownedUpdated) > ownershipLifetime {
		s.owned, s.ownedUpdated = s.Cluster.FindOwnedPartitions(scan.rules.now.Unix()/int64(rotationPeriod.Seconds())), time.Now()
	}
	cursor := s.cursors.get(scan.name)
	// A server that is catching up after a restart owns nothing yet, and keeps its cursor.
	if !slices.Contains(s.owned, true) {
		scan.completed, scan.nextTurn = time.Now(), time.Now().Add(s.getMinPause())
		return nil
	}
	if !scan.isRunning {
		// The rules may have changed since an earlier boot stored the cursor.
		scan.isRunning, scan.hasNewRules, scan.pause = true, cursor != "", 0
	}
	batch, cursor, err := s.findCandidates(ctx, scan, cursor)
	if err == nil && len(batch) > 0 {
		err = s.deleteBatch(ctx, scan, batch)
	}
	if err != nil {
		return err
	}
	s.cursors.set(scan.name, cursor)
	scan.nextTurn = time.Now()
	if cursor == "" {
		s.metrics.passCount.Add(1)
		scan.isRunning, scan.completed, scan.nextPass = false, time.Now(), time.Now().Add(min(max(scan.pause, s.getMinPause()), maxPause))
	}
	return nil
}

func (s *Service) getMinPause() time.Duration {
	return max(minPause, time.Duration(len(s.scans))*minPausePerBucket)
}

// findCandidates scans from the store key cursor. It returns the next cursor, or "" at the end of the pass.
// It reads only the states of the keys that have the prefix of a rule and an owned partition.
func (s *Service) findCandidates(ctx context.Context, scan *bucketScan, cursor string) (batch []candidate, next string, err error) {
	rules, deadline := &scan.rules, time.Now().Add(turnDuration)
	grant, err := s.Scheduler.Acquire(ctx, background.Task{Class: background.ClassExpiryScan})
	if err != nil {
		return nil, "", err
	}
	defer grant.Release()
	processor := s.Scheduler.NewProcessor(background.CPUPriorityRepair)
	processor.Acquire()
	defer processor.Release()
	iterator, err := s.Store.NewListingIterator(cmp.Or(cursor, rules.keyPrefix))
	if err != nil {
		return nil, "", err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for _, prefix := range rules.listPrefixes() {
		prefix = rules.keyPrefix + prefix
		iterator.Seek(max(prefix, cursor))
		for key, isFound := iterator.NextKey(); isFound && strings.HasPrefix(key, prefix); key, isFound = iterator.NextKey() {
			scan.pause += pausePerKey
			if s.owned[object.GetPartitionIndex(key, len(s.owned))] {
				scan.pause += pausePerStateRead
				s.metrics.scannedCount.Add(1)
				if item, isVisible := iterator.ReadItem(key); isVisible {
					batch = appendIfExpired(batch, rules, &item)
				}
			}
			if grant.GetDuration() < scanTaskDuration && len(batch) < maxBatchLength {
				continue
			}
			if len(batch) == maxBatchLength || time.Now().After(deadline) {
				return batch, key + "\x00", nil
			}
			processor.Release()
			if err := grant.Renew(ctx); err != nil {
				return nil, "", err
			}
			processor.Acquire()
		}
	}
	return batch, "", nil
}

// appendIfExpired keeps an object whose tags cannot be decoded.
func appendIfExpired(batch []candidate, rules *scanRules, item *engine.Item) []candidate {
	state := &item.State.State
	// In a versioned bucket, the marker of a stamped deletion has an ID and is an ordinary delete marker.
	if envelope := state.GetEnvelope(); envelope.IsHidden && envelope.Stamp != "" && envelope.HistoryID.IsZero() &&
		removal.IsStampOutdated(state.ID.GetAgeOrigin(), rules.now) {
		return append(batch, candidate{storeKey: item.Key, state: state.ID, isStampedMarker: true})
	}
	tags, err := metadata.DecodeTags(state.Values[protocol.RegisterTags])
	if !state.IsVisible() || err != nil {
		return batch
	}
	described := lifecycle.Object{
		Key: item.Key[len(rules.keyPrefix):], Size: state.Marker.Size, TagQuery: tags.Query, Written: state.ID.GetAgeOrigin(),
	}
	if !rules.IsExpired(&described, rules.now) {
		return batch
	}
	return append(batch, candidate{storeKey: item.Key, state: state.ID, object: described})
}
