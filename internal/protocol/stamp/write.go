package stamp

import (
	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// RefusedError says that a stamped write has had no effect.
type RefusedError struct {
	// Stored is the stamp of the key's present state.
	Stored Stamp
}

// Error implements error.
func (e *RefusedError) Error() string {
	return "the stamp of the write does not follow the stored stamp " + e.Stored.String()
}

// Unwrap returns protocol.ErrPreconditionFailed.
func (*RefusedError) Unwrap() error { return protocol.ErrPreconditionFailed }

// Write is a state of the source that is to be stored at the destination.
type Write struct {
	Stamp
	// IsDeletion stores a hidden marker. A tombstone would lose the stamp, and a delayed write could then bring the object back.
	IsDeletion bool
	// Replaces, unless it is zero, is a stored stamp that the writer has seen before it read the source. It permits a write
	// of equal content, which repairs an object that the destination has lost or modified.
	Replaces Stamp
}

// BuildEnvelope returns the envelope of the new version.
func (w *Write) BuildEnvelope() protocol.Envelope {
	return protocol.Envelope{IsHidden: w.IsDeletion, Stamp: w.Encode()}
}

// DependsOnTags reports whether the result of CheckReplacement can depend on its tagTimestamp.
func (w *Write) DependsOnTags() bool { return w.Replaces.HasSameContent(w.Stamp) && !w.IsDeletion }

// CheckReplacement returns a RefusedError unless w may replace the version with envelope and tagTimestamp. Both are zero for an absent key.
func (w *Write) CheckReplacement(envelope protocol.Envelope, tagTimestamp protocol.MetadataTimestamp) error {
	stored := GetStored(envelope, tagTimestamp)
	isAllowed := !stored.HasNewerContent(w.Stamp) || mutation.IsDisabled("a stamped write replaces no newer content")
	if stored.HasSameContent(w.Stamp) {
		// A source that has reclaimed its tombstone has no stamp for the deletion, which then takes that of the deleted object.
		isAllowed = !envelope.IsHidden && (w.IsDeletion || w.Replaces == stored || mutation.IsDisabled("a repeated stamped write keeps the merged tags"))
	}
	if !isAllowed {
		return &RefusedError{stored}
	}
	return nil
}

// CheckTagMerge returns a RefusedError unless the tags of w belong to the version with envelope, and are newer than those with
// which that was written. The merge itself keeps the newer of them and any tags that were merged before.
func (w *Write) CheckTagMerge(envelope protocol.Envelope) error {
	written := decodeStamp(envelope.Stamp)
	hasContent := written.HasSameContent(w.Stamp) || mutation.IsDisabled("stamped tags are merged only into their content")
	if envelope.IsHidden || !hasContent || written.Tags.Compare(w.Tags) >= 0 && !mutation.IsDisabled("stamped tags do not replace the newer ones of the write") {
		return &RefusedError{written}
	}
	return nil
}
