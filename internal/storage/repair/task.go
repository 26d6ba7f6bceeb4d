package repair

import (
	"strings"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/protocol/recovery"
	"ecstore/internal/storage/background"
)

// taskHost is the recovery.Host of one goroutine. It acquires its processor to read keys, keeps it for the
// computation that follows, and releases it before each wait.
type taskHost struct {
	*worker
	processor *background.Processor
}

// newHost must be followed by a Release of the processor if the task reads keys.
func (w *worker) newHost(cpuPriority background.CPUPriority) taskHost {
	return taskHost{w, w.service.scheduler.NewProcessor(cpuPriority)}
}

func (h taskHost) GetKey(key string) (protocol.KeyState, error) {
	h.processor.Acquire()
	return h.worker.GetKey(key)
}

func (h taskHost) ListChanges(after uint64, limit int) ([]protocol.Record, bool, error) {
	h.processor.Acquire()
	return h.worker.ListChanges(after, limit)
}

func (h taskHost) ListBacklog(after uint64, limit int) ([]protocol.Record, bool, error) {
	h.processor.Acquire()
	return h.worker.ListBacklog(after, limit)
}

func (h taskHost) ListUnsettled(home protocol.Slot, after uint64, limit int) ([]protocol.Record, bool, error) {
	h.processor.Acquire()
	return h.worker.ListUnsettled(home, after, limit)
}

func (h taskHost) ListConsensus(after uint64, limit int) ([]protocol.Record, bool, error) {
	h.processor.Acquire()
	return h.worker.ListConsensus(after, limit)
}

func (h taskHost) VisitUploadRecords(visit func(*protocol.State)) error {
	h.processor.Acquire()
	iterator, err := h.service.store.NewListingIterator(object.UploadNamespace)
	if err != nil {
		return err
	}
	for key, exists := iterator.NextKey(); exists && strings.HasPrefix(key, object.UploadNamespace); key, exists = iterator.NextKey() {
		if item, isListed := iterator.ReadItem(key); isListed && item.Partition == h.id {
			visit(&item.State.State)
		}
	}
	return iterator.Close()
}

func (h taskHost) Execute(requests []protocol.Request) error {
	if len(requests) == 0 {
		return nil
	}
	h.processor.Acquire()
	group := h.submitRequests(requests)
	h.processor.Release()
	return group.wait()
}

func (h taskHost) StoreTagReservations() error {
	h.processor.Release()
	return h.worker.StoreTagReservations()
}

func (h taskHost) Barrier() error {
	h.processor.Release()
	return h.worker.Barrier()
}

func (h taskHost) Apply(epoch protocol.Epoch, changes []recovery.Change) error {
	h.processor.Release()
	return h.worker.Apply(epoch, changes)
}

func (h taskHost) UpdatePartition(update func(*protocol.Partition) *protocol.Partition) error {
	h.processor.Release()
	return h.worker.UpdatePartition(update)
}

func (h taskHost) RunOperations(assignment *protocol.Assignment, keys []string, build func(int, quorum.Route) quorum.Operation) {
	h.processor.Release()
	h.worker.RunOperations(assignment, keys, build)
}

func (h taskHost) RebuildFragments(assignment *protocol.Assignment, rebuilds []recovery.Rebuild) {
	h.processor.Release()
	h.runRebuilds(h.getStepContext(), assignment, rebuilds)
}
