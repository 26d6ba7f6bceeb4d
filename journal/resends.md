# Lost connections and new epochs within a request

## Problem

An operation gave a slot up at its first error, and treated a replaced slot as down. Clients saw 503 with ten
servers reachable: just after a partition had healed, because a connection that times out fails its latest calls too,
and when the proxy's map was behind.

## Options

| Option | Outcome |
|---|---|
| The proxy runs a failed operation again | Not built. A change that has begun its commit could take effect twice ([Tag update rounds](tag-update-rounds.md)), and a read could reach 56 requests. |
| The transport resends | Not built. The read could not count those requests, and a deadline is translated per boot. |
| The operation resends, and asks its driver to reroute a slot (chosen) | Lands and commits are idempotent, and the timestamp, the deadline and the budget stay the same |

A change resends at once. A read resends only when the other slots do not suffice, since its budget must also cover
probes. A conditional read then asks for the bytes at once: 14 failed and 14 repeated requests leave none for a fetch.
The dial back-off counted from the end of a dial, and so failed every resend after a dial timeout. It counts from the start.

Asking a joining server at once after a reroute was a wrong guess. It usually counts for nothing, and 1 of 12,000 seeds
lacked those requests for a fetch.

## Measurements

14 servers and 2 proxies on 2 cores, in a network namespace whose routes silently dropped all packets of 7 servers.
`tiles` with 2,000 keys at 300 operations/s; outages of 3.2, 3.4, 6.6, 6.7, 10 and 15 s. Each run had about 9,900 requests
that began within 5.5 s after a heal, and no wrong answer.

| Commit | Of those, refused | Latest refused start | Median time to a 503 in the outage | Slowest request |
|---|---|---|---|---|
| 65959e1, before | 695, 675 | 2.1 s after the heal | 2.2 s, 2.4 s | 6.9 s, 8.1 s |
| 2fb2ab9, resends | 0 | | 5.0 s | 9.95 s |
| da48894, and a bounded wait for shared reads | 0 | | 5.0 s | 5.4 s |

The documented window of one second was thus too short. The price of the resend is that a request to silent servers now
waits out its deadline. The resend and the dial back-off were not measured apart.

## The three unexplained timeouts

[Fault runs](fault-runs.md) had three client timeouts of 10 s around a healed split, twice, with no request above 10 s in the
proxy. The 9.95 s above show a mechanism that fits: a GET of a hot key waited for a running round, up to a deadline, and
then ran its own. That wait now ends after 100 ms. No timeout occurred in these 24 outages, and the old histories were
not examined again, so this is a likely cause and not a proven one.

## All connections fail on an unconfirmed state

`TestRequestsSurviveTheLossOfAllConnections` refused a GET or a tag update in 3 of 576 runs on an overloaded machine, while each
block could drop the previous request's confirm. Commit bbc1aed made it wait for that confirm, which hid a defect.

With a log patched into `Read`, and 24 copies of the test on 4 cores beside a simulator batch, 156 requests were refused in fewer than
1,800 runs. Five traces were read. In four, the proxy knew all servers as silent from the previous block, so the reply timeout fired with
the first hedge. Each resend then counted as timed out at once. After the fifth reply the read sent probes and write-backs, and had no request
left for the connections that failed a millisecond later. The guess had been that `getBudget` lacked a reserve for disconnected slots. That
would not have sufficed, because those slots had not failed yet.

| Option | Outcome |
|---|---|
| No follow-up while a resend is outstanding | Not built. A connection can fail after all other resends are answered. |
| Always reserve a resend for every slot without a reply | Not built. With 3 or 4 servers down, that takes the requests of the write-back. |
| Reserve after five lost connections, unless the follow-ups suffice (chosen) | No refusal in 839 runs under the same load. Another 601 did not start, because the loop had used up the ephemeral ports. |

The fifth trace was the only one with too few fragments. All 14 resends were answered, but four of the eleven slots with the marker had no
fragment, and the three without it had six. A first request fetches no non-durable fragment, and no request remained. Naming the version in
the later resends does not help if those three fail first. This is the permitted refusal for a connection that fails with fewer than 10
requests left. The test therefore starts its GET once 10 fragments are durable, as it did in the 839 runs, and waits for no confirm.

## Detailed rules

### Resends of a read

A read resends a request that a server has refused for its epoch or its clock. After a lost connection it resends once, and only if the other slots
do not suffice. If it meets a newer epoch, it discards the votes of the replaced servers and continues with the new holders.

### Resends of a change

Within its deadline, a change resends a request that a server has refused for its epoch or its clock, and resends once after a lost connection. It also asks a server again
whose acknowledgement may be from [before a catch-up](../docs/design/recovery.md#registration). If it meets a newer epoch, it discards the replies of the replaced servers and continues with the new holders.
