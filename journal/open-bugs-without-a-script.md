# Open bugs without a script

These bugs had no expected-failure test when they were found. The second and the third now have a test, and the [known issues](../docs/known-issues.md) list the open ones. Each row says how the bug is known, and what was tried to show it on real processes.

| Bug | Evidence | Attempt to show it |
|---|---|---|
| [Slow votes after a restart](restart-latency.md) | Benchmarks of the second release | Three hosts with 4 disks of 512 slots voted after 10.4 to 10.6 s, at 400 operations/s. Hosts with 10 disks and a higher load were not tried |
| [503 after a failed first PUT](../docs/design/refusals.md#states-that-need-an-overwrite) | The rules of catch-up: the state cannot be told from old disks that bring back a deleted object | None. It also needs a reclaimed tombstone in the partition, which takes an hour |
| [A retried Complete undoes a stalled header update](bugs/retried-completion-undoes-self-copy.md) | Reading the code | None |
| [A control member did not start again](bugs/control-member-did-not-restart.md) | Once in a soak | Repeated restarts under load did not show it |
