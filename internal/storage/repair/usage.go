package repair

import (
	"ecstore/internal/control/usage"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
)

// handleUsage answers wire.MessageUsage from memory.
func (s *Service) handleUsage(call rpc.Call, payload []byte) {
	request, err := usage.DecodeRequest(payload)
	if err != nil {
		s.recordFailure("a usage request by "+call.ClientName(), err)
		call.Reply(new(usage.Reply))
		return
	}
	s.startTask(func() { call.Reply(s.sumUsage(request)) })
}

func (s *Service) sumUsage(request *usage.Request) *usage.Reply {
	isVoter := func(view *protocol.Partition) bool {
		return view != nil && view.IsHolder && view.ReplicaState == protocol.ReplicaVoter
	}
	reply := &usage.Reply{Prefixes: map[string]usage.Total{}}
	for _, id := range request.Partitions {
		if !isVoter(s.Server.GetPartition(id)) {
			continue
		}
		s.store.VisitUsage(id, func(prefix string, objectCount, byteCount int64) {
			reply.Prefixes[prefix] = reply.Prefixes[prefix].Add(usage.Total{Count: objectCount, Bytes: byteCount})
		})
		reply.PartitionCount++
	}
	if len(request.Partitions) > 0 {
		return reply
	}
	for id, view := range s.listPartitions() {
		if slot := (usage.SlotTotal{Partition: id}); isVoter(view) {
			var digest uint64
			s.store.VisitUsage(id, func(prefix string, objectCount, byteCount int64) {
				total := usage.Total{Count: objectCount, Bytes: byteCount}
				slot.Total, digest = slot.Add(total), digest+usage.HashPrefix(prefix, total)
			})
			reply.Slots, reply.Digests = append(reply.Slots, slot), append(reply.Digests, digest)
		}
	}
	return reply
}
