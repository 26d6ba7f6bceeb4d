package engine

import (
	"fmt"
	"maps"
	"strings"
	"sync"
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/logrecord"
)

const maxUploadCount = 1 << 16

type uploadKey struct {
	key     string
	version protocol.VersionID
	index   protocol.Slot
}

type openUpload struct {
	blobID logrecord.BlobID
	expiry time.Duration
}

// uploadTable maps unfinished uploads to their blobs. It is not persisted, so a restart ends them.
type uploadTable struct {
	mutex sync.Mutex
	open  map[uploadKey]openUpload
}

// submitPiece assigns o to a blob. Offset 0 begins a new one, and leaves an earlier attempt to expire.
func (s *Store) submitPiece(o *operation) error {
	key := uploadKey{strings.Clone(o.Key), o.Mutation.Fragment.Version, o.Mutation.Fragment.Index}
	s.uploads.mutex.Lock()
	upload, isOpen := s.uploads.open[key]
	var err error
	switch {
	case o.PieceOffset != 0 && !isOpen:
		err = fmt.Errorf("%w: piece_offset=%d belongs to no open upload", ErrMissingPiece, o.PieceOffset)
	case !isOpen && len(s.uploads.open) >= maxUploadCount:
		err = fmt.Errorf("%w: upload_count=%d", ErrOverloaded, maxUploadCount)
	default:
		if o.PieceOffset == 0 {
			upload.blobID = s.newBlobID()
		}
		s.uploads.open[key] = openUpload{upload.blobID, s.getUptime() + s.options.UploadTimeout}
	}
	s.uploads.mutex.Unlock()
	if err != nil {
		s.releaseOperation(o)
		return err
	}
	o.BlobID = upload.blobID
	return s.enqueue(o, s.capacity.getLandQueueLimit(o.Key))
}

// finish removes the upload of the last piece r, unless a newer attempt has replaced it.
func (t *uploadTable) finish(r *logrecord.Record) {
	key := uploadKey{r.Key, r.Mutation.Fragment.Version, r.Mutation.Fragment.Index}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.open[key].blobID == r.BlobID {
		delete(t.open, key)
	}
}

// getUploadTime returns the time with which the expiry of an unfinished upload is compared. A full store would refuse the
// next piece, so it keeps the earlier ones only for the grace period.
func (s *Store) getUploadTime(now time.Duration) time.Duration {
	if s.capacity.disk.Load().isFull {
		return now + max(s.options.UploadTimeout-s.options.GracePeriod, 0)
	}
	return now
}

// expire reports whether uploads remain.
func (t *uploadTable) expire(now time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.open, func(_ uploadKey, upload openUpload) bool { return upload.expiry <= now })
	return len(t.open) != 0
}
