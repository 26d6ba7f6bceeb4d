# Idle connections and TLS handshakes

## Idle connections

With 16,500 silent connections, 772 of 900 requests on new connections timed out, while `/readyz` passed. Now none does.

| Option | Verdict |
|---|---|
| A shorter idle timeout | Closes healthy pools, and a client can still fill the table within it |
| An LRU list | A lock on every request |
| **One atomic timestamp per connection, scanned only when the table is full** | Chosen. A scan evicts up to 129 |

Closing a connection races with its next request, so only those idle for a second are evicted. Spool files count against the same
descriptor quota as connections: a fixed split of 20,000 descriptors could not hold both 16,384 connections and 4,000 spools.

## Abandoned handshakes

One proxy with 2 processors and an RSA-2048 key, 3,000 GETs/s and a 2 s timeout. Answers in each second, from the fault on, one run each:

| Fault | Before | After |
|---|---|---|
| A pause of 1.5 s | 8, 131, 186, 200, 202, 452, 0, 31, 26, 26 | 5, 983, 2,413, 3,147, 3,009, 2,963 |
| A restart | 55, 222, 169, 6, 133, 5, 0, 2, 1, 1 | 933, 2,118, 3,338, 3,393, 2,931, 3,061 |

A handshake takes a turn after each read and returns it before it waits for its client, so stalled clients hold none. It is dropped if
its client has left. The queue also sheds, because otherwise its delay would settle at the clients' timeout.

The first version rounded three quarters of the processors down. With two, that cut 791 handshakes/s to 374.

## What HTTPS costs

One proxy, on 8 cores that also hold the servers and the generator. Three alternating runs, as ranges:

| Load | HTTP, a second | HTTPS | Proxy CPU-µs, HTTP | HTTPS |
|---|---|---|---|---|
| `tiles`, 128 clients | 13,500 to 13,900 | 12,000 to 12,500 | 104 to 127 | 126 to 130 |
| GET of 2 MB | 947 to 980 | 656 to 693 | 2,150 to 2,280 | 3,410 to 3,670 |
| PUT of 2 MB | 200 to 211 | 197 to 208 | 6,700 to 6,960 | 7,980 to 8,090 |
| A connection for each GET | 8,600 to 8,670 | 1,480 to 1,570 | 201 to 219 | 2,220 to 2,370 |

The handshake is the worst gap. Go's ticket keys are random per process, so a client behind a load balancer, or after a restart, could
seldom resume. The key is now derived from the certificate's private key, which all proxies have, and whose thief could impersonate
them anyway. Only TLS 1.3 uses it, because its resumption makes a fresh key exchange. Both sides together take 1.2 to 1.3 ms for
a resumed handshake and 3.0 to 3.2 for a full one (`go test ./internal/base/security -bench Handshake`, on a busy machine).
Clients without a session cache, the generator among them, gain nothing.

## Detailed rules

### Closing connections at the limit

When a new connection exceeds the limit, the proxy closes those that have been idle longest, or else those whose request has stalled for 5 s. If it finds none within 1.25 s, it refuses the new one and reports that it is not ready.
It keeps an eighth of its open files for its own use. It also closes the oldest connection when more than 4,096 have an incomplete handshake or request head.
