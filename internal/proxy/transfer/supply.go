package transfer

import (
	"time"

	"ecstore/internal/coordinator"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/rpc"
)

// LandFragments encodes the whole body of an existing version, and lands only the fragments in placements. That has the
// effect of a late duplicate of the writer's lands. It fails unless all of them are acknowledged.
func (e *Encoder) LandFragments(cluster *coordinator.Cluster, key string, version protocol.VersionID, placements *quorum.Placements, client protocol.Client) error {
	var run coordinator.Run
	route := run.Prepare(cluster, key, rpc.LaneBulk, coordinator.PurposeWrite)
	p := e.newPipeline(cluster, &run, &route, version, client)
	p.placements, p.isDraining = *placements, true
	for slot := range placements.FindServers().All() {
		if p.nodes[slot] == nil {
			return protocol.ErrNotLanded
		}
	}
	for e.more {
		e.LimitPieces(cluster, key)
		if err := e.EncodePiece(); err != nil {
			return err
		}
		permit, err := cluster.AcquirePiecePermit(p.nodes[:], placements, e.GetPieceLength(), client)
		if err != nil {
			return err
		}
		p.sendPiece(e, placements, permit)
		if err := p.awaitAllSlots(placements); err != nil {
			return err
		}
	}
	return nil
}

// awaitAllSlots returns once a draining p has had every piece acknowledged by all of placements.
func (p *pipeline) awaitAllSlots(placements *quorum.Placements) error {
	for start := time.Now(); ; p.awaitReply() {
		switch all, ready := p.getPlacements(); {
		case ready == *placements:
			return nil
		case all != *placements, time.Since(start) > p.cluster.GetTiming().Deadline && p.findProgressing(all, &ready) != all:
			return protocol.ErrNotLanded
		}
	}
}
