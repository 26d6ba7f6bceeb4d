# Identity of clusters, servers and boots

## Problem

The handshake proved only the secret and a node ID, which a second installation repeats. `test/e2e/identity_test.go` showed, before the change:

| Case | Result |
|---|---|
| A proxy of another cluster with the same secret and addresses | Read and deleted objects with status 200 |
| A directory of that cluster, started while the control plane is down | Voted in 8 of 8 partitions |
| `init` after the loss of the control plane | Succeeded |
| A directory without its index, started under another name | Was accepted |
| An empty server started between `node replace` and `node add` | Took the removed ID |
| 5 paused servers resumed after copies of them had acknowledged writes | 20 old bodies and 20 wrong 404s in 40 GETs |

## Clusters and servers

The handshake and every write to the control plane carry the cluster ID. A process that learns of a mismatch exits. That alone would turn a mistaken
`init` into an outage, so `init` first connects to the listed servers, and refuses if one already belongs to a cluster.

## Boots

A restart is safe, because a server then catches up before it votes. The resumed original is the only rolled-back disk that does not restart.

| Option | Assessment |
|---|---|
| Detect the pause by the clocks | A virtual machine's clocks can stop with it, and a partitioned original is not paused at all |
| A lease from the control plane | Complete, but puts the control plane on the data path |
| A boot counter on disk | The copy and a restarted original reach the same number, and a wiped disk starts at 0 |
| An incarnation: the wall clock, raised above any known one | Chosen. It needs no disk, and a wrong clock costs one extra boot |

Clients learn incarnations from handshakes and from the control plane, refuse older ones, and name the newest in their hello. The superseded
server then closes its store. It begins its next boot only when a connection arrives: otherwise a copy that no longer has the address, but reaches the control
plane, would supersede the serving one in turn, indefinitely.

A gap remains for a proxy that has neither connected to the copy nor heard from the control plane since. It can use the original until any informed
process connects to that, or the original hears from the control plane. A wrong answer also needs more than four such servers in one partition.

That proxy receives the same messages as one whose other nine servers and control plane are merely down, where a read of a whole copy must succeed. A lease, or a larger read quorum without
the control plane, would close the gap only by refusing that read too.
The five servers cannot tell either: their clocks may have stopped with them, and no message reaches them. `TestIsolatedProxyBelievesFiveResumedServers` shows the wrong 404 on real processes.
