package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/sstable"
)

const indexTableSuffix = ".sst"

// verifyUnlistedCheckpoint follows the replay. position is that of a checkpoint which the manifest does not list. If a crash has
// preceded its commit, nothing was freed for it. Otherwise the manifest has lost its end, and the index lacks the copies of compaction.
func (op *opener) verifyUnlistedCheckpoint(position logPosition) error {
	s := op.store
	if len(s.space.missing) != 0 || s.recovery.MayLackMarkers || position.isAfter(s.applied.logPosition) {
		return errors.New("its manifest lacks a checkpoint, and segments of the previous one are missing")
	}
	return nil
}

// findUnlistedCheckpoint returns the latest log position, from opened on, of the checkpoint records in tables that
// the manifest does not list, or nil. The index must be read-only, because Pebble otherwise deletes those tables.
func (x *index) findUnlistedCheckpoint(opened logPosition) (latest *logPosition, _ error) {
	names, listErr := x.fs.List(x.directory)
	levels, err := x.current.db.SSTables()
	if err = errors.Join(listErr, err); err != nil {
		return nil, err
	}
	isListed := make(map[string]bool)
	for _, table := range slices.Concat(levels...) {
		isListed[table.BackingSSTNum.String()+indexTableSuffix] = true
	}
	for _, name := range names {
		if isListed[name] || !strings.HasSuffix(name, indexTableSuffix) {
			continue
		}
		// Any other error means that a crash has interrupted the write of the table.
		if header, err := x.readTableCheckpoint(name); errors.Is(err, syscall.EIO) {
			// A torn sector fails every read, and the table may hold a checkpoint. %v hides the errno, so that the index is rebuilt.
			return nil, fmt.Errorf("read the unlisted table=%q: %v", name, err)
		} else if isDiskFailure(err) {
			return nil, err
		} else if err == nil && header != nil && !opened.isAfter(header.position.logPosition) {
			opened, latest = header.position.logPosition, &header.position.logPosition
		}
	}
	return latest, nil
}

// readTableCheckpoint returns the newest checkpoint record in the table file name, or nil.
func (x *index) readTableCheckpoint(name string) (*checkpointRecord, error) {
	file, err := x.fs.Open(x.fs.PathJoin(x.directory, name))
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	options := x.current.buildOptions()
	options.EnsureDefaults()
	reader, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	defer reader.Close()
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, []byte{tableCheckpoint + 1}, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	entry := iterator.SeekGE([]byte{tableCheckpoint}, 0)
	if entry == nil {
		return nil, iterator.Error()
	}
	value, _, err := entry.Value(nil)
	if err != nil {
		return nil, err
	}
	header := new(checkpointRecord)
	return header, header.decode(value)
}
