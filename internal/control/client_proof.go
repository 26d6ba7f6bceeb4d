package control

import (
	"cmp"
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/object"
)

// A repeated probe has the shorter timeout, because the other changes of the catalog wait for it.
const firstProbeTimeout, repeatedProbeTimeout = 5 * time.Second, time.Second

// clientLiveness says that the client of a change still waited after catalogRevision. A change that begins after that client has left
// gets a higher revision, so the proof holds until the entry changes.
type clientLiveness struct {
	probe           catalog.Probe
	catalogRevision int64
}

// probeClient returns nil if ctx has no catalog.Probe. catalogRevision must have been committed.
func probeClient(ctx context.Context, catalogRevision int64) (*clientLiveness, error) {
	probe := catalog.GetProbe(ctx)
	if probe == nil {
		return nil, nil
	} else if catalog.HasRepeatedProbe(ctx) {
		// The entry is contended, and the response has too few bytes for two probes in each change of a request.
		return &clientLiveness{probe: probe}, nil
	} else if !probe(firstProbeTimeout) {
		return nil, object.ErrAbandoned
	}
	return &clientLiveness{probe, catalogRevision}, nil
}

// isProofOutdated reports whether the entry of edit has changed since edit.proof. s has only that entry.
func (d catalogDatabase) isProofOutdated(ctx context.Context, edit catalogEdit, s *state) (bool, error) {
	if edit.proof == nil || edit.proof.catalogRevision == s.catalogRevision {
		return false, nil
	}
	// etcd treats a transaction without operations as a serializable read.
	response, err := d.commit(ctx, isEntryUnchanged(edit.key, &state{catalog: s.catalog, catalogRevision: edit.proof.catalogRevision}), clientv3.OpGet(catalogRevisionKey))
	return err == nil && !response.Succeeded, err
}

// repeatProbe advances p to catalogRevision, which must have been committed.
func (p *clientLiveness) repeatProbe(ctx context.Context, catalogRevision int64) error {
	catalog.RecordRepeatedProbe(ctx)
	if !p.probe(repeatedProbeTimeout) {
		return object.ErrAbandoned
	}
	p.catalogRevision = catalogRevision
	return catalog.CheckClient(ctx)
}

// commitAfterProbe is commitWithReservation for a change with an outdated proof. It reserves the entry for an empty change
// while repeatProbe runs, so no other change outdates that probe, and a takeover cannot apply the change of r.
func (d catalogDatabase) commitAfterProbe(ctx context.Context, log *mirror.Log, conditions []clientv3.Cmp, r writeIntent, repeatProbe func() error) (revision int64, _ error) {
	placeholder := writeIntent{Change: r.buildEmptyChange()}
	if isStored, err := d.storeReservation(ctx, conditions, &placeholder); !isStored {
		return 0, err
	}
	err := repeatProbe()
	if err == nil {
		r.CreateRevision, r.ModRevision = placeholder.CreateRevision, placeholder.ModRevision
		revision, err = d.commitWithReservation(ctx, log, conditions, r)
	}
	if revision == 0 {
		err = cmp.Or(err, d.takeOverReservation(context.WithoutCancel(ctx), log, placeholder))
	}
	return revision, err
}
