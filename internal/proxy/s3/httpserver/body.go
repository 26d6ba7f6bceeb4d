package httpserver

import (
	"errors"
	"io"
	"strings"
	"syscall"
)

// maxDiscardLength is the longest unread body that is discarded to keep a connection. It covers
// the small uploads that a proxy refuses under overload, when reconnecting would add to the load.
const maxDiscardLength = 256 << 10

// requestBody reads a body on demand, so nothing is buffered for a request that is refused.
type requestBody struct {
	worker *worker
	// unreadLength is -1 until the end of a chunked body.
	unreadLength    int64
	chunked         io.Reader
	expectsContinue bool
	err             error
}

func (b *requestBody) isConsumed() bool { return b.unreadLength == 0 }

// canDiscardRemainder reports whether the connection can be reused once the handler is done.
func (b *requestBody) canDiscardRemainder() bool {
	return b.err == nil && !b.expectsContinue && b.unreadLength >= 0 && b.unreadLength <= maxDiscardLength
}

// discardRemainder waits without a reader, because any client can withhold the body of a refused request.
func (b *requestBody) discardRemainder() error {
	if b.isConsumed() {
		return b.err
	}
	in, socket := &b.worker.input, &b.worker.socket
	deadline := getUptime() + b.worker.server.config.StallTimeout
	defer in.releaseEmptyReader()
	for remaining := int(b.unreadLength); remaining > 0; {
		socket.disableReadWait()
		count, err := 0, in.fillBuffer()
		if err == nil {
			count, err = in.reader.Discard(min(remaining, in.reader.Buffered()))
		} else if err == syscall.EAGAIN {
			socket.limitTotalRead(deadline - getUptime())
			count, err = in.readUnbuffered(make([]byte, 1))
		}
		if err != nil {
			return err
		}
		remaining -= count
	}
	return b.err
}

// Read returns io.ErrUnexpectedEOF if the connection ends before the body.
func (b *requestBody) Read(buffer []byte) (count int, err error) {
	// An empty body gets the interim response too: botocore misreads the next response otherwise.
	if b.expectsContinue && b.worker.exchange.Status == 0 {
		b.expectsContinue = false
		b.err = b.worker.writeBody([]byte(interimResponse))
	}
	switch {
	case b.err != nil:
		return 0, b.err
	case b.isConsumed():
		return 0, io.EOF
	case b.chunked == nil:
		count, err = b.worker.input.readUnbuffered(buffer[:min(int64(len(buffer)), b.unreadLength)])
		b.unreadLength -= int64(count)
		if b.isConsumed() {
			return count, nil
		}
	default:
		count, err = b.chunked.Read(buffer)
		if err == io.EOF {
			err = b.skipTrailer()
			if err == nil {
				b.unreadLength = 0
				return count, io.EOF
			}
		}
	}
	b.err = err
	if err == io.EOF {
		b.err = io.ErrUnexpectedEOF
	}
	return count, b.err
}

// skipTrailer consumes the HTTP trailer, which S3 does not use: its trailers are inside the body.
func (b *requestBody) skipTrailer() error {
	for length := 0; length < MaxHeadLength; {
		line, err := b.worker.input.getReader().ReadSlice('\n')
		switch {
		case err != nil || string(line) == "\r\n":
			return err
		case !strings.HasSuffix(string(line), "\r\n"):
			return errors.New("a trailer line does not end with CRLF")
		}
		length += len(line)
	}
	return errors.New("the trailer exceeds the limit of the request head")
}
