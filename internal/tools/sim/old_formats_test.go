package sim

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
)

// No cluster operates at versions 1 and 2, but a disk may hold what they stored. These functions create such states.

// editRecords applies edit to the record of k on every server.
func (s *script) editRecords(k *key, edit func(*protocol.KeyState)) {
	for _, server := range s.servers {
		edited := *server.records[k.index]
		edit(&edited.KeyState)
		server.restoreRecord(k, &edited)
	}
}

// eraseDecisions removes the stored lists of decisions, which an accept of version 2 did not have.
func (s *script) eraseDecisions() {
	s.editRecords(s.key, func(state *protocol.KeyState) {
		if state.Consensus != nil {
			state.Consensus = new(*state.Consensus)
			state.Consensus.Decisions = ""
		}
	})
}

// eraseReservations removes the stored reservations, which a change of version 1 or 2 did not make.
func (s *script) eraseReservations() {
	s.editRecords(s.key, func(state *protocol.KeyState) {
		if state.Consensus == nil {
			return
		}
		state.Consensus = new(*state.Consensus)
		state.Consensus.Reserved = protocol.Reservation{}
		if *state.Consensus == (protocol.Consensus{}) {
			state.Consensus = nil
		}
	})
}

// eraseMarkerWatermarks removes the marker watermarks, which version 2 did not raise when it reclaimed a tombstone.
func (s *script) eraseMarkerWatermarks() {
	for _, server := range s.servers {
		if server.disk.partition != nil {
			partition := *server.disk.partition
			partition.MarkerWatermark = protocol.DataTimestamp{}
			server.editDisk().partition = &partition
		}
	}
}

// permitReclaim lets the servers reclaim the tombstone of k as version 1 did: without a query or a write watermark.
func (s *script) permitReclaim(k *key) {
	s.forEachHolder(allSlots, func(holder *server) {
		partition := *holder.disk.partition
		partition.Watermarks.Reclaim = holder.records[k.index].State.ID.Version.Timestamp
		holder.publishPartition(&partition)
	})
}

// storeClaimInFormat2 replaces the stored claim of the upload, which must list one attempt, by its encoding in format 2.
func (s *script) storeClaimInFormat2() {
	var claim struct {
		Version       protocol.VersionID
		IsConditional bool
		Position      [16]byte
		Base          [25]byte
		Attempt       [8]byte
	}
	convertedCount := 0
	s.editRecords(s.upload.recordKey, func(state *protocol.KeyState) {
		value := state.State.Values[protocol.RegisterTags]
		outcome, tags := change.SplitOutcome(value)
		if outcome == "" {
			return
		}
		require.NoError(s.t, binary.Read(strings.NewReader(outcome), binary.BigEndian, &claim))
		require.Len(s.t, outcome, binary.Size(claim))
		encoded := slices.Concat(claim.Version[:], claim.Position[:])
		if claim.IsConditional {
			encoded = slices.Concat(claim.Version[:], claim.Attempt[:], claim.Base[:])
		}
		state.State.Values[protocol.RegisterTags] = string(append([]byte{value[0], byte(len(encoded))}, encoded...)) + tags
		convertedCount++
	})
	require.GreaterOrEqual(s.t, convertedCount, commitQuorum)
}
