package rpc

import "encoding/binary"

// maxPrefetchCount bounds the payloads of one Prefetch call.
const maxPrefetchCount = 32

// prefetchRequests passes the next buffered payloads to a Prefetcher, and returns their number.
func (c *serverConnection) prefetchRequests() int {
	prefetcher, isPrefetcher := c.server.handler.(Prefetcher)
	if !isPrefetcher {
		return maxPrefetchCount
	}
	payloads := c.nextPayloads[:0]
	for data := c.socket.reader.data[c.socket.reader.offset:]; len(data) >= headerSize && len(payloads) < maxPrefetchCount; {
		size := headerSize + getPayloadSize(data)
		if size > len(data) {
			break
		}
		payloads, data = append(payloads, data[headerSize:size]), data[size:]
	}
	if len(payloads) > 1 {
		prefetcher.Prefetch(payloads)
	}
	clear(payloads)
	c.nextPayloads = payloads
	return len(payloads)
}

func getPayloadSize(header []byte) int {
	return int(binary.LittleEndian.Uint32(header[sizeOffset:]) & (1<<24 - 1))
}
