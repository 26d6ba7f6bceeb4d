package proxy

import (
	"errors"
	"math/rand/v2"
	"slices"

	"ecstore/internal/coordinator"
	"ecstore/internal/erasure"
	"ecstore/internal/fetch"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/protocol/history"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/protocol/read"
	"ecstore/internal/proxy/transfer"
	"ecstore/internal/rpc"
)

// VerifyRefusal reports whether a read of key fails although no server is overloaded or loses its connection. A server to which
// the proxy sends nothing counts as empty.
func (p *Proxy) VerifyRefusal(key string) bool {
	operation, err := p.runVerifyingRead(key)
	return operation.confirmsRefusal(err)
}

// VerifyLoss reports whether all servers of key reply, and lack the fragments that a read needs. Damaged ones count as present.
func (p *Proxy) VerifyLoss(key string) bool {
	return errors.Is((&historyKeys{proxy: p}).VerifyBytes(key), history.ErrLost)
}

// VerifyBytes implements history.Keys.
func (k *historyKeys) VerifyBytes(key string) error {
	operation, err := k.proxy.runVerifyingRead(key)
	if !operation.confirmsRefusal(err) || operation.sender.hasFailed {
		return err
	} else if errors.Is(err, protocol.ErrNoQuorum) {
		return history.ErrLost
	}
	// A server omits a fragment after any read error, which can be transient.
	versions, queryErr := change.QueryStoredVersions(executor{proxy: k.proxy}, key)
	mayRecover := func(version change.StoredVersion) bool {
		hasDamagedCopy := version.AllowsCopy && !object.IsEntryKey(key) && version.Indexes.Contains(operation.copySlot) && operation.lacksCopySlot
		return hasDamagedCopy || version.Indexes.Count() >= protocol.DataFragmentCount
	}
	if queryErr != nil || slices.ContainsFunc(versions, mayRecover) {
		return err
	}
	return history.ErrLost
}

// runVerifyingRead needs neither admission nor a memory budget.
func (p *Proxy) runVerifyingRead(key string) (*verifyingRead, error) {
	var run coordinator.Run
	operation, route := new(verifyingRead), run.Prepare(p.cluster, key, rpc.LaneInteractive, coordinator.PurposeRead)
	operation.copySlot = protocol.GetCopySlot(key)
	operation.sender.Sender, route.Sender = route.Sender, &operation.sender
	operation.Init(route, read.Options{Sink: operation, Conditional: true, PrecedesChange: true})
	operation.stream, run.Attacher = protocol.StreamID(rand.Uint64()), operation
	err := run.Execute(operation)
	streams := transfer.Streams{Nodes: run.Nodes, ControlLane: rpc.LaneInteractive}
	streams.CloseStream(operation.stream, run.GetContacted())
	return operation, err
}

// observedSender records whether a request could not be sent, as to a server that has just refused a connection.
type observedSender struct {
	quorum.Sender
	hasFailed bool
}

// Send implements quorum.Sender.
func (s *observedSender) Send(slot protocol.Slot, tag quorum.Tag, request *protocol.Request) bool {
	isSent := s.Sender.Send(slot, tag, request)
	s.hasFailed = s.hasFailed || !isSent
	return isSent
}

// verifyingRead is a Read that records transient failures of its sources. It verifies inline fragments, opens the
// others as a Get does, and retains no bytes.
type verifyingRead struct {
	read.Read
	sender               observedSender
	stream               protocol.StreamID
	hasUnavailableSource bool
	// lacksCopySlot says that a reply of copySlot has not listed the fragment of that slot, which may be a whole copy.
	copySlot      protocol.Slot
	lacksCopySlot bool
}

// Attach implements coordinator.Attacher.
func (r *verifyingRead) Attach(request *protocol.Request) { request.Fetch.Stream = r.stream }

// HandleReply implements quorum.Operation.
func (r *verifyingRead) HandleReply(source protocol.Slot, tag quorum.Tag, reply *protocol.Reply) {
	r.hasUnavailableSource = r.hasUnavailableSource || reply.Status == protocol.StatusOverloaded
	r.lacksCopySlot = r.lacksCopySlot || source == r.copySlot && reply.Status == protocol.StatusOK && !reply.Held.Contains(source)
	r.Read.HandleReply(source, tag, reply)
}

// HandleError implements quorum.Operation.
func (r *verifyingRead) HandleError(source protocol.Slot, tag quorum.Tag) {
	r.hasUnavailableSource = true
	r.Read.HandleError(source, tag)
}

// NeedsBytes implements read.FragmentSink.
func (r *verifyingRead) NeedsBytes(protocol.State) bool { return true }

// AcceptFragment implements read.FragmentSink.
func (r *verifyingRead) AcceptFragment(_ protocol.Slot, state *protocol.State, fragment *protocol.FragmentData) bool {
	if !transfer.IsInline(state.Marker) {
		return true
	}
	layout := erasure.NewLayout(state.Marker)
	buffer := fetch.Buffer{Stripe: layout.GetFirstStripe()}
	return buffer.StoreChunk(fragment.Index, fragment.Data)
}

// confirmsRefusal takes the error of the finished read.
func (r *verifyingRead) confirmsRefusal(err error) bool {
	refusal, isRefusal := errors.AsType[protocol.Refusal](err)
	return isRefusal && refusal != protocol.ErrDeadline && !r.hasUnavailableSource
}
