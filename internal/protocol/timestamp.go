package protocol

import (
	"cmp"
	"math"
	"math/bits"

	"ecstore/internal/base/mutation"
)

// DataTimestamp orders the versions of one key. Its field differs in name from those of
// MetadataTimestamp, so the compiler rejects a conversion between the two.
type DataTimestamp struct{ dataNanos uint64 }

// NewDataTimestamp restores a timestamp from its encoding.
func NewDataTimestamp(nanos uint64) DataTimestamp { return DataTimestamp{nanos} }

// Nanos returns the encoding of the timestamp.
func (t DataTimestamp) Nanos() uint64 { return t.dataNanos }

// IsZero reports whether the timestamp is unset.
func (t DataTimestamp) IsZero() bool { return t.dataNanos == 0 }

// Compare returns -1, 0 or +1 as t is older than, equal to or newer than other.
func (t DataTimestamp) Compare(other DataTimestamp) int {
	return cmp.Compare(t.dataNanos, other.dataNanos)
}

// Max returns the newer of the two timestamps.
func (t DataTimestamp) Max(other DataTimestamp) DataTimestamp {
	return DataTimestamp{max(t.dataNanos, other.dataNanos)}
}

// Advance returns a timestamp above t, and not below the wall clock.
func (t DataTimestamp) Advance(wallNanos uint64) DataTimestamp {
	if mutation.IsDisabled("a timestamp exceeds all that were reported") {
		return DataTimestamp{wallNanos}
	}
	return DataTimestamp{max(t.dataNanos+1, wallNanos)}
}

// MetadataTimestamp orders the values of one register of one version. The values written by the
// PUT have zero nanoseconds.
type MetadataTimestamp struct {
	metadataNanos uint64
	// writer is unique per update and breaks ties.
	writer uint64
}

// NewMetadataTimestamp restores a timestamp from its encoding.
func NewMetadataTimestamp(nanos, writer uint64) MetadataTimestamp {
	return MetadataTimestamp{nanos, writer}
}

// Parts returns the encoding of the timestamp.
func (t MetadataTimestamp) Parts() (nanos, writer uint64) { return t.metadataNanos, t.writer }

// Nanos returns the time of the timestamp.
func (t MetadataTimestamp) Nanos() uint64 { return t.metadataNanos }

// Writer returns the part of the timestamp that breaks ties.
func (t MetadataTimestamp) Writer() uint64 { return t.writer }

// SetNanos replaces the time of t and keeps its writer.
func (t *MetadataTimestamp) SetNanos(nanos uint64) { t.metadataNanos = nanos }

// SetWriter replaces the writer of t and keeps its time.
func (t *MetadataTimestamp) SetWriter(writer uint64) { t.writer = writer }

// Compare returns -1, 0 or +1 as t is older than, equal to or newer than other.
func (t MetadataTimestamp) Compare(other MetadataTimestamp) int {
	if t.metadataNanos != other.metadataNanos {
		return cmp.Compare(t.metadataNanos, other.metadataNanos)
	}
	return cmp.Compare(t.writer, other.writer)
}

// countOlder returns 1 if t is older than other, and otherwise 0. Unlike Compare, it has no branch.
func (t *MetadataTimestamp) countOlder(other *MetadataTimestamp) uint64 {
	_, borrow := bits.Sub64(t.writer, other.writer, 0)
	_, borrow = bits.Sub64(t.metadataNanos, other.metadataNanos, borrow)
	return borrow
}

// Advance returns a timestamp above t, and not below the wall clock.
func (t MetadataTimestamp) Advance(wallNanos, writer uint64) MetadataTimestamp {
	return MetadataTimestamp{max(t.metadataNanos+1, wallNanos), writer & math.MaxInt64}
}

// minAmendmentStep exceeds the writer of every timestamp that a Write gives its headers.
const minAmendmentStep = 1 << 16

// Amend returns a timestamp above t and below every result of t.advance, whose writer leaves room for
// it. Amendments of t to different values must differ in offset.
func (t MetadataTimestamp) Amend(offset uint32) MetadataTimestamp {
	return MetadataTimestamp{t.metadataNanos, t.writer + minAmendmentStep + uint64(offset)}
}
