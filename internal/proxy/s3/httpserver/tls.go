package httpserver

import "ecstore/internal/base/buffer"

// tlsBatchSize is the plaintext whose records go out in one system call.
const tlsBatchSize = 128 << 10

// tlsRecordAllowance covers the headers and tags of the records of a batch, except in a new connection.
const tlsRecordAllowance = 512

// writeEncrypted collects the records of head and body and writes them together, where crypto/tls
// alone would make one system call per record of at most 16 KiB.
func (c *connection) writeEncrypted(head, body []byte) error {
	// The buffer is no larger than the write, because a slow client keeps it.
	c.socket.batch = buffer.Get(len(head) + min(len(body), tlsBatchSize) + tlsRecordAllowance)
	defer func() {
		buffer.Put(c.socket.batch)
		c.socket.batch = nil
	}()
	for len(head) > 0 || len(body) > 0 {
		c.socket.batch = c.socket.batch[:0]
		length := min(len(body), tlsBatchSize)
		for _, plaintext := range [...][]byte{head, body[:length]} {
			if _, err := c.stream.Write(plaintext); err != nil {
				return err
			}
		}
		if err := c.socket.writePair(c.socket.batch, nil); err != nil {
			return err
		}
		head, body = nil, body[length:]
	}
	return nil
}
