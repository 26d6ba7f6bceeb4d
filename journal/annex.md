# The checksum of a self-copy

## Problem

Self-copy K sets a checksum algorithm, and self-copy R replaces the headers. Both wrote the headers register, and R repeated the checksum that it had read. R undid K in 76 of 100 races.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| R resets the checksum to that of the PUT | Loses it without a race |
| K is a guarded conditional write of a new version | A racing tag update gets 503, and its tags are read and then disappear |
| K sets a guard, and R repairs the checksum before it answers | The end is right, but a read in between goes back |
| Every self-copy is a compare-and-swap | R, the common one, takes two more synced rounds and can be outbid. An outbid proposer needs a lineage of values to learn its outcome. |
| A third register with its own string | Every message, record and cache entry grows for something that few objects have |
| **A third timestamp, whose value follows the headers in their string** | Chosen |

K and R are then blind writes of different registers, and commute. An object without an annex has the same bytes on the wire and on disk, and the same digest. The checksum is also
still written into the headers, which is all that cluster version 1 has, so the race remains until an upgrade completes.

## Cost

A state ID grows from 64 to 80 bytes in memory. The same commit skips the assembly of a state when all votes agree, and the two were measured only together: `BenchmarkHealthyRead` took
2,530 to 2,927 ns before and 2,409 to 2,915 ns after, in five alternating runs.

## Detailed rules

### Self-copies beside concurrent updates

Three rules keep a self-copy from undoing a concurrent update:

- Headers that it only repeats get a timestamp directly after those that it has read, so any real update of the headers sorts above them.
- A new checksum goes into the **checksum register**, which no update of the headers changes.
- The new date goes into the **date register**, whose timestamp is the date itself, so the latest date prevails.

The date is a second update, which follows only if the first has shown no unfinished write. Such a write could replace the object with an earlier date, and
the date of the self-copy would then validate the wrong version.
