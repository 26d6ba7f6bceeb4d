package sim

import (
	"slices"
	"strconv"
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/protocol/quorum"
)

// executor implements change.Executor for a request that takes several Operations.
type executor struct {
	task    *task
	request *clientRequest
	// observeDriver, if set, sees the driver of the next Operation before that starts.
	observeDriver func(*driver)
	// observesNextUpdate applies the checks of the request to its next Update.
	observesNextUpdate bool
}

func (e *executor) Execute(keyName string, build func(quorum.Route) quorum.Operation) error {
	p := e.request.proxy
	d, route := newDriver(&p.process, "#"+strconv.Itoa(e.request.id), p.cluster.getKey(keyName), p.assignment)
	p.perturbRoute(d, &route)
	if observe := e.observeDriver; observe != nil {
		e.observeDriver = nil
		observe(d)
	} else if e.request.kind.isUpdate() {
		d.onReply = e.request.recordReportedVersion // An update that is repeated after a guard can find a tombstone.
	}
	operation, group := build(route), waitGroup{task: e.task, pendingCount: 1}
	if _, isUpdate := operation.(*change.Update); isUpdate && e.observesNextUpdate {
		e.observesNextUpdate = false
		e.request.attachDriver(d)
	}
	d.onDone = group.markDone
	d.start(operation)
	group.waitForAll()
	e.observeReread(d)
	return operation.Err()
}

// observeReread follows the end of d. If the request now repeats its update, the checks apply to the repetition.
func (e *executor) observeReread(d *driver) {
	if r := e.request; d == r.driver && d.operation.Err() == protocol.ErrReplaced {
		r.cluster.counters.add("update: read again after a displaced reservation")
		e.observeDriver = r.attachDriver
	} else if d == r.driver && d.operation.Err() == change.ErrFollowsUnfinished {
		r.cluster.counters.add("update: settled an earlier change")
		e.observesNextUpdate = true
	}
}

func (e *executor) GetOrigin() change.Origin { return e.request.getOrigin() }

func (e *executor) GenerateNonce() uint64 { return e.request.cluster.random.Uint64() }

func (e *executor) GetTiming() protocol.Timing { return timing }

func (e *executor) StartStopwatch() change.Stopwatch {
	p := e.request.proxy
	started := p.getUptime()
	return func() (time.Duration, bool) { return p.getUptime() - started, false }
}

func (e *executor) Sleep(duration time.Duration) {
	group := waitGroup{task: e.task, pendingCount: 1}
	e.request.proxy.startTimer(duration, group.markDone)
	group.waitForAll()
}

// runStep sends step through the proxy of the request, as a request of its own. It does not return if
// that proxy crashes.
func (e *executor) runStep(step *clientRequest) *clientRequest {
	group := waitGroup{task: e.task, pendingCount: 1}
	step.onEnd = func() {
		if step.outcome != outcomeDisconnected {
			group.markDone()
		}
	}
	e.request.proxy.startRequest(step)
	group.waitForAll()
	return step
}

// endProcedure gives the client the outcome of a request that is not itself in a history.
func (e *executor) endProcedure(err error) {
	r := e.request
	r.proxy.pending = slices.DeleteFunc(r.proxy.pending, func(other *clientRequest) bool { return other == r })
	r.err = err
	if err != nil {
		r.recordReturn(outcomeRefused)
	} else {
		r.recordReturn(outcomeSuccess)
	}
}

// setsRegister reports whether an update gives register a new value.
func (r *clientRequest) setsRegister(register protocol.Register) bool {
	if r.procedure != nil {
		return r.copiedRegisters[register]
	}
	return r.kind.getRegister() == register
}

// makeSelfCopy turns a header update into a self-copy. One that keeps the headers sets the checksum register, as does every fourth other.
func (r *clientRequest) makeSelfCopy(setsHeaders, setsTags bool) *clientRequest {
	r.procedure = (*executor).runSelfCopy
	r.copiedRegisters = [...]bool{protocol.RegisterHeaders: setsHeaders, protocol.RegisterTags: setsTags, protocol.RegisterChecksum: !setsHeaders || r.id%4 == 0}
	r.keepsAge = !setsHeaders && !setsTags && r.id%2 == 0
	return r
}

func (e *executor) runSelfCopy() {
	r, value := e.request, strconv.Itoa(e.request.id)
	selfCopy := change.SelfCopy{
		Key: r.key.name, IsAmendment: !r.setsRegister(protocol.RegisterHeaders), KeepsAge: r.keepsAge,
		// A leading zero stands for the date, and leaves the number as it is.
		AdvanceDate: func(headers string, _ time.Time) string { return "0" + headers },
	}
	selfCopy.ComputeHeaders = func(current *protocol.State) (string, error) {
		if selfCopy.IsAmendment {
			return current.SplitValues()[protocol.RegisterHeaders], nil
		}
		return value, nil
	}
	if r.setsRegister(protocol.RegisterTags) {
		selfCopy.Tags = &value
	}
	if r.setsRegister(protocol.RegisterChecksum) {
		selfCopy.ChecksumRegister = value
	}
	e.observeDriver = r.attachDriver
	r.recordCall()
	state, err := selfCopy.Run(e)
	if err == nil && mutation.IsDisabled("self-copy writes no version") {
		rewrite := r.cluster.newRequest(requestPut, r.key)
		rewrite.copied = state
		e.runStep(rewrite)
	}
	r.cluster.counters.addIf(err == nil, "self-copy: succeeded")
	update := r.driver.operation.(result)
	if err == nil && update.Err() == protocol.ErrGuarded {
		update = guardedUpdate{update, state}
	}
	r.proxy.endRequest(r, update, err)
}
