// Package history records the operations of a load run and checks them against
// the store's consistency promises in O(n log n) time.
package history

import (
	"fmt"
	"time"
)

// Kind is the type of an operation.
type Kind uint8

// Operation kinds. The values are part of the history file format.
const (
	Get Kind = iota
	Put
	UpdateTags
	Delete
	Head
	PutIfMatch
	DeleteIfMatch
	PutIfAbsent
	KindCount
)

func (k Kind) String() string {
	return [KindCount]string{"get", "put", "tag", "delete", "head", "put-if", "delete-if", "create"}[k]
}

// IsRead reports whether operations of this kind leave the object unchanged.
func (k Kind) IsRead() bool { return k == Get || k == Head }

// IsPut reports whether operations of this kind write a version.
func (k Kind) IsPut() bool { return k == Put || k == PutIfMatch || k == PutIfAbsent }

// HasBase reports whether operations of this kind name a version in If-Match.
func (k Kind) HasBase() bool { return k == PutIfMatch || k == DeleteIfMatch }

// IsConditional reports whether operations of this kind are changes with a precondition.
func (k Kind) IsConditional() bool { return k.HasBase() || k == PutIfAbsent }

// Outcome is the result of an operation as the client saw it.
type Outcome uint8

// Outcomes. A write with any outcome from Refused to WrongAnswer may take
// effect once, before the changes that start FailedChangeWindow after its end, or
// never. The values are part of the history file format.
const (
	OK Outcome = iota
	NotFound
	Refused          // status 503 or 429
	UnexpectedStatus // any other status that is not an answer
	Timeout
	ConnectionLost
	WrongAnswer // the response is invalid regardless of the other operations
	Unreachable // no endpoint accepted a connection, so nothing was sent
	Dropped     // no connection became free within the timeout, so nothing was sent
	PreconditionFailed
	OutcomeCount
)

func (o Outcome) String() string {
	return [OutcomeCount]string{"ok", "not_found", "refused", "unexpected_status", "timeout",
		"connection_lost", "wrong_answer", "unreachable", "dropped", "precondition_failed"}[o]
}

// IsAnswer reports whether the store gave a definite, well-formed answer.
func (o Outcome) IsAnswer() bool { return o == OK || o == NotFound || o == PreconditionFailed }

// IsRefusal reports whether the operation ended without a right or wrong answer.
func (o Outcome) IsRefusal() bool { return !o.IsAnswer() && o != WrongAnswer }

// IsIndeterminate reports whether a change with this outcome may or may not take effect.
func (o Outcome) IsIndeterminate() bool { return o >= Refused && o <= WrongAnswer }

// Operation is one request and its response. It takes 40 bytes and contains no
// pointer, so the garbage collector never scans a history.
type Operation struct {
	// Start precedes the first byte sent and End follows the last byte received,
	// both on the Log's clock.
	Start, End time.Duration
	Key        uint32
	// DataID is the write ID that a Put wrote or a read returned, or the base of a kind that has one.
	DataID uint32
	// TagID is the write ID in the tags that a change wrote or a read returned. Every kind
	// of PUT gives its version the same ID. Zero means that the read reported no tags.
	TagID uint32
	// ETagHash is a hash of the MD5 that a Put sent or of the ETag that a read returned.
	// Until client.VerifyPutETag, a Put has the hash of the ETag that it returned.
	ETagHash uint32
	// LatenessMicroseconds is Start minus the scheduled send time.
	LatenessMicroseconds uint32
	Kind                 Kind
	Outcome              Outcome
	// BackendRequests saturates at 255. Zero means that it was not reported.
	BackendRequests uint8
	// Endpoint is the index of the endpoint that received the request.
	Endpoint uint8
}

// GetScheduledTime returns the time at which the operation was due.
func (o *Operation) GetScheduledTime() time.Duration {
	return o.Start - time.Duration(o.LatenessMicroseconds)*time.Microsecond
}

func (o *Operation) String() string {
	return fmt.Sprintf("%s key=%d data_id=%d tag_id=%d outcome=%s endpoint=%d [%.6fs, %.6fs]",
		o.Kind, o.Key, o.DataID, o.TagID, o.Outcome, o.Endpoint, o.Start.Seconds(), o.End.Seconds())
}
