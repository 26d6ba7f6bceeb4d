// Package nodeid reserves the IDs of new nodes on the storage servers, so that two copies of the control plane, each of
// which needs the grants of a majority, do not give one ID to different nodes.
package nodeid

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"ecstore/internal/base/codec"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

const (
	recordName = "node-ids"
	// maxRoundCount allows for a competing reservation, and for servers that answer only in a later round.
	maxRoundCount = 4
)

// reservation gives the IDs from first to last to the nodes whose names have nameDigest.
type reservation struct {
	first, last protocol.NodeID
	nameDigest  uint64
}

func appendReservation(buffer []byte, r reservation) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, uint64(r.first)), uint64(r.last)), r.nameDigest)
}

func encodeRequest(r reservation) []byte {
	return appendReservation([]byte{byte(wire.MessageReserveNodeIDs)}, r)
}

// encodeReply takes the number of nodes in the server's map.
func encodeReply(stored reservation, nodeCount int) []byte {
	return codec.AppendUvarint(appendReservation([]byte{byte(wire.MessageReserveNodeIDsReply)}, stored), uint64(nodeCount))
}

// decodeMessage returns zero values, which have no ID, for a malformed payload.
func decodeMessage(messageType wire.MessageType, payload []byte) (r reservation, nodeCount int) {
	reader := wire.NewMessageReader(payload, messageType)
	r = reservation{protocol.NodeID(reader.ReadUvarint32()), protocol.NodeID(reader.ReadUvarint32()), reader.ReadUvarint()}
	if messageType == wire.MessageReserveNodeIDsReply {
		nodeCount = int(reader.ReadUvarint32())
	}
	if reader.Finish() != nil {
		return reservation{}, 0
	}
	return r, nodeCount
}

// Registry answers wire.MessageReserveNodeIDs on a storage server.
type Registry struct {
	GetMap func() *placement.Map
	// GetRecord returns nil for a missing record. PutRecord returns once value is durable.
	GetRecord func(name string) []byte
	PutRecord func(name string, value []byte) error

	mutex sync.Mutex
}

// Handle implements rpc.Handler.
func (r *Registry) Handle(call rpc.Call, payload []byte) {
	request, _ := decodeMessage(wire.MessageReserveNodeIDs, payload)
	go func() { call.Reply(rpc.Bytes(encodeReply(r.storeReservation(request), len(r.GetMap().Nodes)))) }()
}

// storeReservation returns the stored reservation, which request replaces if all its IDs are higher.
func (r *Registry) storeReservation(request reservation) reservation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stored, _ := decodeMessage(wire.MessageReserveNodeIDs, r.GetRecord(recordName))
	if request.first <= stored.last {
		return stored
	} else if err := r.PutRecord(recordName, encodeRequest(request)); err != nil {
		slog.Warn("cannot reserve the IDs of new nodes", "error", err)
		return stored
	}
	return request
}

// ReserveRange returns the first of len(nodes) consecutive IDs that neither m nor a replying server has given to other nodes.
// Every server of m that is not removed has granted them, except those in failures. Calls of exchange are concurrent.
func ReserveRange(m *placement.Map, nodes []placement.Node, exchange func(node placement.Node, message []byte) ([]byte, error)) (_ protocol.NodeID, failures map[protocol.NodeID]error, _ error) {
	names := sha256.New()
	for _, node := range nodes {
		fmt.Fprintf(names, "%q", node.Name)
	}
	lastUsed := protocol.NodeID(len(m.Nodes))
	for range maxRoundCount {
		request := reservation{lastUsed + 1, lastUsed + protocol.NodeID(len(nodes)), binary.LittleEndian.Uint64(names.Sum(nil))}
		payloads, errs := make([][]byte, len(m.Nodes)), make([]error, len(m.Nodes))
		var exchanges sync.WaitGroup
		for index, node := range m.Nodes {
			if node.State != placement.StateRemoved {
				exchanges.Go(func() { payloads[index], errs[index] = exchange(node, encodeRequest(request)) })
			}
		}
		exchanges.Wait()
		failures = map[protocol.NodeID]error{}
		for index, node := range m.Nodes {
			stored, nodeCount := decodeMessage(wire.MessageReserveNodeIDsReply, payloads[index])
			if nodeCount > len(m.Nodes) {
				return 0, nil, fmt.Errorf("the control plane is outdated: its map has %d nodes, and that of server %q has %d", len(m.Nodes), node.Name, nodeCount)
			} else if stored != request {
				failures[node.ID] = cmp.Or(errs[index], errNotStored)
				lastUsed = max(lastUsed, stored.last)
			}
		}
		if lastUsed < request.first {
			return request.first, failures, nil
		}
	}
	return 0, nil, fmt.Errorf("another control plane is reserving node IDs, up to node_id=%d", lastUsed)
}

var errNotStored = errors.New("the server cannot store the reservation")
