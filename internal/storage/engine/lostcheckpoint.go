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
func findUnlistedCheckpoint(x *index, opened logPosition) (latest *logPosition, _ error) {
	names, err := x.listUnlistedFiles()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		var header checkpointRecord
		isFound, err := x.readFirstValue(name, tableCheckpoint, header.decode)
		// Any other error means that a crash has interrupted the write of the table.
		switch {
		case errors.Is(err, syscall.EIO):
			// A torn sector fails every read, and the table may hold a checkpoint. %v hides the errno, so that the index is rebuilt.
			return nil, fmt.Errorf("read the unlisted table=%q: %v", name, err)
		case isDiskFailure(err):
			return nil, err
		case err == nil && isFound && !opened.isAfter(header.position.logPosition):
			opened, latest = header.position.logPosition, &header.position.logPosition
		}
	}
	return latest, nil
}

// listUnlistedFiles returns the names of the table files that the manifest does not list.
func (x *index) listUnlistedFiles() ([]string, error) {
	names, listErr := x.FS.List(x.Directory)
	levels, err := x.current.db.SSTables()
	if err = errors.Join(listErr, err); err != nil {
		return nil, err
	}
	isListed := make(map[string]bool)
	for _, table := range slices.Concat(levels...) {
		isListed[table.BackingSSTNum.String()+indexTableSuffix] = true
	}
	return slices.DeleteFunc(names, func(name string) bool { return isListed[name] || !strings.HasSuffix(name, indexTableSuffix) }), nil
}

// readFirstValue calls decode with the newest value of the first key of table in the table file name, if it has one.
func (x *index) readFirstValue(name string, table byte, decode func(value []byte) error) (isFound bool, _ error) {
	file, err := x.FS.Open(x.FS.PathJoin(x.Directory, name))
	if err != nil {
		return false, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return false, errors.Join(err, file.Close())
	}
	options := x.current.buildOptions()
	options.EnsureDefaults()
	reader, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return false, errors.Join(err, readable.Close())
	}
	defer reader.Close()
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, []byte{table + 1}, sstable.AssertNoBlobHandles)
	if err != nil {
		return false, err
	}
	defer iterator.Close()
	entry := iterator.SeekGE([]byte{table}, 0)
	if entry == nil {
		return false, iterator.Error()
	}
	value, _, err := entry.Value(nil)
	if err != nil {
		return false, err
	}
	return true, decode(value)
}
