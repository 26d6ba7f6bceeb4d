package s3

import (
	"io"
	"net/http"

	"ecstore/internal/object"
	"ecstore/internal/s3api/s3err"
)

// maxVerifiedLength bounds the work of one verification, which continues after its client has disconnected.
const maxVerifiedLength = 16 << 20

// isVerification reports whether a GetObject asks only whether the storage servers can return the bytes.
func (r *request) isVerification() bool {
	_, hasParameter := r.query.Lookup("x-ecstore-verify")
	return hasParameter && r.Method == "GET" && r.accessKey != nil
}

// verifyRange reads and discards the selected bytes of result. The store has already verified an object without a Body.
func (r *request) verifyRange(result *object.Object, selected byteRange) error {
	if selected.length > maxVerifiedLength {
		return s3err.InvalidRequest.Errorf("x-ecstore-verify selects %d bytes (limit %d); send a shorter Range", selected.length, maxVerifiedLength)
	}
	if result.Body != nil {
		if err := result.Body.WriteRange(io.Discard, selected.offset, selected.length); err != nil {
			return err
		}
	}
	return r.sendStatus(http.StatusNoContent)
}
