package protocol

import (
	"strconv"
	"strings"
	"time"
)

// The annex and the date are registers that few objects have. Their values follow the headers in State.Values, so that they
// need no field of their own in messages, records, caches and listings.

// AnnexSeparator precedes each of the two values, which must not contain it.
const AnnexSeparator = "\x00"

// datePrefix begins the value of RegisterDate, and no annex. The nanoseconds of its timestamp follow.
const datePrefix = "@"

func (id *StateID) hasAnnex() bool { return id.Metadata[RegisterAnnex] != MetadataTimestamp{} }

// hasDate ignores the writer, which belongs to getWriteTime.
func (id *StateID) hasDate() bool { return id.Metadata[RegisterDate].metadataNanos != 0 }

// hasValue requires RegisterAnnex or RegisterDate.
func (id *StateID) hasValue(register Register) bool {
	return register == RegisterAnnex && id.hasAnnex() || register == RegisterDate && id.hasDate()
}

// SplitValues returns the value of each register. That of an annex or a date which the state lacks is empty.
func (s *State) SplitValues() (values [TimestampCount]string) {
	values[RegisterHeaders], values[RegisterTags] = s.Values[RegisterHeaders], s.Values[RegisterTags]
	for _, register := range [...]Register{RegisterDate, RegisterAnnex} {
		if joined := values[RegisterHeaders]; s.ID.hasValue(register) {
			if index := strings.LastIndex(joined, AnnexSeparator); index >= 0 {
				values[RegisterHeaders], values[register] = joined[:index], joined[index+len(AnnexSeparator):]
			}
		}
	}
	return values
}

// joinValues reverses SplitValues. s.ID must already have the timestamps of values.
func (s *State) joinValues(values *[TimestampCount]string) {
	s.Values[RegisterHeaders], s.Values[RegisterTags] = values[RegisterHeaders], values[RegisterTags]
	for _, register := range [...]Register{RegisterAnnex, RegisterDate} {
		if s.ID.hasValue(register) {
			s.Values[RegisterHeaders] += AnnexSeparator + values[register]
		}
	}
}

// formatDate returns the value of RegisterDate with timestamp. Since the timestamp is the date, the latest date prevails.
func formatDate(timestamp MetadataTimestamp) string {
	return datePrefix + strconv.FormatUint(timestamp.metadataNanos, 10)
}

// SplitDate separates what follows the headers and the first AnnexSeparator into the annex, or "", and the date, or zero.
func SplitDate(suffix string) (annex string, date time.Time) {
	index := strings.LastIndex(suffix, AnnexSeparator) + 1 // The separator has one byte.
	digits, hasDate := strings.CutPrefix(suffix[index:], datePrefix)
	if !hasDate {
		return suffix, time.Time{}
	}
	nanos, _ := strconv.ParseInt(digits, 10, 64) // formatDate has written them.
	return strings.TrimSuffix(suffix[:index], AnnexSeparator), time.Unix(0, nanos)
}
