# Journal

The journal records why ecstore is built as it is. Each entry covers one design decision: the problem and how it was known, the options with their measurements,
and what failed. [bugs/](bugs/README.md) has one file for each bug.

An entry describes the code of its time, so its figures and rules may be outdated. The [design pages](../docs/design/README.md) describe the present. A last section "Detailed rules" has the thresholds and rare cases that those pages omit. Older entries also use older terms:

| In older entries | In the [glossary](../docs/design/glossary.md) |
|---|---|
| Witness | Non-empty replica |
| Annex | Checksum register |
| Floor | Watermark |
| Series | Log term |
| Overtake | Invalidate |
| Probe of the catalog | Freshness check |
| Reservation of the catalog | Write intent |
| Survey | Query |
| Leftover marker | Marker of an earlier assignment |

## Reads

- [How a read spends its 28 requests](read-plan.md): what a read asks for when the servers disagree.
- [A read planner with one selection rule](read-planner.md): the planner that replaced one special case for each failing seed.
- [How many requests a read starts with, and sharing them](read-fan-out.md): how many servers a read asks first, and how concurrent reads share a round.
- [What a write-back must know, and the budget that pays for it](write-backs.md): why a read verifies fragments before it commits an unfinished version.
- [Whole copies and digest votes](whole-copies.md): how an uncached tile is read from one disk instead of ten.
- [Lost connections and new epochs within a request](resends.md): when an operation repeats a request instead of giving up a slot.
- [Caching the chunks of large objects](stripe-cache.md): how reads of popular layers share and cache their chunks.
- [Blocks, and the path of a large object](blocks.md): how a range reads one or two disks, and which copies and checksums were removed.
- [Listing](listing.md): how a page is built from keys that lie on all servers.

## Writes and their order

- [Failed changes and dead requests](failed-changes.md): how the effect of a failed change is bounded.
- [One probe of a client](one-probe.md): when a proxy checks that the client of a change still waits.
- [Concurrent changes of one key](shared-writes.md): how the changes of a hot key share a round.
- [The messages of an operation](messages-per-operation.md): what each operation sends, what a message is worth, and how most changes lost their probe.
- [Two rounds for a change](two-rounds.md): how the reservation moved into the first round, and what remains of a change's cost.
- [One round or two for a tag update](tag-update-rounds.md): whether a tag update can skip its read.
- [The checksum of a self-copy](annex.md): why the checksum has a register of its own.
- [Last-Modified as a validator](last-modified.md): how a date is kept from validating a newer version.
- [The stored time](stored-time.md): why expiry does not count from the timestamps that order changes.
- [Limits that are stated instead of fixed](stated-limits.md): the arguments that some limits cannot be removed.

## Conditional writes and multipart uploads

- [Conditional writes without a lock](conditional-writes.md): how the successor of a version is chosen by Paxos.
- [A failed PUT above a later conditional write](overtaken-versions.md): how a failed write is kept from replacing a later conditional one.
- [Settlement of failed changes](settlement.md): the rule that replaced fences, and its cost.
- [Open ballots and the collection of failed writes](open-ballots.md): how collection spares a proposal that may have been chosen.
- [Where multipart uploads keep their state](multipart-records.md): how stateless proxies continue, complete and abort an upload.

## Recovery

- [Catch-up](catch-up.md): how a restarted server with millions of keys votes again within seconds.
- [Registering the boot of a catch-up](boot-registration.md): how a coordinator learns that an acknowledgement was lost with a disk.
- [Repair](repair.md): how the few incomplete keys are found without comparing the others.
- [Damaged fragments and damaged indexes](damage.md): why an unreadable fragment is marked and not dropped.
- [Repair beside a slow host](late-peers.md): why one overloaded server made all others examine the backlog again and again.
- [Rebuilding at the rate of the hardware](rebuild-rate.md): how a wiped server fetches its fragments in bulk.
- [One scheduler for background work](background-scheduler.md): what replaced nine separate limits.
- [GET latency through restarts](restart-latency.md): why reads slowed down after a restart.

## Placement and membership

- [Placement](placement.md): how the map stays even, survives a rack and moves little data.
- [Groups of whole hosts that split with growth](groups.md): how placement groups limit the peers of each server.
- [Former holders](former-holders.md): why a replaced server stays in the map until no key needs it.
- [Health](health.md): the one model of redundancy behind `status` and `ok-to-stop`.
- [Maintenance mode and the log of operator actions](maintenance.md): how planned work avoids a rebuild.
- [Identity of clusters, servers and boots](identity.md): how foreign and cloned processes are refused.

## Control plane and catalog

- [Control plane](control-plane.md): how 1,000 processes get the map without depending on etcd.
- [One history for each cluster ID](one-history.md): how restores and rehearsals are kept from forking the map.
- [The catalog's log](catalog-log.md): why the storage servers keep every change of buckets and keys.
- [Rotating the cluster secret](secret-rotation.md): why it takes three rolling restarts, and how a wrong secret is noticed.
- [Upgrading a running cluster](cluster-version.md): how new formats are enabled only when every process can read them.

## S3 features

- [Authorization](authorization.md): how requests map to permissions.
- [Temporary credentials](temporary-credentials.md): how a session is verified without any stored state.
- [The audit trail, quotas and traffic per bucket](audit-and-quotas.md): how they stay off the path of a request.
- [Bucket deletion](bucket-deletion.md): how no write to a deleted bucket is acknowledged.
- [Usage per bucket](bucket-usage.md): how objects are counted without a listing.
- [The change feed](change-feed.md): how every change is found in the servers' lists, and how a lost deletion is noticed.
- [Replication](replication.md): which stamps order the writes of a second site, how its direction is known, and what limits its rate.
- [Lifecycle rules](lifecycle.md): how expiry spares an object that has just changed.
- [Versioning](versioning.md): how a key keeps its versions without a change of its GET, and what that costs.

## Storage engine

- [A segment log with a checkpointed index](segment-log.md): how a server syncs many small changes cheaply.
- [What the disks write under load](disk-writes.md): why the throughput dips while files grow, and what the steady state costs.
- [Key states: a log and hash tables instead of Pebble](state-log.md): how a key's state is found with one read.
- [A log for the fragments of a load](fragment-log.md): how a bulk load avoids compaction.
- [Full disks](full-disks.md): how a full server can still delete.
- [A flash tier beside a hard disk](flash-tier.md): how tiles take no seek on a server whose bytes are on a hard disk.
- [A storage server under uniform load on 480,000 keys](cold-keys.md): what limited a server whose keys exceed its cache.
- [Reads on a disk with 1,200 operations a second](congested-disk.md): how clients' reads get priority on a slow disk.
- [A server with 47 million fragments](large-server.md): one server's share of the production data, with peers and repair.

## Overload

- [Shedding load](admission.md): the first rules for queues and refusals in the proxy.
- [One rule for floods, uploads and listings](isolation.md): how one bucket is kept from slowing down the others.
- [A limit on writes beside viewers](rerender.md): how viewers get their tiles during a re-render of their bucket.
- [One limit on floods, set by the viewers' latency](flood-control.md): the rule that replaced those three.
- [Writes are always limited](write-limit.md): why no write is classified as a flood, and which load gets a trial.
- [Recovery from a burst](burst-recovery.md): where the backlog waits, the least time to serve it, and why shedding writes was removed.
- [Three lagging servers at half of the capacity](lagging-servers.md): where reads wait, and which servers a write avoids.
- [Server queues and the hedge budget](hedge-budget.md): why hedges kept a cluster overloaded after a burst.
- [Reads on a network with jitter](jitter.md): when spare votes lower the latency.
- [Slow clients](slow-clients.md): how stalled transfers are kept from holding the buffers.
- [Idle connections and TLS handshakes](connections.md): how silent connections are kept from blocking new ones.

## CPU and memory

- [The HTTP server of the proxy](http-server.md): why the proxy has its own HTTP server.
- [Many connections: the cache's copy, a pool of workers, and TLS buffers](http-workers.md): what limited a proxy with thousands of connections.
- [CPU and garbage per request in the proxy](proxy-hot-path.md): where the proxy's processor time went.
- [What limits the proxies at saturation](proxy-saturation.md): why processors stay idle, the limit of the sweep interval, and what did not make a request cheaper.
- [GETs without a goroutine, and batches of requests](request-batches.md): what batching gained in the HTTP server, and the distance that remains to its roofline.
- [Deciding a read from five equal votes](read-agreement.md): the short path of most reads.
- [Event loops in the proxy (rejected)](proxy-loop.md): a design that was built and dropped.
- [CPU per message in the storage server](storage-hot-path.md): where a server's processor time went.
- [The storage server at the peak of `atlas`](server-peak.md): the same with 3 million keys.
- [Where a storage server's time goes with reservations](server-profile.md): a flat profile, and the plan for a flat cache.
- [Batching in the RPC transport](rpc-batching.md): how messages share a system call.
- [A small ring of decoded states](state-cache.md): how changed states are kept without heap objects, and what a message still costs.
- [Batching by the load of the processors](batching-by-load.md): why the proxy has no shards, and what sets the interval between writes.
- [An event loop for the storage server](event-loop.md): how readers and commits share one thread, and why syncs use no io_uring.
- [The commit interval, the monitor thread and the lane for changes](commit-interval.md): which waits and wake-ups of a server are worth their cost.
- [The cost of a message, and busy hosts](message-cost.md): why one connection to a host was not enough.
- [One process per host](storage-host.md): why the servers of a machine share their connections.
- [Scaling to 1,000 nodes](scale.md): what changes when each connection carries few requests.
- [The Go heap of proxies and storage servers](go-heap.md): how garbage collection caused latency spikes.
- [Reconstruction without allocation](erasure-coder.md): how missing fragments are decoded.

## Testing

- [The simulator](simulator.md): its design, the defects that it found, and its runs.
- [The simulator's fault budget](fault-budget.md): why two million seeds missed a loss that a real cluster showed.
- [Independent audit](audit.md): the checker that shares no code with the others, and its findings.
- [The duration and the reliability of CI](ci-time.md): concurrent steps, and cluster tests in virtual time.
- [The history checker](history-checker.md): how millions of operations on one key are checked.
- [The load generator's request engine](load-generator.md): how the load is sent and verified cheaply.
- [Review of assumptions and design](review.md): the code read against its libraries and the standards.
- [Tests that had become too easy to pass](test-strictness.md): what whole copies hid, and which checks were restored.
- [Open bugs without a script](open-bugs-without-a-script.md): the evidence for bugs that no test reproduces.

## Measurements

- [What the fixes of format 5 cost](cost-of-fixes.md): the main job and versioned buckets against 2edddcdd.
- [The baseline](baseline.md): the first complete version, with which later ones are compared.
- [Defaults of the dev cluster, and open questions](measurements.md): how the cores of one machine are divided.
- [Runs on one machine](runs-one-machine.md): where the time goes on 32 cores, the distance to the roofline, and earlier runs.
- [Runs of each S3 call, before the reservation round](runs-of-each-call.md): single calls, compared with MinIO.
- [Runs at scale, before the reservation round](runs-at-scale.md): clusters on many machines.
- [Where the time goes at full size](where-time-goes.md): 600 servers on separate machines, beside their limits.
- [Runs under overload](runs-under-overload.md): bursts and floods.
- [Fault runs](fault-runs.md): real processes under load and faults.
