# A recent proof hid the departure of a client

**Found by** reading the code of the [second probe](client-leaves-unseen.md), and then shown on real processes.

**How it showed.** A client sent a PUT directly after a GET on one connection, and received no further packet. Its proxy was paused while the key was written through another.
The abandoned PUT replaced that write on 10 of 10 keys. With the fix it replaced none, also with 4 servers down.

**Cause.** A change needed no probe within 250 ms of a proof, none after its fourth, and none while it waited for the control plane.

**Fix.** No format changes.

| Case | Rule |
|---|---|
| An unconditional change | Its probe is sent after its reservation. The acknowledgement of any byte of it suffices, since that of the last can take 40 ms |
| A fifth probe | The change gets 503, with [two exceptions](client-leaves-unseen.md). Rejected: a `100 Continue`, which gives the probes another status line. Through nginx 1.31 over HTTP/1.1, the client then got no response |
| A change of a bucket | It probes before it queues for the catalog, and again whenever that bucket has changed since |
| Changes that share a round | They run alone once its probe has taken 500 ms. Otherwise each unreachable client could delay them by a deadline |

The first probe stays. It is the only one below cluster version 3, and keeps a retransmitted request from storing a reservation.

**Cost.** One round trip to the client in each unconditional change, and the [30% of proxy CPU](client-leaves-unseen.md) of the earlier variant, which was not measured again.
A DeleteObjects of 1,000 keys took 11.6 s at a round trip of 300 ms. Conditional changes wait for a reservation: 16 beside the PUT of an unreachable client all succeeded, within 3 s.
In two runs of 16 simultaneous changes of one bucket through 2 proxies, 1 and 2 got 503 for lack of a fifth probe, which was [fixed later](bucket-change-exhausts-its-probes.md).

These are runs of 10 s on one key, on `ecstore dev` with delayed packets. The machine of 32 cores was saturated by other work.

| Clients | Before | The fix | Rejected: also a probe in every ballot |
|---|---|---|---|
| 1 PUT, local: median of 3 s | 15 ms | 16 ms | 15 ms |
| 1 PUT, round trip 100 ms: median of 3 s | 116 ms | 230 ms | 229 ms |
| 4 with `If-Match: *`, 100 ms: successes / 503s | 325 / 0 | 327 / 0 | 67 / 0 |
| 16 of those | 170 / 0 | 147 / 0 | 52 / 3 |
| 8 of those beside 8 PUTs | 90 / 0 | 68 / 0 | 15 / 7 |
| 8 local ones beside 4 PUTs at 200 ms | 283 / 0 | 98 / 0 | |
| 48 to 96 local ones beside 4 to 8 such PUTs, sum of 5 runs | 488 / 393 | 480 / 388 | |

A conditional change therefore kept its 250 ms. [A later design](../one-probe.md) removed them, and the first probe and the two exceptions with them.

**Tests.** `TestChangeOfClientWhoseFINIsLostReplacesNoLaterPut`, `TestNoChangeSkipsItsFifthProbe`, `TestBucketChangeWhoseFINIsLostUndoesNoLaterOne`,
`TestUnreachableClientsDelayASharedChangeOnlyOnce`, `TestProbeAfterAnInterimResponseNeedsNoDelayedAcknowledgement`.
