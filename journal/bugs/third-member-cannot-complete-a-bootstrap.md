# A third member cannot complete a killed bootstrap

**Found by** a tester (a model), who killed two members as their WALs appeared, and then started one of them and the empty third.

**How it showed.** In 3 of 46 random runs there was no quorum after 25 s. Starting the remaining member always resolved that.

**Cause**, by reading. A member with a raft term serves no ballot, and `adoptRunningCluster` needs the token or an earlier leader.

**Open.** No fix was attempted, and there is no test. A member could serve its ballot until etcd is ready.
