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

**Second fix.** Forwarding left a gap: the command did not wait for the removed servers, so a read was stale if its proxy and all 5 of its voters had received the epoch neither with the map nor from a peer.
From cluster version 4, the command sends `WithdrawVotes` to every server that the new epoch leaves without a slot, and waits for all replies before the vote. A server that does not reply must be abandoned in the map.
The flag is in memory, beside the view, and turns the replica state of each reply into "joining". It costs one atomic load per reply, which was not measured.

A restart loses the flag. The server is then stale, but six such servers and four that missed the write would be 10 witnesses. At first, a removed server asked the control plane at each boot whether its map was current, and withdrew if it got no answer within 1 s.

**Third fix.** A server that restarted between its withdrawal and the publication found its map current, and counted again. A tester (a model) confirmed that with a test. The command now records each withdrawal in etcd before it sends it, and a removed server reads its
records at each boot. A boot that has acknowledged the message ended before the next one read the records, so none is missed. The cost is one etcd write for each replaced slot. The earlier test of a start without the control plane
passed without its fix, because its fake controller had already taken the server's slot.

**The limit.** A server whose disk has not stored the map with its removal, and which starts without the control plane, has exactly the inputs of an ordinary restart during an outage of the control plane. It must vote in that case. The guarantees state this.

Forwarding stays. A cluster at version 3 has nothing else, and it spares a proxy with the old map the requests to the replaced servers.

**Tests.** `TestFailingServersForwardTheEpochOfTheMap`, `TestFailingServersForwardTheEpochOfAPeer`, `TestReadWithTheOldMapIsCurrentAfterAnAcceptedLoss`, `TestRemovedServersWithTheOldMapDoNotVoteAfterAnAcceptedLoss`,
`TestFailingServerWithdrawsItsVotes`, `TestRemovedServerThatRestartsAfterItsWithdrawalDoesNotVote`, `TestAbandonedHoldersWithdrawTheirVotesOrAreDeclaredStopped` and `TestRemovedServerThatStartsWithoutTheControlPlaneDoesNotVote`. The tester's script found stale reads in 3 of 3 runs before the first fix, and in 0 of 8 after it.
