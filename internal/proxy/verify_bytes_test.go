package proxy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/protocol/read"
)

// recordingSender accepts every request, and queues its slot and tag.
type recordingSender struct {
	quorum.Sender
	slots []protocol.Slot
	tags  []quorum.Tag
}

func (s *recordingSender) Send(slot protocol.Slot, tag quorum.Tag, _ *protocol.Request) bool {
	s.slots, s.tags = append(s.slots, slot), append(s.tags, tag)
	return true
}

func TestOverloadedServerConfirmsNoRefusal(t *testing.T) {
	for firstStatus, expected := range map[protocol.Status]bool{protocol.StatusFailed: true, protocol.StatusOverloaded: false} {
		var sender recordingSender
		var operation verifyingRead
		operation.Init(quorum.Route{Key: "key", Sender: &sender}, read.Options{Sink: &operation, Conditional: true})
		operation.Start()
		for index, status := 0, firstStatus; !operation.IsFinished(); index, status = index+1, protocol.StatusFailed {
			operation.HandleReply(sender.slots[index], sender.tags[index], &protocol.Reply{Status: status})
		}
		require.Equal(t, expected, operation.confirmsRefusal(operation.Err()), "first_status=%s", firstStatus)
	}
}

// A Get has failed because some servers shed its requests. They now open their fragments of the large object.
func TestIntactLargeObjectConfirmsNoRefusal(t *testing.T) {
	id := protocol.StateID{Version: protocol.Version{Timestamp: protocol.NewDataTimestamp(1), ID: protocol.VersionID{1}}}
	state := protocol.State{ID: id, Marker: &protocol.Marker{Size: 1 << 30}}
	for fragmentCount, expected := range map[protocol.Slot]bool{protocol.DataFragmentCount: false, protocol.DataFragmentCount - 1: true} {
		var sender recordingSender
		var operation verifyingRead
		operation.Init(quorum.Route{Key: "key", Sender: &sender}, read.Options{Sink: &operation, Conditional: true})
		operation.Start()
		for index := 0; !operation.IsFinished(); index++ {
			slot, reply := sender.slots[index], protocol.Reply{State: state, Confirmed: id, FragmentVersion: id.Version.ID}
			if slot < fragmentCount {
				reply.Held, reply.Fragments = 1<<slot, []protocol.FragmentData{{Index: slot}}
			}
			operation.HandleReply(slot, sender.tags[index], &reply)
		}
		require.Equal(t, expected, operation.confirmsRefusal(operation.Err()), "fragment_count=%d", fragmentCount)
	}
}
