package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReservationLogReportsExpiryAfterOneDeadline(t *testing.T) {
	var log ReservationLog
	consensus := &Consensus{Reserved: Reservation{Write: StateID{Version: Version{Timestamp: DataTimestamp{1}}}}}
	recordReservation := func(key string, uptime time.Duration) {
		log.RecordRequest(&Request{Kind: RequestReserve, Key: key, Consensus: consensus}, Instant{Uptime: uptime}, DefaultTiming)
	}
	isExpired := func(key string, uptime time.Duration) bool {
		reply := Reply{Clock: Instant{Uptime: uptime}, Consensus: consensus}
		log.ReportExpiry(key, &reply, DefaultTiming)
		return reply.IsReservationExpired
	}
	wait := DefaultTiming.GetDeadlineWait()
	require.False(t, isExpired("key", wait), "a reservation from before the start may be running")
	require.True(t, isExpired("key", wait+1))

	// The reservations of the other key rotate the log at every offset from that of the key.
	now := time.Minute
	for range 100 {
		recordReservation("key", now)
		for end := now + wait; now <= end; now += 70 * time.Millisecond {
			recordReservation("other", now)
			require.False(t, isExpired("key", now))
		}
		require.True(t, isExpired("key", now))
	}
	for index := range 100 {
		recordReservation(string(rune(index)), now+time.Duration(index)*time.Second)
	}
	require.LessOrEqual(t, len(log.current)+len(log.previous), 12)
}
