package proxy

import (
	"sync"

	"ecstore/internal/base/admission"
	"ecstore/internal/object"
	"ecstore/internal/proxy/transfer"
)

// getStep is what the next call of pendingGet.Advance begins with.
type getStep uint8

const (
	stepAdmit getStep = iota
	// stepLeadRound starts the round for which the Get has waited as its first member.
	stepLeadRound
	stepStartRead
	stepFinishRead
	// stepReturn follows the round of another Get, which has stored its result.
	stepReturn
)

// pendingGet is the pooled state of one Get. While it waits for a round or for the servers, it has no goroutine.
type pendingGet struct {
	roundMember
	proxy   *Proxy
	request object.GetRequest
	ticket  admission.Ticket
	// call is set from the start of the read to stepFinishRead.
	call *readCall
}

var pendingGets = sync.Pool{New: func() any { return new(pendingGet) }}

var _ object.GetStarter = (*Proxy)(nil)

// NewGet implements object.GetStarter.
func (p *Proxy) NewGet(request object.GetRequest, resumer object.Resumer) object.PendingGet {
	g := pendingGets.Get().(*pendingGet)
	g.proxy, g.request, g.resumer = p, request, resumer
	return g
}

// resumeChannel is the object.Resumer of a goroutine that waits.
type resumeChannel chan struct{}

func (c resumeChannel) Resume() { c <- struct{}{} }

// Get implements object.Store.
func (p *Proxy) Get(request object.GetRequest) (result object.Object, err error) {
	resumed := make(resumeChannel, 1)
	for get := p.NewGet(request, resumed); ; <-resumed {
		if isDone, err := get.Advance(&result); isDone {
			return result, err
		}
	}
}

// Complete implements coordinator.Completer.
func (g *pendingGet) Complete(err error) {
	g.err = err
	g.resumer.Resume()
}

// Advance implements object.PendingGet.
func (g *pendingGet) Advance(result *object.Object) (isDone bool, err error) {
	p := g.proxy
	if g.step == stepAdmit {
		if g.ticket, err = p.admitRead(g.request.Key); err != nil {
			g.recycle()
			return true, err
		}
	}
	isWaiting, hasPanicked := false, true
	defer func() {
		if hasPanicked {
			g.result, g.err = object.Object{}, errRoundPanicked
			g.endRound()
		}
		if !isWaiting {
			g.ticket.Finish()
			g.recycle()
		}
	}()
	isWaiting = g.runSteps()
	hasPanicked = false
	if isWaiting {
		return false, nil
	}
	*result, err = g.result, g.err
	p.spareVotes.observeRequests(result.BackendRequests)
	chargeRead(g.ticket, &g.request, result)
	if len(result.Bytes.GetBytes()) > transfer.MaxUnbudgetedResponse {
		err = p.inlineBudget.GetAccount(g.request.Key, admission.PriorityInteractive).AdmitResponse(result)
	}
	return true, err
}

// runSteps returns true if g waits, and so another goroutine may change its result. Otherwise g has that result.
func (g *pendingGet) runSteps() (isWaiting bool) {
	switch request := &g.request; g.step {
	case stepAdmit:
		// The result of any other read depends on more than its key.
		isShareable := !request.MetadataOnly && !request.BypassesCache && !request.NeedsStateID && request.NeedsBody == nil
		if isShareable && g.proxy.readSharer.joinRound(request.Key, &g.roundMember) {
			return true
		}
	case stepLeadRound:
		g.closeRound()
	case stepFinishRead:
		g.err = g.proxy.finishRead(g.call, request, g.getStreak(), g.err, &g.result, nil)
		g.endRound()
		g.call.run.Release()
		return false
	case stepReturn:
		return false
	}
	g.call, g.err = g.proxy.prepareRead(&g.request, g.getStreak())
	if g.err != nil {
		g.endRound()
		return false
	}
	g.step = stepFinishRead
	g.call.run.Start(&g.call.read, g)
	g.offerRound(&g.call.run)
	return true
}

func (g *pendingGet) recycle() {
	*g = pendingGet{}
	pendingGets.Put(g)
}
