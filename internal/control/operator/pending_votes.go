package operator

import (
	"context"

	"ecstore/internal/control"
	"ecstore/internal/control/succession"
)

// ReadPendingVotes returns a record without a Store function.
func ReadPendingVotes(ctx context.Context, d control.Database) (*succession.PendingVotes, error) {
	response, err := d.ReadKeys(ctx, control.PendingVotesKey)
	if err != nil {
		return nil, err
	}
	pending := new(succession.PendingVotes)
	if len(response.Kvs) > 0 {
		pending.Record = response.Kvs[0].Value
	}
	return pending, nil
}
