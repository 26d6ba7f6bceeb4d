package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/control/health"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// A write can lose its commit quorum before any remaining server has stored its confirm. This file confirms such a write, which
// makes its object an ordinary lost one: reads fail, `object list-unreadable` names it, and its key accepts conditional changes.

const maxConcurrentConfirmations = 16

// commitScanner finds the results of quorum.KeyInventory.FindLostCommit among the unreadable keys of one partition.
type commitScanner struct {
	// partitionScanner has only holders.
	partitionScanner
	// isDryRun makes it only count.
	isDryRun    bool
	commitCount int
}

// confirmLostCommits must precede the promotion of the empty replicas of partitions.
func (p *Prober) confirmLostCommits(ctx context.Context, cluster *health.Cluster, partitions []protocol.PartitionID) error {
	var scans errgroup.Group
	scans.SetLimit(maxConcurrentConfirmations)
	for _, partition := range partitions {
		scans.Go(func() error {
			_, err := p.scanLostCommits(ctx, cluster, partition, false)
			return err
		})
	}
	return scans.Wait()
}

func (p *Prober) scanLostCommits(ctx context.Context, cluster *health.Cluster, partition protocol.PartitionID, isDryRun bool) (commitCount int, err error) {
	s := commitScanner{partitionScanner: partitionScanner{m: cluster.Map, partition: partition, examined: map[string]bool{}}, isDryRun: isDryRun}
	for _, id := range cluster.Map.Partitions[partition].Nodes {
		if node := &cluster.Nodes[id-1]; node.Status != nil {
			s.peers, s.isFailing = append(s.peers, p.getNodePeer(s.m, id)), append(s.isFailing, node.Condition == health.ConditionFailing || node.Status.Full)
		}
	}
	s.holderCount = len(s.peers)
	for index := range s.peers {
		// Every record with an unconfirmed marker is in the backlog.
		for page := (&protocol.ScanReply{More: true, Next: protocol.ScanResume{Phase: protocol.ScanBacklog}}); page.More && page.Next.Phase == protocol.ScanBacklog; {
			page, err = s.scanPeer(ctx, index, &protocol.ScanRequest{ScanResume: page.Next})
			if errors.Is(err, errScanFailed) && s.isFailing[index] {
				break // checkMarkers requires that other servers have its markers.
			} else if err == nil {
				err = s.confirmEntries(ctx, page.Entries)
			}
			if err != nil {
				return 0, err
			}
		}
	}
	return s.commitCount, nil
}

func (s *commitScanner) confirmEntries(ctx context.Context, entries []protocol.ScanEntry) error {
	var keys []string
	for index := range entries {
		if entry := &entries[index]; entry.State.ID.Version.Compare(entry.Confirmed.Version) > 0 && !s.examined[entry.Key] {
			keys, s.examined[entry.Key] = append(keys, entry.Key), true
		}
	}
	reportsByKey, err := s.queryPeers(ctx, keys)
	if err != nil {
		return err
	}
	confirmsByPeer := make([][]protocol.Request, len(s.peers))
	for keyIndex, reports := range reportsByKey {
		var inventory quorum.KeyInventory
		for index, report := range reports {
			if report.ReplicaState != protocol.ReplicaJoining {
				inventory.AddHolder(0, protocol.Slot(index), report.ReplicaState, protocol.DataTimestamp{}, protocol.DataTimestamp{}, report.ScanEntry)
			}
		}
		id, exists := inventory.FindLostCommit()
		if !exists || health.AssessKey(reports).IsReadable {
			continue
		}
		s.commitCount++
		for index := range inventory.FindReporters(id.Version).All() {
			confirmsByPeer[index] = append(confirmsByPeer[index], protocol.Request{
				Kind: protocol.RequestConfirm, Partition: s.partition, Epoch: s.m.Partitions[s.partition].Epoch, Key: keys[keyIndex], Confirmed: id,
			})
		}
	}
	var calls errgroup.Group
	for index, confirms := range confirmsByPeer {
		if len(confirms) > 0 && !s.isDryRun && !s.isFailing[index] {
			calls.Go(func() error { return s.sendConfirms(ctx, index, confirms) })
		}
	}
	return calls.Wait()
}

// sendConfirms returns once the peer has stored confirms.
func (s *commitScanner) sendConfirms(ctx context.Context, peerIndex int, confirms []protocol.Request) error {
	probe, err := s.scanPeer(ctx, peerIndex, new(protocol.ScanRequest))
	if err != nil {
		return err
	}
	keys := make([]string, len(confirms))
	for index := range confirms {
		confirms[index].Deadline = protocol.Instant{Boot: probe.Clock.Boot, Uptime: probe.Clock.Uptime + protocol.DefaultTiming.Deadline}
		keys[index] = confirms[index].Key
	}
	for batch := range slices.Chunk(confirms, protocol.MaxScanEntries) {
		if _, err := s.scanPeer(ctx, peerIndex, &protocol.ScanRequest{Changes: batch}); err != nil {
			return err
		}
	}
	// Only the entries show the outcome of a change.
	reports, err := s.queryKeys(ctx, peerIndex, keys)
	for index := range min(len(reports), len(keys)) {
		if !reports[index].Confirmed.Covers(&confirms[index].Confirmed) {
			return fmt.Errorf("the server at %s has not stored the confirm of key %q: repeat the command", s.peers[peerIndex].Address(), keys[index])
		}
	}
	return err
}
