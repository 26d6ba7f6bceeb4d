package xmlinput

import (
	"encoding/xml"
	"fmt"
)

// Single is an element that may occur once. A plain field would silently keep the last of several.
type Single[T any] struct {
	Value     T
	IsPresent bool
}

// UnmarshalXML implements xml.Unmarshaler.
func (s *Single[T]) UnmarshalXML(decoder *xml.Decoder, start xml.StartElement) error {
	if s.IsPresent {
		return fmt.Errorf("the element %s is repeated", start.Name.Local)
	}
	s.IsPresent = true
	return decoder.DecodeElement(&s.Value, &start)
}

// MarshalXML implements xml.Marshaler. It omits an element that is not present.
func (s Single[T]) MarshalXML(encoder *xml.Encoder, start xml.StartElement) error {
	if !s.IsPresent {
		return nil
	}
	return encoder.EncodeElement(s.Value, start)
}
