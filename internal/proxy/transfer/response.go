package transfer

import (
	"bytes"

	"ecstore/internal/object"
)

// MaxUnbudgetedResponse is the size up to which a response normally fits in its socket's buffer.
const MaxUnbudgetedResponse = 64 << 10

// AdmitResponse pins result.Bytes until result.Close, or else replaces them by a Body in a spool. After
// an error, result needs no Close.
func (a Account) AdmitResponse(result *object.Object) error {
	data := result.Bytes.GetBytes()
	if a.pin(len(data)) {
		result.Pinner = a
		return nil
	}
	defer result.Bytes.Release()
	result.Bytes = nil
	s, err := openSpool(a, int64(len(data)))
	if err != nil {
		return err
	}
	if err := s.replaceContent(bytes.NewReader(data), 0, int64(len(data))); err != nil {
		s.Close()
		return err
	}
	result.Body = s
	return nil
}
