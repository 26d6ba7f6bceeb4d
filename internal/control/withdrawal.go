package control

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/protocol"
)

// A server withdraws its votes in memory, because its disk may fail writes. The control plane therefore records each
// withdrawal before the server gets it, and a later boot of that server reads the records before it answers a request.

// withdrawalPrefix is followed by a node ID, a slash and a partition ID. The value is a Withdrawal. It needs cluster version 4.
const withdrawalPrefix = "/v1/withdrawals/"

// Withdrawal says that a server must not count in Partition until it has stored an epoch after Epoch.
type Withdrawal struct {
	Partition protocol.PartitionID `json:"partition"`
	Epoch     protocol.Epoch       `json:"epoch"`
}

// FormatWithdrawalPrefix returns the prefix of the keys of the withdrawals of node.
func FormatWithdrawalPrefix(node protocol.NodeID) string {
	return fmt.Sprintf("%s%d/", withdrawalPrefix, node)
}

// RecordWithdrawal must precede the message that makes node withdraw.
func (d Database) RecordWithdrawal(ctx context.Context, node protocol.NodeID, withdrawal Withdrawal) error {
	key := fmt.Sprintf("%s%d", FormatWithdrawalPrefix(node), withdrawal.Partition)
	_, err := d.Commit(ctx, nil, clientv3.OpPut(key, EncodeJSON(withdrawal)))
	return err
}
