# One probe of a client

## Problem

A change probed its client after its last input, and again after its reservation. A conditional change accepted any proof of the last 250 ms instead, and both it and a
long request went on without a proof once the status line had no bytes left. Expected-failure tests showed that a client whose FIN is lost could undo a later write in those two ways.

On real processes, a client read a key, sent a conditional PUT to a paused proxy, and lost all further packets. The key was then written or deleted through another proxy.

| Condition of the abandoned PUT | Later writes undone before | After |
|---|---|---|
| `If-None-Match: *`, later DELETE | 8 of 8 | 0 of 8 |
| `If-Match: *` | 8 of 8 | 0 of 8 |
| `If-Match` with an ETag, later PUT of equal bytes | 8 of 8 | 0 of 8 |

## Design

[The design page](../docs/design/client-liveness.md) has the rules. No proof depends on a duration any more.

**The proof follows the base.** A conditional change replaces only its base, so it is safe if its client was alive while the base existed. Every condition of S3 can survive a later write,
even an ETag, so the conditions cannot be divided by their syntax. They divide by themselves: a change needs a second probe only if its base changes and its condition still holds.

**The connection is a proof.** One probe for each conditional change would add a round trip to every read-modify-write cycle. If the proxy has returned the base on the same connection
before the request, the request itself is the proof. That replaces the 250 ms, and also holds for a client that renders for a minute in between.

**The first probe is gone.** It stopped a retransmitted request earlier than the second, which stops it too. Retransmitted PUTs and DELETEs undid 0 of 6 later writes before and after,
both directly and behind HAProxy, where the wait for a FIN stays. Such a request now stores a reservation before it fails, as any failed change can.

**No probe is skipped.** A request without bytes for a probe gets 503. Two kinds of request would have run out without a fault:

- A completion changes its upload's record several times. Those changes replace no version, so they no longer probe, and the completion probes once for its write. An abort probes once by itself.
- DeleteObjects over HTTP/1.0, as through nginx, has no chunks for heartbeats. Its status is always 200, so its probes continue into the reason phrase. 1,000 keys through nginx succeeded.

| Rejected | Why |
|---|---|
| A probe before the prepare | A loser of the ballot would spend one of its four probes on each base. Reasoned, not built |
| A flag that keeps a proof across ballots | It was built, and its mutant survived: a later ballot repeats the proposal, and never asks for a proof |
| Comparing the base's timestamp with the time of the proof | It needs clocks, and their error exceeds the age of a contended base |
| A body that ends with the connection, for HTTP/1.0 | After a crash of the proxy, nginx would deliver a complete 200 without results, which a client can take for a success |
| `If-Match: *` as a read followed by an unconditional PUT | A DELETE between the two would be undone, although the condition was false by then |
| A loser succeeds without a write, directly before the winner | That needs a winner whose own condition ignores its base, and a version does not record its condition. A new flag in the version would extend shared rounds across proxies. Not built |

## Cost

These are successes in 5 s on one key, on `ecstore dev` with two proxies. The builds ran alternately, three times each. A TUN device delayed the clients' packets.
The machine of 32 cores had a load of 37 to 117 from other work, so only the rows with a round trip of 100 ms are reliable.

| Clients | Round trip | Before | After | 503s after |
|---|---|---|---|---|
| 8 that GET, and PUT with that ETag | 100 ms | 24, 24, 24 | 24, 23, 24 | 0 |
| The same, with the GET on another connection | 100 ms | 23, 23, 23 | 20, 22, 22 | 0 |
| 8 with `If-None-Match: *`, whose winner deletes the key | 100 ms | 20, 19, 19 | 12, 12, 13 | 0 |
| 4 with `If-Match: *` | 100 ms | 184, 180, 181 | 42, 42, 42 | 1, 0, 0 |
| 16 of those | 100 ms | 705, 719, 733 | 42, 45, 43 | 13, 10, 10 |
| 8 of those beside 8 PUTs | 100 ms | 40, 38, 40 | 12, 17, 12 | 17, 15, 19 |
| 8 that GET, and PUT with that ETag | Local | 597, 289, 712 | 514, 668, 723 | 0 |
| 16 with `If-Match: *` | Local | 1,086, 918, 1,442 | 371, 792, 893 | 0 |
| 8 of those beside 8 PUTs | Local | 696, 402, 664 | 248, 392, 561 | 1, 5, 4 |

No request got 503 before. In these runs `If-Match: *` succeeded about once in each round trip, whatever the number of clients. That is inherent while each success is a version of its own: the next
proof can be requested only once that version exists.

### Shared rounds

The PUTs with `If-Match: *` that wait at one proxy now share a round. The table has the successes in 5 s on one key, and the 503s in parentheses. It is from one run of real proxies and servers in virtual time,
with clients that take one round trip for each request and each probe, and fail at a fifth probe.

| Round trip | Proxies | Clients | A version for each PUT | Shared rounds | PUTs without a condition |
|---|---|---|---|---|---|
| 30 ms | 2 | 16 | 134 (1) | 552 (0) | 1,168 |
| 100 ms | 2 | 4 | 41 (0) | 42 (0) | 86 |
| 100 ms | 2 | 16 | 34 (9) | 162 (0) | 338 |
| 100 ms | 2 | 64 | 27 (93) | 672 (0) | 1,346 |
| 300 ms | 2 | 16 | 10 (16) | 25 (2) | 114 |
| 100 ms | 6 | 4 | 22 (17) | 22 (17) | 92 |
| 100 ms | 6 | 16 | 27 (32) | 29 (29) | 342 |
| 100 ms | 6 | 64 | 22 (104) | 83 (36) | 1,350 |

The 720 successes of the old design are out of reach, because they took no probe at all: an unconditional PUT has about half as many. Sharing does not help clients that are spread thinly over many proxies.
Each proxy then probes for every base, and a request that loses four times has no probe left. Clients that need no condition on the previous version should send none.

An earlier run, while the load fell from over 400, had 1 success and 249 fast 503s in the row of distant `If-Match: *` beside PUTs. Eight further runs did not repeat it.
The symptom is that of [the wait for a running writer](settlement.md#a-bug-that-only-real-processes-showed), which was fixed at about that time: a distant PUT holds its reservation for a round trip, so the key always has one.
In virtual time, the code before that fix gives 1 success and 352 fast 503s for this load, and the code after it gives none of those 503s.

## Tests

`TestConditionThatSurvivesALaterWriteNeedsAnotherProof`, `TestChangeThatFollowsAResponseUndoesNoLaterWrite`, `TestSwapOfAReceivedVersionNeedsNoProbe`, `TestNoChangeSkipsItsFifthProbe`,
`TestDeleteObjectsOverHTTP10HasAProbeForEachKey` and `TestChangeOfAClientThatAcknowledgesNothingIsNotMade`. In the seeds, a client that loses its FIN now uses `If-Match: *`, and the simulator fails
any proposal whose base began after its client had left. The 40,000 seeds from 31,000,000,000 passed.

## A second audit of the omitted probe

[Omitting the probe](messages-per-operation.md#changes-without-a-probe) gains about 5%, and had needed three fixes for losses. A model that had not written it therefore
checked every path, with its removal as the alternative. It found no further loss, and the omission stays.

**The argument.** Let *C* be the start of the previous response. A reservation matters only to the requests that observe it. If ten servers got no such request between *C* and the
reservation, nobody can tell this run from one in which they stored it at *C*, and the client answered a probe at *C*. Whatever holds with a probe therefore holds without. That needs three premises.

*The client was connected at C or later.*

| Case | Why it holds |
|---|---|
| A pipelined or retransmitted request | The proof is an acknowledged byte of the response, and never the request. |
| The previous request was probed, or got `100 Continue` | The response's length counts from its head, so those bytes prove nothing. |
| A long or chunked response | *C* is read before its first byte is written. |
| TLS | Both the length and the kernel's count are in encrypted bytes. No write stays in a buffer of the process. |
| The present response has begun | Its bytes only raise the unacknowledged count, which can hide a proof but not create one. |
| The client's socket is closed | Its kernel answers with a reset, which acknowledges nothing. |
| A load balancer | It acknowledges a probe just as it does a response, so the omission loses nothing. A marked request has no proof. |

*The order of an arrival and C is right.* A server reads its clock after a batch has arrived, and a proxy after a reply has. Each delay thus makes a change contended. Neither compares durations. A restart, a new epoch, a resend
and a second fragment for the same server all count as arrivals, and a request that is held for its epoch counts when it runs.

*Every later change of the object sends an observing request for the same store key.* The first two fixes were failures of this premise.

| Later change | Its observing request |
|---|---|
| PUT, copy, UploadPart, DELETE, tag or header update, replicated write | The first round, which asks for the servers' clocks |
| Conditional change, expiry | The prepare |
| Completion | The query of its position. A repetition is ordered at the first attempt. |
| Member of a shared round at another proxy, or of a later round | That of the change that runs for it, which starts after all members |
| Member of the abandoned change's own round | None, so a change that runs for others always probes |
| Any change in a bucket with versioning | It may be for another store key, so no reservation of such a bucket omits its probe |

A conditional change omits its probe on other evidence: the client has received the base. It needs only the first premise, and the exception for shared rounds.

The omission has one visible effect, which the guarantees permit. An abandoned change of a key that nobody else has changed takes effect, where a probe would have stopped it.

**Rule for new code.** A request that changes one object through several store keys, or that acknowledges a change without a round of its own, must hide the proof as `historyClient` and `roundClient` do.

**Tests.** `internal/proxy/s3/response_proof_test.go` checks the second, third and fourth case on TCP sockets, and `probe_test.go` the first and the last.

## Detailed rules

### Probes in a shared round

Changes that wait for a shared round run alone once its probe has taken 3 ms, so a distant or unreachable client does not delay them. Conditional changes wait for 500 ms.
The change that runs never omits its probe, because it overwrites the others, and no server has seen them begin.

### When a server is uncontended

- The proxy compares no durations, which a suspension would falsify. It requires a reply that had arrived before the response, and whose clock was already past the previous arrival.
- A server that has restarted or entered a new epoch since that reply is not uncontended, because the other change may have asked its predecessor.
- A request that arrives while the reservation is being synced counts as an earlier one.
- Keys share 65,536 entries on a server, so another key can cause a needless probe.

### Probes of conditional changes

A conditional change probes after its prepare and before its proposal, so a change whose condition fails needs no probe. The proof holds
for every ballot on the same base.

The probe is omitted if the previous version that the proxy has returned on the same connection is the base, and the client has acknowledged
its previous response. That proves that the client outlived the base, which the request alone does not, because it may have been pipelined.
A client that reads an object and replaces it with `If-Match` on one connection thus pays no
round trip. An equal ETag would not suffice, because a later write can have the same bytes.

If the base changes and the condition still holds, the change needs a new proof. That happens with `If-Match: *`, with `If-None-Match: *`
after a DELETE, and with a write of equal bytes. Such changes store at most about one version of a key in each round trip to their clients.

The PUTs of up to 640 KiB with `If-Match: *` that wait at one proxy therefore share a round, as unconditional PUTs do. If the one that runs finds an object, the
others take effect directly before it. They are never visible, so they need no probe. PUTs through different proxies still compete for each version.

### Probes of bucket changes

The first probe of a bucket change has a timeout of 5 s. If the bucket changes meanwhile, the proxy probes again with a timeout of 1 s,
and [blocks other changes of the catalog](../docs/design/catalog.md#a-change) until the answer arrives. A CreateBucket of a bucket with a pending deletion
counts as a change of that bucket, unless its access key is read-only.

### More than four probes

The status line has bytes for four probes. A request that needs a fifth continues in one of these ways:

| Request | Further probes |
|---|---|
| DeleteObjects, and a copy or completion whose client accepts an [early 200](../docs/user/s3-api.md#errors) | The response starts, and each probe is two spaces of its body. |
| DeleteObjects over HTTP/1.0, which has no chunks | Its status is always 200, so the probes continue with `200` and with spaces in the reason phrase. |
| Another copy or completion, behind a load balancer that forwards `100 Continue` | An interim response gives the probes a new status line. |
| Any other | There are none, and the change gets 503. |

If the proxy crashes after a probe, its client has received a partial status line. rclone takes that for a malformed response, and does not repeat an upload.
A PUT that comes directly from rclone therefore gets a whole `100 Continue` as each of its four probes. No other request does, because nginx forwards no response after an unsolicited one.
