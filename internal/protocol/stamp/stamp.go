// Package stamp orders the writes that copy an object from another cluster, so that they commute.
// docs/design/replication.md explains the rules.
package stamp

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/big"
	"strings"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/feed"
)

// The parts of the S3 API that carry stamps.
const (
	// ReadSubresource makes GetObject and HeadObject return Header and StoredHeader, also with the status 404.
	ReadSubresource = "x-ecstore-read-stamp"
	// WriteParameter has the stamp of a PutObject, CompleteMultipartUpload, PutObjectTagging or DeleteObject.
	WriteParameter = "x-ecstore-stamp"
	// ReplacesParameter has Write.Replaces, or Unreadable.
	ReplacesParameter = "x-ecstore-replaces"
	// Unreadable permits a write without a comparison, if the key cannot be read although its servers can.
	Unreadable = "unreadable"
	// ExpectedParameter has the Header that the destination's key must still have, or Unreadable. It takes the place of the order of
	// stamps and of a condition on the ETag, which still apply in a proxy of a release that ignores it.
	ExpectedParameter = "x-ecstore-expected"
	// LostParameter, with ExpectedParameter, has the offset of a range of the present object that cannot be read.
	LostParameter = "x-ecstore-lost"
	// UnprobedParameter says that no client writes to the destination, so a write with the token of a run needs no probe.
	UnprobedParameter = "x-ecstore-unprobed"
	// ETagParameter has the ETag of a multipart object whose part sizes are unknown, for the completion of its copy.
	ETagParameter = "x-ecstore-etag"
	// ReadAge, as the value of ReadSubresource, asks for AgeHeader.
	ReadAge = "age"
	// AgeHeader has the milliseconds since the latest change of the state other than of its tags, by the clocks of its servers.
	AgeHeader = "X-Ecstore-State-Age"
	// Header has the stamp of the state that was read.
	Header = "X-Ecstore-Stamp"
	// StoredHeader has the stamp with which that state was written, if it has one.
	StoredHeader = "X-Ecstore-Stored-Stamp"
	// LocalTagsHeader says that the tags of StoredHeader stem from a client of the cluster, and not from the source.
	LocalTagsHeader = "X-Ecstore-Local-Tags"
	// BucketHeader, in the response to HeadBucket, has a name that no other bucket has had. Only a cluster that supports stamps sends it.
	BucketHeader = "X-Ecstore-Bucket-Id"
)

// Origin identifies one key of one bucket. Only the stamps of one origin have an order.
type Origin [8]byte

// Stamp is the position of a state in the history of its key. The zero Stamp stands for an object that was written without one.
type Stamp struct {
	Origin Origin
	// Content is the sequencer of the state without its tags. It is zero for a key that has neither an object nor a tombstone.
	Content feed.Sequencer
	Tags    protocol.MetadataTimestamp
}

const encodedLength = len(Origin{}) + len(feed.Sequencer{}) + 16

// New returns the stamp of the committed state id.
func New(origin Origin, id protocol.StateID, isDeleted bool) Stamp {
	if isDeleted {
		// The metadata timestamps of a tombstone can differ between two reads.
		id = protocol.StateID{Version: id.Version}
	}
	content := id.WithoutTags()
	return Stamp{origin, feed.NewSequencer(&content), id.Metadata[protocol.RegisterTags]}
}

// GetStored returns the stamp of a version with envelope, including the tags that were merged into it with tagTimestamp.
func GetStored(envelope protocol.Envelope, tagTimestamp protocol.MetadataTimestamp) Stamp {
	stored := decodeStamp(envelope.Stamp)
	if !stored.IsZero() && tagTimestamp.Compare(stored.Tags) > 0 {
		stored.Tags = tagTimestamp
	}
	return stored
}

// IsZero reports whether s is the zero Stamp.
func (s Stamp) IsZero() bool { return s == Stamp{} }

// HasContent is false for the stamp of a key that has neither an object nor a tombstone.
func (s Stamp) HasContent() bool { return s.Content != feed.Sequencer{} }

// GetSequencer returns the sequencer that an event of the state has.
func (s Stamp) GetSequencer() (sequencer feed.Sequencer) {
	tags := feed.NewSequencer(&protocol.StateID{Metadata: [protocol.TimestampCount]protocol.MetadataTimestamp{protocol.RegisterTags: s.Tags}})
	sum := new(big.Int).SetBytes(s.Content[:])
	sum.Add(sum, new(big.Int).SetBytes(tags[:])).FillBytes(sequencer[:])
	return sequencer
}

// HasSameContent reports whether s and other differ at most in their tags.
func (s Stamp) HasSameContent(other Stamp) bool {
	return s.Origin == other.Origin && s.Content == other.Content
}

// HasSameVersion reports whether s and other differ at most in their headers and tags.
func (s Stamp) HasSameVersion(other Stamp) bool {
	const versionLength = 16
	return s.Origin == other.Origin && bytes.Equal(s.Content[:versionLength], other.Content[:versionLength])
}

// Covers reports whether s has the origin of other, and is not older.
func (s Stamp) Covers(other Stamp) bool {
	return s.Origin == other.Origin && cmp.Or(s.compareContent(other), s.Tags.Compare(other.Tags)) >= 0
}

// HasNewerContent reports whether s has the origin of other, and a later content.
func (s Stamp) HasNewerContent(other Stamp) bool {
	return s.Origin == other.Origin && s.compareContent(other) > 0
}

func (s Stamp) compareContent(other Stamp) int { return bytes.Compare(s.Content[:], other.Content[:]) }

// Encode returns the value of protocol.Envelope.Stamp. It omits the trailing zeros, and so has 24 bytes for most objects.
func (s Stamp) Encode() string {
	encoded := append(append(make([]byte, 0, encodedLength), s.Origin[:]...), s.Content[:]...)
	encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, s.Tags.Nanos()), s.Tags.Writer())
	return strings.TrimRight(string(encoded), "\x00")
}

func decodeStamp(encoded string) (s Stamp) {
	var padded [encodedLength]byte
	copy(padded[:], encoded)
	rest := padded[copy(s.Origin[:], padded[:]):]
	rest = rest[copy(s.Content[:], rest):]
	s.Tags = protocol.NewMetadataTimestamp(binary.BigEndian.Uint64(rest), binary.BigEndian.Uint64(rest[8:]))
	return s
}

// String returns Encode in hexadecimal.
func (s Stamp) String() string { return hex.EncodeToString([]byte(s.Encode())) }

// Parse reverses String. The empty text is the zero Stamp.
func Parse(text string) (Stamp, error) {
	encoded, err := hex.DecodeString(text)
	if err != nil || len(encoded) > encodedLength {
		return Stamp{}, fmt.Errorf("the stamp %.128q is not at most %d bytes in hexadecimal", text, encodedLength)
	}
	return decodeStamp(string(encoded)), nil
}
