package rpc

import "encoding/binary"

// maxPrefetchCount bounds the payloads of one Prefetch call.
const maxPrefetchCount = 32

// prefetchRequests passes the next buffered payloads, as far as they have one channel, to its Prefetcher. It
// returns their number.
func (c *serverConnection) prefetchRequests() int {
	var channel *serverChannel
	payloads := c.nextPayloads[:0]
	for data := c.socket.reader.data[c.socket.reader.offset:]; len(data) >= headerSize && len(payloads) < maxPrefetchCount; {
		size := headerSize + getPayloadSize(data)
		if size > len(data) {
			break
		}
		next := c.findChannel(binary.LittleEndian.Uint64(data[callIDOffset:]))
		if next == nil || channel != nil && next != channel {
			break
		}
		channel = next
		payloads, data = append(payloads, data[headerSize:size]), data[size:]
	}
	if len(payloads) > 1 {
		channel.mutex.Lock()
		if prefetcher, isPrefetcher := channel.handler.(Prefetcher); isPrefetcher {
			prefetcher.Prefetch(payloads)
		}
		channel.mutex.Unlock()
	}
	clear(payloads)
	c.nextPayloads = payloads
	return len(payloads)
}

func getPayloadSize(header []byte) int {
	return int(binary.LittleEndian.Uint32(header[sizeOffset:]) & (1<<24 - 1))
}
