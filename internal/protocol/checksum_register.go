package protocol

import (
	"strconv"
	"strings"
	"time"

	"ecstore/internal/base/mutation"
)

// The checksum register and the date are registers that few objects have. Their values follow the headers in State.Values, so that they
// need no field of their own in messages, records, caches and listings.

// ChecksumSeparator precedes each of the two values, which must not contain it.
const ChecksumSeparator = "\x00"

// datePrefix begins the value of RegisterDate, and no checksum register. The nanoseconds of its timestamp follow.
const datePrefix = "@"

func (id *StateID) hasChecksumRegister() bool {
	return id.Metadata[RegisterChecksum] != MetadataTimestamp{}
}

// HasDate ignores the writer, which belongs to GetWriteTime.
func (id *StateID) HasDate() bool { return id.Metadata[RegisterDate].metadataNanos != 0 }

// hasValue requires RegisterChecksum or RegisterDate.
func (id *StateID) hasValue(register Register) bool {
	return register == RegisterChecksum && id.hasChecksumRegister() || register == RegisterDate && id.HasDate()
}

// SplitValues returns the value of each register. That of a checksum register or a date which the state lacks is empty.
func (s *State) SplitValues() (values [TimestampCount]string) {
	values[RegisterHeaders], values[RegisterTags] = s.Values[RegisterHeaders], s.Values[RegisterTags]
	for _, register := range [...]Register{RegisterDate, RegisterChecksum} {
		if joined := values[RegisterHeaders]; s.ID.hasValue(register) {
			if index := strings.LastIndex(joined, ChecksumSeparator); index >= 0 {
				values[RegisterHeaders], values[register] = joined[:index], joined[index+len(ChecksumSeparator):]
			}
		}
	}
	return values
}

// JoinValues reverses SplitValues. s.ID must already have the timestamps of values.
func (s *State) JoinValues(values *[TimestampCount]string) {
	s.Values[RegisterHeaders], s.Values[RegisterTags] = values[RegisterHeaders], values[RegisterTags]
	for _, register := range [...]Register{RegisterChecksum, RegisterDate} {
		if s.ID.hasValue(register) {
			s.Values[RegisterHeaders] += ChecksumSeparator + values[register]
		}
	}
}

// FormatDate returns the value of RegisterDate with timestamp. Since the timestamp is the date, the latest date prevails.
func FormatDate(timestamp MetadataTimestamp) string {
	return datePrefix + strconv.FormatUint(timestamp.metadataNanos, 10)
}

// SplitDate separates what follows the headers and the first ChecksumSeparator into the checksum register, or "", and the date, or zero.
func SplitDate(suffix string) (checksumRegister string, date time.Time) {
	index := strings.LastIndex(suffix, ChecksumSeparator) + 1 // The separator has one byte.
	digits, hasDate := strings.CutPrefix(suffix[index:], datePrefix)
	if !hasDate {
		return suffix, time.Time{}
	}
	nanos, _ := strconv.ParseInt(digits, 10, 64) // FormatDate has written them.
	return strings.TrimSuffix(suffix[:index], ChecksumSeparator), time.Unix(0, nanos)
}

// RetryHeaderTimestamp sorts above the headers of the attempt that has made the claim, and below every update and amendment.
var RetryHeaderTimestamp = MetadataTimestamp{writer: minAmendmentStep - 1}

// hasRetryDate reports whether the date of id stems from a retry. Unlike that of a self-copy, it does not show that the version is committed.
func (id *StateID) hasRetryDate() bool {
	return id.Metadata[RegisterHeaders] == RetryHeaderTimestamp && !mutation.IsDisabled("a fence refuses the date of a retry")
}
