package transfer

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/crc64nvme"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/coordinator"
	"ecstore/internal/erasure"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

const (
	// permanentOutage outlasts every download.
	permanentOutage  = time.Hour
	transportTimeout = 10 * time.Second
)

var errConnection = errors.New("the connection failed")

// outageKind is how a mockServer treats the calls that overlap its outage.
type outageKind int

const (
	outageNone outageKind = iota
	outageRefused
	outageReset
	outageOverloaded
	outageTimeout
)

// mockServer is one slot at the end of a read. Its times count from then.
type mockServer struct {
	held, corrupt protocol.SlotSet
	// damagedOffset, unless 0, is that of a wrong byte in each fragment.
	damagedOffset int64
	// requestCount starts with the requests of the read.
	requestCount int
	// With isOpen, the stream is open from openTime on. isReported says that the read saw it open.
	isOpen, isReported     bool
	openTime, lastUse      time.Duration
	windowDelay, openDelay time.Duration

	outage                 outageKind
	outageStart, outageEnd time.Duration
	// isRestart makes the outage close the stream.
	isRestart bool
}

// downloadScenario is a fetch.Transport in virtual time.
type downloadScenario struct {
	servers [protocol.SlotCount]mockServer
	// firstReporter is the slot whose reply the read saw first. The others follow in cyclic order.
	firstReporter protocol.Slot
	// clientDelay is how long the client takes for its first bytes.
	clientDelay time.Duration
	seed        uint64
	// blockObject, if not nil, replaces the object of short parts.
	blockObject *encodedObject

	t                          *testing.T
	mutex                      sync.Mutex
	random                     *rand.Rand
	started                    time.Time
	duration                   time.Duration
	fragments                  erasure.Chunks
	windowCount, fetchedLength int
	// memoryLimit replaces the default limit of the Budget, and length the rest of the object.
	memoryLimit, length int64
}

// newScenario returns a healthy cluster after a read of the data slots.
func newScenario() *downloadScenario {
	s := &downloadScenario{}
	for slot := range s.servers {
		s.servers[slot].held = 1 << slot
		if slot < protocol.DataFragmentCount {
			s.servers[slot] = mockServer{held: 1 << slot, requestCount: 1, isOpen: true, isReported: true}
		}
	}
	return s
}

func (s *downloadScenario) stopServers(slots protocol.SlotSet, start time.Duration) {
	for slot := range slots.All() {
		server := &s.servers[slot]
		server.outage, server.outageStart, server.outageEnd = outageReset, start, permanentOutage
	}
}

func (s *downloadScenario) CallOpen(slot protocol.Slot, message rpc.Bytes, receiver rpc.Receiver, token uint32) bool {
	return s.callSlot(slot, rpc.LaneInteractive, message, receiver, token)
}

func (s *downloadScenario) CallWindow(slot protocol.Slot, message rpc.Bytes, receiver rpc.Receiver, token uint32) bool {
	return s.callSlot(slot, rpc.LaneBulk, message, receiver, token)
}

func (s *downloadScenario) callSlot(slot protocol.Slot, lane rpc.Lane, message rpc.Bytes, receiver rpc.Receiver, token uint32) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	server, sent := &s.servers[slot], time.Since(s.started)
	if server.outage == outageRefused && sent >= server.outageStart && sent < server.outageEnd {
		return false
	}
	delay, handleCall := server.windowDelay, s.handleWindow
	if lane == rpc.LaneInteractive {
		delay, handleCall = server.openDelay, s.handleOpen
		server.requestCount++
		assert.LessOrEqual(s.t, server.requestCount, protocol.MaxRequestsPerSlot, "seed=%d slot=%d", s.seed, slot)
	}
	// No two events are simultaneous, so the seed determines their order.
	drawDelay := func() time.Duration { return delay/2 + time.Duration(s.random.Int64N(int64(time.Millisecond))) }
	requestDelay, replyDelay := drawDelay(), drawDelay()
	status := protocol.StatusOK
	switch {
	case sent >= server.outageEnd || sent+requestDelay+replyDelay < server.outageStart:
	case server.outage == outageOverloaded:
		status = protocol.StatusOverloaded
	case server.outage == outageTimeout:
		replyDelay += transportTimeout
		fallthrough
	default:
		time.AfterFunc(max(server.outageStart-sent, 0)+replyDelay, func() { receiver.Receive(token, nil, errConnection) })
		return true
	}
	time.AfterFunc(requestDelay, func() {
		s.mutex.Lock()
		reply := handleCall(server, message, status)
		s.mutex.Unlock()
		time.Sleep(replyDelay)
		receiver.Receive(token, reply, nil)
	})
	return true
}

func (s *downloadScenario) handleOpen(server *mockServer, _ []byte, status protocol.Status) []byte {
	reply := protocol.Reply{Status: status}
	if status == protocol.StatusOK {
		server.isOpen, server.openTime = true, time.Since(s.started)
		for index := range server.held.All() {
			reply.Fragments = append(reply.Fragments, protocol.FragmentData{Index: index})
		}
	}
	return wire.AppendReply(nil, &reply)
}

func (s *downloadScenario) handleWindow(server *mockServer, message []byte, status protocol.Status) []byte {
	window, err := wire.DecodeStreamWindow(message)
	assert.NoError(s.t, err)
	s.windowCount++
	s.fetchedLength += window.Length
	now, reply := time.Since(s.started), wire.StreamData{Status: status}
	isLost := server.isRestart && server.openTime < server.outageEnd && now >= server.outageStart ||
		now > max(server.openTime, server.lastUse)+wire.StreamIdleTimeout
	switch {
	case status != protocol.StatusOK:
	case !server.isOpen || now < server.openTime || isLost || !server.held.Contains(window.Index):
		reply.Status = protocol.StatusExpired
	case server.corrupt.Contains(window.Index):
		server.lastUse, reply.Data = now, make([]byte, window.Length)
	default:
		server.lastUse, reply.Data = now, s.fragments[window.Index][window.Offset:][:window.Length]
		if offset := server.damagedOffset - window.Offset; server.damagedOffset != 0 && offset >= 0 && offset < int64(window.Length) {
			reply.Data = bytes.Clone(reply.Data)
			reply.Data[offset]++
		}
	}
	return wire.AppendStreamData(nil, reply)
}

func (s *downloadScenario) CloseStream(_ protocol.StreamID, sources protocol.SlotSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for slot := range (protocol.AllSlots &^ sources).All() {
		assert.Zero(s.t, s.servers[slot].requestCount, "seed=%d: the stream of slot=%d is not closed", s.seed, slot)
	}
}

// scenarioStripeCount exceeds maxQueueLength. Each stripe is a short part, to keep a run quick.
const scenarioStripeCount = maxQueueLength + 3

func (s *downloadScenario) encodeObject() ([]byte, *protocol.State) {
	if s.blockObject != nil {
		s.fragments = s.blockObject.fragments
		return s.blockObject.data, &protocol.State{Marker: s.blockObject.marker}
	}
	const partSize = 95
	data := make([]byte, scenarioStripeCount*partSize)
	rand.NewChaCha8([32]byte{byte(s.seed)}).Read(data)
	marker := &protocol.Marker{
		Size: int64(len(data)), Checksum: crc64nvme.Checksum(data),
		// With two runs, the version is not inline.
		Parts: []protocol.PartRun{{FirstNumber: 1, Count: 1, Size: partSize}, {FirstNumber: 3, Count: scenarioStripeCount - 1, Size: partSize}},
	}
	layout := erasure.NewLayout(marker)
	for stripe := range layout.Stripes() {
		stripe.Encode(&s.fragments, data[stripe.ObjectOffset:][:stripe.Length])
	}
	return data, &protocol.State{Marker: marker}
}

// delayedWriter blocks its first Write for delay.
type delayedWriter struct {
	data  []byte
	delay time.Duration
}

func (w *delayedWriter) Write(data []byte) (int, error) {
	time.Sleep(w.delay)
	w.data, w.delay = append(w.data, data...), 0
	return len(data), nil
}

// runDownload reads the object from offset on. It checks the bytes and the number of requests, and
// returns the error of the download.
func (s *downloadScenario) runDownload(t *testing.T, offset int64) (result error) {
	expected, state := s.encodeObject()
	if s.length != 0 {
		expected = expected[:offset+s.length]
	}
	synctest.Test(t, func(t *testing.T) {
		s.t, s.started, s.random = t, time.Now(), rand.New(rand.NewPCG(s.seed, 1))
		var sink Sink
		sink.Reset(NewAssemblyBudget(8<<20, ""))
		streams := Streams{ControlLane: rpc.LaneInteractive, DataLane: rpc.LaneBulk}
		for position := range protocol.AllSlots.All() {
			slot := (s.firstReporter + position) % protocol.SlotCount
			server := &s.servers[slot]
			if server.requestCount > 0 {
				streams.Contacted.Add(slot)
			}
			if server.requestCount < protocol.MaxRequestsPerSlot {
				streams.Spare.Add(slot)
			}
			for index := range (server.held &^ sink.getAssembly(state).present).All() {
				if server.isReported {
					sink.AcceptFragment(slot, state, &protocol.FragmentData{Index: index})
				}
			}
		}
		require.GreaterOrEqual(t, sink.getAssembly(state).present.Count(), protocol.DataFragmentCount)
		budget := NewBudget(cmp.Or(s.memoryLimit, 64<<20), "")
		cluster := coordinator.NewCluster(coordinator.Config{GetMap: func() *placement.Map { return &placement.Map{} }})
		download := sink.OpenDownload(cluster, Account{budget: budget}, &streams, state)
		download.Fetcher.Transport = s
		client := delayedWriter{delay: s.clientDelay}
		result = download.WriteRange(&client, offset, int64(len(expected))-offset)
		s.duration = time.Since(s.started)
		download.Close()
		require.True(t, bytes.HasPrefix(expected[offset:], client.data), "seed=%d", s.seed)
		require.Equal(t, result == nil, len(client.data) == len(expected[offset:]), "seed=%d", s.seed)
		require.Zero(t, budget.memory.GetUsed()+budget.pins.GetUsed()+budget.relays.GetUsed())
		time.Sleep(permanentOutage) // The outstanding calls end.
	})
	return result
}
