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

The counters need three lookups by label for each request, and up to 60 series per bucket and proxy. They are therefore behind `--bucket-metrics`. Their cost in CPU time was not measured.
