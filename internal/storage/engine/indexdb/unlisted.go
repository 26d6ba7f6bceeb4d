package indexdb

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/sstable"
)

const IndexTableSuffix = ".sst"

// ListUnlistedFiles returns the names of the table files that the manifest does not list.
func (x *Index) ListUnlistedFiles() ([]string, error) {
	names, listErr := x.FS.List(x.Directory)
	levels, err := x.Current.DB.SSTables()
	if err = errors.Join(listErr, err); err != nil {
		return nil, err
	}
	isListed := make(map[string]bool)
	for _, table := range slices.Concat(levels...) {
		isListed[table.BackingSSTNum.String()+IndexTableSuffix] = true
	}
	return slices.DeleteFunc(names, func(name string) bool { return isListed[name] || !strings.HasSuffix(name, IndexTableSuffix) }), nil
}

// ReadFirstValue calls decode with the newest value of the first key of table in the table file name, if it has one.
func (x *Index) ReadFirstValue(name string, table byte, decode func(value []byte) error) (isFound bool, _ error) {
	file, err := x.FS.Open(x.FS.PathJoin(x.Directory, name))
	if err != nil {
		return false, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return false, errors.Join(err, file.Close())
	}
	options := x.Current.buildOptions()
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
