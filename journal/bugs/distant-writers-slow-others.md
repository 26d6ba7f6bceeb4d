# Distant writers slowed down local ones

**Found by** a tester (a model), with clients behind a delayed link.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Local writers of a key got an eighth of their rate beside distant ones | A change waited up to 100 ms for the running round of its key, and up to 500 ms for the probe of the client that ran its own round | A round whose probe is unanswered for 3 ms lets the others continue without it | `TestDistantWritersDoNotSlowLocalWritersOfTheirKey` |
| 700 tag updates a second with a round trip of 600 ms got `SlowDown` | They counted as a backlog while they waited for their probes, so the limit on operations fell | Only the latency of reads [starts a limit](../flood-control.md) | `TestWritesThatWaitForDistantClientsAreNotLimited` |

Cost: clients with a round trip above 3 ms no longer share the rounds of a hot key, so each of their changes reaches the servers. The first change of a key allocates one more small object.
PUTs with `If-Match: *` keep the limit of 500 ms, because conditional changes of a key run one after another anyway.
