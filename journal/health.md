# Health

## Problem

At 47b30e3, `status` and `ok-to-stop` fetched each server's totals from its admin port, and the controller probed the same port
separately. A server counted if it answered and voted. Against that binary, the tests in `test/health` got `ok`, and approval to
stop two more servers, with 3 failing disks, 3 full disks, 2 wrong RPC ports, and 3 wiped servers that had not rebuilt.
`scrub --wait` succeeded with every object lost, and `node drain --wait` with no slot moved. The random test failed on both of its
first two seeds within 6 s.

All cases have one cause: health was the absence of known faults. Now each slot has to show that it votes, has its fragments and
can write, and the zero value of every field is the worst one.

## Who asks

| Option | Why not |
|---|---|
| Servers push heartbeats to etcd | `ok-to-stop` needs evidence from after the previous restart, so it would wait a period. 1,000 writers also fill etcd's history. |
| The command probes, as before | The controller and the alerts need the same answer, and a workstation reaches other ports than the cluster does. |
| **The leader probes, periodically and for each query** | Chosen. Queries use etcd's client port, so they need no new address or certificate. |

The first two were only argued. The second survives as the fallback of a new command that meets an old control member, with the same code.

One round against 1,000 servers with 8,192 partitions takes 50 to 53 ms and 1.7 MB of reports (`go test ./internal/control/operator -run none
-bench ProbeCluster -count 3 -cpu 4`, on a busy AMD EPYC; the servers are in the same process and send prepared reports).

The first version asked only the storage servers, on the guess that a proxy's network fault would show in their backlogs. Seed 26 of
the random test had two bad disks, two servers cut off from the proxy and no write since, and the approved stop was the fifth. Proxies
now ping all servers for each `status` and `ok-to-stop`. Periodic reports would be as old as their period, so the request goes through etcd.

## Knowing that a voter has its fragments

| Signal | Fault |
|---|---|
| The server has unsettled keys | With one server down under load all its peers have, so nothing could ever be stopped |
| Repair's `Rebuilding` flag | It clears after a pass whose rebuilds failed, and follows the pace of repair |
| The 16 oldest keys of the backlog, as `/status` samples | One damaged fragment hides behind a million keys that only wait for a peer |
| A counter in the engine | A change of the checkpoint format, and the engine does not know its slots |
| The marker's slot list, to ignore fragments that the server never acknowledged | Handoff fragments go when a version is complete, so unlisted slots matter from then on |
| **A cursor over the backlog that stops at the first defective record** | Chosen. Every change gives a record a new sequence, so it is exact and reads each record once. |

The cost is that `ok-to-stop` now waits for the rebuilds of the rack that was restarted last, not only for its votes.

Writes in flight are in the backlog too. An age limit would hide a write of the last seconds that has missed a server. The report
instead notes the sequence at the request, and waits up to 1 s for all older records to leave. Under 3,000 operations/s
of the tile workload on 20 servers, 30 of 30 answers were `ok` and 20 of 20 stops were approved.

## Smaller decisions

- A failing disk counts as down, and is replaced. A full one does not, because its fragments would fill the next server.
- Near full is a warning and leaves health `ok`, which promises redundancy and working writes.
- A dead former holder and its rebuilding successor are one loss. Adding them would forbid every stop during a rebuild.
- Repair's count of unfound objects can date from an outage that has ended. A wait therefore fails only after the leader has
  found one such object by a query of its own.

## Accepting a loss

Five lost holders leave nine slots, and a join needs ten. `accept-loss` skips the join, so the new holders start like wiped disks.
If fewer than 5 voters remain, it also declares empty servers to have kept their disks.

The first plan was to do that for all empty servers. With 10 or more of them, ten would report that a key never existed, and a lost
object would answer 404 and vanish from the list. The command promotes only as many as make 10 together with the survivors, so
every quorum includes each survivor.

A key on which the new holders abstain has the same problem by itself once the survivors have restarted, so the command lifts
those abstentions too.

The tests then found a second dead end: entries of the catalog's log are objects too, and no S3 request can overwrite one, so
health stayed `unavailable` after every user object had been replaced. Deleting an entry would end the log before later
revocations. The command overwrites it with a checkpoint of the current catalog.

## A server that returns just after its timeout

It used to drop its fragments as the new holders rebuilt them, and then received slots again by copying. It now gets back every
slot of which it is still a former holder. The map forgets a former holder's slot after the join, so the server reports it.
