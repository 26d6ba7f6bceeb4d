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
because more reads meet an unconfirmed state, so 5 stays. This is the first thing to revisit if the tail
matters more than that target.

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
