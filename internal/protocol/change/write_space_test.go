package change

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

func TestLandingFailureDoesNotDependOnTheOrderOfReplies(t *testing.T) {
	for fullCount, expected := range map[protocol.Slot]error{protocol.MaxUnavailableSlots: protocol.ErrNotLanded, protocol.MaxUnavailableSlots + 1: protocol.ErrNoSpace} {
		var write Write
		write.Init(quorum.Route{Sender: new(landQueue)}, WriteOptions{Version: protocol.VersionID{1}, Marker: &protocol.Marker{}})
		write.Start()
		for slot := range protocol.AllSlots.All() {
			reply := protocol.Reply{Status: protocol.StatusOverloaded}
			if slot >= protocol.SlotCount-fullCount {
				reply.Status = protocol.StatusNoSpace
			}
			write.HandleReply(slot, quorum.TagLand+quorum.Tag(slot), &reply)
		}
		require.Equal(t, expected, write.Err(), "full_count=%d", fullCount)
	}
}

func TestRefusedWriteAwaitsSilentServersUntilReplyTimeout(t *testing.T) {
	var write Write
	write.Init(quorum.Route{Sender: new(landQueue)}, WriteOptions{Version: protocol.VersionID{1}, Marker: &protocol.Marker{}})
	write.Start()
	for slot := range protocol.Slot(protocol.MaxUnavailableSlots + 1) {
		write.HandleReply(slot, quorum.TagLand+quorum.Tag(slot), &protocol.Reply{Status: protocol.StatusOverloaded})
	}
	write.HandleTimer(quorum.TimerReplyTimeout)
	require.Equal(t, protocol.ErrNotLanded, write.Err())
}
