package feed

import (
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// link is the network between two sites: a TCP relay to each proxy of a cluster, with a delay in both directions.
type link struct {
	addresses []string
	delay     time.Duration
	// heldCount counts the connections on which holdRequests has stopped a request.
	heldCount atomic.Int64
	// gate is that of the connections that begin now.
	gate atomic.Pointer[gate]
}

// gate stops the requests of some connections while it is locked.
type gate struct {
	sync.RWMutex
	// hidesClose keeps the proxy from learning that the client has left.
	hidesClose atomic.Bool
}

func startLink(t testing.TB, endpoints []string, roundTrip time.Duration) *link {
	l := &link{delay: roundTrip / 2}
	l.gate.Store(new(gate))
	for _, endpoint := range endpoints {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		l.addresses = append(l.addresses, listener.Addr().String())
		go func() {
			for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
				go l.relayConnection(client, strings.TrimPrefix(endpoint, "http://"), l.gate.Load())
			}
		}()
	}
	return l
}

func (l *link) relayConnection(client net.Conn, address string, g *gate) {
	defer client.Close()
	server, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	go func() {
		l.relayBytes(server, client, g)
		if !g.hidesClose.Load() {
			server.Close()
		}
	}()
	l.relayBytes(client, server, new(gate))
	server.Close()
}

// relayBytes returns at the end of source.
func (l *link) relayBytes(destination, source net.Conn, g *gate) {
	type segment struct {
		data []byte
		due  time.Time
	}
	segments := make(chan segment, 64)
	go func() {
		defer close(segments)
		for buffer := make([]byte, 32<<10); ; {
			count, err := source.Read(buffer)
			if err != nil {
				return
			}
			segments <- segment{append([]byte(nil), buffer[:count]...), time.Now().Add(l.delay)}
		}
	}()
	for next := range segments {
		time.Sleep(time.Until(next.due))
		if !g.TryRLock() {
			l.heldCount.Add(1)
			g.RLock()
		}
		g.RUnlock()
		destination.Write(next.data) // After a failure, the other direction ends the connection.
	}
}

// holdRequests delays what the connections send until release, also beyond the end of their client.
func (l *link) holdRequests() (release func()) {
	held := l.gate.Load()
	held.hidesClose.Store(true)
	held.Lock()
	return held.Unlock
}

// admitNewConnections exempts later connections from holdRequests.
func (l *link) admitNewConnections() { l.gate.Store(new(gate)) }
