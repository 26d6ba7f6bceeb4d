package member

import (
	"context"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/control"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/placement"
)

// A control plane can fall behind the catalog's log only by a restart on old directories, or by the write of a second control plane.
// Each member therefore compares the catalog with the log from its start on, as a proxy with a lease does, and keeps the result in memory.
// A proxy that cannot read the log relies on that result, so that it can start while the partitions of the log are unavailable.

// logConfirmation is set if the member's latest conclusive comparison has found no change that the catalog lacks.
type logConfirmation struct{ atomic.Bool }

// addHeader is a grpc.UnaryServerInterceptor. It reads the confirmation first, so the response is at least as new as the confirmed catalog.
func (c *logConfirmation) addHeader(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if c.Load() {
		_ = grpc.SetHeader(ctx, metadata.Pairs(control.CatalogConfirmedHeader, "1"))
	}
	return handle(ctx, request)
}

// runLogComparisons updates s.confirmation once per LogPollInterval, until ctx ends. It shares its log with runKeyRemovals and runQuotas.
func (s *Server) runLogComparisons(ctx context.Context) {
	var currentMap atomic.Pointer[placement.Map]
	for refreshMap(ctx, s.local, &currentMap) != nil {
		if !interruptible.Sleep(ctx, catalogdb.LogPollInterval) {
			return
		}
	}
	log, disconnect := s.openLog(currentMap.Load)
	// The disconnection fails a pending read, which would delay the member's stop by a deadline.
	context.AfterFunc(ctx, disconnect)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.runKeyRemovals(ctx, log) })
	tasks.Go(func() { s.runQuotas(ctx, log) })
	for {
		missingSequence, err := catalogdb.DB{Database: s.local}.CheckLogEnd(ctx, log)
		if missingSequence > 0 || err == nil {
			s.confirmation.Store(missingSequence == 0)
		}
		if !interruptible.Sleep(ctx, catalogdb.LogPollInterval) {
			return
		}
		_ = refreshMap(ctx, s.local, &currentMap) // The servers refuse a read with an outdated epoch.
	}
}

// refreshMap stores the map in current, unless that has its version.
func refreshMap(ctx context.Context, d control.Database, current *atomic.Pointer[placement.Map]) error {
	identity, err := d.ReadIdentity(ctx)
	if previous := current.Load(); err != nil || previous != nil && previous.Version == identity.Version {
		return err
	}
	m, err := d.ReadMap(ctx)
	if err == nil {
		current.Store(m)
	}
	return err
}
