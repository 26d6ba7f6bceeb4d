package changefeed

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"ecstore/internal/base/codec"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/feed"
	"ecstore/internal/rpc/wire"
)

const (
	// recordFormat is the first byte of a checkpoint, of a segment and of a cursor.
	recordFormat    = 1
	maxFeedIDLength = 64
	// tokenSeparator follows the name of the proxy in the token of an owner.
	tokenSeparator = "/"
)

// checkpoint is the stored progress of one shard. It is immutable.
type checkpoint struct {
	// exists is false for a shard that has no record. version is that of the record.
	exists  bool
	version [16]byte
	// storedTime is the servers' time of the write.
	storedTime time.Time
	// owner is in the attributes of the record, where a condition can check it. It is empty after a handover.
	owner string
	// catalogSequence is that of the catalog which logs reflects. A proxy with an older one would skip the changes of a new feed.
	catalogSequence int64
	// watermarkNanos is the lowest one of partitions, or the time of the latest round if there are none.
	watermarkNanos uint64
	logs           []logBounds
	partitions     []feed.Checkpoint
}

// logBounds has the segment numbers of one feed in one shard.
type logBounds struct {
	feedID string
	// The segments below deleted are gone. A cursor below first has expired. Those below next exist or have existed, and
	// have the events of every change before the checkpoint's watermark.
	deleted, first, next uint64
}

func (c *checkpoint) findLog(feedID string) (_ logBounds, exists bool) {
	index := slices.IndexFunc(c.logs, func(bounds logBounds) bool { return bounds.feedID == feedID })
	if index < 0 {
		return logBounds{}, false
	}
	return c.logs[index], true
}

// encode keeps only the cursors of the holders of each partition. Without that, partitions that have stopped at different
// times would each store those of the whole cluster.
func (c *checkpoint) encode(getAssignment func(protocol.PartitionID) *protocol.Assignment) []byte {
	data := codec.AppendUint64(codec.AppendUvarint([]byte{recordFormat}, uint64(c.catalogSequence)), c.watermarkNanos)
	data = codec.AppendUvarint(data, uint64(len(c.logs)))
	for _, bounds := range c.logs {
		data = codec.AppendUvarint(codec.AppendString(data, bounds.feedID), bounds.deleted)
		data = codec.AppendUvarint(codec.AppendUvarint(data, bounds.first), bounds.next)
	}
	var sets []map[protocol.NodeID]protocol.Position
	setNumbers := map[*feed.Cursors]uint64{nil: 0}
	for _, partition := range c.partitions {
		if partition.Cursors == nil {
			continue
		}
		if setNumbers[partition.Cursors] == 0 {
			sets = append(sets, map[protocol.NodeID]protocol.Position{})
			setNumbers[partition.Cursors] = uint64(len(sets))
		}
		for _, node := range getAssignment(partition.Partition).Nodes {
			if position, exists := partition.Cursors.Positions[node]; exists {
				sets[setNumbers[partition.Cursors]-1][node] = position
			}
		}
	}
	data = codec.AppendUvarint(data, uint64(len(sets)))
	for _, set := range sets {
		data = codec.AppendUvarint(data, uint64(len(set)))
		for _, node := range slices.Sorted(maps.Keys(set)) {
			data = wire.AppendPosition(codec.AppendUvarint(data, uint64(node)), set[node])
		}
	}
	data = codec.AppendUvarint(data, uint64(len(c.partitions)))
	for _, partition := range c.partitions {
		data = codec.AppendUvarint(codec.AppendUvarint(data, uint64(partition.Partition)), setNumbers[partition.Cursors])
		data = wire.AppendDataTimestamp(codec.AppendUint64(data, partition.WatermarkNanos), partition.Released)
	}
	return data
}

func decodeCheckpoint(data []byte, info *object.Info, partitionCount int) (*checkpoint, error) {
	r := wire.NewReader(data)
	checkFormat(&r.Reader)
	c := &checkpoint{exists: true, version: info.Version, storedTime: parseStoredTime(info), owner: info.Attributes, catalogSequence: r.ReadSize(), watermarkNanos: r.ReadUint64()}
	for range r.ReadCount("log_count", math.MaxInt32) {
		c.logs = append(c.logs, logBounds{r.ReadString(maxFeedIDLength), r.ReadUvarint(), r.ReadUvarint(), r.ReadUvarint()})
	}
	sets := []*feed.Cursors{nil}
	for range r.ReadCount("cursor_set_count", partitionCount) {
		set := &feed.Cursors{Positions: map[protocol.NodeID]protocol.Position{}}
		for range r.ReadCount("cursor_count", math.MaxInt32) {
			node := protocol.NodeID(r.ReadUvarint32())
			set.Positions[node] = r.ReadPosition()
		}
		sets = append(sets, set)
	}
	for range r.ReadCount("partition_count", partitionCount) {
		partition := feed.Checkpoint{Partition: protocol.PartitionID(r.ReadBounded("partition", uint64(partitionCount-1)))}
		partition.Cursors = sets[r.ReadBounded("cursor_set", uint64(len(sets)-1))]
		partition.WatermarkNanos, partition.Released = r.ReadUint64(), r.ReadDataTimestamp()
		if partition.Cursors == nil && partition.WatermarkNanos != 0 {
			r.Fail("partition=%d has a watermark and no cursors", partition.Partition)
		}
		c.partitions = append(c.partitions, partition)
	}
	return c, r.Finish()
}

func checkFormat(r *codec.Reader) {
	if format := r.ReadUint8(); format != recordFormat {
		r.Fail("format=%d, expected %d", format, recordFormat)
	}
}

// readCheckpoint returns a checkpoint that does not exist if the shard has none.
func (s *shard) readCheckpoint() (*checkpoint, error) {
	data, info, err := object.ReadContent(s.service.Store, object.FormatFeedCheckpointKey(s.index))
	if errors.Is(err, object.ErrNotFound) {
		return new(checkpoint), nil
	}
	var stored *checkpoint
	if err == nil {
		stored, err = decodeCheckpoint(data, &info, s.service.PartitionCount)
	}
	if err != nil {
		return nil, fmt.Errorf("read the checkpoint of shard %d: %w", s.index, err)
	}
	return stored, nil
}
