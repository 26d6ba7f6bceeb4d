package s3

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/minio/crc64nvme"

	"ecstore/internal/base/admission"
	"ecstore/internal/base/buffer"
	"ecstore/internal/object"
	"ecstore/internal/proxy/s3/httpserver"
	"ecstore/internal/proxy/transfer"
	"ecstore/internal/s3api/s3err"
)

const (
	// documentMemory bounds the working memory of listings and of requests with a large document. Another
	// two thirds of it hold the documents that clients are sending or reading.
	documentMemory = 48 << 20
	// A request reserves decodedSizeRatio times the size of its document, and at most maxDecodedSize. Both
	// follow from the limits of package xmlinput.
	decodedSizeRatio = 16
	maxDecodedSize   = 16 << 20
	// bodyRelayLength is small, because no budget covers the buffer through which a large body arrives.
	bodyRelayLength = 2 << 10
	// listEntrySize is what a listing reserves for each entry of its page.
	listEntrySize = 2 << 10
)

func (r *request) getAccount() transfer.Account {
	return r.budget.GetAccount(r.bucketName, admission.PriorityBulk)
}

// reserveMemory replaces the request's working memory, which sendBody or the end of the request releases.
func (r *request) reserveMemory(size int) (err error) {
	r.memory.Release()
	r.memory, err = r.getAccount().NewReservation(size)
	return err
}

func (r *request) releaseMemory() {
	r.memory.Release()
	buffer.Put(r.document)
	r.document = nil
}

// readBody returns the verified body of a request whose body is a document. It is valid until the response starts.
func (r *request) readBody(maxSize int64) ([]byte, error) {
	p, err := r.openPayload()
	switch {
	case err != nil:
	case p.size > maxSize:
		err = r.newLengthError(maxSize)
	case 0 <= p.size && p.size <= transfer.MaxUnbudgetedDocument:
		r.document = buffer.Get(int(p.size))
		_, err = io.ReadFull(p, r.document)
	default:
		err = r.receiveLargeBody(p, maxSize)
	}
	if err != nil {
		return nil, err
	}
	if _, err = p.finish(crc64nvme.Checksum(r.document)); err != nil {
		return nil, err
	}
	r.waitForLateFIN()
	return r.document, nil
}

// receiveLargeBody sets r.document. It takes working memory only when the client has sent the last byte.
func (r *request) receiveLargeBody(p *payload, maxSize int64) error {
	received, relay := r.getAccount().NewDocument(), buffer.Get(bodyRelayLength)
	defer received.Close()
	defer buffer.Put(relay)
	size, err := io.CopyBuffer(received, io.LimitReader(p, maxSize+1), relay)
	if err != nil {
		return err
	} else if size > maxSize {
		return r.newLengthError(maxSize)
	}
	p.source = http.NoBody
	if err := r.reserveMemory(min(decodedSizeRatio*int(size), maxDecodedSize)); err != nil {
		return err
	}
	r.document = buffer.Get(int(size))
	return received.CopyTo(bytes.NewBuffer(r.document[:0]))
}

func (r *request) newLengthError(maxSize int64) error {
	return s3err.MaxMessageLengthExceeded.Errorf("the body of %s exceeds %d bytes", r.operation.name, maxSize)
}

// sendDocument answers 200 with document as an XML element called rootName.
func (r *request) sendDocument(rootName string, document any) error {
	err := r.sendXML(http.StatusOK, xml.Name{Space: xmlNamespace, Local: rootName}, document)
	if r.isWrite() && errors.Is(err, object.ErrOverloaded) {
		// SlowDown would tell the client that nothing was done.
		return fmt.Errorf("%w: %v", s3err.ServiceUnavailable.Errorf("%s was executed, but the proxy has no memory for its result; retry with backoff", r.operation.name), err)
	}
	return err
}

func (r *request) sendXML(status int, root xml.Name, document any) error {
	return r.sendBody(status, xmlContentType, func(body io.Writer) error {
		if !r.IsSendingChunks() {
			io.WriteString(body, xml.Header) // A write within MaxUnbudgetedDocument cannot fail.
		}
		// Below a name with a Space, encoding/xml would give each element with an XMLName the empty namespace.
		start := xml.StartElement{Name: xml.Name{Local: root.Local}}
		if root.Space != "" {
			start.Attr = []xml.Attr{{Name: xml.Name{Local: "xmlns"}, Value: root.Space}}
		}
		return xml.NewEncoder(body).EncodeElement(document, start)
	})
}

// sendJSON answers 200. It does not escape the characters of HTML, which would make a stored document six times as long.
func (r *request) sendJSON(document any) error {
	return r.sendBody(http.StatusOK, jsonContentType, func(body io.Writer) error {
		encoder := json.NewEncoder(body)
		encoder.SetEscapeHTML(false)
		return encoder.Encode(document)
	})
}

// sendBody answers with the output of encode, which it keeps in the budget or in a spool. It releases the request's working
// memory before it waits for the client.
func (r *request) sendBody(status int, contentTypeLine string, encode func(body io.Writer) error) error {
	r.stopHeartbeat()
	body := r.getAccount().NewDocument()
	defer body.Close()
	if err := encode(body); err != nil {
		return fmt.Errorf("encode the response: %w", err)
	}
	r.releaseMemory()
	if r.IsSendingChunks() {
		err := body.CopyTo(chunkWriter{r})
		if err == nil {
			r.SendLastChunk(nil)
		}
		return err
	}
	r.AddHeaderLines(contentTypeLine)
	if r.Method == "HEAD" {
		r.SendHead(status, body.GetLength())
		return nil
	}
	return body.CopyTo(r.Stream(status, body.GetLength()))
}

// chunkWriter continues a response that has begun with SendChunk.
type chunkWriter struct{ *request }

// Write implements io.Writer. Its chunks are small, because each is copied and the client may read slowly.
func (w chunkWriter) Write(data []byte) (int, error) {
	const maxChunkLength = 32 << 10
	for chunk := range slices.Chunk(data, maxChunkLength) {
		w.SendChunk(http.StatusOK, chunk)
		if !w.IsSendingChunks() {
			return 0, httpserver.ErrClientWrite
		}
	}
	return len(data), nil
}
