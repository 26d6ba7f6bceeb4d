package repair

import (
	"fmt"

	"ecstore/internal/protocol/recovery"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/storage/background"
)

// handleAcceptLoss answers wire.MessageAcceptLoss, which only `ecstore repair accept-loss` sends.
func (s *Service) handleAcceptLoss(call rpc.Call, payload []byte) {
	partition, epoch, err := wire.DecodeAcceptLoss(payload)
	if err == nil && int(partition) >= len(s.workers) {
		err = fmt.Errorf("partition=%d exceeds partition_count=%d", partition, len(s.workers))
	}
	s.startTask(func() {
		if err == nil {
			err = recovery.AcceptLoss(s.getWorker(partition).newHost(background.UrgencyRepair), epoch)
			s.Server.GetLogger().Warn("an operator has accepted a loss", "partition", partition, "epoch", epoch, "error", err)
		}
		call.Reply(rpc.Bytes(wire.AppendAcceptLossReply(nil, err)))
	})
}
