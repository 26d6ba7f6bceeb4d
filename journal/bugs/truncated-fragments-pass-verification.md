# Fragments that lacked a piece counted as intact

**Found by** a tester of the storage engine, which read the code behind the write-back rule and then built each trigger on real processes.

**Symptoms.**

| Trigger | Effect |
|---|---|
| A 12 MB overwrite fails with two markers, and five other servers then lose their flash device with its last piece. | A conditional PUT committed the failed write, and all servers freed the acknowledged object. Every GET ended after 10.6 MB. |
| A server crashes after a completion, and one block of a part is lost. | The linked fragment kept its gap through reads, a scrub and repair, with the health `ok`. |
| Any rebuild of the index follows the compaction of parts of 5 or 8 MiB. | The server fetched 13,422,660 bytes again for 13,421,772 intact ones. |
| A sealed segment loses its last 1,000 bytes. | The start did not notice, and the GET failed with four other servers down. |

**Cause.** Each path had its own idea of an intact fragment, and none compared the length. A verification read the pieces that exist. A read took a gap for a recycled segment, and a short child for the end of the fragment, and marked neither.
A composition ignored the damage of its children. A start compared a file with its live bytes, which garbage hides. The rebuild was the only path that asked for the end of a blob, and compaction had discarded the empty piece that says so.

**Fix.** A fragment is intact if valid records cover its whole length. `pinExtent`, through which every read of a blob goes, returns `ErrCorrupt` for any offset without a record, and the callers pass the length that they expect.
The scrub searches the blobs for such gaps. From format 5 on, an empty last piece stays live as a composition's record does, and the index has the last live record of every segment.
A rebuild of older data takes the length from the marker or the composition.

**Options.**

| Option | Verdict |
|---|---|
| No damaged fragment passes a verification | A read error can be transient. Five of them would then block the write-back of an acknowledged version for good. |
| The rebuild appends a gap of one byte to a blob without its end | It misses the short blobs that format 4 has stored, and makes a whole blob of format 4 unreadable at its end. |
| A damaged blob passes only if a marker confirms its length | Chosen. It needs no stored element. |
| Compaction rewrites the last nonempty piece as the final one | The two pieces can be in different segments, of which only one is compacted. It also loses the reservation. |

**Cost.** A blob that ends with an empty piece keeps one more record of about 100 bytes, and each segment has up to 11 more bytes in the index. An unconfirmed blob that has had a read error no longer counts for a write-back on a server without its marker.
After the loss of a flash device, a plain PUT of format 4 with an empty last piece is still fetched again, because its marker was on that device. A small GET or PUT does one more comparison, which was not timed.

**Tests.** `blob_damage_test.go` in `internal/storage/engine`. Each of its tests fails on the earlier code.
