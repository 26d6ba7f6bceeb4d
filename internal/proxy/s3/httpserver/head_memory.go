package httpserver

import (
	"bufio"
	"bytes"
)

const (
	// maxIncompleteHeads bounds the requests that hold a goroutine and a reader while they wait for the rest of their head.
	maxIncompleteHeads = 4096
	// The requests in progress whose heads exceed maxUnchargedHeadLength have at most maxChargedHeadBytes in them.
	maxUnchargedHeadLength, maxChargedHeadBytes = 2 << 10, 32 << 20
)

// waitForHead is peekHead. Above maxIncompleteHeads it closes the connection that has waited longest, so that stalled
// clients do not keep new ones out.
func (w *worker) waitForHead(reader *bufio.Reader) ([]byte, error) {
	buffered, _ := reader.Peek(reader.Buffered())
	if head := findHead(buffered); head != nil {
		return head, nil
	}
	if len(buffered) > 0 && !bytes.Contains(bytes.TrimLeft(buffered, "\r\n"), []byte("\r\n\r\n")) {
		defer w.server.incompleteHeads.removeTransport(w.server.incompleteHeads.addTransport(w.socket.transport))
	}
	return peekHead(reader)
}

// callHandler counts the head toward maxChargedHeadBytes, until releaseHead.
func (w *worker) callHandler() {
	if length := int64(len(w.head)); length > maxUnchargedHeadLength {
		w.chargedHeadLength = length
		w.exchange.ExceedsHeadMemory = w.server.chargedHeadBytes.Add(length) > maxChargedHeadBytes
	}
	w.server.config.Handler(&w.exchange)
}

// releaseHead ends the charges for the head of the current request, if it has any.
func (w *worker) releaseHead() {
	w.releaseLargeHead()
	if w.chargedHeadLength != 0 {
		w.server.chargedHeadBytes.Add(-w.chargedHeadLength)
		w.chargedHeadLength = 0
	}
}
