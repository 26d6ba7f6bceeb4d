package repair

import (
	"context"

	"ecstore/internal/control"
	"ecstore/internal/protocol"
)

// sendReports tells the control plane about finished joins and copies and about clean partitions, until
// the map shows them.
func (s *Service) sendReports() {
	for {
		select {
		case <-s.reportsDue:
		case <-s.ctx.Done():
			return
		}
		// The delay batches the partitions that finish together, and spaces the repetitions.
		for s.waitFor(nil, s.Timing.GetRecoveryInterval()/2) {
			joined, copied, clean := s.findUnreported()
			if len(joined)+len(copied)+len(clean) == 0 {
				break
			}
			s.sendReport(s.Control.ReportJoined, joined)
			s.sendReport(s.Control.ReportCopied, copied)
			s.sendReport(s.Control.ReportClean, clean)
			s.waitFor(s.reportsDue, s.Timing.Deadline)
		}
	}
}

func (s *Service) sendReport(report func(context.Context, protocol.NodeID, []control.PartitionEpoch) error, partitions []control.PartitionEpoch) {
	if len(partitions) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, s.Timing.Deadline)
	defer cancel()
	if err := report(ctx, s.Node, partitions); err != nil {
		s.recordFailure("a report to the control plane", err)
	}
}

// findUnreported returns the reports that the map does not show.
func (s *Service) findUnreported() (joined, copied, clean []control.PartitionEpoch) {
	clusterMap := s.Control.GetMap()
	isCopying := make(map[protocol.PartitionID]bool)
	for _, move := range clusterMap.Moves {
		isCopying[move.Partition] = move.Destination == s.Node && !move.Copied
	}
	for id, progress := range s.listProgress {
		assignment, report := &clusterMap.Partitions[id], control.PartitionEpoch{Partition: id, Epoch: progress.Epoch}
		slot, isHolder := assignment.FindSlot(s.Node)
		switch {
		case assignment.Epoch != progress.Epoch:
		case progress.Joined && isHolder && assignment.Joining.Contains(slot):
			joined = append(joined, report)
		case progress.Copied && isCopying[id]:
			copied = append(copied, report)
		case progress.Clean && len(assignment.GetFormerHolders()) > 0:
			clean = append(clean, report)
		}
	}
	return joined, copied, clean
}
