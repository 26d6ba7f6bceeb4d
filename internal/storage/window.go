package storage

import (
	"fmt"

	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// windowRead is one wire.StreamWindow in progress. It holds a reference to stream until finish.
type windowRead struct {
	server *Server
	call   rpc.Call
	window wire.StreamWindow
	stream *stream
	reader *openFragment
	status protocol.Status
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
func (w *windowRead) run() { w.finish(protocol.StatusOK) }

// shed implements task.
func (w *windowRead) shed() { w.finish(protocol.StatusOverloaded) }

func (w *windowRead) finish(status protocol.Status) {
	w.status = status
	w.call.Reply(w)
	w.server.metrics.countRequest(w.call.Lane(), classWindow, w.status)
	if w.stream != nil {
		w.server.streams.releaseStream(w.stream)
	}
}

// AppendTo implements rpc.Encoder. It reads the window directly into the transport's frame.
func (w *windowRead) AppendTo(destination []byte) []byte {
	if w.status == protocol.StatusOK && w.window.Length > 0 {
		frame := wire.AppendStreamData(reserveCapacity(destination, wire.StreamDataOverhead+w.window.Length), wire.StreamData{})
		data := frame[len(frame) : len(frame)+w.window.Length]
		w.call.GetFaults().WaitForDiskRead()
		length, err := w.reader.ReadAt(data, w.window.Offset)
		if length == len(data) {
			// The receiver verifies too, and uses the intact chunks.
			if layout := w.reader.layout; layout != nil && !layout.VerifyRange(w.window.Index, w.window.Offset, data) {
				w.reportCorruption()
			}
			return frame[:len(frame)+length]
		}
		w.status = w.server.classifyError("", fmt.Errorf("window offset=%d length=%d of fragment_size=%d: %w", w.window.Offset, len(data), w.reader.Size(), err))
	}
	return wire.AppendStreamData(destination, wire.StreamData{Status: w.status})
}

func (w *windowRead) reportCorruption() {
	w.server.metrics.corruptFragmentCount.Add(1)
	if err := w.reader.MarkDamaged(fmt.Errorf("the window at offset=%d has a chunk that fails its checksum", w.window.Offset)); err != nil {
		w.server.logWarning("cannot mark a fragment as damaged", "", err)
	}
}
