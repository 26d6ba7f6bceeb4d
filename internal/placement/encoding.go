package placement

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"time"

	"ecstore/internal/base/format"
	"ecstore/internal/protocol"
)

// An encoded map is the difference from a base map; a full map is the difference from an empty one.
// Numbers are uvarints and strings have a length prefix:
//
//	format, base version, version, cluster ID, command sequence (from format 4), node count, partition count,
//	count, changed nodes; count, changed partitions; count, all moves; CRC-32 (4 bytes)
//
// The format is the cluster version.

// maintenanceFlag, in the state of a node of format 2, says that the Unix time of Node.MaintenanceEnd follows the node.
const maintenanceFlag NodeState = 1 << 6

// abandonedFlag, in the state of a node of format 4, is Node.IsAbandoned.
const abandonedFlag NodeState = 1 << 5

// ErrBaseMismatch means that a delta was computed from another version than the given base.
var ErrBaseMismatch = errors.New("map delta does not apply to this base version")

// Encode returns the full encoding of m.
func (m *Map) Encode() []byte { return m.EncodeDelta(&Map{}) }

// EncodeDelta returns the changes from base, an earlier version of the same map, to m.
func (m *Map) EncodeDelta(base *Map) []byte {
	data := appendNumbers(nil, uint64(m.ClusterVersion), base.Version, m.Version)
	data = appendStrings(data, m.ClusterID)
	if m.ClusterVersion >= format.Version4 {
		data = appendNumbers(data, m.CommandSequence)
	}
	data = appendNumbers(data, uint64(len(m.Nodes)), uint64(len(m.Partitions)))
	data = appendChanges(data, base.Nodes, m.Nodes, m.appendNode)
	data = appendChanges(data, base.Partitions, m.Partitions, m.appendAssignment)
	data = appendNumbers(data, uint64(len(m.Moves)))
	for _, move := range m.Moves {
		var copied uint64
		if move.Copied {
			copied = 1
		}
		data = appendNumbers(data, uint64(move.Partition), uint64(move.Slot), uint64(move.Destination), copied)
	}
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

func appendChanges[T comparable](data []byte, base, current []T, appendItem func([]byte, T) []byte) []byte {
	var items []byte
	var count uint64
	for index, item := range current {
		if index >= len(base) || base[index] != item {
			items = appendItem(appendNumbers(items, uint64(index)), item)
			count++
		}
	}
	return append(appendNumbers(data, count), items...)
}

func (m *Map) appendNode(data []byte, node Node) []byte {
	data = appendStrings(data, node.Name, node.Address, node.AdminAddress, node.Zone, node.Rack, node.Host)
	if node.IsAbandoned && m.ClusterVersion >= format.Version4 {
		node.State |= abandonedFlag
	}
	if node.IsInMaintenance() && m.ClusterVersion >= format.Version2 {
		return appendNumbers(data, uint64(node.Weight), uint64(node.State|maintenanceFlag), uint64(node.Group), uint64(node.MaintenanceEnd.Unix()))
	}
	return appendNumbers(data, uint64(node.Weight), uint64(node.State), uint64(node.Group))
}

func (m *Map) appendAssignment(data []byte, assignment protocol.Assignment) []byte {
	data = appendNumbers(data, uint64(assignment.Epoch), uint64(assignment.Joining))
	for _, id := range assignment.Nodes {
		data = appendNumbers(data, uint64(id))
	}
	if m.ClusterVersion < format.Version2 {
		return data
	}
	data = appendNumbers(data, uint64(len(assignment.GetFormerHolders())))
	for _, id := range assignment.GetFormerHolders() {
		data = appendNumbers(data, uint64(id))
	}
	data = appendNumbers(data, uint64(len(assignment.GetPredecessors())))
	for _, predecessor := range assignment.GetPredecessors() {
		data = appendNumbers(data, uint64(predecessor.Node), uint64(predecessor.Slot), uint64(predecessor.LostEpoch))
	}
	return data
}

func appendNumbers(data []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		data = binary.AppendUvarint(data, number)
	}
	return data
}

func appendStrings(data []byte, texts ...string) []byte {
	for _, text := range texts {
		data = append(appendNumbers(data, uint64(len(text))), text...)
	}
	return data
}

// Decode parses and validates the result of Encode.
func Decode(data []byte) (*Map, error) { return ApplyDelta(&Map{}, data) }

// ApplyDelta returns the map that results from base and the result of EncodeDelta.
func ApplyDelta(base *Map, data []byte) (*Map, error) {
	length := len(data) - crc32.Size
	if length < 0 || crc32.ChecksumIEEE(data[:length]) != binary.LittleEndian.Uint32(data[length:]) {
		return nil, fmt.Errorf("encoded map of %d bytes fails its checksum", len(data))
	}
	d := &decoder{data: data[:length]}
	d.version = format.Version(d.readNumber(math.MaxUint16))
	if !d.version.IsSupported() {
		return nil, fmt.Errorf("map format %d is not supported: expected at most %d", d.version, format.Latest)
	}
	baseVersion := d.readNumber(math.MaxUint64)
	m := &Map{Version: d.readNumber(math.MaxUint64), ClusterID: d.readString(), ClusterVersion: d.version}
	if baseVersion != base.Version || (baseVersion != 0 && m.ClusterID != base.ClusterID) {
		return nil, ErrBaseMismatch
	}
	if d.version >= format.Version4 {
		m.CommandSequence = d.readNumber(math.MaxUint64)
	}
	m.Nodes = make([]Node, d.readNumber(uint64(len(base.Nodes)+length)))
	m.Partitions = make([]protocol.Assignment, d.readNumber(uint64(len(base.Partitions)+length)))
	copy(m.Nodes, base.Nodes)
	copy(m.Partitions, base.Partitions)
	readChanges(d, m.Nodes, d.readNode)
	readChanges(d, m.Partitions, d.readAssignment)
	for range d.readNumber(uint64(len(m.Partitions))) {
		m.Moves = append(m.Moves, Move{
			Partition:   protocol.PartitionID(d.readNumber(math.MaxUint32)),
			Slot:        protocol.Slot(d.readNumber(math.MaxUint8)),
			Destination: protocol.NodeID(d.readNumber(math.MaxUint32)),
			Copied:      d.readNumber(1) == 1,
		})
	}
	if d.failed || len(d.data) != 0 {
		return nil, fmt.Errorf("encoded map version %d is malformed", m.Version)
	}
	if err := m.Validate(); err != nil {
		return nil, err
	}
	return m, nil
}

// decoder returns zero values after its first failure.
type decoder struct {
	data    []byte
	version format.Version
	failed  bool
}

func (d *decoder) fail() { d.data, d.failed = nil, true }

func (d *decoder) readNumber(maximum uint64) uint64 {
	number, length := binary.Uvarint(d.data)
	if length <= 0 || number > maximum {
		d.fail()
		return 0
	}
	d.data = d.data[length:]
	return number
}

func (d *decoder) readString() string {
	length := d.readNumber(math.MaxUint64)
	if length > uint64(len(d.data)) {
		d.fail()
		return ""
	}
	text := string(d.data[:length])
	d.data = d.data[length:]
	return text
}

func readChanges[T any](d *decoder, items []T, readItem func(index uint64) T) {
	for range d.readNumber(uint64(len(items))) {
		index := d.readNumber(uint64(len(items) - 1))
		items[index] = readItem(index)
	}
}

func (d *decoder) readNode(index uint64) Node {
	node := Node{
		ID:   protocol.NodeID(index + 1),
		Name: d.readString(), Address: d.readString(), AdminAddress: d.readString(),
		Zone: d.readString(), Rack: d.readString(), Host: d.readString(),
		Weight: uint32(d.readNumber(math.MaxUint32)),
		State:  NodeState(d.readNumber(math.MaxUint8)),
		Group:  uint32(d.readNumber(math.MaxUint32)),
	}
	if node.State&abandonedFlag != 0 && d.version >= format.Version4 {
		node.State &^= abandonedFlag
		node.IsAbandoned = true
	}
	if node.State&maintenanceFlag != 0 && d.version >= format.Version2 {
		node.State &^= maintenanceFlag
		node.MaintenanceEnd = time.Unix(int64(d.readNumber(math.MaxInt64)), 0).UTC()
	}
	return node
}

func (d *decoder) readAssignment(uint64) protocol.Assignment {
	assignment := protocol.Assignment{
		Epoch:   protocol.Epoch(d.readNumber(math.MaxUint32)),
		Joining: protocol.SlotSet(d.readNumber(math.MaxUint16)),
	}
	for slot := range assignment.Nodes {
		assignment.Nodes[slot] = protocol.NodeID(d.readNumber(math.MaxUint32))
	}
	if d.version >= format.Version2 {
		assignment.History = d.readHistory()
	}
	return assignment
}

func (d *decoder) readHistory() *protocol.HolderHistory {
	var history protocol.HolderHistory
	for range d.readNumber(uint64(len(d.data))) {
		history.FormerHolders = append(history.FormerHolders, protocol.NodeID(d.readNumber(math.MaxUint32)))
	}
	for range d.readNumber(uint64(len(d.data))) {
		history.Predecessors = append(history.Predecessors, protocol.Predecessor{
			Node:      protocol.NodeID(d.readNumber(math.MaxUint32)),
			Slot:      protocol.Slot(d.readNumber(protocol.SlotCount - 1)),
			LostEpoch: protocol.Epoch(d.readNumber(math.MaxUint32)),
		})
	}
	if len(history.FormerHolders)+len(history.Predecessors) == 0 {
		return nil
	}
	return new(history)
}
