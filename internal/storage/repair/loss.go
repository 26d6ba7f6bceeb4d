package repair

import (
	"context"
	"fmt"

	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/recovery"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/storage/background"
)

// checkPartition fails if the map has no such partition.
func (s *Service) checkPartition(partition protocol.PartitionID) error {
	if int(partition) >= len(s.workers) {
		return fmt.Errorf("partition=%d exceeds partition_count=%d", partition, len(s.workers))
	}
	return nil
}

// handleAcceptLoss answers wire.MessageAcceptLoss, which only `ecstore repair accept-loss` sends.
func (s *Service) handleAcceptLoss(call rpc.Call, payload []byte) {
	partition, epoch, err := wire.DecodeAcceptLoss(payload)
	if err == nil {
		err = s.checkPartition(partition)
	}
	s.startTask(func() {
		if err == nil {
			err = recovery.AcceptLoss(s.getWorker(partition).newHost(background.CPUPriorityRepair), epoch)
			s.Server.GetLogger().Warn("an operator has accepted a loss", "partition", partition, "epoch", epoch, "error", err)
		}
		call.Reply(rpc.Bytes(wire.AppendAcceptLossReply(nil, err)))
	})
}

// handleWithdrawVotes answers wire.MessageWithdrawVotes. It does not use the disk, which may fail or block.
func (s *Service) handleWithdrawVotes(call rpc.Call, payload []byte) {
	partition, epoch, err := wire.DecodeWithdrawVotes(payload)
	if err == nil {
		err = s.checkPartition(partition)
	}
	if err == nil {
		s.Server.GetMemory(partition).WithdrawVotes(epoch)
	}
	call.Reply(rpc.Bytes(wire.AppendAcceptLossReply(nil, err)))
}

// withdrawUncertainVotes applies to a removed server that starts without the control plane. It may have withdrawn
// its votes in an earlier boot, and its map may lack the epoch that has followed.
func (s *Service) withdrawUncertainVotes(ctx context.Context) {
	clusterMap := s.Control.GetMap()
	node := clusterMap.GetNode(s.Node)
	if node == nil || node.State != placement.StateRemoved || s.Control.IsMapCurrent(ctx) {
		return
	}
	for partition := range clusterMap.Partitions {
		s.Server.GetMemory(protocol.PartitionID(partition)).WithdrawVotes(clusterMap.Partitions[partition].Epoch)
	}
}
