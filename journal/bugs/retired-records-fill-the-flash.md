# Overwritten tiles filled the flash, and PUTs were refused

**Found by** a test with a flash quota of 64 MiB, four servers down and 600 PUTs of tiles a second.

**How it showed.** 3,418 of 24,000 PUTs got 503, from 3 s after the servers had stopped. A quota of 1 GiB passed. This command reproduces it:

```sh
scripts/with-cluster 'ecstore dev --flash-quota 64MiB' \
  'ecstore bench --cluster $CLUSTER --keys 3000 --mix put=1 --rate 600 --duration 40s --fault at=2s,for=36s,kind=kill,servers=4'
```

**Causes.** The first guess was that the live handoff fragments filled the quota. They took only 21 MiB. A trace of one server's accounts, four times a second, showed two other causes.

1. A retired fragment stays readable for the grace period of 6 s. With the handoffs, each server logged 5 MiB a second, so segments without a live record took 28 to 37 MiB. Only live bytes made records move to the hard disk,
   and nothing had moved. The spare space stayed near 1 MiB, which is also the limit of the queue.
2. With that quota a segment has 256 KiB, and most groups that end a log segment exceed it. A recycled file never shrinks, and files of up to two segments were recycled. Compaction wrote 256 KiB into such a file,
   found that it was a third garbage, and compacted it again. The originals that waited for a checkpoint took the remaining space.

**Fix.** The mover takes the retired records of the empty segments once those segments take more than is spare for large fragments, with the latest expiry first. A large quota never reaches that condition. A flash file is recycled only up to 9/8 of a segment.

The rows are cumulative. Each is one run of 16 s on tmpfs and a busy machine, with 12,000 keys, whose live records alone exceed the quota, and with emulated hard disks.

| Change | PUTs refused of 9,600 | MiB that one server copied, per MiB that it logged |
|---|---|---|
| Retired records move | 88 | 2.1 |
| Long files are deleted | 0 | 0.9 |

The command above then refused none of 24,000 PUTs. Mixed sizes of up to 8 MiB showed two further causes, in single runs of the same kind.

| Cause | Change | Before | After |
|---|---|---|---|
| Small records took two thirds of the quota. With their garbage of 20% and a sixteenth that waits for a checkpoint, that left 14% free at any quota, and large fragments need 12.5%. | Small records move above 60%, and the retired ones leave those 12.5% free. | 292 of 7,500 PUTs refused, at 300 a second with four servers down | 8 and 21 of 9,000 |
| Small records moved only without a backlog, and one segment for each sync of the hard disk. | They move first, and their whole excess shares a sync. | 128 unthrottled clients: 6,759 PUTs refused, and 58,000 fragments for a full queue, which tiles share | 1,445 and 101 |

**What remains.** The quota has to hold the writes that arrive during one move and one checkpoint. 64 MiB are 7 s of those mixed writes, and a burst then still takes the space of large fragments. The sizing page asks for 20 s.

**Tests.** `TestOverwritesOfOneGracePeriodExceedTheQuota`, `TestRetiredRecordsStayOnFlashThatHasSpace`, `TestMoveOfRetiredRecordsSurvivesACrashAtEveryStep`, `TestExcessOfSmallRecordsMovesBeforeTheBacklog` and `TestOverlongFileIsDeletedInsteadOfRecycled`.
