# Review of assumptions and design

The code was read against the source of fasthttp, Pebble, renameio, reedsolomon and otter, and against the rules of S3,
HTTP/1.1, etcd and POSIX.

## Defects

| Assumption | What is true | Fix | Evidence |
|---|---|---|---|
| One memory budget can serve all transfers | A download holds 896 KiB for as long as its client reads. 219 open downloads, which anonymous viewers can start, fill 192 MiB, and a small PUT then waits 2 s and gets `SlowDown`. So do 46 slow uploads | Inline uploads have their own 128 MiB | `TestOpenDownloadsDoNotBlockInlineWrites` failed before |
| fasthttp refuses all doubtful framing | It accepts `Transfer-Encoding: identity`, whose body becomes the next request, a bare LF, and folded lines. A CDN in front may divide such a stream differently | All three get 400 and a closed connection | `TestAmbiguousHeadsAreRefused` failed before |
| The admin port shows only counters | `last_failure` in `/status` repeated an error text that names an object key | Quoted text is removed; the log keeps it | An assertion in the test of a move to a failing disk |
| `renameio.WriteFile` is durable | It syncs the file and not the directory. A power loss could undo a reported control backup, or the first control cache, without which a server cannot start while the control plane is down | Package `durable` syncs the parent too | Read in the source. No test cuts the power |
| The store creates its directory durably | It synced `DIR/store` into `DIR`, but the lock had already created `DIR` without a sync | `durable.CreateDirectory` | The same |

The first attempt at the framing check compared line and header counts after the headers had been copied, and missed folded
lines: fasthttp's `AllInOrder` unfolds the raw block in place. The check now comes before the copy.

For the budget, caps within the same 192 MiB were considered and not built. They would have more than halved the number of
concurrent large transfers. The two budgets together stay below the heap limit of the proxy.

## Suspicions that were wrong

| Suspicion | Why it is safe |
|---|---|
| Without a WAL, `AsyncFlush` misses a batch that is larger than the memtable | The batch is queued before the memtable whose flush is awaited, and flushes are in order |
| Hiding a failed sync from Pebble lets the manifest name a table that is not on disk | The failure fences the file system first, so the manifest write is refused |
| `sync_file_range` consumes a writeback error before `fdatasync` sees it | Only its wait flags report errors, and the store passes none |
| reedsolomon replaces a custom matrix of one row by XOR | The custom matrix is its first case |
| A proxy that pauses for an hour serves a cached object whose tombstone is gone | A cached state only supplies values and a confirmation. A version must still be reported by current votes |
| A compacted or restored etcd leaves a watch silent | Every watch error and every reconnection loads the state again |
| A late reply writes to a recycled download buffer | A fetch is sealed first, and a buffer that is being written is not returned to the pool |
| Signing the raw path as well as the canonical one lets a signature serve another key | Both forms decode to the same key |
| Some route lacks its permission check | None does. `TestEveryRouteChecksItsPermission` now derives its requests from the route table |

## Design

- A GET and a PUT each run in one direction: `s3`, `proxy`, `coordinator`, `rpc`, `storage`, `store`. The calls back are the
  interfaces that keep `protocol` free of I/O.
- `control` and `coordinator` derived the limits of two losses and four unavailable slots by themselves. Both are now
  constants of `protocol`.
- Temporary-file logic existed in five packages, and is now in `durable`.
- The proxy's spare vote count was a constant 0, and went together with the option of `Update` that only it set.
- `deadcode` takes every exported method for live, because the command line library uses reflection. A count of the uses of
  each name was run beside it. Apart from interface methods, they found one unused statistic of the store, which was removed, and functions that only tests call.
- Of 51 pairs of repeated lines, the 40 that were listed were imports, constant blocks and short idioms, and none was merged. The end-to-end
  tests now share the S3 client of `devclustertest`.

## The compatibility archive

A running cluster hides an unreadable index or log tail, because it rebuilds and repairs. The test therefore also opens each
store alone. It reads without four servers, since a healthy read uses no parity and would not notice another coding matrix.
With the coder switched to a Cauchy matrix, the test fails as it should.

Random bodies would make the archive about 24 MB. Bodies with a period of 16 bytes have periodic parity too, and a stamp
every 32 KiB keeps chunks distinct. The map holds ports, so the archive has port 0 and the test writes free ones into it.

## Left as it is

- Slow clients and `If-Modified-Since` were left too, and fixed later: see [slow-clients.md](slow-clients.md) and
  [last-modified.md](last-modified.md).
- The admin port serves profiles without authentication. They hold stacks and counts, and no object data or secret.
