package control

import (
	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
)

// Before cluster version 4, the rehearsal of a restore had the ID of the real cluster, and could begin a term of the log
// without the storage servers. A copy of the catalog from such a release may thus have a number that hides real changes.
// An untrusted copy counts as having no change, so the log alone supplies the catalog.

// IsCopyTrusted reports whether a copy with sequence, which was written at copyVersion, is a state of the log in a cluster at clusterVersion.
// Version 4 trusts no older copy, which it can afford because the upgrade has stored a snapshot. Version 3 distrusts only
// the start of a log term, which is as far as a rehearsal without servers could get.
func IsCopyTrusted(sequence int64, copyVersion, clusterVersion format.Version) bool {
	return copyVersion >= format.Version4 || clusterVersion < format.Version4 && !mirror.IsLaterTermStart(sequence)
}

// HasTrustedCatalog reports whether IsCopyTrusted holds for the catalog of s.
func (s *State) HasTrustedCatalog(clusterVersion format.Version) bool {
	return IsCopyTrusted(s.Catalog.LogSequence, s.ClusterMap.ClusterVersion, clusterVersion)
}

// DiscardCatalog makes lookups fail until the control plane or the log has supplied a catalog. s must not be published yet.
func (s *State) DiscardCatalog() {
	s.Catalog, s.UnloggedRevocations = catalog.NewContents(), map[string]*struct{}{}
	s.CatalogRevision, s.IsAhead, s.AllowsLookahead = 0, false, false
	s.KnownSequence = 1
}
