package sim

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/feed"
)

// CheckFeed is the property that the change feed misses, invents and reverses no change.
const CheckFeed Check = "feed"

// feedReaderCount proxies run a reader at the same time, as an owner and its successor do during a takeover.
const feedReaderCount = 2

// feedLog is the durable state of the change feed. Its two conditional writes are atomic here.
type feedLog struct {
	cluster *cluster
	// segmentCount is the condition of an append, and checkpointCount that of a checkpoint.
	segmentCount, checkpointCount int
	checkpoint                    feed.Checkpoint
	// logged is the latest event of each key, and excused the newest tombstone that a gap has replaced.
	logged  [keyCapacity]protocol.StateID
	excused [keyCapacity]protocol.Version

	// isStopped ends the readers, and ignoresHolds makes the servers reclaim as if the feed were stuck for good.
	isStopped, ignoresHolds bool
}

// feedReader is one run of a feed.Reader, from a checkpoint until its proxy crashes or another reader overtakes it.
type feedReader struct {
	*feedLog
	host           *feedHost
	reader         *feed.Reader
	lastCheckpoint int
}

// newFeedLog returns a feed that has started. It must precede the first fault.
func (c *cluster) newFeedLog() *feedLog {
	l := &feedLog{cluster: c, checkpoint: feed.Checkpoint{Partition: c.config.partition}}
	r := l.newReader(&feedHost{proxy: c.proxies[0], log: l})
	r.runTask(func() {
		for l.checkpoint.WatermarkNanos == 0 {
			r.runRound()
			r.storeCheckpoint()
			r.host.Sleep(time.Millisecond)
		}
	})
	return l
}

// startFeed returns nil if the seed has no feed.
func (c *cluster) startFeed() *feedLog {
	if !c.config.hasFeed {
		return nil
	}
	l := c.newFeedLog()
	maxInterval := drawOne(c.random, 2*time.Second, 8*time.Second, 2*timing.ReclaimAge)
	l.ignoresHolds = c.drawChance(0.3)
	l.releaseTombstonesIfIgnored()
	for _, p := range c.proxies[:1+c.random.IntN(feedReaderCount)] {
		l.superviseReader(p, 0, maxInterval)
	}
	return l
}

// superviseReader starts a reader in each incarnation of p after startedIncarnation.
func (l *feedLog) superviseReader(p *proxy, startedIncarnation uint32, maxInterval time.Duration) {
	c := l.cluster
	if l.isStopped {
		return
	}
	if p.isUp && p.incarnation != startedIncarnation {
		startedIncarnation = p.incarnation
		p.startTimer(0, func() { c.startTask(func(t *task) { l.runReaders(&feedHost{p, t, l}, maxInterval) }) })
	}
	c.schedule(timing.Deadline, func() { l.superviseReader(p, startedIncarnation, maxInterval) })
}

// runReaders draws short intervals after a round with events, so that rounds also fall into the bursts of requests.
func (l *feedLog) runReaders(host *feedHost, maxInterval time.Duration) {
	c := l.cluster
	for r := l.newReader(host); !l.isStopped; {
		round, isStored := r.runRound()
		if isStored && c.drawChance(0.5) {
			isStored = r.storeCheckpoint()
		}
		if !isStored || c.drawChance(0.05) {
			r = l.newReader(host)
		}
		if round.HasMore || len(round.Events) > 0 || c.drawChance(0.2) {
			host.Sleep(c.drawScale(time.Millisecond, time.Second))
		} else {
			host.Sleep(c.drawDuration(maxInterval/4, maxInterval))
		}
	}
}

func (l *feedLog) newReader(host *feedHost) *feedReader {
	r := &feedReader{l, host, feed.NewReader(host, timing, []feed.Checkpoint{l.checkpoint}), l.checkpointCount}
	r.reader.SetPrefixes([]string{""})
	return r
}

// runTask runs body, which may block in the methods of r, and returns when that has ended.
func (r *feedReader) runTask(body func()) {
	c, hasEnded := r.cluster, false
	c.startTask(func(t *task) {
		r.host.task = t
		body()
		hasEnded = true
	})
	if !c.runUntil(roundTimeout, func() bool { return hasEnded }) {
		c.fail(CheckProgress, "the feed's reader has not ended after %v", roundTimeout)
	}
}

// runRound returns false if another reader has appended a segment meanwhile.
func (r *feedReader) runRound() (_ *feed.Round, isStored bool) {
	c, segmentCount, startNanos := r.cluster, r.segmentCount, r.host.GetWallNanos()
	var expected [keyCapacity]protocol.StateID
	for _, k := range c.keys {
		expected[k.index] = k.returned
		expected[k.index].Merge(&protocol.StateID{Version: k.committed})
	}
	round := r.reader.RunRound()
	if len(round.Events) > 0 || round.HasGap {
		if r.segmentCount != segmentCount {
			c.counters.add("feed: another reader had appended a segment")
			return round, false
		}
		r.appendSegment(round)
		r.reader.RecordStored(round.Events)
	}
	r.reader.Commit(round)
	c.log("%v commits a round of the feed: watermark=%v", r.host.proxy, time.Duration(round.WatermarkNanos)-wallEpoch)
	if round.WatermarkNanos >= startNanos {
		r.checkCoverage(&expected)
	}
	return round, true
}

// storeCheckpoint returns false if another reader has stored one since this reader began.
func (r *feedReader) storeCheckpoint() (isStored bool) {
	if r.checkpointCount != r.lastCheckpoint {
		return false
	}
	checkpoints := r.reader.GetCheckpoints()
	r.checkpointCount++
	r.checkpoint, r.lastCheckpoint = checkpoints[0], r.checkpointCount
	r.reader.HoldTombstones(checkpoints)
	return true
}

// appendSegment requires that each event is committed, and not older than the previous one of its key.
func (l *feedLog) appendSegment(round *feed.Round) {
	c := l.cluster
	l.segmentCount++
	for index := range round.Events {
		event := &round.Events[index]
		k := c.getKey(event.Key)
		previous := &l.logged[k.index]
		c.log("feed: logs %s of %s as kind=%d", formatStateID(&event.ID), k.name, event.Kind)
		c.recordCommitted(k, event.ID.Version)
		previousSequencer, sequencer := feed.NewSequencer(previous), feed.NewSequencer(&event.ID)
		isRepeated := event.ID == *previous || event.IsDeleted && event.ID.Version == previous.Version
		if !isRepeated && (!event.ID.Covers(previous) || bytes.Compare(sequencer[:], previousSequencer[:]) <= 0) {
			c.fail(CheckFeed, "the event %s of key %s follows %s", formatStateID(&event.ID), k.name, formatStateID(previous))
		}
		if !event.IsDeleted && event.Size != int64(getRequestID(event.ID.Version.ID)) {
			c.fail(CheckFeed, "the event %s of key %s has the marker of v%d", formatStateID(&event.ID), k.name, event.Size)
		}
		isTagEvent := event.Kind == feed.KindTagged || event.Kind == feed.KindUntagged
		if isTagEvent && (event.ID.Version != previous.Version || event.ID.Metadata[protocol.RegisterHeaders] != previous.Metadata[protocol.RegisterHeaders]) {
			c.fail(CheckFeed, "the event %s of key %s reports only tags, and follows %s", formatStateID(&event.ID), k.name, formatStateID(previous))
		}
		c.counters.addIf(event.Kind == feed.KindTagged, "feed: logged a tag update")
		c.counters.addIf(event.IsDeleted, "feed: logged a deletion")
		previous.Merge(&event.ID)
	}
	if round.HasGap {
		c.counters.add("feed: logged a gap")
		for _, k := range c.keys {
			l.excused[k.index] = k.reclaimed
			if !k.committed.IsZero() && c.getRequest(k.committed.ID).kind == requestDelete {
				l.excused[k.index] = k.committed
			}
		}
	}
}

// checkCoverage requires that the feed has the states that were committed before its watermark, or a gap in their place.
func (l *feedLog) checkCoverage(expected *[keyCapacity]protocol.StateID) {
	for _, k := range l.cluster.keys {
		id, logged := &expected[k.index], &l.logged[k.index]
		if !logged.Covers(id) && l.excused[k.index].Compare(id.Version) < 0 {
			l.cluster.fail(CheckFeed, "key %s had %s before the watermark, and its latest event is %s", k.name, formatStateID(id), formatStateID(logged))
		}
	}
}

// stopReaders lets the cluster become idle and reclaim its tombstones. l may be nil.
func (l *feedLog) stopReaders() {
	if l != nil {
		l.isStopped, l.ignoresHolds = true, true
		l.releaseTombstonesIfIgnored()
	}
}

func (l *feedLog) releaseTombstonesIfIgnored() {
	for _, s := range l.cluster.servers {
		if s.isUp && l.ignoresHolds {
			s.partitionMemory.ReleaseTombstones()
		}
	}
}

// checkFinalRound requires that a new reader reaches the present in the repaired cluster. l may be nil.
func (l *feedLog) checkFinalRound() {
	if l == nil || l.cluster.mayLackQuorum || l.cluster.violation != nil {
		return
	}
	r := l.newReader(&feedHost{proxy: l.cluster.proxies[0], log: l})
	r.runTask(func() {
		const maxRoundCount = 20
		startNanos := r.host.GetWallNanos()
		for range maxRoundCount {
			if round, isStored := r.runRound(); isStored && round.WatermarkNanos >= startNanos {
				return
			}
			r.host.Sleep(time.Second)
		}
		l.cluster.fail(CheckFeed, "the watermark has not advanced in %d rounds", maxRoundCount)
	})
}

func formatFeedReply(request *feed.Request, reply *feed.Reply) string {
	var text strings.Builder
	fmt.Fprintf(&text, "position=%d holds=%v", reply.Position.Sequence, request.Holds)
	for index, partition := range reply.Partitions {
		fmt.Fprintf(&text, " resume=%v keys=%v epoch=%d suitability=%d reclaimed=%d reclaim_watermark=%d more=%t", request.Partitions[index].Resume,
			request.Partitions[index].Keys, partition.Epoch, partition.Suitability, partition.Reclaimed.Nanos(), partition.ReclaimWatermark.Nanos(), partition.More)
		for _, entry := range partition.Entries {
			fmt.Fprintf(&text, " [%s %s confirmed=%t abstention=%t]", entry.Key, formatStateID(&entry.ID), entry.IsConfirmed, entry.IsAbstention)
		}
	}
	return text.String()
}
