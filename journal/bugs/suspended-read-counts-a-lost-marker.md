# A suspended read counted a marker that its server had lost

**Found by** the author of the [registrations](../boot-registration.md) (a model), by reasoning. A tester (a model) confirmed it with two scripts, which failed in every message order.

**How it showed.** A HEAD has seen the tombstone of a failed DELETE on nine servers when its proxy is suspended. One of the nine loses its disk, and catches up without the tombstone. A tenth server then reports the tombstone,
and the HEAD answers 404. Five voters lack the tombstone, so the next read can return the object.

**Cause.** The read judged by its own clock whether a boot or a registration was later than its start. The clock had stopped, so the read trusted a tenth server that had restarted and forgotten the registration.
It also ignored a registration if the lost boot had run for less time than the suspension. A restarted server has no earlier clock sample, so its reply cannot reveal a suspension of any length.
Repair had the same rule, and a listing counted ten markers with no rule at all.

**Options.**

| Option | Result |
|---|---|
| Write the state back to every server that was asked before the first reply of an unknown boot | Built. It failed 24 scripts, because a new proxy then exceeds the 28 requests, and full disks refuse write-backs. |
| Store the registrations | A source with a full or lost disk still forgets them. |
| Ping those servers, and count a reply if its boot still runs | Chosen. It needs no clock and no new message. |

**Fix.** The driver tells a read whether it had seen the boot of a reply before the read began. The read applies the rule of a change to the other boots and to all registrations, and renews a doubtful reply by a ping.
Repair sends an empty scan instead. A listing leaves every unconfirmed state to a read.

**Cost.** A read pings only if ten servers have replied, one has an unconfirmed state, and either the proxy meets a boot of less than an hour for the first time or a registration names a boot that has ended.
It waits one more round trip if only the pings are missing for its result. A listing takes one more read for a key with ten markers and no confirm. None of this was timed.

**Tests.** `TestReadOutlastsACatchUpAndTheRestartOfItsSource`, `TestReadOutlastsACatchUpSoonAfterAStart`, `TestNewProxyCountsTenHoldersWithoutAWriteBack`, `TestInventorySuspectsTheReportsBesideANewBootOrARegistration` and `TestListRoundMerge`.
