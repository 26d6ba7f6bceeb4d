# Removed servers with failing disks kept voting after `repair accept-loss`

**Found by** a tester (a model), on real processes.

**How it showed.** Five or more disks of a partition failed writes. Their servers were replaced and kept running, as the runbook requires.
After `repair accept-loss`, a proxy with the old map returned the previous bytes of keys whose PUT another proxy had acknowledged, until it got the map.

**Cause.** A server told proxies only of an epoch that it had stored. A join needs 10 slots to store the epoch, which leaves the old one fewer than 5 voters, but the command skips the join.

**Fix.** Replies to requests, listings and scans carry the newest assignment in the server's map or in a peer's request, stored or not
(rule "a server forwards an epoch that it has not stored"). That covers full disks too. Such a reply is never a digest, whose assignment a read ignores.
The stored view is unchanged, so the server remains a source, no join counts it, and a full server that keeps its slot keeps its vote.
Demoting the view in memory was rejected: the health report, and with it the command's comparison of markers, depends on that view.

**Cost.** One lookup in the map per reply, not measured. No format changes. A proxy that reaches only the removed servers answers 503.

**Still open.** The command does not wait for the removed servers before it publishes the epoch. A read is stale if its proxy and all 5 of its voters have received the epoch neither with the map nor from a peer.
A disk that blocks also blocks the server's map cache, so that server depends on its peers. Closing this needs a new message that withdraws the votes before the publication, and was not attempted.

**Tests.** `TestFailingServersForwardTheEpochOfTheMap`, `TestFailingServersForwardTheEpochOfAPeer`, `TestReadWithTheOldMapIsCurrentAfterAnAcceptedLoss`, and for the rest
`TestKnownIssueRemovedServersWithTheOldMapVoteAfterAnAcceptedLoss`. The tester's script found stale reads in 3 of 3 runs before the fix, and in 0 of 8 after it.
