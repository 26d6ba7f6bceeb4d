package sim

import (
	"fmt"
	"time"

	"ecstore/internal/protocol"
)

type requestKind int

const (
	requestPut requestKind = iota
	requestDelete
	requestUpdateTags
	requestUpdateHeaders
	requestGet
	requestConditionalGet
	requestHead
	requestKindCount
)

func (k requestKind) String() string {
	return [...]string{"PUT", "DELETE", "TAG", "HEADERS", "GET", "GET-IF", "HEAD"}[k]
}

func (k requestKind) isRead() bool { return k >= requestGet }

func (k requestKind) isUpdate() bool { return k == requestUpdateTags || k == requestUpdateHeaders }

func (k requestKind) getRegister() protocol.Register {
	if k == requestUpdateTags {
		return protocol.RegisterTags
	}
	return protocol.RegisterHeaders
}

// valueRegisterCount counts the registers whose value is the ID of a request. The date only has to advance, which checkVoters requires.
const valueRegisterCount = protocol.RegisterDate

type outcome int

const (
	outcomePending outcome = iota
	outcomeSuccess
	outcomeNotFound
	// outcomeMismatch means that a live object has failed the condition of a change.
	outcomeMismatch
	outcomeRefused
	// outcomeDisconnected means that the proxy crashed.
	outcomeDisconnected
)

// clientRequest is one request of a client. Its ID is also the data or the value that it writes.
type clientRequest struct {
	// isProposalKept says that the change has sent its commit without a round for its reservation.
	isProposalKept bool
	decoder
	id     int
	kind   requestKind
	key    *key
	proxy  *proxy
	driver *driver
	// onEnd, if set, runs when the client has its outcome.
	onEnd func()

	// known is the proxy's cached state, and cachedData the version whose bytes it has, or 0.
	known      protocol.StateID
	cachedData int
	// unchangedData is the version for which a conditional GET needs no body.
	unchangedData int
	// isTakenAsCommitted says that a coordinator has acted on the version of a PUT or DELETE as committed.
	isTakenAsCommitted bool
	// isPart makes a PUT a multipart part, which has no whole copy.
	isPart bool
	// verifiesBytes makes a GET fetch whole fragments even of a large object.
	verifiesBytes bool
	// procedure, if set, runs instead of one Operation.
	procedure func(*executor)
	// copiedRegisters says which registers a self-copy sets.
	copiedRegisters [valueRegisterCount]bool
	// keepsAge is change.SelfCopy.KeepsAge.
	keepsAge bool
	// startedAtVersion4 says that the proxy had adopted version 4 when it received the request.
	startedAtVersion4 bool
	// copied, if set, is the state whose data and values a PUT repeats.
	copied *protocol.State
	// condition, if set, makes a PUT or a DELETE conditional.
	condition *condition
	// source is the state that a stamped request copies, and reachedAtStart is replicatedKey.reached at the start of the request.
	source, reachedAtStart sourceState
	// checkedVersion is the base to which the condition was last applied.
	checkedVersion protocol.Version
	// disconnectsAt, unless 0, is when the client stops waiting.
	disconnectsAt time.Duration
	// losesFIN hides that from the proxy, unless it probes the client. probeDelay is the round trip of a probe.
	losesFIN   bool
	probeDelay time.Duration
	// probeCount counts the probes, and receivedVersion is that of an earlier response on the client's connection.
	probeCount      int
	receivedVersion protocol.VersionID
	// connectionAge, unless 0, is the time from the previous response on that connection to the start of the request, in which
	// the client may already have left. connectedUptime is the proxy's clock at that response.
	connectionAge, connectedUptime time.Duration
	// isProbePending is set if the last call of PollProbe returned false.
	isProbePending bool
	// interruption, if set, stops the proxy in the middle of a commit.
	interruption  *interruption
	isInterrupted bool

	started, ended               time.Duration
	callSequence, returnSequence int64
	outcome                      outcome
	err                          error
	observedData                 int
	observedValues               [valueRegisterCount]int

	// version is that of a PUT or a DELETE. It has its timestamp once isCommitSent.
	version      protocol.Version
	isCommitSent bool
	marker       *protocol.Marker
	// rivalVersions holds the IDs that the attempts of an upload have landed, if there are several. Any may yet be published.
	rivalVersions []protocol.VersionID
	// sentID is the state in the first commit of a change.
	sentID protocol.StateID
	// acknowledgedLands holds the indexes that each slot has acknowledged to a PUT, less those that a later
	// reply has shown to be lost. landBoots holds the boot of each slot's last acknowledgement.
	acknowledgedLands [protocol.SlotCount]protocol.SlotSet
	landBoots         [protocol.SlotCount]protocol.BootID
	// landedAt is the last time at which a server stored a fragment of a PUT.
	landedAt time.Duration
	// toleratedLosses is the number of further servers whose chunks each stripe of a PUT must be able to lose.
	toleratedLosses [stripeCount]int
	// mayBeLost says that faults have destroyed more than that.
	mayBeLost bool
	// reportedVersions has the versions in all replies.
	reportedVersions []protocol.VersionID
	// mayBeObserved says that the tombstone of a DELETE was reported to a request that then found no
	// key, or was reclaimed.
	mayBeObserved bool
	// transfers has every fragment that a read has received.
	transfers []transfer
}

type transfer struct {
	data        int
	slot, index protocol.Slot
}

func (r *clientRequest) String() string {
	if r.condition != nil {
		return fmt.Sprintf("%v#%d %s if data=%d tags=%d via %v", r.kind, r.id, r.key.name, r.condition.data, r.condition.tags, r.proxy)
	}
	return fmt.Sprintf("%v#%d %s via %v", r.kind, r.id, r.key.name, r.proxy)
}

// NeedsBytes implements read.FragmentSink.
func (r *clientRequest) NeedsBytes(state protocol.State) bool {
	return r.needsFragments(state.ID.Version.ID)
}

func (r *clientRequest) needsFragments(version protocol.VersionID) bool {
	data := getRequestID(version)
	return (r.kind == requestGet || r.kind == requestConditionalGet) && data != r.cachedData && data != r.unchangedData
}

func (r *clientRequest) formatOutcome() string {
	switch r.outcome {
	case outcomePending:
		return "pending"
	case outcomeNotFound:
		return "not found"
	case outcomeMismatch:
		return fmt.Sprintf("mismatch: data=%d tags=%d", r.observedData, r.observedValues[protocol.RegisterTags])
	case outcomeRefused:
		return "refused: " + r.err.Error()
	case outcomeDisconnected:
		return "disconnected"
	}
	if r.kind.isRead() {
		return fmt.Sprintf("data=%d headers=%d tags=%d checksum register=%d", r.observedData,
			r.observedValues[protocol.RegisterHeaders], r.observedValues[protocol.RegisterTags], r.observedValues[protocol.RegisterChecksum])
	}
	return "ok"
}

// newRequest returns a request that proxy.startRequest has yet to send.
func (c *cluster) newRequest(kind requestKind, k *key) *clientRequest {
	r := &clientRequest{decoder: decoder{cluster: c}, id: len(c.requests) + 1, kind: kind, key: k}
	for stripe := range r.toleratedLosses {
		r.toleratedLosses[stripe] = landingTolerance
	}
	c.requests = append(c.requests, r)
	return r
}

// recordCall and recordReturn delimit r in the history of its key.
func (r *clientRequest) recordCall() {
	c := r.cluster
	c.sequence++
	r.started, r.callSequence = c.now, c.sequence
	r.key.history, r.reachedAtStart = append(r.key.history, r), r.key.replica.reached
	if c.trace != nil {
		c.log("%v begins: known=%s cached=v%d", r, formatStateID(&r.known), r.cachedData)
	}
}

func (r *clientRequest) recordReturn(outcome outcome) {
	c := r.cluster
	c.sequence++
	r.outcome, r.ended, r.returnSequence = outcome, c.now, c.sequence
	c.counters.add("client: requests")
	if outcome == outcomeNotFound {
		r.markReportedVersions()
	}
	if c.trace != nil {
		c.log("%v ends: %s", r, r.formatOutcome())
	}
	if c.config.isReplica {
		r.checkStamps()
	}
	if r.onEnd != nil {
		r.onEnd()
	}
}

// markReportedVersions follows the observation of an absent key.
func (r *clientRequest) markReportedVersions() {
	for _, version := range r.reportedVersions {
		r.cluster.getRequest(version).mayBeObserved = true
	}
}
