package engine

import (
	"fmt"

	"ecstore/internal/base/eventloop"
	"ecstore/internal/storage/engine/diskio"
)

// getTask returns nil for a writer that may block.
func (w *logWriter) getTask() *eventloop.Task {
	if w.committer == nil {
		return nil
	}
	return w.committer.task
}

// writeAndSync makes data, with w.overlays, durable at w.offset.
func (w *logWriter) writeAndSync(data []byte) error {
	c := w.committer
	if c == nil || c.syncThread == nil || !c.task.IsOnLoop() || len(w.overlays) != 0 {
		return callBlocking(w.getTask(), func() error {
			return diskio.WriteAndSync(w.file, data, int64(w.offset), writebackChunkBytes, w.overlays...)
		})
	}
	injectFault := c.store.options.InjectFault
	if err := diskio.CheckFault(injectFault, FileWrite); err != nil {
		return err
	}
	if err := c.syncThread.WriteAndSync(w.active.descriptor.Load(), data, int64(w.offset)); err != nil {
		return fmt.Errorf("%s: %w", w.active.getPath(), err)
	}
	c.task.Sleep(c.store.options.getSyncDelay(FileSync))
	return diskio.CheckFault(injectFault, FileSync)
}
