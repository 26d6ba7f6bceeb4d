package rpc

import (
	"sync/atomic"
	"time"
)

// One goroutine on each side reads a connection, which limits it to about 100,000 replies per second. So the
// interactive lane to a busy Host is striped over several connections. A Peer with stripe depth d uses the
// stripe given by the low d bits of its channelID. journal/message-cost.md has the measurements.
const (
	maxStripeDepth = 4
	// A connection measures the time for the replies that ClientConfig.MaxReplyRate allows in stripeWindow.
	stripeWindow = 50 * time.Millisecond
	// A stripe is merged after mergeDelay below 1/mergeRateDivisor of that rate.
	mergeRateDivisor = 3
	mergeDelay       = 3 * time.Second
)

// stripeLoad measures the reply rate of one connection. Only its reader goroutine uses it.
type stripeLoad struct {
	replyCount int
	// windowStartTime and lastBusyTime are ReadClock values.
	windowStartTime, lastBusyTime time.Duration
}

// recordReplies returns the change of the stripe depth that is due: -1, 0 or 1.
func (l *stripeLoad) recordReplies(replyCount, maxRate int, now time.Duration) (depthChange int) {
	l.replyCount += replyCount
	if l.replyCount*int(time.Second/stripeWindow) >= maxRate {
		rate := float64(l.replyCount) / (now - l.windowStartTime).Seconds()
		l.replyCount, l.windowStartTime = 0, now
		if rate*mergeRateDivisor > float64(maxRate) {
			l.lastBusyTime = now
		}
		if rate > float64(maxRate) {
			return 1
		}
	}
	if now-l.lastBusyTime > mergeDelay {
		l.lastBusyTime = now
		return -1
	}
	return 0
}

// restripeLocked changes the stripe depth of the Peers that use c. Their outstanding calls stay on c.
func (c *clientConnection) restripeLocked(depthChange int) {
	var active []*clientChannel
	for _, channel := range c.channels {
		if channel.peer.getStripe(c.lane) == c.stripe {
			active = append(active, channel)
		}
	}
	if depthChange > 0 && len(active) < 2 {
		return
	}
	for _, channel := range active {
		depth := min(max(channel.peer.stripeDepth.Load()+int32(depthChange), 0), maxStripeDepth)
		channel.peer.stripeDepth.Store(depth)
		channel.peer.stripe.Store(int32(channel.id) & (1<<depth - 1))
	}
}

// getStripe returns the stripe that new messages on lane use.
func (p *Peer) getStripe(lane Lane) int {
	if lane != LaneInteractive {
		return 0
	}
	return int(p.stripe.Load())
}

// getChannelSlot returns the variable that holds the channel of one stripe of lane.
func (p *Peer) getChannelSlot(lane Lane, stripe int) *atomic.Pointer[clientChannel] {
	return &p.channels[int(laneCount-1-lane)+stripe]
}

// loadChannel returns the channel that new messages on lane use. It may be nil or closed.
func (p *Peer) loadChannel(lane Lane) *clientChannel {
	return p.getChannelSlot(lane, p.getStripe(lane)).Load()
}
