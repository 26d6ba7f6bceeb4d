package protocol

import (
	"math"
	"time"
)

// firstStepTag is above the tags of a Write.
const firstStepTag = tagLand + SlotCount

// stepRunner runs a sequence of Operations, the steps, within one deadline, while a Write lands its fragments. That
// Write holds the Route and the result, and makes the last commit. A step starts over when the epoch changes.
type stepRunner struct {
	write     Write
	isLanding bool

	step      Operation
	buildStep func(Route) Operation
	afterStep func(err error)
	// stepCount identifies the present step.
	stepCount int
	// tags is indexed by the tag that the driver sees, less firstStepTag.
	tags []stepTag

	// afterLanding and afterSleep continue the sequence while there is no step.
	afterLanding, afterSleep func()
	// onFailure is called once if the Write ends with an error, and replaces that.
	onFailure   func(err error) error
	hasTimedOut bool
}

// stepTag stands for the tag of one step until no request with it is outstanding.
type stepTag struct {
	stepCount, outstandingCount int
	tag                         Tag
}

// IsDone implements Operation.
func (s *stepRunner) IsDone() bool { return s.write.done }

// IsFinished implements Operation.
func (s *stepRunner) IsFinished() bool { return s.write.finished }

// Err implements Operation.
func (s *stepRunner) Err() error { return s.write.err }

// Result implements Change.
func (s *stepRunner) Result() *State { return &s.write.state }

func (s *stepRunner) startStep(build func(Route) Operation, after func(err error)) {
	switch {
	case s.write.done:
	case s.countFreeTags() < int(tagLand):
		// A step's own tags are below tagLand. Without room for all, it would take reachable servers for failed ones.
		s.step = nil
		s.sleep(maxPollInterval, func() { s.startStep(build, after) })
	default:
		route := s.write.Route
		route.Sender, s.stepCount = stepSender{route.Sender, s}, s.stepCount+1
		s.step, s.buildStep, s.afterStep = build(route), build, after
		s.step.Start()
	}
}

// countFreeTags counts the tags that no request to a lagging server holds.
func (s *stepRunner) countFreeTags() int {
	freeCount := math.MaxUint8 + 1 - int(firstStepTag)
	for _, entry := range s.tags {
		if entry.outstandingCount > 0 {
			freeCount--
		}
	}
	return freeCount
}

func (s *stepRunner) startLanding() {
	if !s.isLanding {
		s.isLanding = true
		s.write.Start()
	}
}

// awaitLanding calls next once the fragments, if there are any, have landed.
func (s *stepRunner) awaitLanding(next func()) { s.afterLanding = next }

func (s *stepRunner) sleep(duration time.Duration, next func()) {
	s.afterSleep = next
	s.write.Sender.WakeAfter(duration)
}

// advance ends every event.
func (s *stepRunner) advance() {
	w := &s.write
	for !w.done {
		if step := s.step; step != nil && step.IsDone() {
			s.step = nil
			s.afterStep(step.Err())
		} else if next := s.afterLanding; next != nil && (!s.isLanding || w.hasLanded()) {
			s.afterLanding = nil
			next()
		} else {
			return
		}
	}
	if onFailure := s.onFailure; w.err != nil && onFailure != nil {
		s.step, s.onFailure = nil, nil
		w.err = onFailure(w.err)
	}
}

// resolveTag ends a request of a step, and returns its tag there if that step still runs.
func (s *stepRunner) resolveTag(tag Tag) (_ Tag, isAwaited bool) {
	entry := &s.tags[tag-firstStepTag]
	entry.outstandingCount--
	return entry.tag, s.step != nil && entry.stepCount == s.stepCount
}

// HandleReply implements Operation.
func (s *stepRunner) HandleReply(slot Slot, tag Tag, reply *Reply) {
	w := &s.write
	epoch, isAwaited := w.Assignment.Epoch, false
	switch {
	case tag < firstStepTag && s.isLanding:
		w.HandleReply(slot, tag, reply)
	case tag < firstStepTag:
		w.handleCommitReply(slot, tag, reply)
	case w.committing:
		if s.isLanding && !w.done && slot < SlotCount && reply.Status == StatusOK {
			w.resendLostFragments(slot, reply)
			w.advanceLanding()
		}
	default:
		tag, isAwaited = s.resolveTag(tag)
		w.applyReplyEpoch(slot, reply)
		if !s.isLanding {
			w.reroute()
		} else if w.changed != 0 {
			w.followReroute()
		} else if slot < SlotCount {
			w.resendAfterRestart(slot, reply)
		}
	}
	if s.step != nil && w.Assignment.Epoch != epoch {
		s.startStep(s.buildStep, s.afterStep)
	} else if isAwaited {
		s.step.HandleReply(slot, tag, reply)
	}
	s.advance()
}

// HandleError implements Operation.
func (s *stepRunner) HandleError(slot Slot, tag Tag) {
	if tag < firstStepTag && s.isLanding {
		s.write.HandleError(slot, tag)
	} else if tag < firstStepTag {
		s.write.handleCommitError(slot, tag)
	} else if tag, isAwaited := s.resolveTag(tag); isAwaited {
		s.step.HandleError(slot, tag)
	}
	s.advance()
}

// HandleTimer implements Operation.
func (s *stepRunner) HandleTimer(timer Timer) {
	w := &s.write
	switch next := s.afterSleep; {
	case timer == TimerWake && next != nil:
		s.afterSleep = nil
		next()
	case timer == TimerWake:
	case s.isLanding:
		w.HandleTimer(timer)
	case w.committing || timer == TimerDeadline:
		w.handleCommitTimer(timer)
	}
	if s.step != nil && !w.done && timer != TimerWake {
		// The reply timeout fires only twice, and every read may need one before it counts non-empty replicas.
		if read, isRead := s.step.(*clockedRead); isRead && s.hasTimedOut && read.nonEmptyReplicas.Count() >= CommitQuorum {
			timer = TimerReplyTimeout
		}
		s.step.HandleTimer(timer)
	}
	s.hasTimedOut = s.hasTimedOut || timer == TimerReplyTimeout
	s.advance()
}

// stepSender is the Sender of a step. It keeps the late replies of earlier steps apart.
type stepSender struct {
	Sender
	runner *stepRunner
}

// Send implements Sender.
func (s stepSender) Send(slot Slot, tag Tag, request *Request) bool {
	if request.Kind.IsOneWay() {
		return s.Sender.Send(slot, tag, request)
	}
	r := s.runner
	index := len(r.tags)
	for i, entry := range r.tags {
		if entry.stepCount == r.stepCount && entry.tag == tag {
			index = i
			break
		} else if entry.outstandingCount == 0 {
			index = i
		}
	}
	if !s.Sender.Send(slot, firstStepTag+Tag(index), request) {
		return false
	}
	if index == len(r.tags) {
		r.tags = append(r.tags, stepTag{})
	}
	r.tags[index] = stepTag{r.stepCount, r.tags[index].outstandingCount + 1, tag}
	return true
}
