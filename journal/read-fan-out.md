# How many requests a read starts with, and sharing them

All figures compare the two proxies of one cluster, each with one design, for 6 s on a machine that had
other work. The switches were one-line changes and were not committed: `count` in `Read.Start`, and the
call of `shareRead` in `Proxy.Get`.

## 10 against 14 first requests

`cold` with 60,000 keys and the cache off, at 30,000 operations/s:

| First requests | Requests per read | Proxy CPU-µs | Mean GET, ms | Over 10 ms | Over 20 ms |
|---|---|---|---|---|---|
| 10 | 10.29 | 240 | 4.55 | 11.7% | 2.8% |
| 14 | 14.00 | 244 | 2.76 | 2.8% | 0.4% |

Asking all 14 has the better tail on an overcommitted machine, where some server is always descheduled,
and costs the proxy almost nothing. It costs the servers 36% more reads. In the deployment that this is
for, an uncached fragment is a disk seek and 200 KB on the network, those are the scarce resources, and
the target is 11 requests per read. So reads start with 10, and hedge.

## 5 against 6 votes for cached bytes

`tiles` at 56,000 operations/s:

| Votes asked | Requests per read | Proxy CPU-µs | Mean GET, ms | Over 10 ms | Over 20 ms |
|---|---|---|---|---|---|
| 5 | 5.91 | 148 | 3.51 | 5.0% | 1.8% |
| 6 | 6.66 | 148 | 2.83 | 3.5% | 0.9% |

The sixth vote helps for the same reason. Near saturation the mean with 5 is already at the target of 7,
because more reads meet an unconfirmed state, so 5 stayed at first.

The proxy now asks a sixth voter while the mean of its recent reads is below 6.6 requests, which spends the spare part
of that target and nothing near saturation. A second idea was to ask 10 slots at once if the time since the entry's last
validation exceeded half of the key's estimated overwrite interval, which saves the second round of an outdated entry.
Commit 9a3df77 has both. `tiles` at 50,000 operations/s on a quiet machine, one design in each proxy:

| Proxy 0 against proxy 1 | Requests sent per read | Mean GET, ms | Over 5 ms |
|---|---|---|---|
| 5 votes against the prediction | 5.48, 5.64 | 1.39, 1.37 | 0.21%, 0.18% |
| The prediction against both | 5.65, 6.38 | 1.38, 1.23 | 0.18%, 0.05% |

The prediction was expected to gain 10 to 15% at p99 and gained nothing measurable, so it was removed: the tail is slow
servers, not second rounds.

## Contended keys

A key with 1,000 overwrites a second makes nearly every read extend from 5 slots to 14. If its last two reads each met a
new version, a read now starts with 14. `contended` at 100,000/s offered, near saturation, one design in each proxy:

| Proxy 0 against proxy 1 | Requests sent per read | Proxy CPU-µs | Mean GET, ms |
|---|---|---|---|
| Always 5 or 6 against 14 for such keys | 6.00, 6.50 | 133, 134 | 12.1, 10.7 |
| The latter with two concurrent rounds per key against one | 6.47, 5.50 | 129, 120 | 9.2, 9.7 |

Both are kept, the single round only for such keys, since it would make every warm key wait.

Rarely read keys of `tiles` also meet a new version every time, so they seemed to explain its 7.1 requests per read. Starting
with 10 slots unless the last read had met several versions (five lines, not committed) gave 7.1 in three runs, as before.

## Sharing rounds

A read may only join a round that has not been sent. Waiting for the previous round of the key would add
a round trip to every read of a warm key, so two rounds may run at once, and only the third concurrent
read waits and collects the others.

| Workload at 56,000/s | Requests sent per round | Proxy CPU-µs | Over 20 ms |
|---|---|---|---|
| `contended`, not shared | 8.61 | 164 | 10.9% |
| `contended`, shared | 7.31 | 147 | 4.8% |
| `tiles`, not shared | 6.07 | 148 | 3.0% |
| `tiles`, shared | 5.94 | 146 | 2.9% |

It is kept: it helps where keys are hot and changing, and costs nothing elsewhere. Conditional reads and
HEAD are not shared, since their results depend on the request. A reader that finds it joined a round
for a large object reads again by itself, because a stream has one consumer.

## After whole copies

An uncached read now [starts with 5 requests](whole-copies.md) too. That lowered the mean so far that the sixth vote stayed on at saturation: 6.4
requests per read on `tiles`, against 5.8 to 5.9 without it, with no difference in CPU beyond the noise. Its limit is now a mean of 6.
