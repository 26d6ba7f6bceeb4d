package coordinator

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/security"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/rpc"
)

const (
	pieceSize = 256 << 10
	// The rates are in bytes per second.
	megabit, fastRate = 125_000, 100_000 * megabit
)

// modelLink is a first-in, first-out link.
type modelLink struct {
	rate      float64
	busyUntil time.Time
}

func (l *modelLink) transferBytes(start time.Time, size int) time.Time {
	if start.After(l.busyUntil) {
		l.busyUntil = start
	}
	l.busyUntil = l.busyUntil.Add(time.Duration(float64(size) / l.rate * float64(time.Second)))
	return l.busyUntil
}

// modelNetwork has a shared link and one per server, in virtual time.
type modelNetwork struct {
	cluster *Cluster
	nodes   []*Node
	lag     time.Duration

	mutex  sync.Mutex
	shared modelLink
	links  []modelLink
	// maxLatency is the longest time from a permit to the acknowledgements of a commit quorum.
	maxLatency time.Duration
}

func runWithNetwork(t *testing.T, nodeCount int, test func(*testing.T, *modelNetwork)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Hour - getUptime()) // Virtual time begins before the origin of the uptime.
		m := &modelNetwork{cluster: &Cluster{config: Config{Timing: protocol.DefaultTiming}}, shared: modelLink{rate: fastRate}}
		for range nodeCount {
			node := &Node{cluster: m.cluster, Peer: new(rpc.Peer)}
			m.nodes, m.links = append(m.nodes, node), append(m.links, modelLink{rate: fastRate})
		}
		test(t, m)
		time.Sleep(100 * time.Hour)
		m.cluster.pieces.mutex.Lock()
		defer m.cluster.pieces.mutex.Unlock()
		for _, node := range m.nodes {
			require.Zero(t, node.window.inFlight)
		}
		require.Zero(t, m.cluster.pieces.shared.inFlight)
		require.Empty(t, m.cluster.pieces.waiting)
	})
}

// sendPiece lands a first piece on the 14 servers from firstNode on.
func (m *modelNetwork) sendPiece(firstNode, size int) error {
	permit, err := m.cluster.AcquirePiecePermit(m.nodes[firstNode:], nil, size, nil)
	if err != nil {
		return err
	}
	defer permit.Finish()
	start, acknowledgements := time.Now(), make(chan struct{}, protocol.SlotCount)
	m.mutex.Lock()
	sent := m.shared.transferBytes(start, protocol.SlotCount*size)
	for slot := range (protocol.AllSlots &^ permit.skipped).All() {
		index := firstNode + int(slot)
		call := permit.TrackCall(slot, m.nodes[index], rpc.ReceiverFunc(func(uint32, []byte, error) { acknowledgements <- struct{}{} }))
		time.AfterFunc(m.links[index].transferBytes(sent, size).Sub(start)+m.lag, func() { call.Receive(0, nil, nil) })
	}
	m.mutex.Unlock()
	for range protocol.CommitQuorum {
		select {
		case <-acknowledgements:
		case <-time.After(protocol.DefaultTiming.Deadline - time.Since(start)):
			return protocol.ErrDeadline
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.maxLatency = max(m.maxLatency, time.Since(start))
	return nil
}

// runUploads sends pieceCount pieces for each of clientCount clients, spread over disjoint sets of servers.
func (m *modelNetwork) runUploads(t *testing.T, clientCount, pieceCount int) (duration time.Duration) {
	var clients sync.WaitGroup
	start := time.Now()
	for client := range clientCount {
		clients.Go(func() {
			for range pieceCount {
				assert.NoError(t, m.sendPiece(client*protocol.SlotCount%len(m.nodes), pieceSize))
			}
		})
	}
	clients.Wait()
	return time.Since(start)
}

func (m *modelNetwork) setRates(firstNode, count int, rate float64) {
	for index := range count {
		m.links[firstNode+index].rate = rate
	}
}

func TestPiecesFillASlowLinkAndLeaveTimeForTheCommit(t *testing.T) {
	const clientCount, pieceCount = 40, 5
	for name, c := range map[string]struct {
		nodeCount, slowCount int
		sharedRate, rate     float64
	}{
		"proxy at 1 Gbit/s":                  {14, 0, 1000 * megabit, fastRate},
		"proxy at 100 Mbit/s":                {14, 0, 100 * megabit, fastRate},
		"proxy at 100 Mbit/s to 280 servers": {280, 0, 100 * megabit, fastRate},
		"5 servers at 20 Mbit/s":             {14, 5, fastRate, 20 * megabit},
		"14 servers at 2 Mbit/s":             {14, 14, fastRate, 2 * megabit},
	} {
		runWithNetwork(t, c.nodeCount, func(t *testing.T, m *modelNetwork) {
			// The windows that a quick link has earned do not outlast a pause.
			m.runUploads(t, clientCount, pieceCount)
			time.Sleep(time.Second)
			m.shared.rate = c.sharedRate
			m.setRates(0, c.slowCount, c.rate)
			minSeconds := clientCount * pieceCount * pieceSize / min(c.sharedRate/protocol.SlotCount, c.rate)
			require.Less(t, m.runUploads(t, clientCount, pieceCount).Seconds(), 1.1*minSeconds, name)
			require.Less(t, 2*m.maxLatency, protocol.DefaultTiming.Deadline, name)
		})
	}
}

func TestPiecesInFlightSurviveASuddenLossOfBandwidth(t *testing.T) {
	runWithNetwork(t, protocol.SlotCount, func(t *testing.T, m *modelNetwork) {
		time.AfterFunc(20*time.Millisecond, func() {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			m.shared.rate = 100 * megabit
		})
		require.Greater(t, m.runUploads(t, 40, 5), 2*protocol.DefaultTiming.Deadline)
	})
}

func TestLagIsNotTakenForAQueue(t *testing.T) {
	runWithNetwork(t, protocol.SlotCount, func(t *testing.T, m *modelNetwork) {
		const pieceCount = 20
		m.lag = 900 * time.Millisecond
		require.Less(t, m.runUploads(t, 8, pieceCount), 3*pieceCount*m.lag/2)
	})
}

func TestSlowMinorityDelaysNoPiece(t *testing.T) {
	const setCount = 20
	runWithNetwork(t, setCount*protocol.SlotCount, func(t *testing.T, m *modelNetwork) {
		for set := range setCount {
			m.setRates(set*protocol.SlotCount, protocol.MaxUnavailableSlots, 2*megabit)
		}
		require.Less(t, m.runUploads(t, setCount, 100), time.Second)
	})
}

func TestSilentServersFailOnlyTheirOwnPieces(t *testing.T) {
	runWithNetwork(t, 2*protocol.SlotCount, func(t *testing.T, m *modelNetwork) {
		m.setRates(0, protocol.MaxUnavailableSlots+1, 100)
		var clients sync.WaitGroup
		start := time.Now()
		for range 2 * maxSkippedPieces {
			clients.Go(func() { assert.Error(t, m.sendPiece(0, pieceSize)) })
		}
		synctest.Wait()
		require.NoError(t, m.sendPiece(protocol.SlotCount, pieceSize))
		require.Less(t, time.Since(start), time.Second)
		clients.Wait()
		require.Less(t, time.Since(start), 2*protocol.DefaultTiming.Deadline+time.Second)
	})
}

func TestShortUploadPassesWaitingPieces(t *testing.T) {
	runWithNetwork(t, protocol.SlotCount, func(t *testing.T, m *modelNetwork) {
		m.shared.rate = 100 * megabit
		var isDone atomic.Bool
		go func() {
			m.runUploads(t, 40, 1)
			isDone.Store(true)
		}()
		time.Sleep(time.Second)
		start := time.Now()
		require.NoError(t, m.sendPiece(0, 20<<10))
		require.Less(t, time.Since(start), 2*time.Second)
		require.False(t, isDone.Load())
	})
}

func TestServerWithABacklogIsSkipped(t *testing.T) {
	// This server never completes a handshake, so nothing leaves the queue.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client := rpc.NewClient(rpc.ClientConfig{Credentials: security.GenerateCredentials(), MaxQueuedBytes: 4 << 20, StallTimeout: time.Hour})
	defer client.Close()
	cluster, nodes := &Cluster{config: Config{Timing: protocol.DefaultTiming}}, make([]*Node, protocol.SlotCount)
	for slot := range nodes {
		nodes[slot] = newNode(cluster, client.GetPeer(uint32(slot+1), listener.Addr().String()))
	}
	nodes[3].window.addCharge(pieceSize, getUptime())
	for _, expected := range []protocol.SlotSet{0, 1 << 3} {
		require.NoError(t, nodes[3].Peer.Notify(rpc.LaneBulk, make(rpc.Bytes, 1<<20)))
		permit, err := cluster.AcquirePiecePermit(nodes, nil, pieceSize, nil)
		require.NoError(t, err)
		require.Equal(t, expected, permit.skipped)
		permit.Finish()
	}
}

func TestFirstPiecesDoNotStarveALaterOne(t *testing.T) {
	runWithNetwork(t, protocol.SlotCount, func(t *testing.T, m *modelNetwork) {
		m.lag = 10 * time.Millisecond
		m.setRates(0, protocol.ToleratedLossCount+1, 100*megabit)
		var isDone atomic.Bool
		go func() {
			m.runUploads(t, 2, 1000)
			isDone.Store(true)
		}()
		time.Sleep(time.Second)
		var placements quorum.Placements
		for slot := range protocol.AllSlots.All() {
			placements[slot].Add(slot)
		}
		start := time.Now()
		permit, err := m.cluster.AcquirePiecePermit(m.nodes, &placements, pieceSize, nil)
		require.NoError(t, err)
		permit.Finish()
		require.Less(t, time.Since(start), 2*protocol.DefaultTiming.Deadline)
		require.False(t, isDone.Load())
	})
}

// sendWithLatencies sends one call of a new piece for each of latencies, and acknowledges it after that time.
func (m *modelNetwork) sendWithLatencies(t *testing.T, latencies ...time.Duration) {
	permit, err := m.cluster.AcquirePiecePermit(m.nodes, nil, pieceSize, nil)
	require.NoError(t, err)
	defer permit.Finish()
	for index, latency := range latencies {
		slot := protocol.Slot(index % protocol.SlotCount)
		call := permit.TrackCall(slot, m.nodes[slot], rpc.ReceiverFunc(func(uint32, []byte, error) {}))
		time.AfterFunc(latency, func() { call.Receive(0, nil, nil) })
	}
}

func TestNextPieceWaitsForTheHandoffsOnASlowLink(t *testing.T) {
	const homeLatency = 3 * time.Second
	for handoffLatency, expected := range map[time.Duration]time.Duration{4 * time.Second: 4 * time.Second, time.Hour: 3 * homeLatency / 2} {
		runWithNetwork(t, protocol.SlotCount, func(t *testing.T, m *modelNetwork) {
			start := time.Now()
			m.sendWithLatencies(t, append(slices.Repeat([]time.Duration{homeLatency}, protocol.SlotCount), handoffLatency)...)
			m.sendWithLatencies(t)
			require.Equal(t, expected, time.Since(start))
		})
	}
}

type disconnectedClient struct{ protocol.Client }

func (disconnectedClient) IsAuthorizationPending() bool { return false }

func (disconnectedClient) IsCanceled() bool { return true }

func TestPieceStopsWaitingOnceItsClientHasLeft(t *testing.T) {
	runWithNetwork(t, protocol.SlotCount, func(t *testing.T, m *modelNetwork) {
		m.sendWithLatencies(t, slices.Repeat([]time.Duration{3 * time.Second}, protocol.SlotCount)...)
		_, err := m.cluster.AcquirePiecePermit(m.nodes, nil, pieceSize, disconnectedClient{})
		require.ErrorIs(t, err, protocol.ErrAbandoned)
	})
}

func TestNextPieceWaitsForTheCommitOnASlowLink(t *testing.T) {
	runWithNetwork(t, protocol.SlotCount, func(t *testing.T, m *modelNetwork) {
		const landLatency, commitLatency = 800 * time.Millisecond, 2 * time.Second
		start := time.Now()
		permit, err := m.cluster.AcquirePiecePermit(m.nodes, nil, pieceSize, nil)
		require.NoError(t, err)
		for slot := range protocol.AllSlots.All() {
			call := permit.TrackCall(slot, m.nodes[slot], rpc.ReceiverFunc(func(uint32, []byte, error) {}))
			time.AfterFunc(landLatency, func() { call.Receive(0, nil, nil) })
		}
		time.AfterFunc(commitLatency, permit.Finish)
		// The window now has room for a second piece, but not for a third.
		m.sendWithLatencies(t, 2*commitLatency)
		m.sendWithLatencies(t)
		require.Equal(t, commitLatency, time.Since(start))
	})
}

func TestBlockedPieceDoesNotScanTheQueue(t *testing.T) {
	runWithNetwork(t, protocol.SlotCount+1, func(t *testing.T, m *modelNetwork) {
		var charges []windowCharge
		for _, node := range m.nodes[:protocol.SlotCount] {
			charges = append(charges, node.window.addCharge(maxServerWindow, getUptime()))
		}
		// This piece has no timer, and it alone uses the last server, whose idle window a scan would reset.
		q := &m.cluster.pieces
		q.waiting = []*PiecePermit{{cluster: m.cluster, nodes: [protocol.SlotCount]*Node(m.nodes[1:]), size: pieceSize}}
		var uploads sync.WaitGroup
		uploads.Go(func() { assert.NoError(t, m.sendPiece(0, pieceSize)) })
		time.Sleep(time.Second)
		q.mutex.Lock()
		assert.Zero(t, m.nodes[protocol.SlotCount].window.generation)
		q.waiting = q.waiting[1:]
		for index := range charges {
			charges[index].releaseCharge()
		}
		q.mutex.Unlock()
		uploads.Wait()
	})
}
