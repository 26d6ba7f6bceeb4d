package operator

import (
	"context"
	"errors"

	"github.com/cenkalti/backoff/v5"

	"ecstore/internal/base/format"
	"ecstore/internal/base/interruptible"
	"ecstore/internal/control"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc/wire"
)

// fetchMapStatus asks node at its address. A server at cluster version 3 may lack the message. It then reports the map that it
// uses, which it stores within seconds, and no token.
func (p *Prober) fetchMapStatus(ctx context.Context, m *placement.Map, node *placement.Node) (wire.MapStatus, error) {
	client := p.GetClient(m.ClusterID)
	if m.ClusterVersion < format.Version4 {
		report, err := fetchReport(ctx, client, m, node)
		if err != nil {
			return wire.MapStatus{}, err
		}
		return wire.MapStatus{MapVersion: report.MapVersion}, nil
	}
	payload, err := control.ExchangeMessage(ctx, client, node, []byte{byte(wire.MessageMapStatus)})
	if err != nil {
		return wire.MapStatus{}, err
	}
	return wire.DecodeMapStatusReply(payload)
}

// mapPoll is the outcome of waiting for the holders to store a map.
type mapPoll struct {
	// following has the servers that have received the map from this control plane, and stored those that have also stored it.
	following, stored nodeSet
	// failures has the servers that have not replied, or cannot write their cache file.
	failures map[protocol.NodeID]error
	// newestVersion is the highest map version among following.
	newestVersion uint64
}

// pollReply is the last reply of one server at one address.
type pollReply struct {
	node        protocol.NodeID
	status      wire.MapStatus
	isFollowing bool
	err         error
}

// pollHolders returns once a majority has stored a map of at least minVersion, once every holder has done so or has
// failed, or after Operator.FollowTimeout.
func (c *MembershipChange) pollHolders(ctx context.Context, minVersion uint64) *mapPoll {
	ctx, cancel := context.WithTimeout(ctx, c.operator.FollowTimeout)
	defer cancel()
	targets := c.listTargets()
	replies := make(chan pollReply, len(targets))
	for _, node := range targets {
		go func() { replies <- c.pollServer(ctx, &node, minVersion) }()
	}
	poll := &mapPoll{following: nodeSet{}, stored: nodeSet{}, failures: map[protocol.NodeID]error{}}
	hasReplied := nodeSet{}
	for range targets {
		reply := <-replies
		if reply.err != nil {
			if !hasReplied[reply.node] {
				poll.failures[reply.node] = reply.err
			}
			continue
		}
		hasReplied[reply.node] = true
		delete(poll.failures, reply.node)
		if !reply.isFollowing {
			continue
		}
		poll.following[reply.node] = true
		poll.newestVersion = max(poll.newestVersion, reply.status.MapVersion)
		if reply.status.WriteError != "" {
			poll.failures[reply.node] = errors.New(reply.status.WriteError)
			continue
		}
		poll.stored[reply.node] = true
		// The first test only saves the computation of the second.
		if len(poll.stored) > c.holderCount/2-len(c.excused) && c.isReached(poll.stored) {
			break
		}
	}
	return poll
}

// listTargets has a holder twice if the change gives it another address, because it may restart there before or after the command.
func (c *MembershipChange) listTargets() []placement.Node {
	targets := c.listHolders()
	changed := c.maps[len(c.maps)-1]
	for _, node := range targets {
		if moved := changed.GetNode(node.ID); moved.Address != node.Address {
			targets = append(targets, *moved)
		}
	}
	return targets
}

// pollServer repeats its request for as long as the server replies and does not follow the control plane yet.
func (c *MembershipChange) pollServer(ctx context.Context, node *placement.Node, minVersion uint64) pollReply {
	reply := pollReply{node: node.ID, err: context.DeadlineExceeded}
	intervals := backoff.ExponentialBackOff{InitialInterval: control.MinReplicaPollInterval, MaxInterval: control.MaxReplicaPollInterval, Multiplier: 2}
	for {
		status, err := c.servers.fetchMapStatus(ctx, c.maps[0], node)
		if ctx.Err() != nil {
			return reply
		}
		reply.status, reply.err = status, err
		reply.isFollowing = err == nil && status.MembershipToken == c.token && status.MapVersion >= minVersion
		if err != nil || reply.isFollowing || !interruptible.Sleep(ctx, intervals.NextBackOff()) {
			return reply
		}
	}
}
