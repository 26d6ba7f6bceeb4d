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
