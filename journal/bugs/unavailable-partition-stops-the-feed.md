# One unavailable partition stopped the events of all keys

**Found by** a design review, and confirmed by a tester, which is a model. With 3 of 128 partitions unavailable, the events of healthy keys fell from 191 of 194 to 52 of 196 within eight batches.

**Cause.** The reader already delivered the keys of healthy partitions, and held back only the watermark. The stall was in the log. Each segment hashed to a random partition, and a shard writes one a second, so every shard
soon reached a number whose partition was unavailable.

**Options.**

| Option | Outcome |
|---|---|
| Skip the number | Unsound. The conditional creation of that number is what orders two owners. A former owner could still write it, with a newer state than the next segment has. |
| Search for a key suffix that hashes to a given partition | Every poll would compute about as many hashes as there are partitions. |
| Put all segments of a shard into the partition of its checkpoint | A week of 20,000 events a second is about 1 TB, which 16 partitions would have to hold. |
| Give 4,096 consecutive segments one placement key | Chosen. No rule of the protocol changes. |

**Result.** A cluster of 28 servers and 128 partitions had five holders of one partition killed, and 30 PUTs a second for 90 s, of which 2% failed. Of the successful PUTs of the last 30 s, 217 of 874 got an event during the outage before
the change, and 886 of 886 after it, in one run each. None was missing after the outage.

A shard still stops while the partition of its present group or of its checkpoint is unavailable, and so does the watermark.

**Cost.** The keys are an element of cluster version 5. The ID of a feed says which keys it has, so a feed that was enabled earlier keeps the old behavior.

**Test.** `TestUnavailablePartitionStopsOnlyTheShardsWithRecordsInIt`.
