package transfer

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/minio/crc64nvme"

	"ecstore/internal/base/admission"
	"ecstore/internal/base/buffer"
	"ecstore/internal/erasure"
	"ecstore/internal/fetch"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// IsInline reports whether the fragments of marker's version fit in replies. Otherwise servers open
// them as streams.
func IsInline(marker *protocol.Marker) bool {
	return marker.Size <= erasure.MaxStripeLength && len(marker.Parts) <= 1
}

// assembly is what a Sink has of one version.
type assembly struct {
	version protocol.VersionID
	present protocol.SlotSet
	// index is that in Sink.assemblies.
	index int
	// Buffer is used for an inline version, and sources for a streamed one. Its memory is nil if
	// the budget had none, or the chunks are spooled.
	fetch.Buffer
	sources [protocol.SlotCount]protocol.Slot
	// wholeCopy, if not nil, has the verified bytes of the object, and replaces the memory of Buffer.
	wholeCopy *buffer.Shared
}

// Sink collects the fragments of one read. It provides the AcceptFragment method of a
// read.FragmentSink, and is the coordinator.Attacher of the read's Run.
type Sink struct {
	budget *AssemblyBudget
	// estimate is what WaitForMemory has reserved, and neededSize what the assemblies asked for.
	estimate   estimate
	neededSize int
	// spool is nil unless it stands in for that memory.
	spool *chunkSpool

	stream     protocol.StreamID
	assemblies []assembly
	hasStreams bool
	// CorruptFragments counts the fragments that failed their checksums.
	CorruptFragments int
}

// Reset frees the buffers, and prepares the Sink for a read within budget.
func (s *Sink) Reset(budget *AssemblyBudget) {
	for i := range s.assemblies {
		a := &s.assemblies[i]
		s.budget.releaseMemory(len(a.Memory) + len(a.wholeCopy.GetBytes()))
		buffer.Put(a.Memory)
		a.wholeCopy.Release()
	}
	if s.estimate.memory != nil {
		s.budget.observeSize(s.neededSize)
		s.estimate.releaseMemory()
	}
	if s.spool != nil {
		s.spool.closeFile()
	}
	clear(s.assemblies)
	*s = Sink{budget: budget, stream: protocol.StreamID(rand.Uint64() | 1), assemblies: s.assemblies[:0]}
}

// WaitForMemory precedes a read of key that will probably fetch fragments. It replaces the reservation of a call without isLagging.
func (s *Sink) WaitForMemory(key string, isLagging bool) (err error) {
	s.estimate.releaseMemory()
	s.estimate.request = admission.Request{Tenant: object.GetTenant(key), Cost: s.budget.meanSize.Load()}
	switch {
	case !isLagging:
		err = s.estimate.reserveMemory(s.budget.estimates, startTimeout)
	case s.budget.laggingEstimates.TryAcquire(s.estimate.request):
		s.estimate.memory = s.budget.laggingEstimates
	default:
		s.spool, err = s.budget.openChunkSpool(s.estimate.request.Tenant)
	}
	return err
}

// MarkOverdue lets another read start beside one that has proved to lag, if the budget has room for both.
func (s *Sink) MarkOverdue() {
	if s.estimate.memory == s.budget.estimates && s.budget.overdueEstimates.TryAcquire(s.estimate.request) {
		s.estimate.releaseMemory()
		s.estimate.memory = s.budget.overdueEstimates
	}
}

// Attach implements coordinator.Attacher.
func (s *Sink) Attach(request *protocol.Request) { request.Fetch.Stream = s.stream }

// AcceptFragment implements read.FragmentSink.
func (s *Sink) AcceptFragment(slot protocol.Slot, state *protocol.State, fragment *protocol.FragmentData) bool {
	a := s.getAssembly(state)
	if !IsInline(state.Marker) {
		a.sources[fragment.Index], s.hasStreams = slot, true
	} else if !a.StoreChunk(fragment.Index, fragment.Data) {
		s.CorruptFragments++
		return false
	} else if s.spool != nil {
		s.spool.storeChunk(a, fragment.Index, fragment.Data)
	}
	a.present.Add(fragment.Index)
	return true
}

// AcceptCopy implements read.CopySink. The checksum of the object covers every byte, so only the server's own fragment is
// also verified by itself, which shows that the copy belongs to the version.
func (s *Sink) AcceptCopy(slot protocol.Slot, state *protocol.State, fragments []protocol.FragmentData) bool {
	layout := erasure.NewLayout(state.Marker)
	a := assembly{version: state.ID.Version.ID, index: len(s.assemblies), present: 1<<protocol.DataFragmentCount - 1}
	a.Stripe = layout.GetFirstStripe()
	size := a.Stripe.Length
	hasAssembly := slices.ContainsFunc(s.assemblies, func(other assembly) bool { return other.version == a.version })
	if s.spool != nil || hasAssembly || !a.Stripe.VerifyChunk(slot, fragments[slot].Data) || !s.budget.claimMemory(size) {
		return false
	}
	data := buffer.Get(size)[:0]
	for index := range fragments {
		if chunk := fragments[index].Data; len(chunk) == a.Stripe.GetStoredLength() {
			data = append(data, chunk[:min(a.Stripe.ChunkLength, size-len(data))]...)
		}
	}
	if len(data) != size || crc64nvme.Checksum(data) != state.Marker.Checksum {
		buffer.Put(data)
		s.budget.releaseMemory(size)
		return false
	}
	a.wholeCopy = buffer.WrapShared(data)
	s.assemblies = append(s.assemblies, a)
	s.neededSize += size
	return true
}

func (s *Sink) getAssembly(state *protocol.State) *assembly {
	for i := range s.assemblies {
		if s.assemblies[i].version == state.ID.Version.ID {
			return &s.assemblies[i]
		}
	}
	a := assembly{version: state.ID.Version.ID, index: len(s.assemblies)}
	if IsInline(state.Marker) {
		layout := erasure.NewLayout(state.Marker)
		a.Stripe = layout.GetFirstStripe()
		size := fetch.GetStripeMemory(&a.Stripe)
		s.neededSize += size
		if s.spool == nil && s.budget.claimMemory(size) {
			a.Buffer = fetch.NewBuffer(a.Stripe)
		}
	}
	s.assemblies = append(s.assemblies, a)
	return &s.assemblies[len(s.assemblies)-1]
}

// DecodeObject returns the verified bytes of an inline version, with one reference.
func (s *Sink) DecodeObject(state *protocol.State) (*buffer.Shared, error) {
	a := s.getAssembly(state)
	if a.wholeCopy != nil {
		return a.wholeCopy.Retain(1), nil
	}
	if s.spool != nil {
		if err := s.loadSpooledChunks(a); err != nil {
			return nil, err
		}
	}
	if a.Memory == nil {
		return nil, fmt.Errorf("%w: reads use all %d bytes of buffer memory", object.ErrOverloaded, s.budget.limit)
	}
	data, err := a.Decode(a.present)
	if err == nil {
		err = verifyChecksum(crc64nvme.Checksum(data), state.Marker)
	}
	if err != nil {
		return nil, err
	}
	return buffer.NewShared(data), nil
}

// loadSpooledChunks waits for memory as a read that does not lag.
func (s *Sink) loadSpooledChunks(a *assembly) error {
	size := fetch.GetStripeMemory(&a.Stripe)
	s.estimate.request.Cost, s.estimate.request.HasStarted = int64(size), true
	if err := s.estimate.reserveMemory(s.budget.estimates, resumeTimeout); err != nil || !s.budget.claimMemory(size) {
		return err
	}
	a.Buffer = fetch.NewBuffer(a.Stripe)
	return s.spool.loadChunks(a)
}

func verifyChecksum(checksum uint64, marker *protocol.Marker) error {
	if checksum != marker.Checksum {
		return fmt.Errorf("object checksum %016x differs from the stored %016x", checksum, marker.Checksum)
	}
	return nil
}
