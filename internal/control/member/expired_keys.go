package member

import (
	"context"
	"log/slog"
	"time"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/catalogdb"
)

const (
	keyRemovalInterval   = 10 * time.Minute
	keyRemovalRetryDelay = 10 * time.Second
)

// runKeyRemovals removes the expired access keys until ctx ends.
func (s *Server) runKeyRemovals(ctx context.Context, log *mirror.Log) {
	for {
		delay := keyRemovalInterval
		if err := (catalogdb.DB{Database: s.local}).RemoveExpiredKeys(ctx, log); err != nil {
			slog.Debug("removing the expired access keys failed and will be retried", "error", err)
			delay = keyRemovalRetryDelay
		}
		if !interruptible.Sleep(ctx, delay) {
			return
		}
	}
}
