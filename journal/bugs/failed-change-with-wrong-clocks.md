# With wrong clocks, a failed change replaced a later write

**Found by** reading the design, and shown by a tester (a model) on real processes. The servers' clocks were 60 s ahead while a DELETE failed on 4 of them. A PUT
that began 3 s later missed those 4 and was acknowledged. The key then answered 404. Metadata updates, and keys with a timestamp in the future, had the same defect.

**Cause.** A quorum can miss 4 markers, so [only the clocks](../failed-changes.md) ordered the two changes.

**Fix.** A change syncs its timestamp on 10 slots before it sends a marker ([rules](../../docs/design/writes.md#failed-changes)). Every later quorum shows this reservation. The window of 1 s is gone too.
The reservation is a field of the key's `Consensus`, which catch-up, inheritance and reclamation already handle. The client is checked after that round: checked only before it, a
disconnected client's change could reserve after the client's next one had finished. On a full disk only the reservation of a DELETE may use the space kept for deletions.

| Option that was not built | Why not |
|---|---|
| Reserve only if the proxy's clock disagrees with the servers' | All of them can follow one wrong time source, and the clocks can also step back after the failure |
| Reserve in the land, with a timestamp that the proxy estimates | It saves a round for small PUTs only, needs the explicit round as a fallback, and Last-Modified relies on a timestamp that follows the landing |
| No fsync for a reservation | A power failure of the key's servers would lose it and keep the markers |

**Cost.** One more synced round of 14 requests for every unconditional PUT, DELETE and metadata update. The first read of a change gets no digests. In return, a change that
cannot reach 10 slots now fails without a marker.
In three alternating runs of `ecstore bench --keys 2000 --mix put=1,tag=1 --write-skew 0 --rate 400 --duration 8s` on 14 servers that shared one disk with other tests, the median PUT took
9.0, 3.9 and 2.1 ms before, and 22.5, 24.6 and 9.1 ms after. Tag updates took 4.5, 2.0 and 1.2 ms before, and 14.4, 15.5 and 6.2 ms after. That is more than one round explains, and was not repeated on an idle machine.

**Tests:** `internal/tools/sim/reservation_test.go`. Seeds with reservations are checked with a window of 0, and a quarter of them step all clocks by up to a minute.
`TestFailedDeleteOfAFastProxyRemovesNoLaterWrite` now fails the disks between the reservation and the commit, since a DELETE no longer leaves a tombstone otherwise.
