# Open bugs without a script

`test/knownissues` has no expected-failure test for these. Each row says how the bug is known, and what was tried to show it on real processes.

| Bug | Evidence | Attempt to show it |
|---|---|---|
| A failed change replaces a conditional write that has lost its fences | [The fence's design](bug-failed-change-above-conditional-write.md); in no seed | None |
| A FIN is lost after the probe, or is late at a load balancer | [Reasoning](bug-retransmitted-request.md) | An outage on loopback undid 0 of 5 writes, directly and through HAProxy. A longer round trip was not tried |
| An interrupted Complete followed by an overwrite loses its parts | The servers' state is the same whether or not it was published, and publishing could undo the overwrite | Killing a proxy during 48 Completes without an overwrite loses nothing |
| Eight old disks bring back a deleted object | [Their reports equal those of a live object](bug-six-old-disks-undo-a-delete.md) | None: a tombstone is reclaimed after an hour, and that has no flag |
| A proxy that reaches only five resumed servers reads old versions | [Reasoning](identity.md) | None |
| Two control planes assign one epoch; a forced resume abandons changes | [Reasoning](bug-outdated-control-plane-is-trusted.md) | The testers' scripts, in which the two meet a common process, no longer show it |
| A proxy that stays cut off honors a revoked key for a second | [It reads the log once a second](bug-proxy-serves-old-catalog.md) | None |
| Two delayed writes of `copy` revert a later run | [Reasoning](bug-copy-keeps-old-versions.md) | One delayed write does not |
| A change that only stopped proxies have is lost in a restore | [Reasoning](bug-restore-discards-newer-catalog.md) | None |
| Four members split 2 to 2; tombstones wait for all 14 servers | Reading the code | None |
| Avoidable 503s with several faults | The simulator's directed searches | Only in the simulator |
| A catalog change takes effect and fails | [The log is written after the commit](catalog-log.md) | None |
| Refusals outlast a burst | [Sweeps](hedge-budget.md) | `scripts/sweep-bursts` shows it, and needs an otherwise idle machine |
| A server cache of 14 GiB leaves no overhead | [Reasoning](review.md) | None |
| `unfound_objects` omits a partition without a running server | Reading the code | None |
| A write-back races with a drop of its fragments; a short suspension of a proxy goes unnoticed | Reasoning in [catch-up](catch-up.md) and [the reviews](review.md); in no seed | None |
