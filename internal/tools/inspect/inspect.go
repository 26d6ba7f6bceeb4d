// Package inspect reports what each of a key's 14 servers holds, without resolving or changing it.
package inspect

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"sync"
	"time"

	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// Report describes one key.
type Report struct {
	Key       string               `json:"key"`
	Partition protocol.PartitionID `json:"partition"`
	Epoch     protocol.Epoch       `json:"epoch"`
	Slots     []SlotReport         `json:"slots"`
}

// SlotReport is the reply of one server. If Error is set, the fields after it are not.
type SlotReport struct {
	Slot  int    `json:"slot"`
	Node  string `json:"node"`
	Error string `json:"error,omitempty"`

	ReplicaState string `json:"standing,omitempty"`
	// Marker is nil if the server has none.
	Marker    *MarkerReport    `json:"marker"`
	Fragments []FragmentReport `json:"fragments"`
}

// MarkerReport is a durable marker with its metadata. A metadata timestamp is zero until the first
// update of that register.
type MarkerReport struct {
	Version          string    `json:"version"`
	DataTimestamp    time.Time `json:"data_timestamp"`
	HeadersTimestamp time.Time `json:"headers_timestamp,omitzero"`
	TagsTimestamp    time.Time `json:"tags_timestamp,omitzero"`
	Deleted          bool      `json:"deleted"`
	Confirmed        bool      `json:"confirmed"`
	Size             int64     `json:"size"`
	Checksum         string    `json:"crc64nvme"`
}

// FragmentReport is one fragment. One that is not durable is unfinished or superseded.
type FragmentReport struct {
	Version string `json:"version"`
	Index   int    `json:"index"`
	Durable bool   `json:"durable"`
}

var replicaStateNames = map[protocol.ReplicaState]string{
	protocol.ReplicaVoter: "voter", protocol.ReplicaStale: "restarted",
	protocol.ReplicaEmpty: "empty", protocol.ReplicaJoining: "joining",
}

// InspectKey asks all servers of a store key, and waits until they answer or ctx ends.
func InspectKey(ctx context.Context, client *rpc.Client, clusterMap *placement.Map, key string) *Report {
	partition := clusterMap.GetPartition(key)
	assignment := &clusterMap.Partitions[partition]
	report := &Report{key, partition, assignment.Epoch, make([]SlotReport, protocol.SlotCount)}
	request := rpc.Bytes(wire.AppendRequest(nil, &protocol.Request{
		Kind: protocol.RequestRead, Partition: partition, Epoch: assignment.Epoch, Key: key, Describe: true,
	}))
	var group sync.WaitGroup
	for slot, id := range assignment.Nodes {
		group.Go(func() {
			node, entry := clusterMap.GetNode(id), &report.Slots[slot]
			entry.Slot, entry.Node = slot, node.Name
			payload, err := client.GetPeer(uint32(id), node.Address).Exchange(ctx, rpc.LaneInteractive, request)
			if err == nil {
				err = entry.describeReply(payload)
			}
			if err != nil {
				entry.Error = err.Error()
			}
		})
	}
	group.Wait()
	return report
}

func (s *SlotReport) describeReply(payload []byte) error {
	var reply protocol.Reply
	if err := wire.DecodeReply(payload, &reply); err != nil {
		return err
	}
	if reply.Status != protocol.StatusOK {
		return fmt.Errorf("the server refused: %v", reply.Status)
	}
	s.ReplicaState = replicaStateNames[reply.ReplicaState]
	if id, marker := &reply.State.ID, reply.State.Marker; marker != nil {
		headersNanos, _ := id.Metadata[protocol.RegisterHeaders].Parts()
		tagsNanos, _ := id.Metadata[protocol.RegisterTags].Parts()
		s.Marker = &MarkerReport{
			Version: hex.EncodeToString(id.Version.ID[:]), DataTimestamp: convertNanos(id.Version.Timestamp.Nanos()),
			HeadersTimestamp: convertNanos(headersNanos), TagsTimestamp: convertNanos(tagsNanos),
			Deleted: marker.Deleted, Confirmed: reply.Confirmed.Covers(id),
			Size: marker.Size, Checksum: fmt.Sprintf("%016x", marker.Checksum),
		}
		for index := range reply.Held.All() {
			s.Fragments = append(s.Fragments, FragmentReport{s.Marker.Version, int(index), true})
		}
	}
	for _, entry := range reply.Inventory {
		s.Fragments = append(s.Fragments, FragmentReport{hex.EncodeToString(entry.Version[:]), int(entry.Index), false})
	}
	return nil
}

func convertNanos(nanos uint64) time.Time {
	if nanos == 0 {
		return time.Time{}
	}
	return time.Unix(0, int64(nanos)).UTC()
}

// IsComplete reports whether every server has the same live version and metadata, and only its own
// fragment.
func (r *Report) IsComplete() bool {
	first := r.Slots[0].Marker
	return first != nil && !slices.ContainsFunc(r.Slots, func(s SlotReport) bool {
		return !slices.Equal(s.Fragments, []FragmentReport{{first.Version, s.Slot, true}}) ||
			!s.Marker.HeadersTimestamp.Equal(first.HeadersTimestamp) || !s.Marker.TagsTimestamp.Equal(first.TagsTimestamp)
	})
}

// IsAbsent reports whether every server replied with neither a live marker nor a fragment.
func (r *Report) IsAbsent() bool {
	return !slices.ContainsFunc(r.Slots, func(s SlotReport) bool {
		return s.Error != "" || len(s.Fragments) > 0 || s.Marker != nil && !s.Marker.Deleted
	})
}
