# Control plane

## Problem

Up to 1,000 processes need the map, and proxies also need buckets and keys. None of them may depend on etcd to serve a
request or to restart, and an idle cluster must cost almost nothing.

## Distributing the map

A full map is 151 KB at 600 servers and 178 KB at 1,000, and rebalancing changes it every one or two seconds.

| Option | Bytes to 1,000 watchers per change | Verdict |
|---|---|---|
| Watch one key with the full map | 178 MB | Rejected by arithmetic |
| One key per partition | Small | Not built: 4,096 keys per start-up, and transactions of thousands of operations |
| Full map in an unwatched key, last delta in a watched one | 44 KB for one partition, plus framing | Chosen |

A delta and a full map share one encoding. A client that misses a delta downloads the map; after a reconnection it
compares versions and downloads nothing if they match. Applying a delta takes 0.5 ms, so the controller publishes at most
one version per 2 ms × nodes, which bounds the whole cluster's cost to a quarter of a core.

## Unknown buckets and keys

Inserting the result of a linearizable lookup into the replica races with the watch: a lookup that is applied after the
deletion's event would revive a revoked key. A rate limit on lookups would turn a flood of bad keys into 503s for new valid
ones. Instead, only the watch changes the replica, and a miss waits for a barrier: one linearizable read of the catalog's
revision, shared by all misses that arrived before it began. That is at most 200 reads per second and proxy, with no refusal.

## Liveness

Leases would show only that a server reaches etcd, and would cost a keep-alive stream per server. The leader probes admin
addresses instead: every 30 s when idle, and at most 200 per second during a change. Its observations are not stored, so a
restart or an election resets every timeout. Replacement is suspended above 5% of servers down, which also covers a leader
that is itself cut off. Timeouts restart when the suspension ends; otherwise the last servers to return from a long power
failure would be replaced at once.

## Restore

A backup can have older epochs than the servers, and then names holders that have deleted their data. Raising every epoch
would make that wrong membership authoritative. But every process has the newer map in its cache, so a client that finds
an older version in etcd uploads its own. The controller stays paused until all slot holders confirm the version, or it
could publish a different map under a version that already exists.

## Wrong guesses about the libraries

- gRPC ignores `tls.Config.ServerName` and verifies the authority, so the first connection timed out. It needs
  `grpc.WithAuthority`.
- Stopping three members together took 7 s, because the leader tried to hand over to a member that was stopping too.
  Members now stop without a transfer.

## Measured at 1,000 nodes

One run of `ecstore dev --nodes 1000`, with empty stores, on a 32-core machine that was busy with other work: ready in
12 s, stopped in 1 s. Over 30 idle seconds all storage processes together used 0.02 cores and the control member 0.015.
Proportional set size was 10.8 MiB per storage process and 314 MiB for the control member.

## Detailed rules

### How a member verifies its database

The member keeps a file `etcd/CHECKSUMS`, which it renews about 0.1 s after a write. The file describes one commit of the database. It holds the revision, the IDs of the leases, the space alarms, the consistent index, and one CRC-32 for each key that covers its name, value and metadata. The consistent index is the position in etcd's write-ahead log (WAL) up to which the commit has applied the requests.

| When | Check |
|---|---|
| At the start, once a second, and before each renewal | The recorded revision has exactly the recorded keys. |
| In each response to a client | A key that has not changed since the renewal has its checksum. Otherwise the request fails. |
| Before etcd starts | The changes after the recorded revision equal the result of the requests in the WAL. |
| Every 5 s, with three members or more | No two other members agree on another hash of the same revisions. |

The third check covers the writes just before a crash. The WAL has checksums of its own, so the member applies its requests again to a temporary copy of the recorded revision, up to the consistent index of the database. A damaged write, a lost write and a damaged consistent index all lead to another result.

A member compacts its database only up to the recorded revision, which that check needs. The check is skipped if another member has compacted further, or if the leader has sent a database, which the WAL does not describe. The member then serves only after another one has the same hash. A member that loses it writes `etcd/DAMAGED`, so that it does not start again.

A member discards a `CHECKSUMS` file that is damaged, or newer than its database in both the revision and the index, as in a copy of a running member's directory.
