// Package awschunked decodes the aws-chunked content encoding in constant memory.
package awschunked

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"strconv"
	"strings"

	"ecstore/internal/s3api/s3err"
)

const (
	// maxLineLength bounds a chunk header or a trailer line.
	maxLineLength = 1024
	// maxTrailerLines bounds the lines after the last chunk, empty ones included.
	maxTrailerLines = 8
)

// Verifier checks the signatures of a signed body, in order.
type Verifier interface {
	VerifyChunk(digest []byte, signature string) error
	VerifyTrailer(digest []byte, signature string) error
}

// Reader yields the decoded bytes. It returns a chunk's bytes before it has checked their
// signature, so the caller must discard everything unless Read ends with io.EOF.
type Reader struct {
	source      *bufio.Reader
	verifier    Verifier
	trailerName string

	chunkHash      hash.Hash
	chunkSignature string
	unreadLength   uint64
	isInChunk      bool
	trailerValue   string
	err            error
}

// NewReader decodes source. verifier is nil for an unsigned body. trailerName is the lower-case
// name of the one trailer that must follow the data, or empty.
func NewReader(source io.Reader, verifier Verifier, trailerName string) *Reader {
	return &Reader{
		source: bufio.NewReaderSize(source, maxLineLength), verifier: verifier,
		trailerName: trailerName, chunkHash: sha256.New(),
	}
}

// GetTrailer returns the value of the trailer, after Read has returned io.EOF.
func (r *Reader) GetTrailer() string { return r.trailerValue }

// Read returns io.ErrUnexpectedEOF for a truncated body and an *s3err.Error for a malformed one.
func (r *Reader) Read(buffer []byte) (int, error) {
	if r.err == nil && r.unreadLength == 0 {
		r.err = r.startChunk()
	}
	if r.err != nil {
		return 0, r.err
	}
	count, err := r.source.Read(buffer[:min(uint64(len(buffer)), r.unreadLength)])
	r.unreadLength -= uint64(count)
	if r.verifier != nil {
		r.chunkHash.Write(buffer[:count])
	}
	r.err = rejectEOF(err)
	return count, r.err
}

func rejectEOF(err error) error {
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}

// startChunk ends the current chunk and reads the next header. It returns io.EOF after a valid
// last chunk and trailer.
func (r *Reader) startChunk() error {
	if r.isInChunk {
		if line, err := r.readLine(); err != nil {
			return rejectEOF(err)
		} else if line != "" {
			return s3err.IncompleteBody.Errorf("a chunk is longer than its declared size")
		}
		if err := r.verifyChunk(); err != nil {
			return err
		}
	}
	line, err := r.readLine()
	if err != nil {
		return rejectEOF(err)
	}
	size, extension, _ := strings.Cut(line, ";")
	if r.unreadLength, err = strconv.ParseUint(size, 16, 63); err != nil {
		return s3err.IncompleteBody.Errorf("chunk size %.64q is not a hexadecimal number", size)
	}
	r.chunkSignature, r.isInChunk = strings.TrimPrefix(extension, "chunk-signature="), true
	if r.unreadLength > 0 {
		return nil
	}
	if err := r.verifyChunk(); err != nil {
		return err
	}
	if err := r.readTrailer(); err != nil {
		return err
	}
	return io.EOF
}

func (r *Reader) verifyChunk() error {
	if r.verifier == nil {
		return nil
	}
	defer r.chunkHash.Reset()
	return r.verifier.VerifyChunk(r.chunkHash.Sum(nil), r.chunkSignature)
}

// readTrailer reads to the end of the source. Clients differ in the empty lines that they put
// between the trailer and its signature, so those are skipped.
func (r *Reader) readTrailer() error {
	signature := ""
	for range maxTrailerLines {
		line, err := r.readLine()
		if err == io.EOF {
			return r.verifyTrailer(signature)
		} else if err != nil {
			return err
		}
		name, value, _ := strings.Cut(line, ":")
		name = strings.ToLower(name)
		switch {
		case line == "":
		case name == r.trailerName && name != "" && r.trailerValue == "":
			r.trailerValue = strings.TrimSpace(value)
		case name == "x-amz-trailer-signature":
			signature = strings.TrimSpace(value)
		default:
			return s3err.MalformedTrailerError.Errorf("trailer %.64q is repeated or not declared in x-amz-trailer", name)
		}
	}
	return s3err.MalformedTrailerError.Errorf("the trailer has %d lines or more", maxTrailerLines)
}

func (r *Reader) verifyTrailer(signature string) error {
	switch {
	case r.trailerName == "":
		return nil
	case r.trailerValue == "":
		return s3err.MalformedTrailerError.Errorf("the declared trailer %q is missing", r.trailerName)
	case r.verifier == nil:
		return nil
	}
	digest := sha256.Sum256([]byte(r.trailerName + ":" + r.trailerValue + "\n"))
	return r.verifier.VerifyTrailer(digest[:], signature)
}

// readLine returns io.EOF only at the start of a line.
func (r *Reader) readLine() (string, error) {
	line, err := r.source.ReadSlice('\n')
	switch {
	case errors.Is(err, bufio.ErrBufferFull):
		return "", s3err.IncompleteBody.Errorf("an aws-chunked line exceeds %d bytes", maxLineLength)
	case err != nil && len(line) > 0:
		return "", rejectEOF(err)
	case err != nil:
		return "", err
	}
	return strings.TrimSuffix(string(line[:len(line)-1]), "\r"), nil
}
