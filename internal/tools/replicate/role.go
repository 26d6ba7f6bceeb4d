package replicate

import (
	"context"

	"github.com/cenkalti/backoff/v5"

	"ecstore/internal/s3api/s3err"
	"ecstore/internal/tools/feedclient"
)

const maxRoleAttempts = 6

// Role is the part that the destination of a copy has in a replication.
type Role struct {
	// IsPromoted says that it has become the primary in a failover.
	IsPromoted bool
	// IsPrimaryOfSource says that the source of the copy is its replica.
	IsPrimaryOfSource bool
}

// ReadRole returns the zero Role for another store, and for a key that may not read cursors. source is nil for Swift.
func ReadRole(ctx context.Context, source, destination *Site) (role Role, _ error) {
	var err error
	destination.identity, err = destination.bucket.ProbeIdentity(ctx)
	if err != nil || destination.identity == "" {
		return role, err
	}
	if source != nil {
		if source.identity, err = source.bucket.ProbeIdentity(ctx); err != nil {
			return role, err
		}
	}
	_, err = backoff.Retry(ctx, func() (_ struct{}, err error) {
		role, err = readCursorsOfRole(ctx, source, destination)
		if feedclient.HasCode(err, s3err.AccessDenied) {
			err = nil
		}
		return struct{}{}, err
	}, backoff.WithMaxTries(maxRoleAttempts))
	return role, err
}

func readCursorsOfRole(ctx context.Context, source, destination *Site) (role Role, _ error) {
	_, promoted, err := destination.findPromotion(ctx)
	role.IsPromoted = promoted != nil
	if err != nil || source == nil || source.identity == "" {
		return role, err
	}
	progress, err := destination.loadCheckpoint(ctx, source.formatCursorName())
	if err != nil || progress == nil {
		return role, err
	}
	_, promoted, err = source.findPromotion(ctx)
	role.IsPrimaryOfSource = promoted == nil
	return role, err
}
