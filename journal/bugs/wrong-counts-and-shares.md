# Wrong counts of unfound objects and usage, an expiry share that nobody scanned, and forgotten dev disks

A tester (a model) found each.

| Symptom | Cause | Fix and cost | Test |
|---|---|---|---|
| `unfound_objects` was 0 with 5 holders down during a move | A former holder counted as a tenth server beside its successor | Count distinct slots | `TestFormerHolderBesideItsSuccessorIsNoTenthSlot` |
| It omitted a partition whose servers were all down | Nobody reported its key count | Use the mean of the other partitions, and at least 1. The last reported count would not outlast a change of the leader. | `TestPartitionWithoutARunningServerHasUnfoundObjects` |
| `bucket list` counted moved objects in their old bucket | Voters were compared by their totals over all buckets | Usage replies of wire version 3 add a digest of the totals by prefix | `TestServersThatMissedAMoveBetweenBucketsAreNotChosen` |
| Expired objects stayed for up to a day | A server that refuses writes votes, and so owned partitions whose keys it lacked | It sends no readiness, so the next voter scans them too. Its peers probe it more often. | `TestServerThatRefusesWritesOwnsNoPartitionAlone` |
| `dev` started servers on empty directories after `node update --host` | The directory came from the map's host | It comes from the node's index | `TestRenamedHostKeepsItsDirectories` |
