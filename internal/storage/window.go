package storage

import (
	"fmt"
	"hash/crc32"

	"ecstore/internal/base/buffer"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/storage/engine/diskio"
)

// windowRead is one wire.StreamWindow in progress. It holds a reference to stream until sendReply.
type windowRead struct {
	server *Server
	call   rpc.Call
	window wire.StreamWindow
	stream *stream
	reader *openFragment
}

func (s *Server) handleStreamWindow(call rpc.Call, payload []byte) error {
	window, err := wire.DecodeStreamWindow(payload)
	if err != nil {
		return err
	}
	w := &windowRead{server: s, call: call, window: window}
	w.stream, w.reader = s.streams.acquireReader(window.Stream, fragmentID{window.Version, window.Index})
	switch {
	case w.reader == nil:
		w.finish(protocol.StatusExpired)
	case window.Length == 0:
		w.finish(protocol.StatusOK)
	default:
		// A shed window would only be sent again. Its sender bounds the windows in flight, and sheds whole ranges.
		request := buildAdmissionRequest(getScheduling(call, payload), w.reader.key)
		request.HasStarted = true
		w.reader.workers.submitTask(w, request)
	}
	return nil
}

func (s *Server) handleStreamClose(payload []byte) error {
	id, err := wire.DecodeStreamClose(payload)
	if err == nil {
		s.streams.closeStream(id)
	}
	return err
}

// run implements task.
func (w *windowRead) run() {
	data := buffer.WrapShared(buffer.Get(w.window.Length))
	defer data.Release()
	checksum, err := w.readData(data.GetBytes())
	if err != nil {
		w.finish(w.server.classifyError("", err))
		return
	}
	w.sendReply(&rpc.Attachment{Prefix: streamDataPrefix, Data: data.GetBytes(), Owner: data, Checksum: checksum}, protocol.StatusOK)
}

// streamDataPrefix precedes the bytes of a window.
var streamDataPrefix = wire.AppendStreamData(nil, wire.StreamData{})

// readData fills data with the window, and returns its CRC32C.
func (w *windowRead) readData(data []byte) (checksum uint32, _ error) {
	w.call.GetFaults().WaitForDiskRead()
	if length, err := w.reader.ReadAt(data, w.window.Offset); length < len(data) {
		return 0, fmt.Errorf("window offset=%d length=%d of fragment_size=%d: %w", w.window.Offset, len(data), w.reader.Size(), err)
	}
	if w.reader.layout == nil {
		return crc32.Checksum(data, diskio.Castagnoli), nil
	}
	// The receiver verifies too, and uses the intact chunks.
	checksum, isIntact := w.reader.layout.ChecksumRange(w.window.Index, w.window.Offset, data)
	if !isIntact {
		w.reportCorruption()
	}
	return checksum, nil
}

// shed implements task.
func (w *windowRead) shed() { w.finish(protocol.StatusOverloaded) }

// finish answers without bytes.
func (w *windowRead) finish(status protocol.Status) {
	w.sendReply(rpc.Bytes(wire.AppendStreamData(nil, wire.StreamData{Status: status})), status)
}

func (w *windowRead) sendReply(reply rpc.Encoder, status protocol.Status) {
	w.call.Reply(reply)
	w.server.metrics.countRequest(w.call.Lane(), classWindow, status)
	if w.stream != nil {
		w.server.streams.releaseStream(w.stream)
	}
}

func (w *windowRead) reportCorruption() {
	w.server.metrics.corruptFragmentCount.Add(1)
	if err := w.reader.MarkDamaged(fmt.Errorf("the window at offset=%d has a chunk that fails its checksum", w.window.Offset)); err != nil {
		w.server.logWarning("cannot mark a fragment as damaged", "", err)
	}
}
