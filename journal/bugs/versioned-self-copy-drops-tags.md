# A self-copy in a versioned bucket removes a concurrent tag update

**Found by** a tester, which is a model, on real processes and without a fault.

**Symptom.** One client changed `Cache-Control` by a self-copy while another updated the tags. Both got 200, and 88 to 100 of 100 keys had the old tags. With a history interval or in a suspended bucket, no version had the new ones.

**Cause.** The copy wrote the tags that it had read, and required only that the version was still current. A copy that named the ID of the current version required nothing.

| Option | Verdict |
|---|---|
| Merge the tags after the commit | The proxy can crash before the merge. |
| Require the tags that were read, as expiry does | A prototype was refused 9 times of 10 under steady tagging, and for a minute or more after an abandoned update. |
| Take the tags from the base inside a guarded ballot, and ignore reserved updates | An update in flight can be read, disappear with the copy, and get 503. A proposal that an update has outbid also keeps its old tags in the next ballot, which loses that update. |
| Repeat an update that the copy has missed | It can take effect twice, the second time on a later PUT. |
| Wait for a reserved update with the growing intervals of a settlement | The update outbids the guard after 32 ms, and the next one begins. In a script with steady tagging the copy used up its 2 s, and an update got 503 in 3 of 8 orders. |
| Read the key every 4 ms during that wait, withdraw an outdated proposal, and record the inherited time | Chosen. That script passes 100 orders without a refusal. |

**Fix.** `internal/protocol/change/inheritance.go` has [the rules](../../docs/design/conditional-writes.md#inherited-tags). A proposer also keeps the answer to its probe for as long as its base stays, because each update would otherwise cost a round trip to the client.

**Cost.** Updates wait for the ballot of a concurrent self-copy. A self-copy takes 1 s longer if an update of its version was abandoned within the last minute. An update gets 503 if its commit takes over 1 s beside
a self-copy, or if a further write replaces the copy before the update has seen it. A proxy of an earlier release does not read the inherited time, so its concurrent updates can get 503.

The audit's scenario `HistoryInterval` met such a 503 in one run of the whole suite, for an update that took 2.05 s while four servers were restarting. The audit now permits it during a restore of the same key.
A wait longer than the reply timeout of 2 s would avoid it, but would leave the copy too little of its deadline of 5 s after an abandoned update. That option was not measured.

**Tests.** `TestVersionedSelfCopyKeepsAConcurrentTagUpdate` covers the three kinds of versioning and both kinds of source. `inherited_tags_test.go` in the simulator has a mutant for each rule, and the seeds now send such PUTs.
