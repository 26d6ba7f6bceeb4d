package protocol

import "strings"

// The annex is a register that few objects have. Its value follows the headers in State.Values, so that it needs no field
// of its own in messages, records, caches and listings. It needs format 3.

// AnnexSeparator precedes the annex, which must not contain it.
const AnnexSeparator = "\x00"

func (id *StateID) hasAnnex() bool { return id.Metadata[RegisterAnnex] != MetadataTimestamp{} }

// SplitValues returns the value of each register. The annex of a state without one is empty.
func (s *State) SplitValues() (values [TimestampCount]string) {
	values[RegisterHeaders], values[RegisterTags] = s.Values[RegisterHeaders], s.Values[RegisterTags]
	if joined := values[RegisterHeaders]; s.ID.hasAnnex() {
		if index := strings.LastIndex(joined, AnnexSeparator); index >= 0 {
			values[RegisterHeaders], values[RegisterAnnex] = joined[:index], joined[index+len(AnnexSeparator):]
		}
	}
	return values
}

// joinValues reverses SplitValues. s.ID must already have the timestamps of values.
func (s *State) joinValues(values *[TimestampCount]string) {
	s.Values[RegisterHeaders], s.Values[RegisterTags] = values[RegisterHeaders], values[RegisterTags]
	if s.ID.hasAnnex() {
		s.Values[RegisterHeaders] += AnnexSeparator + values[RegisterAnnex]
	}
}
