# `copy --delete` deleted its source, or emptied the destination

**Found by** a tester (a model).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With two proxies of one cluster as endpoints and nested prefixes, the run deleted its source | Overlap was decided by comparing the endpoints | It writes a probe to the destination and looks for it in the source | `TestGuides/overlap` |
| A source with only a directory marker emptied the destination | The marker counted as a key | Markers do not count, nor does the probe of a killed run | The same |

A first version skipped the probe for equal prefixes, and a second tester showed that such a run reverts tag updates.
Probing them then stopped every backup to a full cluster, so a 507 skips that probe. A third tester met the same with nested prefixes, where a key
that only the destination has now replaces the probe (`TestGuides/full`).
Cost: three requests, and an empty object that stays if the command is killed between them. A response header with the cluster's ID was rejected, because other stores and older releases have none.
