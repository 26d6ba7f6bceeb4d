package httpserver

import "fmt"

// chunkedLength is the content length, and the unsent length, of an open chunked response.
const chunkedLength = -2

// SupportsChunks reports whether the client's HTTP version permits SendChunk.
func (e *Exchange) SupportsChunks() bool { return e.worker.isHTTP11 }

// IsSendingChunks reports whether SendChunk has started a response that has neither ended nor failed.
func (e *Exchange) IsSendingChunks() bool { return e.unsentLength == chunkedLength }

// SendChunk sends data, which must not be empty, as part of a response of unknown length. The first
// call sends the head with status. Unless SendLastChunk follows, the connection is aborted.
func (e *Exchange) SendChunk(status int, data []byte) {
	var err error
	if e.Status == 0 {
		e.Status, e.unsentLength = status, chunkedLength
		err = e.worker.writeHead(status, e.headerLines, chunkedLength, formatChunk(data))
	} else if e.IsSendingChunks() {
		err = e.worker.writeBody(formatChunk(data))
	}
	if err != nil {
		e.unsentLength = -1
	} else if e.IsSendingChunks() {
		e.SentLength += int64(len(data))
	}
}

// SendLastChunk sends data, which may be empty, and ends a response that IsSendingChunks.
func (e *Exchange) SendLastChunk(data []byte) {
	e.unsentLength = 0
	chunks := formatChunk(data)
	if len(data) > 0 {
		chunks = append(chunks, formatChunk(nil)...)
	}
	if e.worker.writeBody(chunks) != nil {
		e.unsentLength = -1
	} else {
		e.SentLength += int64(len(data))
	}
}

func formatChunk(data []byte) []byte { return fmt.Appendf(nil, "%x\r\n%s\r\n", len(data), data) }
