# A control member of an older release joined an upgraded cluster

**Found by** a tester (a model).

**How it showed.** A member was replaced on a machine that still had the previous release. It became ready, and the health was `ok`. After it had won an election, `status` and `ok-to-stop` failed, and no dead server was replaced.

**Cause.** An upgraded member marks its directory so that an older release exits, but a new member has an empty one. etcd's peer port admits every release, and members register their versions only during an upgrade.

**Options.** A warning in `status` fails once the old member leads, since the leader computes it. Another peer certificate would need a second restart of every member after the upgrade, and the embedded etcd has no hook in its peer handler.

**Fix.** Each response of a member has its version in a gRPC header. At the latest cluster version, every member asks the others every 2 s, and removes one that answers without it. The health is `degraded` while the number of members is even,
so the gap stays visible. The first test of this crashed, because etcd panics on a status request in the second after its own removal. That panic now becomes the error of a stopped member.

**Cost.** One TLS connection for each pair of members and direction every 2 s. An old member stays for up to 2 s, or for the 5 s in which etcd refuses changes after a member has connected. It also stays while its removal would end the quorum, and the health is then `degraded` because another member is down.

**Test.** `TestMemberOfAnOlderReleaseIsRemoved`.
