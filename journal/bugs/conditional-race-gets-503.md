# A third of conditional PUTs got 503 without a fault

**Found by** the audit, which had exempted it, and by a tester (a model).

**How it showed.** Two clients sent `If-Match: *` through different proxies beside a plain writer. 328 of 1,000 got 503 with an unknown outcome. Now none does.

**Cause.** An outbid proposer learned its outcome from the ancestors of the current version, and an unconditional version has none. A conditional Complete was also bound to one base, so it started over after every overwrite, and gave up after 8.

**Fix.** Every accept carries a list of [decisions](../../docs/design/conditional-writes.md#decisions), which extends that of the highest accept in its promises. A proposer believes a list only once it is chosen:
two proposers can each see their own proposal in one promise, and would both succeed. A completion may replace any base while the list has none of its attempts.

| Rejected, by reasoning | Why |
|---|---|
| Each server remembers the proposals that it drops | A dropped proposal need not have been chosen |
| Unconditional writes copy the ancestors | A PUT cannot see a successor that is chosen after its landing |

**Cost.** A new field on disk and on the wire, from cluster version 3: 33 bytes on each server after a key's first conditional change, 202 after 8, and up to 1,546 after 64 within 5 s.
An outbid proposer takes another prepare and accept, where it answered 503. After a conditional Complete has lost its proxy, an Abort waits 10.2 s where an overwrite had shortened that to 7.7 s.

**What remained.** A proposer that missed more than 64 successes [still got 503](outcome-unknown-after-64-successors.md).

**Tests.** `internal/tools/sim/decisions_test.go`, with a mutant for each rule. The audit no longer exempts the race.
