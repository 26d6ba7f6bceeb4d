package change

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// silentSender accepts every request, and delivers no reply.
type silentSender struct {
	quorum.Sender
	tags        []quorum.Tag
	wakeUpCount int
}

func (s *silentSender) Send(_ protocol.Slot, tag quorum.Tag, _ *protocol.Request) bool {
	s.tags = append(s.tags, tag)
	return true
}

func (s *silentSender) WakeAfter(time.Duration) { s.wakeUpCount++ }

// oneRequestStep ends once it has sent its request.
type oneRequestStep struct {
	quorum.Operation
	t      *testing.T
	sender quorum.Sender
}

func (s oneRequestStep) Start() {
	require.True(s.t, s.sender.Send(0, quorum.TagFirst, &protocol.Request{Kind: protocol.RequestBallot}))
}
func (s oneRequestStep) IsDone() bool { return true }
func (s oneRequestStep) Err() error   { return nil }

func TestStepWaitsWhileUnansweredRequestsHoldTheTags(t *testing.T) {
	sender, runner := new(silentSender), new(stepRunner)
	runner.write.Sender = sender
	var startNextStep func(error)
	startNextStep = func(error) {
		runner.startStep(func(route quorum.Route) quorum.Operation { return oneRequestStep{t: t, sender: route.Sender} }, startNextStep)
	}
	startNextStep(nil)
	runner.advance()
	require.Equal(t, 1, sender.wakeUpCount)
	sentCount := len(sender.tags)

	runner.HandleError(0, sender.tags[0])
	runner.HandleTimer(quorum.TimerWake)
	require.Len(t, sender.tags, sentCount+1)
	require.False(t, runner.IsDone())
}
