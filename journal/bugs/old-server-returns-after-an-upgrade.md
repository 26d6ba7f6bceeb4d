# A server of an old release became active after the upgrade

**Found by** a tester (a model). A server that was dead during an upgrade returned with its old binary. It became `active` and got slots, but its peers refused its requests,
so those slots stayed joining, and the replacement of another disk never ended.

**Cause.** Servers refused old clients, but clients accepted old servers, so the leader's probe succeeded.

**Fix.** The clients of the leader, proxies and servers refuse a new connection whose wire version is below the cluster version. The server counts as down, and stays dead until it is upgraded.

**Test:** `TestClientRefusesAServerBelowTheClusterVersion`.
