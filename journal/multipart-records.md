# Where multipart uploads keep their state

## Problem

Proxies are stateless and the control plane is not on the data path, yet any proxy must be able to continue, complete or
abort an upload. The store has no transactions and no conditional writes. The rejected options below were reasoned about, not built.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| The list of parts | One record that each UploadPart updates: concurrent parts would overwrite each other | Each part is its own object, and the record never changes |
| How Complete finds the parts | A listing, which is only needed for parts that the client did not name | One metadata read per named part, 32 at a time |
| A repeated Complete | Keeping the finished record, which needs its own expiry | The object's attributes hold a digest of the upload ID and the part list. A request that fails succeeds if the current object has its digest |
| Telling an orphan part from a new one | An age limit | The record is written first and deleted first, so a quorum's "not found" for it is proof. Any other error deletes nothing |
| `partNumber` on a read | All part sizes in the attributes: 40 kB at 10,000 parts, with every read | Runs of equal sizes, about 10 bytes for the usual upload. Above 128 runs the sizes are dropped, and `partNumber` gets 501 |
| The upload ID inside a key | Hexadecimal: ListMultipartUploads with the delimiter `0` would split inside it | Half-bytes as UTF-8 continuation bytes, in which no valid delimiter can match |

## One outcome

The digest was consulted only after a failure. While the record existed, a repeated Complete wrote a new version, and so undid
whatever had followed the first: on 19 of 94 keys after a proxy was killed. Complete and Abort both succeeded in 199 of 200 races.

| Option | Verdict |
|---|---|
| Check the digest first | An overwrite has removed the digest |
| Delete the record before publishing | A crash in between loses the upload, and two requests still both find the record |
| Each side writes a flag and reads the other's | Both can fail, and two completions do not agree on a timestamp |
| Promises and proposals as new fields of a key's state | What conditional writes need, since their key has no fixed version. Here it would change the disk format, catch-up and collection for nothing |
| **Paxos in the record's two registers** | Chosen at first. Each keeps its highest timestamp, which is all that an acceptor does. One more read replaces the refusal of a low ballot. The proposer of [conditional writes](conditional-writes.md) has since replaced it; the last commit with it is the parent of 8f9b806 |

The outcome holds the version, and not only its timestamp. With a new ID for each attempt, the higher one hides a tag update of the
lower, whichever way the IDs are ordered. `WriteOptions.Position`, a write at a position that was agreed before, is also what a
conditional write publishes. Committing one version again, at any later time, broke five assumptions:

| Assumption | Change |
|---|---|
| An abandoned version never lands again | Collection drops only the landing that it examined |
| No commit outlives the hour of a tombstone | A voter must show that it has had no later tombstone |
| A version has one layout | The fallback copy encodes the parts as their links would be |
| Two landings of a fragment are equally good | A link only renews the landing of a fragment that is there. This was first dismissed as needing two concurrent attempts, but in 3 of 30,000 seeds with an upload a late link of a damaged part replaced the verified copy |
| A version has one date | Attempts can differ in what they overlap, so the header timestamp ranks their dates, and the most ambiguous prevails |

The first plan decided before landing. A copy of more than an hour would then always have met a reclaimed timestamp above its own, and a
full disk would have left an upload that cannot be aborted. The links now land twice, before and after the decision.

## Damaged parts

A link reads no bytes. With one stripe damaged on 3 servers and 2 others stopped, 12 links held 9 intact chunks, and deleting the parts removed the other two.

| Option | Verdict |
|---|---|
| Verify while linking | Reads the whole object in every completion, and exceeds the deadline for a large one |
| Keep the parts until the object is complete | Repair would have to read fragments of other keys |
| Verify on the servers only if a slot is missing | Moves no bytes, but needs a request without a deadline. Worth building if degraded completions prove too slow |
| **Link on all 14 slots, or copy** | Chosen. Fourteen links keep every chunk that the parts had, and a copy is verified |

This also ended the `fragment not found` lines. They came from handoffs of links, sent when three servers looked slow to hosts that had
no such fragment of the part. With 3 servers paused for 0.4 s in every 0.8 s, 800 uploads logged 135 before and none after.

## Cost

Medians in milliseconds of three alternating runs of `internal/proxy/s3/timing`, on 32 cores with a load average of 25 from other work.

| Call | Before | After |
|---|---|---|
| Complete, 1 × 16 KiB | 13.9, 12.0, 13.6 | 25.5, 21.1, 21.1 |
| Complete, 20 × 5 MiB | 18.6, 17.0, 14.0 | 34.3, 28.5, 25.4 |
| Abort, 1 × 16 KiB | 8.1, 7.5, 8.5 | 14.3, 14.7, 13.6 |
| Abort, 20 × 5 MiB | 8.4, 9.2, 9.1 | 15.5, 16.1, 12.1 |

## Detailed rules

### Repeated completions

A retry of CompleteMultipartUpload commits the version of its [claim](../docs/design/multipart.md), which sorts below a PUT or DELETE that has failed since the first attempt. The retry therefore settles that change before it succeeds,
also if it has only found the object published. If the failed change has a marker, the retry commits it, and it then counts as having replaced the object before the reply.

The object cannot move above the settled change, because an upload is published only once. Only the write watermark protects it. A disk that returns with the marker can therefore still replace the object, if a read reaches fewer than five voters without it.
The [guarantees](../docs/user/guarantees.md#failed-changes) allow that, because the completion began before the change failed.

A settlement can also pass the claim of an interrupted completion. The lineage of the current version shows that, and proves that the claim has had no effect. A retry then waits 10 s for the other attempts, and makes a new claim.

### Conditional completions

The [outcome](../docs/design/multipart.md) of an upload is a conditional update of its record's tags, so only one completion or abort wins. The claim of a conditional completion names the base that it has checked, and each attempt is a conditional write of its own.
An attempt may replace another base only if the decisions since the claim have no earlier attempt, so at most one takes effect. After a 412 the upload stays open.

To resolve such a claim, a request finishes the ballot of the object's key, which needs only 10 servers. The upload is open again if the base is still current, or if the decisions show that no attempt has taken effect.

Once an attempt has sent its proposal, that proposal may be chosen, so the attempt can no longer fall back to copying the parts. It therefore
tolerates two servers that are replaced or restarted after that point, and repair supplies any fragments that they lack.

### Links of a slow slot

The fragment of a slow or unreachable slot is linked on five other servers, like a handoff. All parts of an upload prefer the same hosts for their handoffs,
so those servers usually have it already. The proxy reads, verifies and encodes only the parts that lack a fragment where it is linked, and lands only that fragment.
If the links still fail, it copies all parts.

### A retry beside reclaimed tombstones

An attempt commits only if a voter, or more than five non-empty replicas, show that the key has had no later tombstone and no later
[write watermark](../docs/design/conditional-writes.md#absent-keys). An old timestamp could otherwise revive an object whose tombstone has been reclaimed.
The partition's watermarks stay below every open claim, so that a retry normally passes this check.

### The time of a retry

**A retry adds only its own time.** The time goes into two registers that can only rise:

- The [stored time](../docs/design/lifecycle.md#the-age-of-an-object) restarts the object's age. Without it, a retry that comes days later could expire at once.
- The date register advances Last-Modified. If another write of the key is unfinished, that write may replace the object with an earlier date.
  Last-Modified is then the time of the claim, or the date of the replaced object if that is later.

No date before the second of the stored time [validates](../docs/user/s3-api.md#dates-as-validators) the object. The retry puts that second after every date
that an older version has reported, so a client with such a version never gets 304.

### Published claims

If a claim has taken effect, the hourly collector marks it as **published**. A request that finds this mark writes nothing but missing fragments. After a later change of the key, it succeeds only if both it and the claim
are unconditional, because a condition that holds now is not the one that the attempt has checked.

### Retries at cluster version 3

Until the cluster version is 4, a late retry commits its time as the timestamp of the headers, because the servers of version 3 count the age from that.
It reserves the timestamp so that later updates exceed it. A self-copy that stalls for over a second beside two unfinished attempts can still be undone
at that version. The claims themselves have the same encoding at both versions.
