# A fence refused a PUT or DELETE that was still running

**Found by** CI: the audit's scenario `ClockSkew` failed intermittently, in 6 of 18 runs on a busy machine. A plain PUT or DELETE got 503 within 70 ms while all servers were up.

**Cause.** A [fence](failed-change-above-conditional-write.md) takes a version for failed if its timestamp is over 2 s before the header timestamp of a conditional version. When the
servers' median time jumps, a running change looks that old: to a conditional write that passes it, or after a self-copy has raised the header timestamp of a conditional version.
With right clocks, a commit that was delayed by 2 s met the same refusal.

**Fix.** The writer knows that it has not failed. After a refusal it [renews](../../docs/design/conditional-writes.md#failed-changes) its version: another reservation, the check of its client,
and a commit that carries the fence's time. The position stays, so the change cannot take effect twice.

| Attempt | Why it failed, or was not built |
|---|---|
| Take a new timestamp if the replies to the reservation show a much later ballot | Built, and removed. It missed every fence that arose after the reservation. |
| Take a new timestamp after a refused commit | A read may have returned the first marker, and the change would take effect again after a later one |
| Store the fence's cutoff in the marker, without a clock | Confirms carry only the state's ID, and a change that failed at cluster version 2 has no reservation |

**Cost.** Two more synced rounds for a fenced change, and nothing otherwise. The time is in a field that every format has.

**Tests:** `TestSlowChangePassesFenceOfConcurrentConditionalPut`, `TestChangeSucceedsBesideHeaderUpdateAfterClockStep`, `TestAbandonedChangeIsNotRenewed` and `TestChangeThatFailsAfterItsRenewalIsFenced`.
The simulator's refusal check no longer excuses a fenced PUT or DELETE that has a reservation.
