package httpserver

import "sync"

// tlsBatchSize is the plaintext whose records go out in one system call.
const tlsBatchSize = 128 << 10

// The buffers are pooled, because most connections are idle at any moment.
var tlsBatches = sync.Pool{New: func() any { return new([]byte) }}

// writeEncrypted collects the records of head and body and writes them together, where crypto/tls
// alone would make one system call per record of at most 16 KiB.
func (c *connection) writeEncrypted(head, body []byte) error {
	batch := tlsBatches.Get().(*[]byte)
	c.socket.batch = batch
	defer func() {
		c.socket.batch = nil
		tlsBatches.Put(batch)
	}()
	for len(head) > 0 || len(body) > 0 {
		*batch = (*batch)[:0]
		length := min(len(body), tlsBatchSize)
		for _, plaintext := range [...][]byte{head, body[:length]} {
			if _, err := c.stream.Write(plaintext); err != nil {
				return err
			}
		}
		if err := c.socket.writePair(*batch, nil); err != nil {
			return err
		}
		head, body = nil, body[length:]
	}
	return nil
}
