package proxy

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"ecstore/internal/base/admission"
	"ecstore/internal/base/buffer"
	"ecstore/internal/coordinator"
	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/proxy/transfer"
	"ecstore/internal/rpc"
)

// errLateLanding marks a write that has ended without effect, because its piece waited too long behind others.
var errLateLanding = fmt.Errorf("%w: the links to the storage servers are saturated", object.ErrOverloaded)

// writeCall is the pooled state of one write.
type writeCall struct {
	run     coordinator.Run
	write   change.Write
	encoder transfer.Encoder
	// findLanded is set by a failure that may be for lack of servers. It returns the fragments for Encoder.Rewind.
	findLanded func() quorum.Placements
	// isExecuted says that run has to be released.
	isExecuted bool
	// isAccepted says that PutRequest.Finish has accepted the body.
	isAccepted bool
	// mayRepeatPiece allows a second attempt for a body of one piece, and needsRepeatedPiece asks for it.
	mayRepeatPiece, needsRepeatedPiece bool
	// isCompletion says that the write is a step of a multipart completion, whose earlier steps have had an effect.
	isCompletion bool
}

var writeCalls = sync.Pool{New: func() any { return new(writeCall) }}

// Recycle implements coordinator.Recycler.
func (c *writeCall) Recycle() { writeCalls.Put(c) }

// Put implements object.Store.
func (p *Proxy) Put(request object.PutRequest) (object.Info, error) {
	condition := convertCondition(request.Condition)
	marker := p.buildMarker(&request)
	options := change.WriteOptions{Version: generateWriteVersionID(&request), Marker: marker, Condition: condition, TagTimestamp: request.TagTimestamp, DiscardsOnFailure: true}
	if request.Versioning != nil {
		return p.putVersion(request, options)
	}
	return p.writeVersion(&request, options, nil)
}

// writeVersion stores the body of request with the layout of options.Marker. completeOptions, if not nil, is
// called after request.Finish.
func (p *Proxy) writeVersion(
	request *object.PutRequest, options change.WriteOptions, completeOptions func(change.WriteOptions) (change.WriteOptions, error),
) (object.Info, error) {
	marker := options.Marker
	budget, body := p.inlineBudget, request.Body
	if !transfer.IsInline(marker) {
		budget, body = p.streamBudget, &pacedBody{Reader: body, proxy: p, key: request.Key, client: request.Client, pendingBytes: marker.Size}
	} else if marker.Size > maxInteractiveUpload {
		// A lane of its own does not help where all connections share one queue of the network.
		if err := p.paceFlow(request.Key, admission.PriorityBulk, admission.WriteCost+marker.Size/bytesPerCost, request.Client); err != nil {
			return object.Info{}, err
		}
	}
	return p.writeBody(budget, body, request, options, completeOptions)
}

// writeBody is writeVersion with the memory of budget, and with body in place of request.Body.
func (p *Proxy) writeBody(
	budget *transfer.Budget, body io.Reader, request *object.PutRequest, options change.WriteOptions,
	completeOptions func(change.WriteOptions) (change.WriteOptions, error),
) (object.Info, error) {
	marker := options.Marker
	if budget.IsUnderPressure() && p.cluster.IsUnresponsive(request.Key) {
		return object.Info{}, errUnresponsive
	}
	call := writeCalls.Get().(*writeCall)
	call.isExecuted, call.isAccepted, call.isCompletion = false, false, completeOptions != nil
	defer func() {
		call.findLanded = nil
		call.encoder.Close()
		if call.isExecuted {
			call.run.Release()
		} else {
			call.Recycle()
		}
	}()
	call.encoder.Open(budget.GetAccount(request.Key, p.chooseWritePriority(request.Key)), erasure.NewLayout(marker), body)
	call.encoder.SetDigest(request.Digest)
	call.encoder.WaitsForSlowSlots = completeOptions != nil
	options.DateHeaders = request.DateHeaders
	options.Values[protocol.RegisterHeaders], options.Values[protocol.RegisterTags] = request.Headers, request.Tags
	for rewindCount := 0; ; rewindCount++ {
		call.mayRepeatPiece, call.needsRepeatedPiece = rewindCount == 0 && completeOptions == nil, false
		info, err := p.attemptWrite(call, request, options, completeOptions)
		if err != nil && call.needsRepeatedPiece {
			// A whole copy has to arrive in one piece. The second attempt does without a long one.
			call.encoder.RepeatPiece(!marker.AllowsCopy() || marker.Size > protocol.MaxShortCopySize)
			options.Version = generateWriteVersionID(request)
			continue
		}
		if _, isRefusal := errors.AsType[protocol.Refusal](err); !isRefusal || call.findLanded == nil || rewindCount == change.MaxRewindCount ||
			!call.encoder.HasLeadingPieces() || errors.Is(err, protocol.ErrAbandoned) {
			return info, classifyError(err)
		} else if completeOptions != nil {
			// Several writes share the version of a completion, so its fragments must not be truncated. The parts have the bytes.
			return info, change.ErrCopyInterrupted
		} else if !call.encoder.Rewind(call.findLanded(), options.DiscardsOnFailure) {
			return info, classifyError(err)
		}
		options.Version, call.findLanded = generateWriteVersionID(request), nil
	}
}

// attemptWrite lands the body from its start as options.Version, and commits it.
func (p *Proxy) attemptWrite(
	call *writeCall, request *object.PutRequest, options change.WriteOptions, completeOptions func(change.WriteOptions) (change.WriteOptions, error),
) (object.Info, error) {
	marker := options.Marker
	pieceNodes, err := p.receiveBody(call, request, &options)
	if err == nil && request.Versioning != nil {
		return p.commitVersion(call, request, options, pieceNodes)
	}
	// An upload takes its share of the operations only now, because its client may have been slow.
	if err == nil && transfer.IsInline(marker) {
		var ticket admission.Ticket
		ticket, err = p.admitWrite(request.Key)
		if err == nil {
			defer ticket.Finish()
			ticket.AddCost(marker.Size / bytesPerCost)
		}
	}
	if err == nil && completeOptions != nil {
		options, err = completeOptions(options)
	}
	if err != nil {
		return object.Info{}, err
	}
	info := object.Info{Size: marker.Size, Checksum: marker.Checksum, Attributes: marker.Attributes}
	execute := func(client object.Client) (headers string, err error) {
		if options.Condition != nil {
			defer p.conditionalQueue.enter(request.Key)()
		}
		info, err = p.executeWrite(call, request.Key, client, options, pieceNodes)
		return info.Headers, err
	}
	if putSharer := p.choosePutSharer(request); putSharer != nil && transfer.IsInline(marker) {
		info.Headers, err = putSharer.shareWrite(request.Key, request.Client, execute)
	} else {
		_, err = execute(request.Client)
	}
	if err != nil {
		return object.Info{}, err
	}
	return info, nil
}

// choosePutSharer returns nil if request needs a round of its own. PUTs that only require the key to exist can share one:
// if the PUT that runs finds an object, all others can take effect directly before it, and otherwise they fail as it does.
// They cannot join unconditional PUTs, whose success does not show that the key existed.
func (p *Proxy) choosePutSharer(request *object.PutRequest) *sharer {
	switch {
	case !request.MayBeSuperseded:
		return nil
	case request.Condition == nil:
		return &p.putSharer
	case request.Condition.MatchesEveryObject:
		return &p.overwriteSharer
	}
	return nil
}

// slotNodes holds the server of each slot.
type slotNodes = [protocol.SlotCount]*coordinator.Node

// receiveBody reads the whole body, lands all its pieces but the last on pieceNodes, and completes options.
// No server acknowledges a fragment that can be committed before Finish accepts the body.
func (p *Proxy) receiveBody(call *writeCall, request *object.PutRequest, options *change.WriteOptions) (pieceNodes *slotNodes, err error) {
	encoder := &call.encoder
	encoder.LimitPieces(p.cluster, request.Key)
	err = encoder.EncodePiece()
	if err == nil && encoder.HasMore() {
		options.Placements = new(quorum.Placements)
		if pieceNodes, *options.Placements, err = encoder.LandLeadingPieces(p.cluster, request.Key, options.Version, request.Client); err != nil {
			call.findLanded = encoder.TruncateFragments
		}
	}
	if err != nil || call.isAccepted {
		return pieceNodes, err
	}
	encoder.AwaitDigest()
	options.Marker.Checksum = encoder.Checksum
	options.Marker.Attributes, err = request.Finish(encoder.Checksum)
	if err == nil {
		err = p.checkEnvelope(options.Marker)
	}
	call.isAccepted = err == nil
	return pieceNodes, err
}

// estimateWriteOverhead returns the bytes that the land, commit and confirm of a write send to one server beside its fragment.
func estimateWriteOverhead(key string, options *change.WriteOptions) int {
	const messageCount, headerSize = 3, 128
	return messageCount*(headerSize+len(key)) + len(options.Values[protocol.RegisterHeaders]) + len(options.Values[protocol.RegisterTags])
}

// executeWrite lands the last piece and commits. With options.LandOnly, it instead reduces options.Placements to the landed fragments.
func (p *Proxy) executeWrite(call *writeCall, key string, client object.Client, options change.WriteOptions, pieceNodes *slotNodes) (object.Info, error) {
	lane := p.lanes.chooseLane(options.Marker.Size)
	run, plainWrite := &call.run, &call.write
	if call.isExecuted {
		// Calls of the previous attempt may be outstanding.
		run, plainWrite = new(coordinator.Run), new(change.Write)
	} else {
		run.Recycler = call
	}
	run.Attacher, run.LimitsLanding = &call.encoder, call.mayRepeatPiece && options.Placements == nil
	run.LimitsQueuedLanding, run.DrainedSlots = !call.isCompletion, call.encoder.GetDrainedSlots()
	route := run.Prepare(p.cluster, key, lane, coordinator.PurposeWrite)
	// The backlog of a server that lags says nothing about the network.
	if node := run.Nodes[protocol.GetCopySlot(key)]; node != nil && !node.IsSlow() {
		p.lanes.observeUpload(lane, node.Peer)
	}
	for slot, node := range run.Nodes[:protocol.SlotCount] {
		if pieceNodes != nil && pieceNodes[slot] != node {
			options.Placements[slot] = 0 // The slot moved during the upload.
		}
	}
	var permit *coordinator.PiecePermit
	if lane == rpc.LaneBulk || p.lanes.isSaturated() {
		waitingClient := client
		if options.Position != nil {
			waitingClient = nil // The Write decides whether a completion that holds a claim may give up.
		}
		var err error
		if permit, err = p.cluster.AcquirePiecePermit(run.Nodes[:], options.Placements, call.encoder.GetPieceLength()+estimateWriteOverhead(key, &options), waitingClient); err != nil {
			call.findLanded = call.encoder.TruncateFragments
			return object.Info{}, err
		}
	}
	call.isExecuted, options.Origin = true, p.getOrigin(client)
	options.StoresCopy = options.Placements == nil && p.maySendCopy(options.Marker) && mayHaveCopy(key)
	var write interface {
		change.Change
		GetInsufficientLanding() quorum.Placements
	} = plainWrite
	if options.Condition != nil {
		write = change.NewConditionalChange(route, options)
	} else {
		plainWrite.Init(route, options)
	}
	if err := run.ExecuteWithPermit(write, permit); err != nil {
		if run.CanLandAgain() {
			call.needsRepeatedPiece, err = run.LimitsLanding, fmt.Errorf("%w: piece_length=%d: %w", errLateLanding, call.encoder.GetPieceLength(), err)
		}
		if landed := write.GetInsufficientLanding(); options.Placements != nil && landed.FindServers() != 0 {
			call.findLanded = write.GetInsufficientLanding
			call.encoder.AddSlowSlots(options.Placements.FindServers() &^ landed.FindServers())
		}
		return object.Info{}, err
	}
	if options.LandOnly {
		*options.Placements = plainWrite.GetLanded()
		return object.Info{}, nil
	}
	// A key that is being read here would otherwise cost its next read a second round.
	if transfer.IsInline(options.Marker) && p.cache.hasKey(key) {
		p.cache.insert(key, write.Result(), buffer.NewShared(call.encoder.GetLastStripe()))
	}
	return buildInfo(write.Result()), nil
}
