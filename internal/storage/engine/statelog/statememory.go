package statelog

import (
	"ecstore/internal/base/buffer"
	"ecstore/internal/protocol"
)

// inlineTextBytes fit the headers, the tags and the attributes of a typical object.
const inlineTextBytes = 192

// StateMemory backs the marker and the strings of one protocol.State at a time, so that storing a state allocates nothing.
// The parts and the ancestors of a marker are immutable, and stay shared. The zero value is ready for use, and must not be copied afterwards.
type StateMemory struct {
	// longText is used instead of inlineText if that is too short.
	longText   []byte
	marker     protocol.Marker
	inlineText [inlineTextBytes]byte
}

// Adopt makes state refer only to m. It may already refer to m in part. Any other state that did becomes invalid.
func (m *StateMemory) Adopt(state *protocol.State) {
	attributes := ""
	if state.Marker != nil {
		if state.Marker != &m.marker {
			m.marker, state.Marker = *state.Marker, &m.marker
		}
		attributes = m.marker.Attributes
	}
	// The strings may overlap their destination.
	var storage [inlineTextBytes]byte
	headers, tags := state.Values[protocol.RegisterHeaders], state.Values[protocol.RegisterTags]
	m.setText(state, append(append(append(storage[:0], headers...), tags...), attributes...), len(headers), len(headers)+len(tags))
}

// setText copies the concatenation of the headers, the tags and the attributes of state. Its marker must be nil or that of m.
func (m *StateMemory) setText(state *protocol.State, source []byte, headersEnd, tagsEnd int) {
	var text string
	if len(source) <= inlineTextBytes {
		m.longText, text = nil, buffer.AliasString(m.inlineText[:copy(m.inlineText[:], source)])
	} else {
		if cap(m.longText) > 2*len(source) {
			m.longText = nil
		}
		m.longText = append(m.longText[:0], source...)
		text = buffer.AliasString(m.longText)
	}
	state.Values[protocol.RegisterHeaders], state.Values[protocol.RegisterTags] = text[:headersEnd], text[headersEnd:tagsEnd]
	if state.Marker != nil {
		m.marker.Attributes = text[tagsEnd:]
	}
}

// ViewBuffer is the memory for the copy of a key state. The fragments, the marker and the strings of State are valid until
// the buffer is used again. The zero value is ready for use.
type ViewBuffer struct {
	State  protocol.KeyState
	Memory StateMemory
}

// CopyState overwrites b.State, which then shares only immutable memory with source.
func (b *ViewBuffer) CopyState(source *protocol.KeyState) {
	CopyKeyState(&b.State, source)
	b.Memory.Adopt(&b.State.State)
}

// CopyKeyState overwrites destination, and reuses the capacity of its fragments. The marker and the strings stay shared.
func CopyKeyState(destination, source *protocol.KeyState) {
	fragments := append(destination.Fragments[:0], source.Fragments...)
	*destination = *source
	destination.Fragments = fragments
}

// Decode is StateMemory.Decode into b.State.
func (b *ViewBuffer) Decode(value []byte, table *BootTable) (Summary, error) {
	return b.Memory.Decode(&b.State, value, table)
}
