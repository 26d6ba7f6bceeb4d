package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/health"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// A failed read of one store key does not prove that its version is lost. This file finds the two other places where the bytes
// can be: damaged fragments, and the second key of a version.

// listCandidates returns the live states in reports that may be current.
func listCandidates(reports []health.KeyReport) (candidates []*protocol.State) {
	var confirmed protocol.StateID
	for _, report := range reports {
		confirmed.Merge(&report.Confirmed)
	}
	for _, report := range reports {
		if report.State.IsLive() && report.State.ID.Version.Compare(confirmed.Version) >= 0 {
			candidates = append(candidates, &report.State)
		}
	}
	return candidates
}

// describeDamage returns a RecoveryStep if key would be readable with its damaged fragments. A server marks a fragment as damaged
// after any read error, which can be transient, so only the removal of that server gives the fragment up.
func (s *partitionScanner) describeDamage(key string, reports []health.KeyReport) string {
	for _, candidate := range listCandidates(reports) {
		var intact, damaged protocol.SlotSet
		var servers []string
		for index, report := range reports {
			listed, stored := report.FindListed(candidate.ID.Version.ID), report.FindStored(candidate.ID.Version.ID)
			intact |= listed
			if stored != listed && !s.isRemoved[index] {
				damaged, servers = damaged|stored&^listed, append(servers, s.names[index])
			}
		}
		mayHaveDamagedCopy := candidate.Marker.AllowsCopy() && !object.IsEntryKey(key) && damaged.Contains(protocol.GetCopySlot(key))
		if damaged != 0 && ((intact|damaged).Count() >= protocol.DataFragmentCount || mayHaveDamagedCopy) {
			return fmt.Sprintf("%s cannot read their fragments of an object in partition %d: repeat the command once their disks work, or run `ecstore node replace` on them to give those fragments up",
				strings.Join(servers, " "), s.partition)
		}
	}
	return ""
}

// hasCandidate reports whether the key of reports may hold a version, and no deletion record, whose ID isSelected.
func hasCandidate(reports []health.KeyReport, isSelected func(protocol.HistoryID) bool) bool {
	return slices.ContainsFunc(listCandidates(reports), func(candidate *protocol.State) bool {
		envelope := candidate.GetEnvelope()
		return !envelope.IsDeletionRecord && isSelected(envelope.HistoryID)
	})
}

// assessSecondKey examines the head of an unreadable entry, or the entry of an unreadable head. A deletion by the version ID of
// key would remove a version there too, so key may recover unless that is lost as well.
func (s *partitionScanner) assessSecondKey(ctx context.Context, key *UnreadableKey) error {
	secondKey, id, isEntry := object.ParseEntryKey(key.Key)
	step := fmt.Sprintf("a current version in partition %d has lost only its copy in the history of its key: run `ecstore repair accept-loss`, which writes that again", s.partition)
	if _, _, isObject := catalog.ParseKey(key.Key); isObject {
		secondKey, id = object.FormatEntryKey(key.Key, key.HistoryID), key.HistoryID
		step = fmt.Sprintf("a current version in partition %d survives in the history of its key: with versioning enabled, delete the key without a version ID, and then copy that version to it", s.partition)
	} else if !isEntry {
		return nil
	}
	reports, err := s.queryPeers(ctx, []string{secondKey})
	// All null versions of a key have one name.
	if err != nil || !hasCandidate(reports[0], func(other protocol.HistoryID) bool { return other == id || other.IsNull() && id.IsNull() }) {
		return err
	}
	key.IsCopyOfHead = isEntry
	if key.RecoveryStep != "" {
		return nil
	}
	key.RecoveryStep = step
	return s.visitUnreadable(ctx, []string{secondKey}, func(second UnreadableKey) bool {
		key.RecoveryStep = second.RecoveryStep
		return true
	})
}

// describeOrphan returns a RecoveryStep if storeKey is from a deleted bucket whose name is in use again. A deletion by that
// name would remove an object of the new bucket.
func describeOrphan(contents catalog.Contents, storeKey string) string {
	headKey := object.GetPlacementKey(storeKey)
	name, key, isObject := catalog.ParseKey(headKey)
	if bucket := contents.Buckets[name]; isObject && bucket != nil && bucket.FormatKey(key) != headKey {
		return fmt.Sprintf("an object is from an earlier bucket with the name %s: wait for the proxies to collect it", name)
	}
	return ""
}

// EntryRepairer is implemented by an object.Store that can write the lost entry of a current version again.
type EntryRepairer interface {
	RepairEntry(headKey string, id protocol.HistoryID) error
}

// repairEntries takes the keys that have had UnreadableKey.IsCopyOfHead before their partitions had a quorum.
func repairEntries(ctx context.Context, store object.Store, entryKeys []string) error {
	repairer, isRepairer := store.(EntryRepairer)
	if !isRepairer && len(entryKeys) > 0 {
		return errors.New("the store cannot repair the entries of versions")
	}
	repairs, ctx := errgroup.WithContext(ctx)
	repairs.SetLimit(maxConcurrentReads)
	for _, entryKey := range entryKeys {
		repairs.Go(func() error {
			headKey, id, _ := object.ParseEntryKey(entryKey)
			if isReadable, err := CheckReadable(ctx, store, entryKey); isReadable || err != nil {
				return err
			}
			if isReadable, err := CheckReadable(ctx, store, headKey); !isReadable {
				return err
			}
			if err := repairer.RepairEntry(headKey, id); err != nil {
				return fmt.Errorf("copy the current version of key %q to its history: %w", headKey, err)
			}
			return nil
		})
	}
	return repairs.Wait()
}
