# Two of three members formed no quorum after an interrupted first start

**Found by** a tester (a model). It was a known issue.

**How it showed.** Two members elected a token, started etcd and were killed before they had a leader. One of them and the empty third were then not ready after 25 s, within the first two attempts.

**Cause.** The member with a WAL started etcd at once, and so no longer served its ballot. The empty one could learn the token neither from it nor from etcd, which admits a member without the token only once it has had a leader.

**Options.** Deleting the WAL would forget a vote of raft. etcd's peer port accepts no further handler that could serve the ballot.

**Fix.** A member that still has its ballot has never been ready. It takes part in the election again before it starts etcd, until that is decided or another member runs etcd. Its votes lead the empty member to the same token.

**What remains.** If only one of the two is killed and stays down, the other must be restarted before the third can join it.

**Test.** `TestMemberThatHasNeverBeenReadyFormsAQuorumWithAnEmptyOne`.
