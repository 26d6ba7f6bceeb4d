# Concurrent changes of one key

## Problem

`contended` held 90,000 operations/s against a target of 112,000, and its [profile was flat](proxy-hot-path.md). The
hottest key gets 1,000 PUTs and 1,800 tag updates a second. A change takes 15 to 25 ms at that load, so each proxy had about
10 PUTs and 15 tag updates of that key in progress, of which one survived. Each cost 14 to 28 requests and as many log
records, and each extra version lengthened the inventories that reads of the key decode and plan with.

## Options

Changes that are concurrent may take effect in any order. If one is acknowledged, the others can be ordered just before
it, provided that it began after all of them and that they all wait for its outcome. The protocol already acknowledges a
PUT whose marker every server rejects for a newer one. Reads had the same mechanism, so `sharer` now serves both.

`contended` on 32 vCPUs, 6 s runs, alternated three times. In the first round the host withheld 7 to 14% of the CPU time,
and 3.6% in the second run of the first row.

| Rounds of changes per key and proxy | 1,024 clients, thousand/s | GET p99 at 112,000/s, ms | Write p99 there, ms | CPU-µs there | Requests per read |
|---|---|---|---|---|---|
| Any number (214eb04) | 50, 89, 106 | 2,851, 432, 33.5 | 2,867, 457, 58 | 243, 200, 193 | 10.7, 11.0, 10.6 |
| Two (164b76d) | 69, 104, 114 | 770, 13.2, 12.5 | 803, 49, 49 | 188, 181, 184 | 9.7, 9.1, 9.3 |
| One (chosen) | 98, 111, 114 | 23.7, 9.9, 9.6 | 68, 51, 51 | 176, 170, 171 | 8.8, 8.0, 8.0 |

The price is the wait for the running round: with 1,024 clients the write p99 rose from 34 to 52 ms. `tiles` did not change
measurably, since its writes rarely meet.

## Details that matter

- The last arrival is stored, although any would be correct, because a user expects the later of two requests to win. That
  wakes every waiting change twice. Reads still let the first one run, and wake the others once.
- A PUT joins only after its body has passed every check, so no request can fail through another one's body.
- Only PutObject is shared. CopyObject reports a date, which an unstored version does not have.
- A round that panics gave its other members the zero result, which for a change is success. Its error is now set beforehand.
- PUTs and tag updates have separate tables. A PUT could absorb tag updates too, but their 404 depends on the earlier state.
