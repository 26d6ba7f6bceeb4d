package member

import (
	"context"
	"log/slog"
	"time"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/operator"
)

// quotaInterval is the main part of the time for which clients can write beyond a quota.
const quotaInterval = 5 * time.Second

// runQuotas enforces the quotas of the buckets while the member leads, until ctx ends.
func (s *Server) runQuotas(ctx context.Context, log *mirror.Log) {
	for interruptible.Sleep(ctx, quotaInterval) {
		m := s.monitor.Load()
		if m == nil || m.latest.Load() == nil {
			continue
		}
		if err := operator.EnforceQuotas(ctx, m.DB, log, m.prober, m.latest.Load().cluster.Map); err != nil && ctx.Err() == nil {
			slog.Warn("enforcing the quotas failed and will be retried", "error", err)
		}
	}
}
