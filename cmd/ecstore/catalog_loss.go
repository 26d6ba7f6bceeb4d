package main

import (
	"fmt"

	"ecstore/internal/control/operator"
)

// printCatalogLoss precedes the confirmation of `repair accept-loss`. loss may be nil.
func printCatalogLoss(s *operatorSession, loss *operator.CatalogLoss) {
	if loss == nil {
		return
	}
	fmt.Fprintf(s.errorOutput, "The restored control plane cannot replay the catalog's log: %s\n"+
		"Its lost entries will be skipped, which can undo changes of buckets and revive revoked keys, and all lifecycle rules will be removed.\n"+
		"Start every stopped proxy first, because its cache may have those changes.\n", loss.ReplayError)
}

// printSkippedEntries must also run if a later step has failed, because a repetition of the command no longer knows the entries. loss may be nil.
func printSkippedEntries(s *operatorSession, loss *operator.CatalogLoss) {
	if loss == nil || !loss.IsAccepted {
		return
	}
	fmt.Fprintf(s.errorOutput, "Skipped the entries %v of the catalog's log, and any after %d that only the lost disks knew of.\n"+
		"Check `ecstore key list` and the buckets, repeat the missing revocations and changes, set the lifecycle rules again, and take a backup.\n", loss.SkippedEntries, loss.LastSequence)
}
