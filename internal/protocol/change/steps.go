package change

import (
	"math"
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// firstStepTag is above the tags of a Write.
const firstStepTag = quorum.TagLand + protocol.SlotCount

// stepRunner runs a sequence of Operations, the steps, within one deadline, while a Write lands its fragments. That
// Write holds the Route and the result, and makes the last commit. A step starts over when the epoch changes.
type stepRunner struct {
	write     Write
	isLanding bool

	step      quorum.Operation
	buildStep func(quorum.Route) quorum.Operation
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
	tag                         quorum.Tag
}

// IsDone implements Operation.
func (s *stepRunner) IsDone() bool { return s.write.Done }

// IsFinished implements Operation.
func (s *stepRunner) IsFinished() bool { return s.write.finished }

// Err implements Operation.
func (s *stepRunner) Err() error { return s.write.Failure }

// Result implements Change.
func (s *stepRunner) Result() *protocol.State { return &s.write.state }

func (s *stepRunner) startStep(build func(quorum.Route) quorum.Operation, after func(err error)) {
	switch {
	case s.write.Done:
	case s.countFreeTags() < int(quorum.TagLand):
		// A step's own tags are below TagLand. Without room for all, it would take reachable servers for failed ones.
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
	for !w.Done {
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
	if onFailure := s.onFailure; w.Failure != nil && onFailure != nil {
		s.step, s.onFailure = nil, nil
		w.Failure = onFailure(w.Failure)
	}
}

// resolveTag ends a request of a step, and returns its tag there if that step still runs.
func (s *stepRunner) resolveTag(tag quorum.Tag) (_ quorum.Tag, isAwaited bool) {
	entry := &s.tags[tag-firstStepTag]
	entry.outstandingCount--
	return entry.tag, s.step != nil && entry.stepCount == s.stepCount
}

// HandleReply implements Operation.
func (s *stepRunner) HandleReply(slot protocol.Slot, tag quorum.Tag, reply *protocol.Reply) {
	w := &s.write
	epoch, isAwaited := w.Assignment.Epoch, false
	switch {
	case tag < firstStepTag && s.isLanding:
		w.HandleReply(slot, tag, reply)
	case tag < firstStepTag:
		w.handleCommitReply(slot, tag, reply)
	case w.committing:
		if s.isLanding && !w.Done && slot < protocol.SlotCount && reply.Status == protocol.StatusOK {
			w.resendLostFragments(slot, reply)
			w.advanceLanding()
		}
	default:
		tag, isAwaited = s.resolveTag(tag)
		w.ApplyReplyEpoch(slot, reply)
		if !s.isLanding {
			w.Reroute()
		} else if w.Changed != 0 {
			w.followReroute()
		} else if slot < protocol.SlotCount {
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
func (s *stepRunner) HandleError(slot protocol.Slot, tag quorum.Tag) {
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
func (s *stepRunner) HandleTimer(timer quorum.Timer) {
	w := &s.write
	switch next := s.afterSleep; {
	case timer == quorum.TimerWake && next != nil:
		s.afterSleep = nil
		next()
	case timer == quorum.TimerWake:
	case s.isLanding:
		w.HandleTimer(timer)
	case w.committing || timer == quorum.TimerDeadline:
		w.handleCommitTimer(timer)
	}
	if s.step != nil && !w.Done && timer != quorum.TimerWake {
		// The reply timeout fires only twice, and every read may need one before it counts non-empty replicas.
		if read, isRead := s.step.(*clockedRead); isRead && s.hasTimedOut && read.NonEmptyReplicas.Count() >= protocol.CommitQuorum {
			timer = quorum.TimerReplyTimeout
		}
		s.step.HandleTimer(timer)
	}
	s.hasTimedOut = s.hasTimedOut || timer == quorum.TimerReplyTimeout
	s.advance()
}

// stepSender is the Sender of a step. It keeps the late replies of earlier steps apart.
type stepSender struct {
	quorum.Sender
	runner *stepRunner
}

// Send implements Sender.
func (s stepSender) Send(slot protocol.Slot, tag quorum.Tag, request *protocol.Request) bool {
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
	if !s.Sender.Send(slot, firstStepTag+quorum.Tag(index), request) {
		return false
	}
	if index == len(r.tags) {
		r.tags = append(r.tags, stepTag{})
	}
	r.tags[index] = stepTag{r.stepCount, r.tags[index].outstandingCount + 1, tag}
	return true
}
