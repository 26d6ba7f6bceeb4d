package transfer

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/fetch"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc/wire"
)

var seedCount = flag.Uint64("seeds", 3000, "number of schedules of TestDownloadSucceedsWithTenReachableIndexes")

func TestHealthyDownloadRequestsEachDataChunkOnce(t *testing.T) {
	s := newScenario()
	require.NoError(t, s.runDownload(t, 0))
	require.Equal(t, scenarioStripeCount*protocol.DataFragmentCount, s.windowCount)
	for slot, initial := range newScenario().servers {
		require.Equal(t, initial.requestCount, s.servers[slot].requestCount)
	}
}

func TestDownloadAbortsWithNineIndexes(t *testing.T) {
	s := newScenario()
	s.stopServers(0b11111, 0)
	require.ErrorIs(t, s.runDownload(t, 0), object.ErrUnavailable)
}

// In each case exactly 10 indexes remain.
func TestDownloadFindsTheTenthIndex(t *testing.T) {
	const threeParitySlots, paritySlots protocol.SlotSet = 0b111 << 11, 0b1111 << 10
	for name, prepareScenario := range map[string]func(s *downloadScenario){
		"the home slot opens after its handoff holder has failed": func(s *downloadScenario) {
			s.servers[0] = mockServer{held: 1, requestCount: 1, openDelay: 10 * time.Millisecond}
			s.servers[1].held.Add(0)
			s.stopServers(0b10|threeParitySlots, 0)
		},
		"the handoff holder replied after the home slot": func(s *downloadScenario) {
			s.servers[1].held.Add(0)
			s.stopServers(0b1|paritySlots, 0)
		},
		"the handoff holder replied after the read": func(s *downloadScenario) {
			s.servers[10] = mockServer{held: 0b11 << 10, requestCount: 2, isOpen: true}
			s.stopServers(0b11|threeParitySlots, 0)
		},
		"the last request of the read is still queued": func(s *downloadScenario) {
			s.servers[10] = mockServer{held: 1 << 10, requestCount: 2, isOpen: true, openTime: 200 * time.Millisecond}
			s.stopServers(0b1|threeParitySlots, 0)
		},
		"the home slot is unused for longer than the idle timeout": func(s *downloadScenario) {
			s.servers[0].requestCount, s.firstReporter, s.clientDelay = 2, 1, 2*wire.StreamIdleTimeout
			s.servers[1].held.Add(0)
			s.stopServers(0b10|threeParitySlots, s.clientDelay)
		},
		"a spare slot restarts during its first request": func(s *downloadScenario) {
			s.servers[10] = mockServer{held: 1 << 10, outage: outageReset, outageEnd: 2 * fetch.SpareOpenDelay, isRestart: true}
			s.clientDelay = 3 * fetch.SpareOpenDelay
			s.stopServers(0b1|threeParitySlots, s.clientDelay)
		},
		"a slot that replied after the read restarts": func(s *downloadScenario) {
			s.servers[10] = mockServer{
				held: 1 << 10, requestCount: 1, isOpen: true,
				outage: outageReset, outageStart: 2 * fetch.SpareOpenDelay, outageEnd: 3 * fetch.SpareOpenDelay, isRestart: true,
			}
			s.clientDelay = 4 * fetch.SpareOpenDelay
			s.stopServers(0b1|threeParitySlots, s.clientDelay)
		},
		"a connection is reset": func(s *downloadScenario) {
			s.servers[0].outage, s.servers[0].outageEnd = outageReset, time.Nanosecond
			s.stopServers(paritySlots, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario()
			prepareScenario(s)
			require.NoError(t, s.runDownload(t, 0))
		})
	}
}

// generateScenario draws a read and brief faults. It then stops every server that it can without leaving
// fewer than indexCount indexes that are certainly reachable with the remaining requests.
func generateScenario(seed uint64, indexCount int) *downloadScenario {
	random := rand.New(rand.NewPCG(seed, 0))
	drawDuration := func(limits ...time.Duration) time.Duration {
		return time.Duration(random.Int64N(1 + int64(limits[random.IntN(len(limits))])))
	}
	s := &downloadScenario{
		seed: seed, firstReporter: protocol.Slot(random.IntN(protocol.SlotCount)),
		clientDelay: drawDuration(0, 0, 3*time.Second, 3*wire.StreamIdleTimeout),
	}
	for slot := range s.servers {
		requestCount := random.IntN(1 + protocol.MaxRequestsPerSlot)
		s.servers[slot] = mockServer{
			held: 1 << slot, requestCount: requestCount,
			isOpen: requestCount > random.IntN(2), openTime: drawDuration(0, 5*time.Millisecond, 400*time.Millisecond),
			windowDelay: drawDuration(0, 0, 0, 0, 5*time.Millisecond, 300*time.Millisecond, 3*time.Second),
			openDelay:   drawDuration(0, 0, 5*time.Millisecond, 300*time.Millisecond, 3*time.Second),
		}
	}
	slots := random.Perm(protocol.SlotCount)
	for pair := range random.IntN(1 + protocol.MaxUnavailableSlots) {
		home, holder := &s.servers[slots[2*pair]], &s.servers[slots[2*pair+1]]
		holder.held |= home.held
		if random.IntN(2) == 0 {
			home.held = 0
		}
	}
	var reported protocol.SlotSet
	for _, slot := range random.Perm(protocol.SlotCount) {
		if server := &s.servers[slot]; reported.Count() < protocol.DataFragmentCount {
			server.requestCount, server.isOpen, server.isReported, server.openTime = max(server.requestCount, 1), true, true, 0
			reported |= server.held
		}
	}
	applyFaults := func(addFault func(server *mockServer)) {
		for _, slot := range random.Perm(protocol.SlotCount) {
			previous := s.servers[slot]
			addFault(&s.servers[slot])
			if s.countReachableIndexes() < indexCount {
				s.servers[slot] = previous
			}
		}
	}
	addOutage := func(server *mockServer, lastKind outageKind, duration time.Duration) {
		server.outage = outageNone + 1 + outageKind(random.IntN(int(lastKind)))
		server.outageStart = drawDuration(0, 5*time.Millisecond, 2*time.Second, s.clientDelay)
		server.outageEnd, server.isRestart = server.outageStart+duration, random.IntN(2) == 0
	}
	applyFaults(func(server *mockServer) {
		if choice := random.IntN(12); choice == 0 {
			server.corrupt = protocol.SlotSet(random.Uint32())
		} else if choice < 4 {
			addOutage(server, outageOverloaded, 1+drawDuration(time.Millisecond, 300*time.Millisecond))
		}
	})
	applyFaults(func(server *mockServer) { addOutage(server, outageTimeout, permanentOutage) })
	return s
}

// countReachableIndexes assumes that an outage fails one request, unless the download knows the server
// as a source and so has no reason to send any.
func (s *downloadScenario) countReachableIndexes() int {
	var reachable, reported protocol.SlotSet
	for position := range protocol.AllSlots.All() {
		server := &s.servers[(s.firstReporter+position)%protocol.SlotCount]
		isSource := server.isReported && server.held&^reported != 0
		if isSource {
			reported |= server.held
		}
		neededRequests := 2
		if server.isOpen && !server.isRestart {
			neededRequests = 0
		} else if server.outage == outageNone || isSource {
			neededRequests = 1
		}
		if server.outageEnd < permanentOutage && server.requestCount+neededRequests <= protocol.MaxRequestsPerSlot {
			reachable |= server.held &^ server.corrupt
		}
	}
	return reachable.Count()
}

func TestDownloadSucceedsWithTenReachableIndexes(t *testing.T) {
	for seed := range *seedCount {
		assert.NoError(t, generateScenario(seed, protocol.DataFragmentCount).runDownload(t, int64(seed%3*45)), "seed=%d", seed)
	}
}

func TestDownloadWithFewerIndexesEndsWithinItsBudget(t *testing.T) {
	abortCount := 0
	for seed := range uint64(300) {
		if err := generateScenario(seed, protocol.DataFragmentCount-1).runDownload(t, 0); err != nil {
			require.ErrorIs(t, err, object.ErrUnavailable, "seed=%d", seed)
			abortCount++
		}
	}
	require.Greater(t, abortCount, 150)
}
