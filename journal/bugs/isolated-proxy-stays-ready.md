# A proxy that reached only 9 servers stayed in the load balancer

**Found by** a tester (a model), who blocked one of two proxies from 5 of 14 servers.

**How it showed.** `/readyz` stayed 200, while that proxy answered every PUT and every uncached GET above 128 KiB with 503. The other proxy served them all.

**Cause.** Readiness needed only 5 answering servers. A higher threshold would remove every proxy when the servers are really down, although cached and small tiles can then still be read.
No local rule can tell the two cases apart.

**Fix.** A proxy with more than four silent servers uses the request with which `ecstore status` makes all proxies ping the servers, and compares the answers. It is not ready if at least half of the serving proxies
have at most half as many blocked partitions. That majority keeps one lucky proxy from getting the load of all. We rejected asking the reachable servers about the others, which would not show that any proxy is better.

**Cost.** During an outage of five or more servers, each proxy pings all servers and writes one etcd key every 3 s. Detection takes 6 to 9 s after the first failed requests. It needs the control plane and cluster version 4.

**Tests.** `TestProxyIsNotReadyOnlyWhileAnotherReachesMoreServers` and `TestOnlyTheWorseHalfOfTheProxiesCanBeIsolated`.
