// Package timeout is the table of the timeouts whose order matters across packages. Its test states that
// order, and why. protocol.Timing derives the protocol's other durations from Deadline.
package timeout

import "time"

// The protocol.
const (
	// Deadline bounds an operation.
	Deadline = 5 * time.Second
	// ReclaimAge is how long a tombstone is kept after all slots hold it.
	ReclaimAge = time.Hour
)

// Connections between processes.
const (
	// RPCStall closes a connection that has work outstanding and moves no byte.
	RPCStall = 10 * time.Second
	// RPCCall fails a call that stays unanswered while other replies arrive.
	RPCCall = time.Minute
	// RPCIdle closes an unused connection.
	RPCIdle = time.Minute
	// RPCKeepAlive is the idle time after which a server probes whether its client still exists.
	RPCKeepAlive = 2 * time.Minute
)

// Transfers of large objects.
const (
	// SpareOpen is when a download opens streams on the servers that it has not needed yet.
	SpareOpen = time.Second
	// StreamKeepAlive is the interval at which a download uses each of its streams.
	StreamKeepAlive = 15 * time.Second
	// StreamIdle is how long a server keeps a stream that is not used.
	StreamIdle = time.Minute
	// TransferResume is how long a transfer that has made progress waits for memory while no other releases any.
	TransferResume = 20 * time.Second
	// MaxTransferResume bounds that wait while others do.
	MaxTransferResume = 6 * TransferResume
	// ClientStall ends a transfer whose client moves no byte.
	ClientStall = 30 * time.Second
	// PieceKeepAlive is the interval at which an upload sends an empty piece while it waits for its client.
	PieceKeepAlive = 5 * time.Minute
	// UnfinishedFragment is how long a server keeps the pieces of a fragment after the latest one.
	UnfinishedFragment = 15 * time.Minute
)

// The control plane.
const (
	// CatalogLease is how long a proxy may rely on its copy of the catalog, and CatalogLeaseRenewal how often it asks again.
	CatalogLeaseRenewal = time.Second
	CatalogLease        = 4 * time.Second
	// CatalogReplica is how long a change of the catalog waits for a proxy.
	CatalogReplica = 5 * time.Second
	// HealthSettle is how long a server's health report waits for the confirms of the writes in flight.
	HealthSettle = time.Second
	// HealthReport bounds the work of a server on that report.
	HealthReport = 4 * time.Second
	// HealthReply is when a server that has not sent its report counts as down.
	HealthReply = 5 * time.Second
	// HealthQuery is how long an operator's command waits for the leader's answer.
	HealthQuery = 30 * time.Second
)
