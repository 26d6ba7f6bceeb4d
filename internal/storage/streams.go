package storage

import (
	"errors"
	"sync"
	"time"

	"ecstore/internal/base/admission"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
)

const (
	maxStreamCount = 16384
	// maxStreamFragments allows every index of the versions of a read's two requests.
	maxStreamFragments = protocol.MaxRequestsPerSlot * protocol.SlotCount
	// earlyCloseCapacity bounds each of the two generations of streamTable.earlyCloses.
	earlyCloseCapacity = 4096
)

var errTooManyStreams = errors.New("too many open streams")

// getStreamTenant returns the bucket of key, except that all repair is one tenant.
func getStreamTenant(lane rpc.Lane, key string) admission.Tenant {
	if lane == rpc.LaneRepair {
		return 0
	}
	return object.GetTenant(key)
}

type fragmentID struct {
	version protocol.VersionID
	index   protocol.Slot
}

// stream holds the fragments that one read has pinned. streamTable.mutex guards its fields.
type stream struct {
	readers map[fragmentID]*openFragment
	expiry  *time.Timer
	// share is the stream's part of streamTable.capacity.
	share admission.Request
	// referenceCount counts the table and each window in progress. The last one closes the readers.
	referenceCount int
}

// streamTable holds the open streams.
type streamTable struct {
	// capacity keeps the slow downloads of one bucket from taking the streams of the others, and of repair.
	capacity    *admission.Semaphore
	idleTimeout time.Duration

	mutex   sync.Mutex
	streams map[protocol.StreamID]*stream
	// earlyCloses holds recently closed IDs, newest generation first. A read that did not wait for
	// this server closes its stream while the request that opens it is still queued, or on another
	// lane; that stream would otherwise stay open for idleTimeout.
	earlyCloses [2]map[protocol.StreamID]bool
}

func newStreamTable(maxStreams int, idleTimeout time.Duration) *streamTable {
	table := &streamTable{capacity: admission.NewSemaphore(admission.Config{Capacity: int64(maxStreams)}), idleTimeout: idleTimeout, streams: map[protocol.StreamID]*stream{}}
	table.earlyCloses[0] = map[protocol.StreamID]bool{}
	return table
}

// addFragment takes ownership of reader, even if it fails. A new stream is charged to tenant.
func (t *streamTable) addFragment(tenant admission.Tenant, id protocol.StreamID, fragment fragmentID, reader *openFragment) error {
	isRetained, err := t.retainReader(admission.Request{Tenant: tenant}, id, fragment, reader)
	if !isRetained {
		reader.Close()
	}
	return err
}

func (t *streamTable) retainReader(share admission.Request, id protocol.StreamID, fragment fragmentID, reader *openFragment) (isRetained bool, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	open := t.streams[id]
	switch {
	case t.earlyCloses[0][id] || t.earlyCloses[1][id] || open != nil && open.readers[fragment] != nil:
		return false, nil
	case open == nil && !t.capacity.TryAcquire(share), open != nil && len(open.readers) == maxStreamFragments:
		return false, errTooManyStreams
	case open == nil:
		open = &stream{readers: map[fragmentID]*openFragment{}, share: share, referenceCount: 1}
		open.expiry = time.AfterFunc(t.idleTimeout, func() { t.removeStream(id) })
		t.streams[id] = open
	}
	open.readers[fragment] = reader
	return true, nil
}

// acquireReader restarts the idle timeout and returns an open fragment, or nil. The reader stays
// valid until releaseStream.
func (t *streamTable) acquireReader(id protocol.StreamID, fragment fragmentID) (*stream, *openFragment) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	open := t.streams[id]
	if open == nil || open.readers[fragment] == nil {
		return nil, nil
	}
	open.expiry.Reset(t.idleTimeout)
	open.referenceCount++
	return open, open.readers[fragment]
}

func (t *streamTable) releaseStream(open *stream) {
	t.mutex.Lock()
	open.referenceCount--
	isUnused := open.referenceCount == 0
	t.mutex.Unlock()
	if isUnused {
		t.capacity.Release(open.share)
		for _, reader := range open.readers {
			reader.Close()
		}
	}
}

// closeStream removes a stream and keeps it from opening again.
func (t *streamTable) closeStream(id protocol.StreamID) {
	t.mutex.Lock()
	if len(t.earlyCloses[0]) == earlyCloseCapacity {
		t.earlyCloses = [2]map[protocol.StreamID]bool{{}, t.earlyCloses[0]}
	}
	t.earlyCloses[0][id] = true
	t.mutex.Unlock()
	t.removeStream(id)
}

func (t *streamTable) removeStream(id protocol.StreamID) {
	t.mutex.Lock()
	open := t.streams[id]
	delete(t.streams, id)
	t.mutex.Unlock()
	if open != nil {
		open.expiry.Stop()
		t.releaseStream(open)
	}
}

func (t *streamTable) closeAll() {
	t.mutex.Lock()
	streams := t.streams
	t.streams = map[protocol.StreamID]*stream{}
	t.mutex.Unlock()
	for _, open := range streams {
		open.expiry.Stop()
		t.releaseStream(open)
	}
}

func (t *streamTable) countStreams() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.streams)
}
