# Tests that had become too easy to pass

A reader who had written none of them, a model, checked every change of a test or checker since release 2edddcdd, and the tests that a whole copy could satisfy.

## Whole copies hid missing fragments

A [whole copy](whole-copies.md) serves an object of up to 640 KiB, and repair rebuilds from it. A test that stops servers and reads a small object therefore needed its fragments only if the copy slot happened to be down.

To find such tests, a temporary build let no server supply a fragment except from a whole copy. The tests of `internal/proxy` and of repair ran against it, and those on real processes were read instead.

| Tests | What passed | Now |
|---|---|---|
| Three tests of a rebuild | They passed in that build. | They also run with 640 KiB and 1 byte, and then fail in it. |
| `checkObjects` of the repair tests | An object with nine reachable fragments. | It verifies ten stored indexes. |
| Two tests of the proxy, and four of `test/e2e` | One small key, whose copy usually survived. | They stop the copy slot, or have an object without a copy. |
| The final reads of the audit | A small object that lacked a fragment, unless its copy was on one of the four killed servers. | They first count its indexes on the other servers. |
| `TestAnswersHoldUnderRandomFaults` | The same, after an approved stop. | The objects that it writes during faults have no copy. |

Larger objects everywhere would have been simpler, but the fragments of a tile take another path than streams do, and tiles are the main job. Tests with dozens of keys or with a large object were left alone, because some of their reads decode in any case.

## Checks that were restored

- `TestOverloadOfManyBucketsIsShed` again bounds the cost 1 s and 1.5 s after a pause, beside the height and the duration of the peak.
- `TestChangeOnAReusedConnectionReplacesNoLaterPut` again has to catch its mutant. It had missed that once in 30 runs for lack of clock readings. It now gives the proxy readings first and makes four attempts, and all 120 attempts of 30 runs caught it.
- The history model accepted any write of an interval without a version. It again accepts only one that may be overtaken.
- The audit excused a missing version ID for any repeated completion under a history interval. It now also needs a write that can have dropped the version.
- A fixed seed of the simulator no longer reached the case that its test named. A script replaced it.

## A race in the health test

With seed 7, `TestAnswersHoldUnderRandomFaults` reported that a healthy cluster had refused a stop, in 3 of 8 runs with the larger objects and 1 of 4 without them. The one refusal that was logged named a server that was catching up.
A server that its timeout has replaced gets its slots back, which can follow the last status. The test now asks again only if the map has changed since that status.

## The balancers

The shipped packet-level balancer kept all later PUTs under a retransmitted request, a lost FIN, and a pipelined request before or behind the change. HAProxy in TCP mode, in the same namespaces, lost 8 of 8 in the first three cases.
That control mattered: the first version of the setup bypassed the faulty link, and so passed with both. `TestPacketBalancer` covers only the lost FIN, and has such a control.

A HAProxy that followed the guide's rules for [a balancer that ends TCP](../docs/operator/deployment.md#changes-through-a-balancer-that-ends-tcp) showed two errors of the guide, which are corrected.
It lost 6 of 8 later PUTs while it was paused itself, and `option abortonclose` for all requests refused a read whose client had closed its sending side.

## Slots that return after the health is `ok`

`TestServersThatTimedOutKeepTheLastFragments` once found a joining slot without its fragment, on a machine with a load average of 400. A replaced server had returned, and got its slot back between the test's wait and its inspection.
The audit now repeats that inspection if the map has changed meanwhile. An object that is incomplete under an unchanged map still fails it. This change has had no second reader.
