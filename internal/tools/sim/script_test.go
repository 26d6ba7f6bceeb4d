package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

var tracesScripts = flag.Bool("trace-scripts", false, "print every event of the scripted tests")

var scriptSeedCount = flag.Uint64("script-orders", 8, "number of message orders in which each script runs")

const allSlots = protocol.AllSlots

// span returns the slots from first to last.
func span(first, last protocol.Slot) protocol.SlotSet { return 1<<(last+1) - 1<<first }

func only(slot protocol.Slot) protocol.SlotSet { return 1 << slot }

// script drives a cluster with one key, two proxies, cold caches and no random fault. Repair is off
// until enableRepair. All checks of a seeded run apply, besides what the script requires.
type script struct {
	*cluster
	t     *testing.T
	key   *key
	rules []*rule
	// v1 is acknowledged and complete on all slots when the script begins, unless it begins empty.
	v1 *clientRequest
	// omitsMarkerWatermarks makes waitForReclaim leave the state of a reclaim at cluster version 2.
	omitsMarkerWatermarks bool
}

func runScript(t *testing.T, body func(s *script)) {
	runEmptyScript(t, func(s *script) {
		s.v1 = s.put()
		body(s)
	})
}

func runEmptyScript(t *testing.T, body func(s *script)) {
	runConfiguredScript(t, func(*config) {}, body)
}

func runConfiguredScript(t *testing.T, configure func(*config), body func(s *script)) {
	for seed := range *scriptSeedCount {
		t.Run(fmt.Sprint("order", seed), func(t *testing.T) {
			config := config{
				keyCount: 1, proxyCount: 2, spareCount: 2, baseLatency: 100 * time.Microsecond, jitter: 200 * time.Microsecond,
				fsyncDelay: time.Millisecond, hedgeDelay: 10 * time.Millisecond, wallResolution: 1, maxMapDelay: time.Millisecond,
				evictionRate: 1, cachesBytes: true, rotatesSlots: seed%2 == 1, hasDrift: true,
			}
			configure(&config)
			c := newCluster(rand.New(rand.NewPCG(seed, 0)), config, nil)
			defer c.stopTasks()
			if *tracesScripts {
				c.trace = os.Stdout
			}
			s := &script{cluster: c, t: t, key: c.keys[0]}
			c.isRepairDisabled, c.intercept = true, s.applyRules
			body(s)
			c.checkLinearizability()
			s.requireNoViolation()
		})
	}
}

func (s *script) requireNoViolation() {
	s.t.Helper()
	if s.violation != nil {
		s.t.Fatal(s.violation)
	}
}

func (s *script) wait(duration time.Duration) {
	s.t.Helper()
	s.runUntil(duration, nil)
	s.requireNoViolation()
}

// settle lets the messages in flight arrive.
func (s *script) settle() {
	s.t.Helper()
	s.wait(50 * time.Millisecond)
}

func (s *script) waitUntil(description string, isSatisfied func() bool) {
	s.t.Helper()
	wasSatisfied := s.runUntil(5*time.Minute, isSatisfied)
	s.requireNoViolation()
	require.True(s.t, wasSatisfied, "timeout waiting until "+description)
}

// rule takes over the messages that match, until it is ended.
type rule struct {
	script  *script
	matches matcher
	held    []*message
}

type matcher func(m *message) bool

func (s *script) applyRules(m *message) bool {
	for _, r := range s.rules {
		if r.matches(m) {
			r.held = append(r.held, m)
			return true
		}
	}
	return false
}

// hold keeps the messages that match any of matchers from their destinations.
func (s *script) hold(matchers ...matcher) *rule {
	r := &rule{script: s, matches: func(m *message) bool {
		return slices.ContainsFunc(matchers, func(matches matcher) bool { return matches(m) })
	}}
	s.rules = append(s.rules, r)
	return r
}

// discard ends the rule, and loses its messages.
func (r *rule) discard() {
	r.script.rules = slices.DeleteFunc(r.script.rules, func(other *rule) bool { return other == r })
}

// deliver ends the rule, and sends its messages on.
func (r *rule) deliver() {
	r.discard()
	for _, m := range r.held {
		r.script.transmit(m)
	}
}

// release is deliver, and returns when the messages have arrived.
func (r *rule) release() {
	r.deliver()
	r.script.settle()
}

func requestsTo(kind protocol.RequestKind, slots protocol.SlotSet) matcher {
	return func(m *message) bool {
		return m.call != nil && !m.isReply && m.call.request.Kind == kind && slots.Contains(m.call.slot)
	}
}

func landsTo(slots protocol.SlotSet) matcher    { return requestsTo(protocol.RequestLand, slots) }
func commitsTo(slots protocol.SlotSet) matcher  { return requestsTo(protocol.RequestCommit, slots) }
func confirmsTo(slots protocol.SlotSet) matcher { return requestsTo(protocol.RequestConfirm, slots) }

func fetchesFrom(slots protocol.SlotSet) matcher {
	return func(m *message) bool {
		return requestsTo(protocol.RequestRead, slots)(m) && m.call.request.Fetch.Mode == protocol.FetchTarget
	}
}

func handoffs(m *message) bool {
	return landsTo(allSlots)(m) && m.call.request.Fragment.Index != m.call.slot
}

func repliesFrom(slots protocol.SlotSet) matcher {
	return func(m *message) bool { return m.call != nil && m.isReply && slots.Contains(m.call.slot) }
}

// repairChanges matches the scans that carry changes of kind.
func repairChanges(kind protocol.RequestKind) matcher {
	return func(m *message) bool {
		return m.scan != nil && slices.ContainsFunc(m.scan.Changes, func(change protocol.Request) bool { return change.Kind == kind })
	}
}

// via restricts matches to the traffic of one proxy.
func (s *script) via(proxyIndex int, matches matcher) matcher {
	return func(m *message) bool { return matches(m) && m.call.driver.owner == &s.proxies[proxyIndex].process }
}

// begin sends a request, and returns after 50 ms whether or not it has its outcome.
func (s *script) begin(proxyIndex int, kind requestKind) *clientRequest {
	s.t.Helper()
	r := s.newRequest(kind, s.key)
	s.proxies[proxyIndex].startRequest(r)
	s.settle()
	return r
}

func (s *script) requireOutcome(r *clientRequest, expected outcome) *clientRequest {
	s.t.Helper()
	s.waitUntil("the request ends", func() bool { return r.outcome != outcomePending })
	require.Equal(s.t, expected, r.outcome, "%v: %s", r, r.formatOutcome())
	return r
}

func (s *script) change(proxyIndex int, kind requestKind) *clientRequest {
	s.t.Helper()
	return s.requireOutcome(s.begin(proxyIndex, kind), outcomeSuccess)
}

func (s *script) put() *clientRequest {
	s.t.Helper()
	return s.change(0, requestPut)
}

// loseLands discards the home fragments for slots, and acknowledges them without a vote or an entry in the slot
// list. That counts among the tolerated losses of their PUT. With two slots it leaves what an earlier release commits.
func (s *script) loseLands(slots protocol.SlotSet) *rule {
	return s.hold(func(m *message) bool {
		if !landsTo(slots)(m) || handoffs(m) {
			return false
		}
		call, d := m.call, m.call.driver
		put := s.getRequest(call.request.Fragment.Version)
		if !put.acknowledgedLands[call.slot].Contains(call.slot) {
			put.acknowledgedLands[call.slot].Add(call.slot)
			s.destroyData([]loss{{put, allStripes}}, func() {})
		}
		d.owner.startTimer(0, func() {
			if d.admitEvent() {
				d.operation.HandleReply(call.slot, call.tag, &protocol.Reply{Epoch: d.assignment.Epoch, ReplicaState: protocol.ReplicaEmpty})
				d.reportResult()
			}
		})
		return true
	})
}

// putWithout runs a PUT that leaves no handoff fragment, and nothing on slots.
func (s *script) putWithout(slots protocol.SlotSet) *clientRequest {
	s.t.Helper()
	defer s.loseLands(slots).discard()
	defer s.hold(handoffs, commitsTo(slots), confirmsTo(slots)).discard()
	return s.put()
}

// keepListedHandoffs leaves one copy of each handoff fragment of put, each on another slot, as an earlier release
// does. It makes the slot list name them, and returns those slots.
func (s *script) keepListedHandoffs(put *clientRequest) (hosts protocol.SlotSet) {
	var hostsByIndex [protocol.SlotCount]protocol.SlotSet
	for index := range allSlots.All() {
		holders := s.findSlots(func(holder *server, _ *protocol.KeyState) bool { return holder.getHeld(put).Contains(index) })
		if !holders.Contains(index) {
			host := (holders &^ hosts).GetLowest()
			hosts.Add(host)
			hostsByIndex[index], put.marker.Holders[index] = only(host), put.marker.Holders[host]
		}
	}
	s.forEachHolder(s.findMarkers(put), func(holder *server) {
		state, slot := holder.records[0].KeyState, holder.disk.partition.Slot
		state.Fragments = slices.DeleteFunc(slices.Clone(state.Fragments), func(f protocol.Fragment) bool {
			return f.Version == put.version.ID && f.Index != slot && !hostsByIndex[f.Index].Contains(slot)
		})
		holder.changeRecord(s.key, state, true)
	})
	for stripe := range put.toleratedLosses {
		put.toleratedLosses[stripe] = protocol.ToleratedLossCount
	}
	return hosts
}

// interrupt runs a change whose fragments reach landed and whose commit reaches committed. Its
// proxy then crashes. A PUT commits if at most two of its fragments are lost.
func (s *script) interrupt(kind requestKind, landed, committed protocol.SlotSet) *clientRequest {
	s.t.Helper()
	if missing := allSlots &^ landed; missing.Count() <= protocol.ToleratedLossCount {
		defer s.loseLands(missing).discard()
	}
	lost := s.hold(landsTo(allSlots&^landed), handoffs, commitsTo(allSlots&^committed), confirmsTo(allSlots))
	defer lost.discard()
	r := s.begin(0, kind)
	s.proxies[0].crash()
	s.proxies[0].restart()
	return r
}

func (s *script) requireState(r, data, tags *clientRequest) {
	s.t.Helper()
	s.requireOutcome(r, outcomeSuccess)
	require.Equal(s.t, object{data.id, tags.id}, object{r.observedData, r.observedValues[protocol.RegisterTags]}, "%v", r)
}

// requireVersion requires that GET and HEAD return data through both proxies, with the tags of tags.
func (s *script) requireVersion(data, tags *clientRequest) {
	s.t.Helper()
	for proxyIndex := range s.proxies {
		s.requireState(s.begin(proxyIndex, requestGet), data, tags)
		s.requireState(s.begin(proxyIndex, requestHead), data, tags)
	}
}

func (s *script) requireData(data *clientRequest) {
	s.t.Helper()
	s.requireVersion(data, data)
}

func (s *script) requireNotFound() {
	s.t.Helper()
	for proxyIndex := range s.proxies {
		s.requireOutcome(s.begin(proxyIndex, requestGet), outcomeNotFound)
		s.requireOutcome(s.begin(proxyIndex, requestHead), outcomeNotFound)
	}
}

func (s *script) forEachHolder(slots protocol.SlotSet, action func(*server)) {
	for slot := range slots.All() {
		action(s.getHolder(slot))
	}
	s.wait(time.Millisecond)
}

func (s *script) stop(slots protocol.SlotSet) {
	s.forEachHolder(slots, func(holder *server) { holder.crash(false) })
}

// restart stops slots that still run, and starts them.
func (s *script) restart(slots protocol.SlotSet) {
	s.stop(slots)
	s.forEachHolder(slots, (*server).restart)
}

// restoreDisks restarts slots with their disks of time at.
func (s *script) restoreDisks(slots protocol.SlotSet, at time.Duration) {
	s.stop(slots)
	s.forEachHolder(slots, func(holder *server) { holder.replaceDisk(at) })
	s.restart(slots)
	s.settle()
}

func (s *script) wipeDisks(slots protocol.SlotSet) { s.restoreDisks(slots, -1) }

func (s *script) setLag(slots protocol.SlotSet, lag time.Duration) {
	s.forEachHolder(slots, func(holder *server) { holder.lag = lag })
}

// findSlots returns the slots whose holders match.
func (s *script) findSlots(matches func(holder *server, state *protocol.KeyState) bool) (slots protocol.SlotSet) {
	for slot := range allSlots.All() {
		if holder := s.getHolder(slot); matches(holder, &holder.records[0].KeyState) {
			slots.Add(slot)
		}
	}
	return slots
}

func (s *script) findMarkers(r *clientRequest) protocol.SlotSet {
	return s.findSlots(func(_ *server, state *protocol.KeyState) bool { return getRequestID(state.State.ID.Version.ID) == r.id })
}

// findFragments returns the intact indexes of put's version on the slot holders.
func (s *script) findFragments(put *clientRequest) (indexes protocol.SlotSet) {
	for slot := range protocol.AllSlots.All() {
		indexes |= s.findIntact(&s.getHolder(slot).records[s.key.index].KeyState, put.version.ID)
	}
	return indexes
}

func (s *script) waitForVoters(slots protocol.SlotSet) {
	s.t.Helper()
	s.waitUntil("the slots are voters", func() bool {
		return slots&^s.findSlots(func(holder *server, _ *protocol.KeyState) bool { return holder.isUp && holder.disk.partition.IsVoter() }) == 0
	})
	s.settle()
}

// waitForReclaim returns when slots have no record of the key.
func (s *script) waitForReclaim(slots protocol.SlotSet) {
	s.t.Helper()
	s.waitUntil("the tombstone is reclaimed", func() bool {
		return slots&^s.findSlots(func(_ *server, state *protocol.KeyState) bool { return state.IsEmpty() }) == 0
	})
	if s.omitsMarkerWatermarks {
		s.eraseMarkerWatermarks()
	}
}

func (s *script) enableRepair() {
	s.isRepairDisabled = false
	s.forEachHolder(allSlots, (*server).notifyChange)
}

// requireConvergence runs repair until the cluster is idle, with 14 home fragments and no garbage.
func (s *script) requireConvergence() {
	s.t.Helper()
	s.enableRepair()
	if s.upload != nil {
		s.upload.isHiddenFromWatermarks = true // Scripts repeat a completion after the tombstones above its claim are reclaimed.
	}
	s.checkConvergence(s.runUntilIdle())
	s.requireNoViolation()
}
