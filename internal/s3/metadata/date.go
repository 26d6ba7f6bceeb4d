package metadata

import (
	"time"

	"ecstore/internal/object"
)

// MayBeModifiedSince reports whether a client that was sent date as Last-Modified can have another
// version. By RFC 9110 section 8.8.2.2, a date identifies a version only if no other has that second.
func (h Headers) MayBeModifiedSince(date time.Time) bool {
	return date.Unix() < h.getUnambiguousSecond()
}

func (h Headers) getUnambiguousSecond() int64 {
	return h.LastModified.Unix() + int64(h.AmbiguousSeconds)
}

// DateHeaders is the value of object.PutRequest.DateHeaders. It allocates only if the second changes,
// or is ambiguous.
func DateHeaders(encoded string, modification object.Modification) string {
	h, err := DecodeHeaders(encoded)
	if err != nil || modification.AmbiguousSeconds == 0 && modification.Time.Unix() == h.LastModified.Unix() {
		return encoded
	}
	h.LastModified, h.AmbiguousSeconds = modification.Time, modification.AmbiguousSeconds
	return h.Encode()
}

// ReplaceLines returns the headers after an update. Their date advances only within its second.
func (h Headers) ReplaceLines(lines string) Headers {
	if next := h.LastModified.Add(time.Millisecond); next.Unix() == h.LastModified.Unix() {
		h.LastModified = next
	}
	h.Lines = lines
	return h
}

// AdvanceDate is the advanceDate parameter of object.Store.UpdateHeaders.
func AdvanceDate(encoded string, date time.Time) string {
	h, err := DecodeHeaders(encoded)
	if err != nil || date.Unix() <= h.LastModified.Unix() {
		return encoded
	}
	h.LastModified, h.AmbiguousSeconds = date, uint8(max(h.getUnambiguousSecond()-date.Unix(), 0))
	return h.Encode()
}
