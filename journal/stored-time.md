# The stored time

## Problem

Expiry counted an object's age from the later of its data and header timestamps. Those timestamps also order changes, and three bugs came from that double duty:

- A late retry of a completion needed a new age, so it committed a new header timestamp. That [could undo a self-copy](bugs/retried-completion-undoes-self-copy.md), and reserving the timestamp closed all orders but one.
- A write floor that [fast clocks had raised](bugs/fast-clocks-raise-the-write-floor.md) postdated every later object of its partition, so none of them expired.
- A self-copy that repeats the headers must keep their time, or it undoes a concurrent replacement. One that named only a storage class therefore kept the age and Last-Modified.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Count the age from Last-Modified | A retry or self-copy beside an unfinished write must keep the old date, so it would expire at once |
| Let a retry commit the claimed state, and then update the time | Expiry can delete the object between the two steps |
| Keep the time in the unused writer of the header timestamp | It needs no new field, but serves only a retry. A conditional write and a self-copy use that writer |
| Give every attempt the claim's date, marked as always ambiguous | All attempts are then equal, but every multipart object fails `If-Unmodified-Since` with any date |
| **A register with a timestamp and no value** | Chosen. It merges by its maximum, so setting it undoes nothing |

## The dates of a completion

The attempt that makes the claim dates the version as a PUT does, so an ordinary completion stores nothing new, and its date validates it. Every retry commits the same headers, dated a second before the claim.
Their timestamp lies between that of the first attempt and those of all updates.

Fixed headers cannot say which dates have become ambiguous since the claim, for instance through a conditional PUT that sorts below it. The stored time says that too: a reader treats every date before
its second as ambiguous. As a side effect, a self-copy that could not advance Last-Modified no longer answers 304 to the old date.

A self-copy that only adds a checksum keeps the age. If the object is replaced while the proxy hashes it, that request succeeds as if it had come just before the replacement. That would be wrong
for a request that restarts the age, because the replacement may be an expiry.

## Cost

- A state ID grows from 96 to 112 bytes in memory, so a cached key takes 32 bytes more. On disk and on the wire the 16 bytes appear only where the register is set. The effect on throughput was not measured.
- A retry at version 4 saves the synced round and the wait of up to 1 s that version 3 needs.
- If most servers' clocks are set back by over a minute, an overwrite now counts its age from the wrong time, as a new key always has. It used to inherit the timestamp of its predecessor.
- The retries of version 3 stay in `multipart_retry_version3.go`, and header updates still exceed the timestamps that those have reserved. Both can go with the operation at version 3.

## Evidence

Every seed of the simulator now checks that the age of a PUT, a completion or a self-copy starts with its request. That check needed the start time of an attempt, which turned out to be unset.
The existing check that no failed change replaces a repeated completion had compared with it, and so could not fail. Once it could, it failed on seed 422, through a flaw of its own: it took the object
for current although the retry's read had committed a later DELETE.

## Detailed rules

### The servers' time

Dates and expiry depend on a clock. The **servers' time** is the median of the wall clocks in the replies, which neither the proxy's clock nor those of four servers can falsify:

- Five clocks suffice if they agree within 250 ms. Otherwise it takes nine.
- The first replies may all come from one host with a wrong clock. If their median is more than a minute from the proxy's own clock, it therefore takes ten.
- If the median of those is still that far ahead, the fifth lowest clock counts, unless that is more than a minute behind.
- Expiry and repair have no proxy's clock to compare with, and always take ten. If five of those are more than a minute ahead of the other five, they wait for an eleventh. Without
  one they take the fifth lowest, because a time in the future would raise the write watermark permanently.

A tombstone keeps the header timestamp or stored time of the state that it replaces, if that is later than its own. The [date](../docs/user/s3-api.md#dates-as-validators) of the deleted object thus cannot validate the next version.

### Requests that set the stored time

| Request | Why its timestamps do not give the age |
|---|---|
| A write whose timestamp is over a minute ahead of the servers' time | It must sort above the key's last version and the partition's write watermark, which wrong clocks may once have put into the future. |
| A [retry of a completion](../docs/design/multipart.md#retries) | It keeps the timestamp of the first attempt, which can be days old. |
| A self-copy | It keeps the version. If it repeats the headers, it also keeps their time, so that it undoes no concurrent update. |

The stored time of a version only rises, so a request that sets it undoes nothing. It needs cluster version 4. An object that was written with
a postdated timestamp before that keeps its late expiry until it is overwritten or copied to itself.
