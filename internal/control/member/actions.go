package member

import (
	"context"
	"log/slog"
	"time"

	"ecstore/internal/base/audit"
	"ecstore/internal/base/interruptible"
	"ecstore/internal/control"
	"ecstore/internal/control/operator"
)

// logActions returns when ctx ends.
func logActions(ctx context.Context, d control.Database) {
	logger := audit.NewLogger(slog.Default(), true)
	for {
		for response := range d.Etcd.Watch(ctx, control.ActionKey) {
			for _, event := range response.Events {
				if action, err := control.DecodeJSON[operator.Action](event.Kv.Key, event.Kv.Value); err != nil {
					slog.Warn("cannot log an operator action", "error", err)
				} else {
					logger.Info("operator action", "command", action.Command, "subject", action.Subject, "user", action.User, "host", action.Host)
				}
			}
		}
		if !interruptible.Sleep(ctx, time.Second) {
			return
		}
	}
}
