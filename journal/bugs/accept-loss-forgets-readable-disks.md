# `repair accept-loss` forgot the objects that only failing disks knew

**Found by** a tester (a model), on real processes.

**How it showed.** All 14 disks of a partition failed writes and stayed readable, or 10 did and 4 were destroyed. After the runbook's steps, `safe-to-destroy` approved all servers, health was `ok`, and 50 of 50 objects answered 404.

**Cause.** The new holders catch up only from witnesses that hold a slot, and the command takes the slots of all failing servers.
A twin: a removed server that works loses its slot as soon as the others are replaced, and the command promoted a quorum of empty holders before the successor had inherited that server's markers.

**Fix.** Where the working holders have no quorum, the command compares the markers of the failing witnesses and first predecessors with those of the working witnesses, and fails if those lack a state.
It does so before the prompt, and again if one of these servers changes its condition. The operator then starts a named server from a copy on a working disk.
The command promotes no witness in a partition while a new holder can inherit its slot. The protocol is unchanged.

**Cost.** One more scan of each failing server in such a partition, and the copy of at least one disk. The marker of a failed write also causes the refusal, because it cannot be told from an acknowledged one whose confirm was lost.

**Tests.** `TestAcceptLossRefusesToDiscardTheKeysOfFailingServers`, `TestLossIsRefusedWhileOnlyAFailingServerKnowsAState`, `TestLossAwaitsOnlyAnInheritanceThatCanSucceed`.
On real processes, one copy kept all 50 objects with 14 failing disks, and with 10 read-only mounts beside 4 destroyed or 4 outdated disks.
