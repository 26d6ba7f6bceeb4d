package httpserver

import (
	"container/list"
	"sync"
)

// maxWaitingHandshakes bounds the memory of the handshakes that wait for their clients, at 30 to 70 KiB each.
const maxWaitingHandshakes = 4096

// handshakeList holds the handshakes, or the request heads, that wait for their clients, oldest first. Above its limit it ends the oldest, so
// that stalled ones do not keep new clients out.
type handshakeList struct {
	limit      int
	mutex      sync.Mutex
	transports list.List
}

// addTransport must be followed by removeTransport before waiting is closed.
func (l *handshakeList) addTransport(waiting transport) *list.Element {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.transports.Len() >= l.limit {
		l.transports.Remove(l.transports.Front()).(transport).Interrupt()
	}
	return l.transports.PushBack(waiting)
}

func (l *handshakeList) removeTransport(element *list.Element) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.transports.Remove(element)
}
