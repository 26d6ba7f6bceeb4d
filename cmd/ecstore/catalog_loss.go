package main

import (
	"cmp"
	"context"
	"fmt"

	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/operator"
	"ecstore/internal/object"
)

// printCatalogLoss precedes the confirmation of `repair accept-loss`. loss may be nil.
func printCatalogLoss(s *operatorSession, loss *operator.CatalogLoss) {
	if loss == nil {
		return
	}
	fmt.Fprintf(s.errorOutput, "The restored control plane cannot replay the catalog's log: %s\n"+
		"Its lost entries will be skipped, which can undo changes of buckets and revive revoked keys, and all lifecycle rules will be removed.\n"+
		"Each bucket that has ever been versioned will keep every version.\n"+
		"Start every stopped proxy first, because its cache may have those changes.\n", loss.ReplayError)
}

// replaceHiddenRecords prints the skipped entries of the catalog's log even if it fails, and again in each repetition until it has succeeded.
func (s *operatorSession) replaceHiddenRecords(ctx context.Context, store object.Store, loss *operator.Loss) error {
	replaceError := s.ReplaceHiddenRecords(ctx, store, mirror.NewLog(store, s.credentials), loss)
	skipped, err := s.ReadSkippedEntries(context.WithoutCancel(ctx))
	if skipped == nil {
		return cmp.Or(replaceError, err)
	}
	loss.Catalog = skipped
	fmt.Fprintf(s.errorOutput, "Skipped the entries %v of the catalog's log, and any after %d that only the lost disks knew of.\n"+
		"Check `ecstore key list` and the buckets, repeat the missing revocations and changes, set the lifecycle rules, suspensions and history intervals again, and take a backup.\n", skipped.SkippedEntries, skipped.LastSequence)
	if replaceError != nil {
		return replaceError
	}
	return s.ForgetSkippedEntries(ctx)
}
