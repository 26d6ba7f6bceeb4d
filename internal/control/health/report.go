package health

import (
	"encoding/json"
	"fmt"
	"time"

	"ecstore/internal/base/admin"
	"ecstore/internal/base/codec"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc/wire"
)

// maxHeaderLength bounds the JSON part of an encoded Report.
const maxHeaderLength = 1 << 16

// Report is the answer of a storage server to wire.MessageHealth.
type Report struct {
	// Status is nil if the server responds but its state could not be read.
	Status     *admin.StorageStatus `json:"status"`
	MapVersion uint64               `json:"map_version"`
	// DiskError is why a write that the server made for this report failed, other than for lack of space.
	DiskError string `json:"disk_error,omitempty"`
	// SyncDuration is the shortest time that such a write took, or 0 if it is unknown.
	SyncDuration time.Duration `json:"sync_nanoseconds,omitempty"`
	// Slots has an entry for each partition in which the server believes that it is a holder or a former holder.
	Slots []SlotReport `json:"-"`
}

// SlotReport describes one slot of a server.
type SlotReport struct {
	Partition protocol.PartitionID
	Slot      protocol.Slot
	// ReplicaState is protocol.ReplicaJoining if the server has lost the slot.
	ReplicaState protocol.ReplicaState
	// LacksFragments says that the server has no intact home fragment of some committed version, or
	// abstains on a key.
	LacksFragments bool
	KeyCount       int64
	// UnsettledKeyCount is 0 if every version from before the request is complete on all slots or has been
	// overwritten, and otherwise the size of the backlog.
	UnsettledKeyCount int64
	// UnfoundCount is the objects of which the latest repair pass reached too few fragments to decode them.
	UnfoundCount int64
}

// ProxyReport lists the storage servers that did not answer the pings of one proxy.
type ProxyReport struct {
	Name        string            `json:"name"`
	Unreachable []protocol.NodeID `json:"unreachable,omitempty"`
}

// Probe is the outcome of asking one server for its Report.
type Probe struct {
	// Report is nil if the server did not respond, or was not asked.
	Report *Report
	// Err is why Report or its Status is nil.
	Err error
}

// AppendTo implements rpc.Encoder. The slots are binary, because a cluster has up to a million.
func (r *Report) AppendTo(buffer []byte) []byte {
	header, err := json.Marshal(r)
	if err != nil {
		panic(err)
	}
	buffer = codec.AppendString(append(buffer, byte(wire.MessageHealthReply)), string(header))
	buffer = codec.AppendUvarint(buffer, uint64(len(r.Slots)))
	for _, slot := range r.Slots {
		buffer = append(codec.AppendUvarint(buffer, uint64(slot.Partition)), byte(slot.Slot), byte(slot.ReplicaState))
		buffer = codec.AppendBool(buffer, slot.LacksFragments)
		for _, count := range [...]int64{slot.KeyCount, slot.UnsettledKeyCount, slot.UnfoundCount} {
			buffer = codec.AppendUvarint(buffer, uint64(count))
		}
	}
	return buffer
}

// DecodeReport reverses Report.AppendTo.
func DecodeReport(payload []byte) (*Report, error) {
	r, report := wire.NewMessageReader(payload, wire.MessageHealthReply), new(Report)
	header := r.ReadString(maxHeaderLength)
	report.Slots = make([]SlotReport, r.ReadCount("slot_count", placement.MaxPartitionCount))
	for index := range report.Slots {
		report.Slots[index] = SlotReport{
			Partition: protocol.PartitionID(r.ReadUvarint32()), Slot: protocol.Slot(r.ReadEnum("slot", protocol.SlotCount-1)),
			ReplicaState: protocol.ReplicaState(r.ReadUint8()), LacksFragments: r.ReadBool(),
			KeyCount: r.ReadSize(), UnsettledKeyCount: r.ReadSize(), UnfoundCount: r.ReadSize(),
		}
	}
	if err := r.Finish(); err != nil {
		return nil, err
	}
	if err := json.Unmarshal([]byte(header), report); err != nil {
		return nil, fmt.Errorf("%w: %w", wire.ErrMalformed, err)
	}
	return report, nil
}
