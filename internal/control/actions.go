package control

import (
	"context"
	"log/slog"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/format"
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

// RecordAction makes every running member log action. It does nothing while a member may support only version 1.
func (o *Operator) RecordAction(ctx context.Context, action Action) error {
	_, err := o.commit(ctx, []clientv3.Cmp{hasMinimum(versionKey, uint64(format.Version2))}, clientv3.OpPut(actionKey, encodeJSON(action)))
	return err
}

// logActions returns when ctx ends.
func (d database) logActions(ctx context.Context) {
	for {
		for response := range d.etcd.Watch(ctx, actionKey) {
			for _, event := range response.Events {
				if action, err := decodeJSON[Action](event.Kv.Key, event.Kv.Value); err != nil {
					slog.Warn("cannot log an operator action", "error", err)
				} else {
					slog.Info("operator action", "command", action.Command, "subject", action.Subject, "user", action.User, "host", action.Host)
				}
			}
		}
		if !sleep(ctx, time.Second) {
			return
		}
	}
}
