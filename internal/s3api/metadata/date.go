package metadata

import (
	"strings"
	"time"

	"ecstore/internal/object"
)

// GetModification returns the date of the headers as a validator.
func (h Headers) GetModification() object.Modification {
	return object.Modification{Time: h.LastModified, AmbiguousSeconds: h.AmbiguousSeconds}
}

func (h Headers) replaceModification(modification object.Modification) Headers {
	h.LastModified, h.AmbiguousSeconds = modification.Time, modification.AmbiguousSeconds
	return h
}

// DateHeaders is the value of object.PutRequest.DateHeaders. It allocates only if the second changes,
// or is ambiguous.
func DateHeaders(encoded string, modification object.Modification) string {
	h, err := DecodeHeaders(encoded)
	if err != nil || modification.AmbiguousSeconds == 0 && modification.Time.Unix() == h.LastModified.Unix() {
		return encoded
	}
	return h.replaceModification(modification).Encode()
}

// GetDate is the value of object.Condition.GetDate. It returns the zero time for invalid headers.
func GetDate(encoded string) time.Time {
	h, _ := DecodeHeaders(encoded)
	return h.LastModified
}

// ReplaceLines returns the headers after an update. Their date advances only within its second.
func (h Headers) ReplaceLines(lines string) Headers {
	h.Lines = lines
	return h.replaceModification(h.GetModification().AdvanceWithinSecond())
}

// RemoveLines is the ReduceHeaders of an object.ListRequest. It keeps the date and the checksum.
func RemoveLines(encoded string) string {
	h, err := DecodeHeaders(encoded)
	if err != nil {
		return strings.Clone(encoded)
	}
	h.Lines = ""
	return h.Encode()
}

// AdvanceDate implements object.MetadataRequest.AdvanceDate.
func AdvanceDate(encoded string, date time.Time) string {
	h, err := DecodeHeaders(encoded)
	if err != nil {
		return encoded
	}
	return h.replaceModification(h.GetModification().AdvanceTo(date)).Encode()
}
