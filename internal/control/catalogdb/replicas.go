package catalogdb

import (
	"context"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/control"
)

// WaitForReplicas implements catalog.Catalog. A replica that exceeds ReplicaTimeout is not awaited
// again until it reports a revision.
func (d DB) WaitForReplicas(ctx context.Context) error {
	_, revision, err := d.ReadValue(ctx, control.CatalogRevisionKey, control.ErrNotInitialized)
	if err != nil {
		return err
	}
	return d.WaitForProxies(ctx, control.ReplicaPrefix, "a catalog change", func(entry *mvccpb.KeyValue) bool {
		reported, _ := strconv.ParseInt(string(entry.Value), 10, 64)
		return reported >= revision
	})
}

// WaitForProbes extends WaitForReplicas to the proxies without a lease. It always waits for MaxCatalogAge, because a proxy
// that has started from its cache is unknown to the control plane.
func (d DB) WaitForProbes(ctx context.Context) error {
	deadline := time.Now().Add(MaxCatalogAge)
	if err := d.WaitForReplicas(ctx); err != nil {
		return err
	}
	interruptible.Sleep(ctx, time.Until(deadline))
	return ctx.Err()
}
