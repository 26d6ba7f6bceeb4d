package control

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
)

// Before cluster version 4, the rehearsal of a restore had the ID of the real cluster, and could begin a log term of the log
// without the storage servers. A copy of the catalog from such a release may thus have a number that hides real changes.
// An untrusted copy counts as having no change, so the log alone supplies the catalog.

// isCopyTrusted reports whether a copy with sequence, which was written at copyVersion, is a state of the log in a cluster at clusterVersion.
// Version 4 trusts no older copy, which it can afford because the upgrade has stored a snapshot. Version 3 distrusts only
// the start of a log term, which is as far as a rehearsal without servers could get.
func isCopyTrusted(sequence int64, copyVersion, clusterVersion format.Version) bool {
	return copyVersion >= format.Version4 || clusterVersion < format.Version4 && !mirror.IsLaterTermStart(sequence)
}

func (s *state) hasTrustedCatalog(clusterVersion format.Version) bool {
	return isCopyTrusted(s.catalog.LogSequence, s.clusterMap.ClusterVersion, clusterVersion)
}

// discardCatalog makes lookups fail until the control plane or the log has supplied a catalog. s must not be published yet.
func (s *state) discardCatalog() {
	s.catalog, s.unloggedRevocations = catalog.NewContents(), map[string]*struct{}{}
	s.catalogRevision, s.isAhead, s.allowsLookahead = 0, false, false
	s.knownSequence = 1
}

// distrustStoredCatalog returns the operations that make the control plane replay the whole log. They must accompany the upload
// of a map of version 4 to members that run on directories from before the upgrade.
func (d catalogDatabase) distrustStoredCatalog(ctx context.Context) ([]clientv3.Op, error) {
	operations, err := d.restartReplay(ctx, 0)
	return append(operations, clientv3.OpDelete(outboxPrefix, clientv3.WithPrefix()), clientv3.OpDelete(revocationPrefix, clientv3.WithPrefix())), err
}
