package operator

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/format"
	"ecstore/internal/control"
)

// Action is an operator command that has changed the cluster or exported its secrets. No field may hold a secret.
type Action struct {
	Command string `json:"command"`
	// User and Host are not verified, because all operators share the cluster secret.
	User string `json:"user"`
	Host string `json:"host"`
	// Subject names what Command does not, such as the ID of a new access key.
	Subject string `json:"subject,omitempty"`
}

// PutAction returns the operation that makes every running member log action. It does nothing while a member may support only version 1.
func PutAction(action Action) clientv3.Op {
	return clientv3.OpTxn([]clientv3.Cmp{control.HasMinimum(control.VersionKey, uint64(format.Version2))}, []clientv3.Op{clientv3.OpPut(control.ActionKey, control.EncodeJSON(action))}, nil)
}

// RecordAction commits PutAction by itself.
func (o *Operator) RecordAction(ctx context.Context, action Action) error {
	_, err := o.Commit(ctx, nil, PutAction(action))
	return err
}
