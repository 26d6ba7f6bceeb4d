package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/operator"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/protocol/read"
)

func TestListUnreadableOmitsRecoverableObjects(t *testing.T) {
	listKeys := func(yield func(operator.UnreadableKey, error) bool) {
		if yield(operator.UnreadableKey{Key: "tiles/intact", RecoveryStep: "start storage-1"}, nil) {
			yield(operator.UnreadableKey{Key: "tiles/lost", AbandonedServers: []string{"storage-2"}}, nil)
		}
	}
	var output, errorOutput strings.Builder
	session := new(operatorSession)
	session.output, session.errorOutput = &output, &errorOutput
	require.ErrorContains(t, printUnreadable(session, listKeys, false), "start storage-1")
	require.Contains(t, output.String(), `key="lost"`)
	require.NotContains(t, output.String()+errorOutput.String(), "intact")
	require.Contains(t, errorOutput.String(), "count as lost: storage-2.")

	require.NoError(t, printUnreadable(session, listKeys, true))
	require.Regexp(t, `key="intact" .* may_recover=true`, output.String())
}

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

func TestAcceptLossAdvisesDeletionBeforeSafeToDestroy(t *testing.T) {
	message := formatAcceptedLoss(&operator.Loss{DependentObjects: 1, RequiredServers: []string{"storage-0"}})
	require.Regexp(t, "Overwrite or delete .* afterwards until `ecstore node safe-to-destroy storage-0`", message)
}

func TestAcceptLossAdvisesNoDeletionAfterSkippingPartitions(t *testing.T) {
	message := formatAcceptedLoss(&operator.Loss{SkippedPartitions: []protocol.PartitionID{3}, SkipReason: "start storage-1"})
	require.Contains(t, message, "start storage-1")
	require.NotContains(t, message, "delete")
}
