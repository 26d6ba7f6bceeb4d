package control

import (
	"context"

	"ecstore/internal/base/format"
	"ecstore/internal/placement"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// FetchMap returns the map of node, or nil if that cannot be later than known, which may be nil.
func FetchMap(ctx context.Context, client *rpc.Client, node *placement.Node, known *placement.Map) (*placement.Map, error) {
	var knownVersion uint64
	// The version of an older format proves nothing, because a rehearsal may have raised it.
	if known != nil && known.ClusterVersion >= format.Version4 {
		knownVersion = known.Version
	}
	payload, err := ExchangeMessage(ctx, client, node, wire.AppendMapRequest(nil, knownVersion))
	if err == nil {
		payload, err = wire.DecodeMapReply(payload)
	}
	if err != nil || len(payload) == 0 {
		return nil, err
	}
	return placement.Decode(payload)
}

// ExchangeMessage returns the reply of node, for which it waits up to RequestTimeout.
func ExchangeMessage(ctx context.Context, client *rpc.Client, node *placement.Node, message []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, RequestTimeout)
	defer cancel()
	return client.GetPeer(uint32(node.ID), node.Address).Exchange(ctx, rpc.LaneRepair, rpc.Bytes(message))
}
