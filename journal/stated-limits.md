# Limits that are stated instead of fixed

## Problem

Some known issues had been open through several attempts at a fix. For each, an argument said that no system can avoid it, or that it
breaks none of the customer's promises. A reader (a model) who had written neither the arguments nor the code checked each against the
promises and the protocol. A limit whose argument holds is stated once in the [guarantees](../docs/user/guarantees.md).

## Ten old disks undo a DELETE

**Argument.** Ten disks from before a DELETE, with the other four servers down, send the same replies as a cluster in which the DELETE never happened.
In that cluster the object can be rebuilt from reachable servers, so the read must succeed.

**Check.** It holds. Only state outside the partition could tell the two cases apart. The control plane could store a watermark for each partition, but
reads must work without it, so the wrong answer would remain whenever it is down too. One newer disk that replies already turns the answer into 503.

## Five servers resume after their copies

**Argument.** A server whose memory is restored replies exactly as a current voter does.

**Check.** It holds, but as a trade-off. A proxy that reaches only five servers cannot rebuild an object from fragments, so the promises would allow
it to refuse. Requiring ten votes would do that. It would only move the limit from five such servers to six, because six of them and the four that missed a write
again make a quorum. It would double the requests of every cached read, and refuse all reads with five to nine servers down. No quorum removes the limit.

## Tags and headers in opposite orders

**Argument.** Both reads carry every acknowledged update, which is all that is promised of metadata.

**Check.** It holds. The two updates overlap both reads, so neither was acknowledged when a read began. Each register is linearizable together with
the data, and the simulator checks that in every seed. [The attempts](bugs/updates-in-opposite-orders.md) at one order for both exceeded the 28 requests or refused updates.

## Five slow clocks of ten

**Argument.** Five slow and five right clocks send the same readings as five right and five fast ones, and expiry and repair have no other clock.

**Check.** It holds, and the slow time only delays expiry. [The bug's file](bugs/five-clocks-date-expiry-and-repair.md) goes through every use of that time.

## A client leaves behind a load balancer

**Argument.** A client whose FIN is lost and a client that waits deliver the same bytes to the balancer, and the balancer acknowledges every probe itself.
The waiting client must be served.

**Check.** It holds, unless the balancer probes its own client before it forwards the acknowledgement, which no HTTP balancer does. The check was made by the author of
[the probes' present design](one-probe.md) (a model), who had not written the argument. `TestChangeWhoseLoadBalancerMissesTheDisconnectionFollowsALaterPut` pins the limit.

## A replaced disk returns with a failed change

**Argument.** A disk that holds the only marker of a failed PUT, DELETE or tag update is outside the cluster when a conditional write or an expiry looks for that marker. When it returns, ten restarted
servers can send the same replies as after an acknowledged write and five rollbacks. [Settlement](settlement.md#the-disk-that-returns) has the whole argument.

**Check.** The argument is by the author of that code, and has had no second reader.
