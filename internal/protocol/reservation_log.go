package protocol

import (
	"hash/maphash"
	"sync"
	"time"

	"ecstore/internal/base/mutation"
)

// ReservationLog remembers when a server has last received a RequestReserve of a PUT or DELETE of each key, for at least
// one deadline. It is kept in memory, so the start of the server counts as a reservation of every key. The zero value is ready
// for use, and the methods may be called concurrently.
type ReservationLog struct {
	mutex sync.Mutex
	// current has the uptimes since rotatedAt, and previous those of the period before. Both are indexed by the hash of
	// the key. A collision only delays an expiry.
	current, previous map[uint64]time.Duration
	rotatedAt         time.Duration
}

var reservationHashSeed = maphash.MakeSeed()

// RecordRequest must precede the execution of each admitted change. It also records a reservation that changes nothing,
// because a repeated completion reserves a version again.
func (l *ReservationLog) RecordRequest(request *Request, now Instant, timing Timing) {
	if request.Kind != RequestReserve || request.Consensus.Reserved.Write.Version.IsZero() {
		return
	}
	hash := maphash.String(reservationHashSeed, request.Key)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.current == nil || now.Uptime-l.rotatedAt > timing.GetDeadlineWait() {
		l.previous, l.current, l.rotatedAt = l.current, make(map[uint64]time.Duration, len(l.current)), now.Uptime
	}
	l.current[hash] = max(l.current[hash], now.Uptime)
}

// ReportExpiry follows KeyState.Report, and sets Reply.IsReservationExpired. It needs format 4.
func (l *ReservationLog) ReportExpiry(key string, reply *Reply, timing Timing) {
	if reply.Consensus == nil || reply.Consensus.Reserved.Write.Version.IsZero() {
		return
	}
	if reply.hasRunningWriter && !mutation.IsDisabled("the reservation of a fragment expires with that fragment") {
		return
	}
	hash := maphash.String(reservationHashSeed, key)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	reply.IsReservationExpired = reply.Clock.Uptime-max(l.current[hash], l.previous[hash]) > timing.GetDeadlineWait()
}
