package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLandingFailureDoesNotDependOnTheOrderOfReplies(t *testing.T) {
	for fullCount, expected := range map[Slot]error{MaxUnavailableSlots: ErrNotLanded, MaxUnavailableSlots + 1: ErrNoSpace} {
		var write Write
		write.Init(Route{Sender: new(landQueue)}, WriteOptions{Version: VersionID{1}, Marker: &Marker{}})
		write.Start()
		for slot := range AllSlots.All() {
			reply := Reply{Status: StatusOverloaded}
			if slot >= SlotCount-fullCount {
				reply.Status = StatusNoSpace
			}
			write.HandleReply(slot, tagLand+Tag(slot), &reply)
		}
		require.Equal(t, expected, write.Err(), "full_count=%d", fullCount)
	}
}

func TestRefusedWriteAwaitsSilentServersUntilReplyTimeout(t *testing.T) {
	var write Write
	write.Init(Route{Sender: new(landQueue)}, WriteOptions{Version: VersionID{1}, Marker: &Marker{}})
	write.Start()
	for slot := range Slot(MaxUnavailableSlots + 1) {
		write.HandleReply(slot, tagLand+Tag(slot), &Reply{Status: StatusOverloaded})
	}
	write.HandleTimer(TimerReplyTimeout)
	require.Equal(t, ErrNotLanded, write.Err())
}
