# Deciding a read from five equal votes

## Problem

Most reads get five votes for one confirmed state. Each still cleared about 5 KB of state, recorded every vote in its evidence, and ran the planner after each. That was 4.6% of a proxy on `tiles`.

On `cold`, the whole copy took another 8%. Each of its ten fragments passed a CRC32C and was copied into a stripe. Another goroutine then computed the object's CRC64 and copied the bytes again.

## Design

While every reply is a voter's vote for the same confirmed state, a `Read` only keeps about 80 bytes of each, and finishes at the fifth. Any other reply, an error or a timer first records the kept votes as ordinary replies.
To the rules of the read, that wait is a network delay, so the only new rule is the shortcut itself. Builds with invariants also run `decideResult` after each agreement, and panic if it differs.

A read whose evidence stayed empty need not clear it for the next. Reads that precede a change or serve recovery use their evidence afterwards, so they do not take this path.

A whole copy now goes straight into the buffer of the response, where the object's CRC64 verifies it. Only the server's own fragment also passes its CRC32C, which is seeded by the version and is the one that
counts for a write-back. If either check fails, the fragments are verified one by one as before.

A key whose new versions five votes decide no longer counts as contended. Since whole copies, that had only raised the reads of rarely read keys from 5 requests to 14.

| Rejected | Why |
|---|---|
| Keeping each whole reply | It needs no list of the fields that matter, but copies several times as much |
| Clearing only the evidence of the slots that were asked | Every new field of the evidence would have to follow that rule |
| A separate operation that falls back to a new `Read` | Five lost votes, 14 first requests and 10 fetches exceed the budget of 28 |

## Results

These are the CPU times of two proxies of one cluster, with and without the agreement and the direct copy. [Another entry](request-batches.md#method) has the method.

| Load | Without, relative to with |
|---|---|
| `tiles` on 32 vCPUs, six runs | 0.990, 1.006, 1.014, 1.021, 1.023, 1.073 |
| `cold` with 4,000 keys on 4 busy vCPUs, two runs | 1.03, 1.08 |

## Tests

`TestFifthVoteShowsTheUpdateThatFourSlotsMissed`, `TestFiveVotesForAnUnconfirmedUpdateDoNotSuffice`, `TestRestoredDiskDoesNotCompleteAnAgreement` and `TestDigestShowsTagUpdateThatDescriberMissed`
each catch one mutant of the shortcut. With invariants, the 3,000 seeds from 230,000,000 and the 12,000 from 230,100,000 passed.
