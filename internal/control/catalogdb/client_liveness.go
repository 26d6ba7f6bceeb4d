package catalogdb

import (
	"cmp"
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/object"
)

// A repeated probe has the shorter timeout, because the other changes of the catalog wait for it.
const firstProbeTimeout, repeatedProbeTimeout = 5 * time.Second, time.Second

// ClientLiveness says that the client of a change still waited after catalogRevision. A change that begins after that client has left
// gets a higher revision, so the proof holds until the entry changes.
type ClientLiveness struct {
	Probe           catalog.Probe
	catalogRevision int64
}

// ProbeClient returns nil if ctx has no catalog.Probe. catalogRevision must have been committed.
func ProbeClient(ctx context.Context, catalogRevision int64) (*ClientLiveness, error) {
	probe := catalog.GetProbe(ctx)
	if probe == nil {
		return nil, nil
	} else if catalog.HasRepeatedProbe(ctx) {
		// The entry is contended, and the response has too few bytes for two probes in each change of a request.
		return &ClientLiveness{Probe: probe}, nil
	} else if !probe(firstProbeTimeout) {
		return nil, object.ErrAbandoned
	}
	return &ClientLiveness{probe, catalogRevision}, nil
}

// isProofOutdated reports whether the entry of edit has changed since edit.proof. s has only that entry.
func (d DB) isProofOutdated(ctx context.Context, edit Edit, s *control.State) (bool, error) {
	if edit.Proof == nil || edit.Proof.catalogRevision == s.CatalogRevision {
		return false, nil
	}
	// etcd treats a transaction without operations as a serializable read.
	response, err := d.Commit(ctx, isEntryUnchanged(edit.Key, &control.State{Catalog: s.Catalog, CatalogRevision: edit.Proof.catalogRevision}), clientv3.OpGet(control.CatalogRevisionKey))
	return err == nil && !response.Succeeded, err
}

// repeatProbe advances p to catalogRevision, which must have been committed.
func (p *ClientLiveness) repeatProbe(ctx context.Context, catalogRevision int64) error {
	catalog.RecordRepeatedProbe(ctx)
	if !p.Probe(repeatedProbeTimeout) {
		return object.ErrAbandoned
	}
	p.catalogRevision = catalogRevision
	return catalog.CheckClient(ctx)
}

// commitAfterProbe is commitWithReservation for a change with an outdated proof. It reserves the entry for an empty change
// while repeatProbe runs, so no other change outdates that probe, and a takeover cannot apply the change of r.
func (d DB) commitAfterProbe(ctx context.Context, log *mirror.Log, conditions []clientv3.Cmp, r control.WriteIntent, repeatProbe func() error) (revision int64, _ error) {
	placeholder := control.WriteIntent{Change: r.BuildEmptyChange()}
	if isStored, err := d.storeReservation(ctx, conditions, &placeholder); !isStored {
		return 0, err
	}
	err := repeatProbe()
	if err == nil {
		r.CreateRevision, r.ModRevision = placeholder.CreateRevision, placeholder.ModRevision
		revision, err = d.commitWithReservation(ctx, log, conditions, r)
	}
	if revision == 0 {
		err = cmp.Or(err, d.TakeOverReservation(context.WithoutCancel(ctx), log, placeholder))
	}
	return revision, err
}
