# A change without a probe missed a later write

**Found by** a tester (a model), in a review of the argument for changes without a probe. No release had these bugs.

**How it showed.** A client gives up on a request, and its FIN is lost. The request arrives after a later write, which gets 200 and is then lost:

1. The later PUT or tag update waits at the same proxy behind a slow round. The abandoned one becomes the last member of the next round, and runs for both.
2. The abandoned request deletes the version `null` of a bucket with suspended versioning, and the later PUT has written a new one.

**Cause.** A change omits its probe if the servers of its store key show no later write, as a previous arrival or as another base. A member of a shared round sends no request,
and the deletion of a version reserves an entry key, whereas the PUT writes the head. The simulator of the protocol has neither shared rounds nor histories.

**Fix.** A change always probes if it runs for others, or belongs to a history. The first costs next to nothing, because the previous round has nearly always made the change contended.
The second adds a probe to the tag updates and version deletions of versioned buckets, whose PUTs already had one.

**Tests.** `TestAbandonedChangeReplacesNoLaterMemberOfItsRound` and `TestAbandonedDeletionOfTheNullVersionRemovesNoLaterPut`, each with a mutant.
