package protocol

import (
	"strconv"
	"strings"
	"time"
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

// hasDate ignores the writer, which belongs to getWriteTime.
func (id *StateID) hasDate() bool { return id.Metadata[RegisterDate].metadataNanos != 0 }

// hasValue requires RegisterChecksum or RegisterDate.
func (id *StateID) hasValue(register Register) bool {
	return register == RegisterChecksum && id.hasChecksumRegister() || register == RegisterDate && id.hasDate()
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

// joinValues reverses SplitValues. s.ID must already have the timestamps of values.
func (s *State) joinValues(values *[TimestampCount]string) {
	s.Values[RegisterHeaders], s.Values[RegisterTags] = values[RegisterHeaders], values[RegisterTags]
	for _, register := range [...]Register{RegisterChecksum, RegisterDate} {
		if s.ID.hasValue(register) {
			s.Values[RegisterHeaders] += ChecksumSeparator + values[register]
		}
	}
}

// formatDate returns the value of RegisterDate with timestamp. Since the timestamp is the date, the latest date prevails.
func formatDate(timestamp MetadataTimestamp) string {
	return datePrefix + strconv.FormatUint(timestamp.metadataNanos, 10)
}

// SplitDate separates what follows the headers and the first ChecksumSeparator into the checksum register, or "", and the date, or zero.
func SplitDate(suffix string) (checksumRegister string, date time.Time) {
	index := strings.LastIndex(suffix, ChecksumSeparator) + 1 // The separator has one byte.
	digits, hasDate := strings.CutPrefix(suffix[index:], datePrefix)
	if !hasDate {
		return suffix, time.Time{}
	}
	nanos, _ := strconv.ParseInt(digits, 10, 64) // formatDate has written them.
	return strings.TrimSuffix(suffix[:index], ChecksumSeparator), time.Unix(0, nanos)
}
