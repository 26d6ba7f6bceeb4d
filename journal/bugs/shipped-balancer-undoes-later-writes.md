# The shipped load balancer let an abandoned change replace a later one

**Found by** three testers, on real processes behind `haproxy.cfg`. The guarantees had called one form of it unavoidable.

**Symptoms.** A client gives up on a change, and the key is then written again with success. The abandoned change takes effect afterwards.

| Trigger | Later PUTs undone |
|---|---|
| One outage of 5 s on the link of a client that is 200 ms away | 8 of 8 |
| A paused proxy, and a client that pipelines 100 kB behind its change | 8 of 8 |
| An outage, and a client that pipelines a HEAD before its change | 8 of 8 |
| A paused proxy, and HTTP/2 with two uploads beside the changes | 80 of 80 |

**Cause.** A proxy proves that its client still waits by a TCP acknowledgement, and HAProxy's kernel gives that. Everything else was a substitute: the FIN, a wait of 100 ms for it, and two headers that said when to wait. Each substitute had a hole.
The argument that nothing can help holds only for a balancer that ends TCP, which was the project's own choice.

**Options.** A tester ran the first four against the first three triggers, and against a lost FIN.

| Option | Verdict |
|---|---|
| HAProxy marks every change | It closes only the pipelined HEAD. |
| HAProxy in TCP mode | It closes only the pipelined 100 kB. |
| No balancer | It closes all, but leaves the choice of a healthy proxy to each client. |
| nftables forwards the packets | Chosen. It closes all, and needs no code in the proxy. |
| IPVS with keepalived | It is the usual packet-level balancer, but the test machines' kernel lacks IPVS. A file that no test runs was not shipped. |
| A bound on the age of a request | Unsound: a client can leave and write again within any bound. |
| A proxy refuses changes with a forwarding header | It would stop the writers of every existing deployment at the upgrade. |

**Fix.** Writers get an address of their own, which `deploy/nftables/ecstore-balancer` serves. `haproxy.cfg` refuses changes, and so lost its marks, its second backend and `abortonclose`.

A packet-level balancer cannot move a connection, so a client would have kept its connection to an isolated proxy and its 503s. Such a proxy now closes a connection after an error.

For an operator who keeps a balancer that ends TCP, the proxy waits after every change that has either mark. The earlier `haproxy.cfg` puts one of them on all changes, so the pipelined HEAD is closed without a change of that file.
The guide adds the rule against HTTP/2. A lost or late FIN and a pipelined request behind a change remain for that operator. So does a stall of the balancer, as a second reader showed: with all rules, a paused HAProxy undid 6 of 8 later PUTs.

**Costs.**

- Changes are no longer routed by placement group. With all requests unrouted, 600 servers had a PUT p99 of 78 to 118 ms instead of 54 to 62 in an earlier measurement. Routed reads beside unrouted changes were not measured.
- The proxies end the writers' TLS, and the audit trail has the balancer's address for them.
- Behind a balancer that ends TCP, every change takes 100 ms longer. Before, a change within 250 ms of the previous response did not wait.

**Tests.** `TestPacketBalancer` loses the FINs of nine DELETEs at paused proxies with TLS, and requires that no later PUT is undone. The same faults must undo PUTs behind a relay that ends TCP. It then kills a proxy, and runs the aws CLI, boto3 and rclone.
`TestHAProxyForwardsNoChange`, `TestChangeOfAnUnconfirmedClientWaitsForItsFIN` and `TestProxyIsNotReadyOnlyWhileAnotherReachesMoreServers` cover the rest.
