# A client left unseen while its change waited for the servers

**Found by** reasoning on the [first probe](retransmitted-request.md), and then shown on real processes.

**How it showed.** A PUT of 300 KB waited for a proxy's link of 2 Mbit/s. Its client's packets were dropped from 150 ms on, and the key was written through another proxy.
The abandoned bytes replaced that write on 4 of 4 keys. With the fix they replaced none.

**Cause.** The proxy probed the client only after its last input. The check before the commit looked for a FIN, which the network had lost.
That probe was also dated at its acknowledgement, which a closed socket still sends for bytes that it had received before.

**Fix.** Once 10 slots have the reservation, or before a conditional change sends its proposal, the change [probes again](../../docs/design/client-liveness.md) unless the last proof is under 250 ms old.
It polls the socket from the operation's timer, so no goroutine blocks. A proof is dated at its probe. No format changes.

**Cost.** One round trip to the client, within the deadline, for a change that has taken over 250 ms. A client with a longer round trip than that always pays it.
A PUT whose client has vanished delays those that share its round by up to a deadline. A DeleteObjects that needs more than four probes gets a chunked response.

A variant that probes in every change was built too. These are three runs of `ecstore bench --keys 5000 --duration 3s --mix put=12,tag=20 --clients 512` on `ecstore dev`, on an idle machine of 32 cores.
No PUT took 250 ms. On a saturated machine the results varied too much to show the cost of the probes there.

| Build | Operations/s | Proxy CPU-µs per operation |
|---|---|---|
| Before | 13,940, 16,235, 16,161 | 403, 328, 329 |
| The fix | 16,156, 16,081, 16,201 | 377, 343, 330 |
| A probe in every change | 15,610, 15,820, 16,041 | 429, 431, 401 |

**What remained.** [A later fix](recent-proof-hides-a-departure.md) probes in every unconditional change, and [another](../one-probe.md) closed the gap of conditional changes and ended
the skipping of a fifth probe. Behind a load balancer the limit is [unavoidable](../stated-limits.md#a-client-leaves-behind-a-load-balancer).

**Tests.** `TestChangeOfClientWhoseFINIsLostReplacesNoLaterPut`, `TestCreateOfClientWhoseFINIsLostUndoesNoLaterDelete`, `TestChangeOfAClientThatIsCutOffAfterItsProbeIsNotCommitted`,
and the seeds, in which half of the clients that leave lose their FIN.
