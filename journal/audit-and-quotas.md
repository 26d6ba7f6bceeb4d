# The audit trail, quotas and traffic per bucket

All three need a fact about every request, and the main job must not pay for them. None of the rejected options was built.

## Audit trail

`--access-log` wrote one line for a DeleteObjects of 1,000 keys, with an empty key. It now writes a line as each key ends, and not with the response, so a crash loses only the keys in flight.
`--audit-log` omits the successful reads, which are 71% of the peak load. It also omits the requests that are shed before their authentication, because a flood would otherwise buy a system call with each request.

Two settings could have dropped lines silently. `--log-level warn` no longer applies to the trail, and the systemd units turn off the rate limit of journald.

## Quotas

| Option | Result |
|---|---|
| Count in the write path | Exact, but every write of a bucket would need a round to one counter. |
| Send the usage to the proxies | A write to etcd every few seconds, and nothing left after a restart without the control plane. |
| The leader stores a flag in the bucket's record | Chosen. A write reads one field of a record that it has already. The flag changes only when the limit is crossed, and caches and backups have it. |

The price is the overshoot, and that a full bucket refuses overwrites too. Telling those from new keys would need a read before each write. A count with uncounted partitions is a lower bound, so it may set the flag but not clear it.

## Traffic per bucket

The counters need three lookups by label for each request, and up to 60 series per bucket and proxy. They are therefore behind `--bucket-metrics`.

## Cost of each feature

`scripts/measure-feature-costs none feed audit-log bucket-metrics quota` ran three times at 1b0a0aa1, in different orders, on one 32-core AMD EPYC. Each cell is 5 s of `atlas` with 50,000 keys and 1,024 clients on a fresh cluster.
The audit log went to a file, and the feed had one consumer.

| Feature | Thousand operations a second | CPU-µs per operation | Third run against none |
|---|---|---|---|
| None | 93.8, 117.3, 124.0 | 203, 173, 166 | |
| Change feed | 105.2, 87.6, 119.8 | 194, 193, 175 | 3.4% fewer operations, 5.4% more CPU |
| Audit log | 120.5, 108.1, 119.6 | 171, 184, 174 | 3.6% fewer, 4.8% more |
| Bucket metrics | 124.1, 122.6, 126.4 | 167, 170, 164 | 1.9% more, 1.2% less |
| Quota | 117.4, 123.7, 122.1 | 172, 168, 168 | 1.5% fewer, 1.2% more |

The virtual processors waited 23, 47 and 2 s for their host in the three runs, so only the third was quiet. Bucket metrics and a quota cost less than the 2% by which its cells scatter. The audit log and the feed cost about 5% of the CPU time.
That is the feed's limit, and these runs cannot show on which side of it the feed is. The feed also adds about 210 MiB to a proxy, and 50 to 100 MiB to a server.
