# Bugs

Each file records one bug, or a few with one cause: who found it, how it showed, its cause, the fix with its cost, and its test. Read the files of an area before you change it,
because they explain rules that may look unnecessary.

Most of these bugs are fixed. The [known issues](../../docs/known-issues.md) list the open ones, and the [guarantees](../../docs/user/guarantees.md#unavoidable-limits) list the limits that no fix can remove.
Older files use [older terms](../README.md).

## Reads, writes and repair

- [Handoffs began up to a minute late](handoffs-wait-for-a-retry.md)
- [An empty server never caught up on hard disks](catch-up-livelocks-on-hard-disks.md)
- [Each restart during an outage examined the whole backlog again](restart-repeats-the-backlog.md)
- [A late reply to a first piece counted as a suspension of the proxy](extended-deadline-fakes-a-suspension.md)
- [The handoffs of a first piece lasted for the whole upload](handoffs-last-for-a-whole-upload.md)
- [Every hedged read verified an unfinished upload in full](hedges-verify-large-upload.md)
- [A PUT ignored a late report of lost fragments](late-reply-hides-lost-fragments.md)
- [With 5 servers down, a refused tag update made a tile unreadable](refused-update-blocks-reads.md)
- [A short suspension of a proxy's machine extended a deadline](short-suspension-extends-deadline.md)
- [A suspended read counted a marker that its server had lost](suspended-read-counts-a-lost-marker.md)
- [Old disks brought back a deleted object](six-old-disks-undo-a-delete.md)
- [Tag updates stopped the repair of an object and hid it from health](tag-updates-hide-incomplete-versions.md)
- [Racing updates kept the health of a versioned bucket at `degraded`](racing-updates-degrade-the-health.md)
- [A paused read asked its former holders one at a time](paused-read-asks-former-holders-in-turn.md)
- [A third failed server refused a long PUT](third-failure-refuses-long-put.md)
- [Three lost disks destroyed a write](three-lost-disks-destroy-a-write.md)
- [Tombstones wait for all 14 servers](tombstones-wait-for-all-servers.md)
- [An unfinished write above 2.5 GiB blocks reads](unfinished-large-write-blocks-reads.md)
- [A write-back committed a version whose fragments were being dropped](write-back-races-with-collection.md)
- [Wrong counts of unfound objects and usage, an expiry share that nobody scanned, and forgotten dev disks](wrong-counts-and-shares.md)

## Conditional writes and failed changes

- [On disks with a slow fsync, a few conditional writers outbid each other](backoff-ignores-slow-fsync.md)
- [Conditional changes of one key outbid each other until their deadline](conditional-changes-outbid-each-other.md)
- [A third of conditional PUTs got 503 without a fault](conditional-race-gets-503.md)
- [A tag update read its holders while late replies changed them](data-race-in-guard-resolution.md)
- [A failed PUT or DELETE replaced a later conditional write](failed-change-above-conditional-write.md)
- [With wrong clocks, a failed change replaced a later write](failed-change-with-wrong-clocks.md)
- [A fence refused a PUT or DELETE that was still running](fence-refuses-running-change.md)
- [A self-copy fenced an unfinished PUT, and one restart then blocked the key](header-update-fences-a-put.md)
- [Late handoffs failed uncontended conditional PUTs](late-handoffs-fail-conditional-puts.md)
- [A listing showed a failed change that no GET returns](listing-shows-fenced-change.md)
- [After one abandoned PUT, conditional writes failed under a lag of 700 ms](old-reservation-delays-conditional-writes.md)
- [A conditional change got 503 after 64 others](outcome-unknown-after-64-successors.md)
- [A read that missed every fence committed a failed change](read-misses-every-fence.md)
- [A slow read returned a fenced change](slow-read-returns-a-fenced-change.md)
- [An unreadable PUT made repair commit a fenced change](unreadable-put-commits-fenced-change.md)
- [A change that failed before version 3 replaced a conditional write of version 4](unreserved-change-replaces-conditional-write.md)
- [A failed DELETE removes an object that was re-tagged or completed again afterwards](failed-change-replaces-later-update.md)

## Multipart uploads

- [One slow server paced every UploadPart](slow-server-paces-parts.md)
- [Waiting uploads kept buffers that the budget no longer counted](waiting-uploads-retain-their-pieces.md)
- [An Abort deleted the parts of an object that lacked fragments](abort-deletes-parts-of-damaged-object.md)
- [A completion succeeded although its object had lost its fragments](completion-acknowledged-without-fragments.md)
- [A conditional Complete succeeded without replacing the version that it named](conditional-completion-succeeds-without-a-write.md)
- [A Complete that copies its parts failed in a rolling restart](copying-completion-restarts-eight-times.md)
- [The retry of a completion still lost its upload](evidence-of-a-completion-is-evicted.md)
- [A failed change replaced the object of a retried Complete](failed-change-replaces-retried-completion.md)
- [The retry of an interrupted completion got NoSuchUpload](interrupted-completion-loses-its-upload.md)
- [A completion with many parts and a long key marked its servers as down](large-link-request-marks-servers-down.md)
- [A planned move failed an uncontended conditional completion](move-fails-conditional-completion.md)
- [A completion without an effect closed its upload](multipart-claims-outlive-their-attempts.md)
- [A failed DELETE replaced a repeated conditional completion](repeated-completion-counts-no-fences.md)
- [A repeated Complete succeeded with a wrong checksum](repeated-completion-ignores-its-checksum.md)
- [A repeated Complete acknowledged an object that survived only two losses](repeated-completion-survives-two-losses.md)
- [A restart fails a slow conditional completion](restart-fails-conditional-completion.md)
- [A retried completion had the age of its first attempt](retried-completion-expires-early.md)
- [A failed retry of a Complete undid a later self-copy](retried-completion-undoes-self-copy.md)
- [A copy or a completion succeeds without its version ID](early-status-omits-version-id.md)
- [A repeated completion returns the version ID of a later copy](repeated-completion-names-a-copy.md)
- [A repeated completion destroys a later PUT, or gets a wrong status](repeated-completions-after-overwrites.md)

## Dates, self-copies and expiry

- [A date from a deleted bucket validated an object of its successor](304-in-a-recreated-bucket.md)
- [A step of the clocks exposed the tags of a failed update before an expiry](clock-step-exposes-tags.md)
- [A conditional PUT was dated at an old failed PUT](conditional-put-dated-in-the-past.md)
- [The date of a conditional PUT validated the upload that replaced it](conditional-put-validates-completed-upload.md)
- [An expiry did not wait for a promise that it needed](expiry-skips-a-slow-promise.md)
- [The tags of a failed update could be read just before an expiry](failed-tags-are-read-before-expiry.md)
- [Five fast clocks postdated every later write of a partition](fast-clocks-raise-the-write-floor.md)
- [Five wrong clocks dated the changes of expiry and repair](five-clocks-date-expiry-and-repair.md)
- [Tag updates of an object that had escaped expiry got 503](guard-outlives-expiry.md)
- [A listing showed the date from before an acknowledged self-copy](listing-has-date-before-self-copy.md)
- [The wrong clock of one host made expiry delete new objects](minority-clock-expires-objects.md)
- [PutObject reported an expiry date that was a day off](put-reports-wrong-expiry-date.md)
- [Concurrent self-copies undid each other's date or checksum](self-copies-undo-each-others-date.md)
- [The date of a self-copy validated a later conditional PUT](self-copy-during-landing-validates-conditional-put.md)
- [A self-copy that named only a storage class got 400](self-copy-with-storage-class-refused.md)
- [Tags that had lost a race with expiry were readable](tags-are-read-before-their-expiry.md)
- [Two reads see a tag update and a header update in opposite orders](updates-in-opposite-orders.md)
- [Expiry trusted its scan](expiry-trusts-its-scan.md)
- [A self-copy does not advance Last-Modified after an interrupted PUT](self-copy-keeps-its-date-beside-expired-fragments.md)

## Versioning

- [An abandoned deletion of the current version blocked every write of its key](abandoned-version-deletion-blocks-writes.md)
- [Read errors and wrong clocks made a write drop or misdate a version](discard-and-interval-trust-wrong-evidence.md)
- [The discard header destroyed the versions of concurrent writes](discard-destroys-readable-versions.md)
- [A tag update of a replaced version sorts below a failed one](displaced-tag-reservation.md)
- [A version that a history interval had dropped stayed with old tags](dropped-version-keeps-old-tags.md)
- [A failed tag update outranked a later one at the other key of its version](failed-tags-cross-head-and-entry.md)
- [A history interval dropped the null version of a suspension](interval-drops-a-null-version.md)
- [A history interval did not help the distant writers of a hot key](interval-refuses-distant-writers.md)
- [A read by version ID took more than 28 backend requests](read-by-id-exceeds-its-budget.md)
- [A restart of four servers commits a failed DELETE that an update has settled](restart-spreads-a-settled-change.md)
- [A suspension under load left several null versions of a key](suspension-leaves-null-versions.md)
- [One tag update changes two versions](tag-update-changes-two-versions.md)
- [The tags of a version went back when it was overwritten](tags-go-back-at-an-overwrite.md)
- [MinIO's clients found no versions, or no tags of versions](version-listing-misleads-minio-clients.md)
- [A self-copy in a versioned bucket removes a concurrent tag update](versioned-self-copy-drops-tags.md)
- [A self-copy in a versioned bucket changes the ETag, and can name the wrong source](versioned-self-copy-rewrites-its-object.md)
- [Three clocks dated a version, so tools undid and restored the wrong one](versions-have-wrong-dates.md)

## Clients that have left

- [An abandoned bucket change undid a later acknowledged one](abandoned-bucket-change.md)
- [An abandoned DeleteBucket undid a later CreateBucket](abandoned-deletion-undoes-create-bucket.md)
- [A change without a probe missed a later write in its shared round, or at another store key](omitted-probe-misses-a-later-write.md)
- [A pipelined change replaced a version that its client had never received](pipelined-change-omits-its-probe.md)
- [A change of a contended bucket exhausted its probes](bucket-change-exhausts-its-probes.md)
- [A client left unseen while its change waited for the servers](client-leaves-unseen.md)
- [CreateBucket uses up its probes beside deletions](create-bucket-exhausts-probes.md)
- [DeleteObjects of an unreachable client blocked listings](delete-objects-waits-for-each-probe.md)
- [The probe of a distant client starves its conditional change (open)](probe-starves-a-conditional-change.md)
- [rclone did not repeat an upload after a crash that followed a probe](probe-leaves-a-partial-status-line.md)
- [A recent proof hid the departure of a client](recent-proof-hides-a-departure.md)
- [A retransmitted request undid a later write](retransmitted-request.md)
- [An unreachable client held memory that the others needed](unreachable-client-holds-memory.md)

## Listings

- [Errors for anonymous clients used up the document budget](anonymous-errors-block-listings.md)
- [A listing sent all its common prefixes to every server](delimiter-listing-exceeds-memory.md)
- [An empty listing leaked listing memory](empty-listing-leaks-memory.md)
- [A listing showed an object without its tags](listing-drops-tags-of-a-deleted-key.md)
- [A listing with `metadata=true` replaced bytes of headers](listing-replaces-header-bytes.md)
- [Listings took a proxy beyond its memory limit](listing-replies-exceed-memory.md)
- [Concurrent listings collapsed on a slow link](listings-collapse-on-a-slow-link.md)
- [Listings were refused beside viewers](paced-listings-hold-memory.md)
- [One unreadable key failed every listing that reached it](unreadable-key-stops-listings.md)

## The S3 API

- [A stamp could make later tag updates invisible](stamp-exhausts-tag-timestamps.md)
- [A signature and some denials restricted less than they seemed to](restrictions-without-effect.md)
- [A host name with a final dot selected another bucket](absolute-host-name.md)
- [A CORS document in another encoding was stored corrupted](cors-encoding.md)
- [GDAL took the early 200 of a long copy for success](gdal-takes-heartbeat-for-success.md)
- [A repeated JSON member dropped a restriction of a policy](repeated-policy-member.md)
- [DeleteObjects answered SlowDown after deleting every key](slow-down-after-an-effect.md)
- [The subresource metadataAnnotationTable ran CreateBucket](unknown-subresource.md)

## Overload and slow links

- [The limiter stalled writers beside rare reads, and ignored a flood that preceded every read](limiter-misjudges-rare-reads.md)
- [Proxies raised each other's base during a flood](proxies-raise-each-others-base.md)
- [The proxies' shares of a flood diverged](flood-shares-of-proxies-diverge.md)
- [Large transfers did not yield if they preceded the viewers or outlasted a lag](bulk-work-keeps-a-high-base.md)
- [Two signals of congestion slowed changes without a congestion](overload-signals-outlast-their-cause.md)
- [Requests kept their turns after their clients had left](departed-clients-keep-their-turns.md)
- [Rate limits kept refusing a load that fit](flood-limit-traps-main-bucket.md)
- [A full proxy left new connections waiting](full-proxy-leaves-connections-waiting.md)
- [Overload exceeds the targets for memory and isolation](overload-exceeds-its-targets.md)
- [Pipelining connections stopped a proxy](pipelining-starves-proxy.md)
- [A rebuild on a slow link fetched ten times the bytes](rebuild-on-a-slow-link.md)
- [Short uploads starved a long one](short-uploads-starve-a-long-one.md)
- [Slow downloads of one bucket took all streams of a server](slow-downloads-exhaust-streams.md)
- [Small requests failed when a busy link slowed](small-requests-fail-when-a-link-slows.md)
- [Stalled TLS handshakes took 300 KiB each](stalled-handshakes-exceed-memory.md)
- [A started transfer gave up in a queue that was advancing](started-transfer-gives-up-waiting.md)
- [Tile reads on a saturated link failed every change](tile-reads-fail-changes.md)
- [A stalled HTTPS download kept its connection for two timeouts](tls-close-doubles-stall-timeout.md)
- [Concurrent uploads failed on a saturated link](uploads-fail-on-a-saturated-link.md)
- [An upload below 2.9 kB/s got 503](very-slow-upload-is-refused.md)
- [Waiting pieces delayed the acknowledgements of admitted ones](waiting-pieces-delay-acknowledgements.md)
- [Clients held memory outside the budgets, and anonymous ones used up that of heads](bodies-outside-the-budgets.md)

## Disks and the storage engine

- [An old copy of one of a server's two directories went unnoticed](old-copy-of-one-directory.md)
- [Large uploads filled the flash, and tile PUTs were refused](large-uploads-fill-the-flash.md)
- [Overwritten tiles filled the flash, and PUTs were refused](retired-records-fill-the-flash.md)
- [A scrub marked a rebuilt fragment as damaged](scrub-marks-a-rebuilt-fragment.md)
- [One flipped bit in the manifest of the index freed live segments](corrupt-manifest-frees-segments.md)
- [Any damage erased a server's partition views](damage-erases-partition-views.md)
- [Changes filled the last byte of a disk, and no delete worked again](full-disk-deadlock.md)
- [Full disks answered 503 instead of 507](full-disks-answer-503.md)
- [A full store could refuse every deletion in a versioned bucket without noncurrent versions](full-disks-keep-current-versions.md)
- [A file system that another program has filled refuses deletes](full-file-system-refuses-deletes.md)
- [A damaged group header hid intact fragments from a rebuild](group-header-hides-fragments.md)
- [One hung disk stopped all servers of a storage host](hung-disk-stops-host.md)
- [The cause of an index rebuild was not logged](index-rebuild-is-not-logged.md)
- [Index rebuilds on five servers in a full restart stopped all reads](index-rebuilds-stop-reads.md)
- [A server at its key limit stopped catch-up, reclamation and multipart overwrites](key-limit-stops-recovery.md)
- [A large server cache left no overhead](large-cache-leaves-no-overhead.md)
- [A lost composition record kept health degraded](missing-composition-record.md)
- [An index rebuild on a nearly full disk lost markers in a crash, or ran out of space](rebuild-on-a-full-disk.md)
- [Refused PUTs of one key put its servers into an endless index rebuild](refused-puts-overflow-key-state.md)
- [A reopened index removed tables that a scan still needed](reopened-index-removes-tables-in-use.md)
- [A resumed index rebuild hid objects from repair](resumed-rebuild-repeats-sequences.md)
- [A resumed index rebuild trusted any index, or deleted its only state log](resumed-rebuild-trusts-its-index.md)
- [A slow download kept a whole dead segment on each server](slow-download-keeps-segment.md)
- [An older copy of the index freed live segments below format 3](old-index-frees-segments.md)
- [A truncated manifest freed live segments](truncated-manifest-frees-segments.md)
- [A read error in an unlisted index table prevented every start](unreadable-unlisted-table-blocks-start.md)
- [A failed hard disk made the mover spin, and used up the segment counter](failed-hard-disk-spins-the-mover.md)
- [Fragments that lacked a piece counted as intact](truncated-fragments-pass-verification.md)

## Membership and moves

- [A server in a crash loop was never replaced](crash-loop-is-never-replaced.md)
- [Switching off drained servers aborted a download](drain-aborts-a-download.md)
- [One full holder blocks the replacement of four lost ones](full-holder-blocks-four-replacements.md)
- [Planned moves lowered the tolerance of rack and host losses](planned-moves-lower-the-tolerance.md)
- [A postponed vote gives a slot to a stopped server](postponed-vote-assigns-a-stopped-server.md)
- [Replacing a host filled the healthy disks](replacement-fills-healthy-disks.md)
- [A throttled copy blocked the join of the same server](throttled-copy-blocks-a-join.md)
- [An unpublished vote later gave a slot to a destroyed server](unpublished-vote-assigns-a-removed-server.md)
- [A dead server that returned wiped took slot 0 from healthy holders](wiped-server-takes-slot-0.md)
- [Operator commands exited with 0 after they had ignored a part of their work](commands-succeed-after-skipping.md)
- [`node apply` stopped removed servers whose fragments were needed](inventory-stops-removed-servers.md)
- [`status` missed two network faults](status-misses-network-faults.md)

## Accepted losses and unreadable objects

- [`repair accept-loss` forgot the objects that only failing disks knew](accept-loss-forgets-readable-disks.md)
- [A stopped server could not serve a disk that fails writes](failing-disk-cannot-start.md)
- [Removed servers with failing disks kept voting after `repair accept-loss`](failing-servers-vote-in-the-old-epoch.md)
- [One full survivor blocked `repair accept-loss`](full-survivor-blocks-accept-loss.md)
- [A removed server with a hung disk blocks `accept-loss`](hung-removed-server-blocks-accept-loss.md)
- [An interrupted `repair accept-loss` blocks a partition's epochs](interrupted-accept-loss-blocks-epochs.md)
- [`node replace --wait` recommended `accept-loss` with one disk lost](joins-reported-as-lost-disks.md)
- [Two steps of the runbook for lost disks waited for each other](loss-runbook-is-circular.md)
- [One lost disk was reported as too many to recover](one-lost-disk-is-reported-as-too-many.md)
- [`list-unreadable` named objects that were being overwritten](overwritten-objects-reported-as-lost.md)
- [Reports and repair disagreed with reads about what is readable](readable-objects-reported-as-lost.md)
- [The runbook deleted objects that an outage had made unreadable](runbook-deletes-recoverable-objects.md)
- [The runbook stopped disks that repair still needed](runbook-stops-readable-disks.md)
- [`list-unreadable` read objects with the map of its start](scan-keeps-its-first-map.md)
- [`list-unreadable` and `accept-loss` took three timeouts for a loss](timeouts-count-as-a-loss.md)
- [An accepted loss outvoted the writes whose confirms were not stored](accepted-loss-outvotes-unconfirmed-writes.md)
- [The procedure for losses could delete an object that a client had written again](loss-procedure-deletes-overwrites.md)
- [The procedure for lost disks destroyed versions that had survived](loss-procedure-destroys-survivors.md)

## Buckets, access keys and the catalog

- [On full disks, bucket changes exhausted the reserve of tag updates](bucket-changes-exhaust-the-reserve.md)
- [Concurrent changes of buckets queued twice](bucket-changes-queue-twice.md)
- [A canceled DeleteBucket had aborted the bucket's uploads](canceled-bucket-deletion-aborts-uploads.md)
- [A burst of bucket changes got 503, and five members could fail to form a cluster](catalog-burst-and-split-bootstrap.md)
- [A change of the catalog took effect before the log had it](catalog-change-precedes-its-entry.md)
- [A comma in a key's scope granted other buckets](comma-in-scope.md)
- [The parsed rules of a deleted bucket stayed in memory](deleted-buckets-stay-in-memory.md)
- [An expired confirmation of the catalog failed changes with 400](expired-confirmation-fails-changes.md)
- [A failed probe, or a lost entry, confirmed an old catalog](failed-probe-confirms-the-catalog.md)
- [A full cluster could not make a bucket private, or accept a loss](full-cluster-keeps-a-bucket-public.md)
- [ListBuckets omitted a new bucket on a proxy without the control plane](list-buckets-omits-a-new-bucket.md)
- [The catalog's log blocked revocations, and a reservation outlived its author](log-blocks-revocation.md)
- [The lookahead passed a completed change of a bucket](lookahead-passes-a-bucket-change.md)
- [A lost entry read as the end of the catalog's log](lost-entry-ends-the-log.md)
- [A change of the map left a proxy without a lease](map-change-cancels-a-reload.md)
- [Proxies outbid each other on the catalog's log](proxies-outbid-each-other-on-the-log.md)
- [A proxy without the control plane served an old catalog, map or cluster version](proxy-serves-old-catalog.md)
- [A proxy without the control plane read a re-created bucket's predecessor](recreated-bucket-gives-404.md)
- [A revoked or expired key finished requests](revoked-key-finishes-requests.md)
- [A starting proxy refused every key while a partition of the catalog's log was down](starting-proxy-needs-the-log.md)
- [An unfinished entry of the catalog's log stopped all probes](unfinished-entry-stops-probes.md)
- [Operator actions were missing from the audit trail](actions-missing-from-the-trail.md)
- [A key kept its old rights in running requests, and a claim could be overridden](changed-key-finishes-requests.md)
- [`key import` changed keys that other code took for immutable](import-changes-keys.md)

## Restores and rehearsals

- [Commands on an outdated control plane made its old map win](commands-make-an-old-map-win.md)
- [The restore of a current backup revived an unlogged revocation](current-backup-revives-unlogged-revocation.md)
- [A diverged map replaced the real one](diverged-map-replaces-the-real-one.md)
- [A forced resume abandoned the changes that it could not read](forced-resume-abandons-changes.md)
- [A lost snapshot made an old proxy accept a revoked key](lost-snapshot-ends-the-log.md)
- [A lease from an outdated control plane kept a revoked key working](lease-outlasts-a-revocation.md)
- [A restore lost node commands that had succeeded without the servers](node-commands-succeed-without-servers.md)
- [An old or second control plane was trusted](outdated-control-plane-is-trusted.md)
- [A change of the catalog succeeded although a restore had discarded its reservation](paused-author-outlasts-a-restore.md)
- [A proxy ignored the revocations in a refused backup](proxy-ignores-revocation-in-a-refused-backup.md)
- [A backup that only `control resume` refuses stops the proxies](refused-backup-stops-proxies.md)
- [A backup that was taken in a rehearsal replaced the real catalog](rehearsal-backup-replaces-the-catalog.md)
- [A rehearsal's proxy accepted a revoked key if the real log had its series](rehearsal-proxy-shares-a-series.md)
- [A server's directory from a rehearsal stopped the real control plane](rehearsal-server-stops-the-control-plane.md)
- [A proxy's directory from a rehearsed restore stopped the real control plane](rehearsal-stops-the-control-plane.md)
- [A repeated forced restore discarded the proxies' catalog](repeated-forced-restore-discards-the-catalog.md)
- [A repeated `control resume` failed](repeated-resume-fails.md)
- [A restore discarded the proxies' newer catalog, or let an incomplete copy replace its own](restore-discards-newer-catalog.md)
- [A restore dropped the record of an unlogged revocation](restore-drops-an-unlogged-revocation.md)
- [A restore kept the objects of deleted buckets for ever](restore-forgets-deleted-buckets.md)
- [A restore missed stored epochs and the servers' incarnations](restore-misses-epochs-and-incarnations.md)
- [A restore skipped the objects that were lost](restore-skips-lost-objects.md)
- [`control resume` succeeded before an outdated control plane had paused](resume-before-the-pause.md)
- [`safe-to-destroy` trusted a restored map](safe-to-destroy-trusts-a-restored-map.md)
- [A skipped series hid later revocations from a stale proxy](skipped-series-hides-revocations.md)
- [A spare from an earlier rehearsal removed a real server](spare-of-an-earlier-rehearsal.md)
- [An outdated control plane reused a trimmed entry of the log](trimmed-entry-is-reused.md)
- [Two control planes assign one epoch](two-control-planes-assign-one-epoch.md)
- [Two control planes assign one node ID](two-control-planes-assign-one-node-id.md)
- [A proxy's upload dropped a key that it could not decrypt](upload-drops-an-undecrypted-key.md)
- [A process could miss the changes of a restored control plane](watch-begins-on-a-replaced-control-plane.md)
- [A node command reported a change that a minority had just undone](minority-undoes-a-running-command.md)
- [The disks of a storage host could write to the control plane of another cluster](hosted-disks-bypass-the-member-filter.md)

## Control members

- [A member that restarted during the first election forgot its votes](bootstrap-forgets-votes.md)
- [One flipped bit changed the catalog](catalog-has-no-checksum.md)
- [A flipped bit in a counter or setting in etcd was accepted](control-database-has-no-checksum.md)
- [A control member did not start again](control-member-did-not-restart.md)
- [A sole control member that was killed in its first start never became ready](first-start-leaves-an-empty-wal.md)
- [An isolated member delayed `node add`](isolated-member-delays-node-add.md)
- [A member that had lost its last revision kept serving](member-loses-its-last-revision.md)
- [A control member could panic while it stopped](member-panics-while-it-stops.md)
- [Mistakes in the replacement of a control member were not refused](member-replacement-mistakes.md)
- [Replacing all control members disconnected the running processes](replaced-members-disconnect-processes.md)
- [A third member cannot complete a killed bootstrap](third-member-cannot-complete-a-bootstrap.md)
- [Three members that were killed in their first start never became ready](three-members-with-empty-wals.md)
- [Two of three members formed no quorum after an interrupted first start](first-start-withholds-its-votes.md)
- [A member that could not replay its last writes served them unverified](member-serves-before-its-comparison.md)

## Upgrades

- [During an upgrade from version 1, a new policy closed a bucket, and a replaced server never returned](mixed-versions-lose-policy-and-server.md)
- [During an upgrade from version 3, a new policy action closed a bucket](new-policy-action-closes-a-bucket.md)
- [New elements in a released format](new-elements-in-a-released-format.md)
- [A server of an old release became active after the upgrade](old-server-returns-after-an-upgrade.md)
- [At cluster version 1, a probe confirmed a catalog that lacked a revocation](probe-ignores-version-1-revocations.md)
- [One hung control member raised the version beside old proxies, and failed bucket changes for 80 s](version-rises-beside-old-proxies.md)
- [A control member of an older release joined an upgraded cluster](older-control-member-joins.md)
- [A promoted version was unreadable for the previous release](promoted-flag-breaks-format-4.md)
- [A restore during the upgrade from version 1 dropped the buckets from after the backup](upgrade-backup-lacks-late-buckets.md)

## CDN and load balancers

- [HAProxy committed abandoned changes, and failed valid requests](haproxy-configuration.md)
- [A proxy that reached only 9 servers stayed in the load balancer](isolated-proxy-stays-ready.md)
- [Distant writers slowed down local ones](distant-writers-slow-others.md)
- [A late body behind HAProxy undid a later write](late-body-behind-haproxy.md)
- [nginx gave a late response a whole lifetime](nginx-caches-a-late-response.md)
- [nginx served old versions and wrong headers](nginx-configuration.md)
- [nginx omitted 304s, and kept tiles beyond their lifetime](nginx-deviates-from-its-guide.md)
- [Abandoned downloads filled nginx's disk](nginx-downloads-abandoned-layers.md)
- [nginx served gzip to clients that did not accept it](nginx-inherits-gzip.md)
- [nginx failed downloads that a proxy on a slow link completes](nginx-times-out-on-a-slow-link.md)
- [The shipped caches refused reads that a proxy serves](caches-refuse-valid-reads.md)
- [A reload of the firewall stopped all writers](firewall-reload-stops-the-balancer.md)
- [Another fetch ended the wait of a purge, and Varnish kept the old tile for an hour](other-fetch-ends-the-wait-of-a-purge.md)
- [The shipped load balancer let an abandoned change replace a later one](shipped-balancer-undoes-later-writes.md)
- [The Varnish file served old tiles, refused readable ones, and held whole layers in memory](varnish-repeats-the-mistakes-of-nginx.md)

## The change feed

- [An accepted loss stopped every change feed](accepted-loss-stops-the-feeds.md)
- [A new consumer of a busy feed got 410 at once](oldest-cursor-expires-at-once.md)
- [A fast clock left watermarks in the future, and a new consumer had no lag](feed-watermarks.md)
- [A tag update hid a late PUT from the change feed](tag-update-hides-a-late-put.md)
- [A delayed write left an older state in the replica for good](comparison-leaves-no-stamp.md)
- [A failback missed changes, and exited with 0](failback-misses-changes.md)
- [`mc` took one key for another, and a misspelled filter selected every key](notification-keys-and-filters.md)
- [A notification filter in S3's encoding selected nothing](encoded-notification-filter-selects-nothing.md)
- [`FeedGap` stayed silent in the case that it exists for](gap-alert-misses-a-new-proxy.md)
- [A restricted key could move the cursor of another consumer](restricted-key-moves-a-cursor.md)
- [One proxy with a wrong clock ended every consumer that reached it](skewed-proxy-ends-a-consumer.md)
- [One unavailable partition stopped the events of all keys](unavailable-partition-stops-the-feed.md)
- [A consumer whose stored cursor had vanished skipped events without an error](vanished-cursor-starts-a-new-consumer.md)

## `ecstore copy`

- [`copy --delete` deleted its source, or emptied the destination](copy-deletes-what-it-should-keep.md)
- [`copy` repeated refused uploads, and left canceled ones open](copy-failed-uploads.md)
- [`copy` gave up keys that waited behind its own uploads](copy-fails-behind-its-own-uploads.md)
- [`copy` failed on a bare percent sign in a Swift manifest](copy-fails-on-percent-sign-in-swift-manifest.md)
- [`copy` failed on valid objects](copy-fails-on-valid-objects.md)
- [`copy --delete` failed on a key that is too long for the source](copy-keeps-a-key-that-the-source-cannot-have.md)
- [`copy` exited with status 0 and an old or mixed version](copy-keeps-old-versions.md)
- [A backup keeps an old copy of a key that is deleted during its run](copy-misses-deleted-key.md)
- [A migration from MinIO omitted keys and exited with 0](copy-omits-keys-that-minio-does-not-list.md)
- [`copy` read another Swift account](copy-reads-another-swift-account.md)
- [Two delayed writes of `copy` reverted an overlapping run](copy-reverts-overlapping-run.md)
- [`copy` still reverted headers from Swift](copy-reverts-swift-link-metadata-and-content-type.md)
- [`copy` stored the bytes of a corrupt Swift replica](copy-stores-corrupt-large-objects.md)
- [`copy` took the names of a Swift listing from one replica](copy-takes-swift-names-from-one-replica.md)
- [`copy` removed Unicode spaces from metadata](copy-trims-unicode-spaces.md)
- [`copy` took old metadata and old segments from Swift](copy-trusts-stale-swift-replicas.md)
- [An interrupted backup left copies without their tags](interrupted-copy-drops-long-tags.md)
- [Three kinds of valid objects were never copied](copy-refuses-valid-objects.md)
- [A backup run replaced newer tags by the older ones of a source that had lost them](copy-reverts-lost-tags.md)
- [One failed proxy of a location prevented the copy of a large object](failed-proxy-blocks-large-copy.md)

## Replication and restores of objects

- [A delayed write brought a deleted object back in the replica](delayed-write-revives-replica-key.md)
- [A failback left the sites different, or the direction wrong](failback-leaves-sites-different.md)
- [A failover succeeded before the replica was current](failover-trusts-clocks.md)
- [The replicator deleted the last copies of lost objects](replicator-deletes-last-copies.md)
- [The documented restore reverted acknowledged writes on both sites](restore-reverts-later-writes.md)
- [Keys that were restored after a loss no longer replicated](restored-keys-stop-replicating.md)
- [A restore from a cluster of the previous release reverted acknowledged writes](restore-without-ages-reverts-writes.md)
- [A skewed time ended the replicator as a refused key does](skewed-time-stops-replicator.md)

## Tests and tools

- [Two tests of isolation failed intermittently](drain-rate-below-arrival-rate.md)
- [A fault run did not restart a server that it had stopped](fault-run-takes-a-reused-pid-for-its-server.md)
- [`TestFullDiskAcceptsRecordsOfTheCatalog` failed on a busy machine](intermittent-full-disk-test.md)
- [`TestBusyStoreKeepsGarbageUpToItsLiveBytesIfTheDiskHasSpace` failed intermittently](intermittent-garbage-test.md)
- [The test of reclamation at the key limit failed under the race detector](intermittent-key-limit-test.md)
- [The property test of commit orders failed for some seeds](intermittent-key-state-test.md)
- [Tests assumed one entry in the catalog's log](intermittent-log-entry-count.md)
- [`TestStoreOpensWithoutFreeSpace` failed intermittently](intermittent-open-without-space-test.md)
- [Intermittent tests of `internal/storage/repair`](intermittent-repair-tests.md)
- [The test of a second expiry failed on two cores](intermittent-second-expiry-test.md)
- [Two tests never found their ports](port-searches-collide.md)
- [The proxy's tests starved each other under the race detector](proxy-tests-starve-under-the-race-detector.md)
- [Tests of repair and of lagging reads failed on a busy machine](repair-tests-starve-under-the-race-detector.md)
- [The audit counted polls of the catalog's log as requests of a read](request-meter-counts-log-reads.md)
- [A retired fragment failed a test of `accept-loss`](retired-fragment-fails-a-loss-test.md)
- [The simulator overwrote the record of a running completion](simulator-overwrites-upload-record.md)
- [A fault button crashed the demo once it had more than 14 servers](fault-button-crashes-the-demo.md)
- [The test of late replies failed once under load](late-replies-test-failed-once.md)
- [The audit refused tag updates outside every fault, and reported a delete marker as missing](tag-update-refused-after-a-restart.md)
