package control

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
)

// A repeated probe has the shorter timeout, because the other changes of the process wait for it.
const firstProbeTimeout, repeatedProbeTimeout = 5 * time.Second, time.Second

// clientProof says that the client of a change still waited after catalogRevision. A change that begins after that client has left
// gets a higher revision, so the proof holds until the entry changes.
type clientProof struct {
	probe           catalog.Probe
	catalogRevision int64
}

// probeClient returns nil if ctx has no catalog.Probe. catalogRevision must have been committed.
func probeClient(ctx context.Context, catalogRevision int64) (*clientProof, error) {
	probe := catalog.GetProbe(ctx)
	if probe == nil {
		return nil, nil
	} else if !probe(firstProbeTimeout) {
		return nil, object.ErrAbandoned
	}
	return &clientProof{probe, catalogRevision}, nil
}

// renewProof probes the client again if the entry of edit has changed since edit.proof. s has only that entry.
func (d database) renewProof(ctx context.Context, edit catalogEdit, s *state) error {
	if edit.proof == nil || edit.proof.catalogRevision == s.catalogRevision {
		return nil
	}
	// etcd treats a transaction without operations as a serializable read.
	response, err := d.commit(ctx, isEntryUnchanged(edit.key, &state{catalog: s.catalog, catalogRevision: edit.proof.catalogRevision}), clientv3.OpGet(catalogRevisionKey))
	if err != nil {
		return err
	} else if !response.Succeeded && !edit.proof.probe(repeatedProbeTimeout) {
		return object.ErrAbandoned
	}
	edit.proof.catalogRevision = s.catalogRevision
	return nil
}
