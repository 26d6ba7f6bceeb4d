package object

import "ecstore/internal/protocol"

// Envelope is the start of Info.Attributes, if that has one. It needs format 4.
type Envelope = protocol.Envelope

// TagTimestamp orders the tags of one version. It is zero for the tags of an ordinary PUT.
type TagTimestamp = protocol.MetadataTimestamp

// GetEnvelope returns the envelope of i.Attributes.
func (i *Info) GetEnvelope() Envelope {
	envelope, _ := protocol.SplitEnvelope(i.Attributes)
	return envelope
}

// IsHidden reports whether i describes a hidden marker, which is an empty object with Envelope.IsHidden.
func (i *Info) IsHidden() bool { return protocol.HasHiddenFlag(i.Attributes) }

// HiddenError is the ErrNotFound of a read that has found a hidden marker.
type HiddenError struct{ Info Info }

// Error implements error.
func (*HiddenError) Error() string { return "the object is a delete marker" }

// Unwrap returns ErrNotFound.
func (*HiddenError) Unwrap() error { return ErrNotFound }

// TagMergeRequest gives the current version of Key, which may be hidden, Tags with Timestamp, unless its tags have a higher one.
type TagMergeRequest struct {
	Key    string
	Client Client
	// Check returns nil if Tags belong to current. Its error fails the request. It may be called several times, and must not block.
	Check     func(current Info) error
	Tags      string
	Timestamp TagTimestamp
	// IsVersioned says that Key is a head of a VersionStore.
	IsVersioned bool
}
