package storage

import (
	"fmt"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine"
)

const identityRecord = "identity"

// Identity binds a data directory to one node of one cluster. Another node would report the
// directory's keys for partitions whose writes it never received.
type Identity struct {
	ClusterID string
	Node      protocol.NodeID
}

// claimStore records identity in a store that has none, and otherwise compares the two.
func claimStore(disk *engine.Store, identity Identity) error {
	expected := fmt.Sprintf("cluster_id=%q node_id=%d", identity.ClusterID, identity.Node)
	switch actual := string(disk.GetRecord(identityRecord)); actual {
	case expected:
		return nil
	case "":
		waiter := engine.NewWaiter()
		return waiter.Wait(disk.PutRecord(identityRecord, []byte(expected), waiter))
	default:
		return fmt.Errorf("the data belongs to %s, but this server has %s", actual, expected)
	}
}
