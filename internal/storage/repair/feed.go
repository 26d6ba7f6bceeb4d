package repair

import (
	"context"

	"ecstore/internal/base/buffer"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/feed"
	"ecstore/internal/protocol/recovery"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/storage/background"
)

// handleFeed answers a proxy's feed.Request. A refusal is an empty reply, which the proxy fails to decode.
func (s *Service) handleFeed(call rpc.Call, payload []byte) {
	refuse := func() { call.Reply(rpc.Bytes{byte(wire.MessageFeedReply)}) }
	request, err := wire.DecodeFeedRequest(payload)
	if err != nil {
		s.recordFailure("a request of the change feed by "+call.ClientName(), err)
		refuse()
		return
	}
	s.servePeer(background.Task{Class: background.ClassFeed}, s.Timing.GetReplyTimeout(), func(context.Context) {
		processor := s.scheduler.NewProcessor(background.CPUPriorityCatchUp)
		defer processor.Release()
		s.store.TrackContentSequences()
		reply, entryCount := feed.AnswerRequest(feedServer{s, processor}, request), 0
		for index := range reply.Partitions {
			entries := reply.Partitions[index].Entries
			for entryIndex := range entries {
				entries[entryIndex].Attributes = metadata.RemovePartLists(entries[entryIndex].Attributes)
			}
			entryCount += 1 + len(entries)
		}
		encoded := wire.AppendFeedReply(buffer.Get((entryCount + 1) * typicalFeedEntryBytes)[:0], reply)
		call.Reply(rpc.Bytes(encoded))
		buffer.Put(encoded)
	}, refuse)
}

const typicalFeedEntryBytes = 160

// feedServer implements feed.Server.
type feedServer struct {
	*Service
	processor *background.Processor
}

func (s feedServer) Now() protocol.Instant { return s.Server.Now() }

func (s feedServer) GetPosition() protocol.Position { return s.getPosition() }

func (s feedServer) GetContentSequence(key string) uint64 {
	return uint64(s.store.GetContentSequence(key))
}

func (s feedServer) GetHost(id protocol.PartitionID) recovery.LocalHost {
	if s.checkPartition(id) != nil {
		return nil
	}
	return taskHost{s.getWorker(id), s.processor}
}

func (s feedServer) FindUnstoredAssignment(id protocol.PartitionID, requestEpoch, storedEpoch protocol.Epoch) *protocol.Assignment {
	return s.Server.FindUnstoredAssignment(id, requestEpoch, storedEpoch)
}
