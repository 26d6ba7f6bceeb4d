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

// repeatWithdrawals makes a removed server withdraw the votes that its earlier boots have withdrawn. If it cannot read
// which those are, it withdraws all.
func (s *Service) repeatWithdrawals(ctx context.Context) {
	clusterMap := s.Control.GetMap()
	node := clusterMap.GetNode(s.Node)
	if node == nil || node.State != placement.StateRemoved {
		return
	}
	withdrawals, err := s.Control.ReadWithdrawals(ctx, s.Node)
	if err != nil {
		s.Server.GetLogger().Warn("this removed server casts no votes, because it cannot read its withdrawals from the control plane", "error", err)
		for partition := range clusterMap.Partitions {
			s.Server.GetMemory(protocol.PartitionID(partition)).WithdrawVotes(clusterMap.Partitions[partition].Epoch)
		}
	}
	for _, withdrawal := range withdrawals {
		s.Server.GetMemory(withdrawal.Partition).WithdrawVotes(withdrawal.Epoch)
	}
}
