package protocol

import (
	"cmp"
	"encoding/binary"
)

// HistoryID is the version ID that S3 clients see. Unlike a VersionID, it stays the same when an object is copied between
// the head of its key and its entry. The IDs of one key rise in the order of their writes. See docs/design/versioning.md.
type HistoryID struct {
	// Nanos is the servers' time at the write, raised above that of the preceding version.
	Nanos uint64
	// Nonce is random, except that its lowest bit is clear in a null version.
	Nonce uint64
}

// IsZero reports whether id belongs to an object that was written while its bucket had never been versioned.
func (id HistoryID) IsZero() bool { return id == HistoryID{} }

// IsNull reports whether clients see id as "null".
func (id HistoryID) IsNull() bool { return id.Nonce&1 == 0 }

// Compare returns -1, 0 or +1 as id is older than, equal to or newer than other.
func (id HistoryID) Compare(other HistoryID) int {
	return cmp.Or(cmp.Compare(id.Nanos, other.Nanos), cmp.Compare(id.Nonce, other.Nonce))
}

// Envelope is the part of Marker.Attributes that the protocol interprets. It precedes the opaque part, and needs format 4.
// Attributes without an envelope have the zero Envelope. See docs/formats/versioning.md.
type Envelope struct {
	// IsHidden makes reads, conditions, tag updates and listings treat the object as absent, unless they ask for hidden ones.
	// Everything else handles it as an ordinary object, so unlike a tombstone it is never reclaimed. It must be empty.
	IsHidden bool
	// IsDeletionRecord says that the version with HistoryID has been deleted. It requires IsHidden.
	IsDeletionRecord bool
	// IsPromoted says that the version has become current again as a copy of its entry, which stays. Usage counts the two once.
	IsPromoted bool
	HistoryID  HistoryID
	// Stamp is the position of a replicated object in the history of its source, in at most MaxStampLength bytes.
	Stamp string
}

// MaxStampLength bounds Envelope.Stamp.
const MaxStampLength = 255

// The first byte of an envelope. No other attributes start with a byte from envelopeTag to envelopeTag|envelopeFlagMask,
// which UTF-8 uses only for continuations.
const (
	envelopeIsHidden = 1 << iota
	envelopeIsDeletionRecord
	envelopeHasHistoryID
	envelopeHasStamp
	envelopeIsPromoted
	envelopeFlagMask = envelopeIsPromoted<<1 - 1
	envelopeTag      = 0x80
)

const historyIDLength = 16

// HasEnvelope reports whether attributes start with an envelope.
func HasEnvelope(attributes string) bool {
	return attributes != "" && attributes[0]&^envelopeFlagMask == envelopeTag
}

// HasHiddenFlag reports whether attributes have Envelope.IsHidden.
func HasHiddenFlag(attributes string) bool {
	return HasEnvelope(attributes) && attributes[0]&envelopeIsHidden != 0
}

// HasPromotedFlag reports whether attributes have Envelope.IsPromoted.
func HasPromotedFlag(attributes string) bool {
	return HasEnvelope(attributes) && attributes[0]&envelopeIsPromoted != 0
}

// Wrap returns the attributes that consist of e and content, which must have no envelope. The zero Envelope adds nothing.
func (e Envelope) Wrap(content string) string {
	if e == (Envelope{}) {
		return content
	}
	buffer := append(make([]byte, 0, 128), envelopeTag)
	if e.IsHidden {
		buffer[0] |= envelopeIsHidden
	}
	if e.IsDeletionRecord {
		buffer[0] |= envelopeIsDeletionRecord
	}
	if e.IsPromoted {
		buffer[0] |= envelopeIsPromoted
	}
	if !e.HistoryID.IsZero() {
		buffer[0] |= envelopeHasHistoryID
		buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, e.HistoryID.Nanos), e.HistoryID.Nonce)
	}
	if e.Stamp != "" {
		if len(e.Stamp) > MaxStampLength {
			panic("the stamp exceeds MaxStampLength")
		}
		buffer[0] |= envelopeHasStamp
		buffer = append(append(buffer, byte(len(e.Stamp))), e.Stamp...)
	}
	return string(append(buffer, content...))
}

// SplitEnvelope reverses Wrap without allocation. It returns attributes with a truncated envelope as content, whose decoder rejects them.
func SplitEnvelope(attributes string) (e Envelope, content string) {
	if !HasEnvelope(attributes) {
		return Envelope{}, attributes
	}
	flags, content := attributes[0], attributes[1:]
	e.IsHidden, e.IsDeletionRecord = flags&envelopeIsHidden != 0, flags&envelopeIsDeletionRecord != 0
	e.IsPromoted = flags&envelopeIsPromoted != 0
	if flags&envelopeHasHistoryID != 0 {
		if len(content) < historyIDLength {
			return Envelope{}, attributes
		}
		e.HistoryID = HistoryID{binary.BigEndian.Uint64([]byte(content[:8])), binary.BigEndian.Uint64([]byte(content[8:historyIDLength]))}
		content = content[historyIDLength:]
	}
	if flags&envelopeHasStamp != 0 {
		if content == "" || len(content) <= int(content[0]) {
			return Envelope{}, attributes
		}
		end := 1 + int(content[0])
		e.Stamp, content = content[1:end], content[end:]
	}
	return e, content
}

// IsHidden reports whether s is live and has Envelope.IsHidden.
func (s *State) IsHidden() bool { return s.IsLive() && HasHiddenFlag(s.Marker.Attributes) }

// IsVisible reports whether s is an object for ordinary reads.
func (s *State) IsVisible() bool { return s.IsLive() && !HasHiddenFlag(s.Marker.Attributes) }

// GetEnvelope returns the zero Envelope unless s is live.
func (s *State) GetEnvelope() Envelope {
	if !s.IsLive() {
		return Envelope{}
	}
	envelope, _ := SplitEnvelope(s.Marker.Attributes)
	return envelope
}
