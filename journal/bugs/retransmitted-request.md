# A retransmitted request undid a later write

**Found by** a tester (a model).

**How it showed.** Packets between boto3 and a proxy were dropped for 5 s. A DELETE timed out, and the key was written through another proxy. When the network healed, the
client's kernel retransmitted the DELETE, which removed the later PUT on 5 of 5 keys.

**Cause.** The proxy took "no FIN has arrived" for "the client still waits". After a retransmission timeout the kernel sends one segment, and its FIN only after the acknowledgement.

**Fix.** A request is no older than the previous response on its connection. If that is more than 250 ms ago when the last byte of a change arrives, the proxy sends the first two
bytes of `HTTP/1.1 ` as two segments, or two spaces in a response with heartbeats, and waits for their acknowledgement. A closed socket answers with a reset.
Cost: one round trip for such a change. By Linux's rules one segment would be acknowledged only after 40 ms, and two once the client has read them.

Behind a load balancer the probe reaches only the balancer. `haproxy.cfg` marks such a change with a header, and the proxy waits 100 ms for the FIN. That undid 0 of 5 PUTs,
against 5 of 5 without the header. Cost: those 100 ms.

| Rejected | Why |
|---|---|
| A delay by HAProxy's `inspect-delay` | Tried: it does not delay a request that has arrived whole |
| The signed date | It has whole seconds, a client's clock may be 15 minutes off, and a presigned URL has none for its use |
| An unsolicited `100 Continue` | Not every client or load balancer expects one |
| Acknowledging at once and waiting for a FIN | The absence of a FIN proves nothing if the network fails again |

**What remains.** Behind a load balancer, a FIN that takes over 100 ms. A client that leaves after the probe needs [a second one](client-leaves-unseen.md), which has since [replaced the first](../one-probe.md).

**Test.** `TestChangeOfAClientThatAcknowledgesNothingIsNotMade`, `TestChangeOfAnUnconfirmedClientWaitsForItsFIN`, `TestHAProxyMarksChangesOnIdleConnections`.
