# Small requests fail when a busy link slows

**Found by** a tester (a model). It is open.

**How it showed.** Beside 20 uploaders the proxy's link fell to 20 or 50 Mbit/s. Each of the tester's four runs had 503s:

| Request | 503s per run | Cause, from reading the code |
|---|---|---|
| Listing with `max-keys=1` | 0 to 4 | It shares the bulk connection with the queued pieces |
| PUT of 200 kB to a hot key | 1 to 10 | Of the PUTs that share a write, only the one that ran it repeats its piece |
| Uncontended conditional PUT of 200 kB | 0 to 5 | Probably its first ballot, which accompanies the piece and rules out a repetition |

**Fix.** None was attempted, for lack of time. Listings need another connection, and the PUTs that shared a late write another attempt.

**Test.** The expected failure is `issue_small_requests_fail_when_link_slows.py`. It uses 20 Mbit/s; conditional PUTs failed only at 50.
