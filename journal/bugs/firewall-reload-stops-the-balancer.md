# A reload of the firewall stopped all writers

**Found by** a tester (a model), with `deploy/nftables/ecstore-balancer` in a network namespace.

**How it showed.** After `nft flush ruleset`, the address for writers refused every connection, while the balancer kept running. Debian's `systemctl reload nftables` begins with that command.

**Cause.** The script installed its rules only when the set of ready proxies changed. Its unit followed a restart of `nftables.service`, but no reload.

**Options.** `ReloadPropagatedFrom=` would miss other programs that delete rules. Installing the rules every second would reset their counter, so that rare connections would all reach the first proxy.

**Fix.** Each check also installs the rules if they are missing. The unit no longer depends on `nftables.service`.

**Cost.** One more call of `nft` a second. A reload still ends the connections that send something before the rules return.

**Test.** The end of `TestPacketBalancer`.
