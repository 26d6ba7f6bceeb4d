# A tag update of a replaced version sorts below a failed one (open)

**Found by** the simulator, with seed 930000588746.

**Symptom.** A client abandoned a tag update after its reservation. Another update began 1.8 s later, and its read of the same version took 4.5 s. Meanwhile the key was
overwritten, and the new version was re-tagged. The second update then chose a timestamp from the servers' clocks, which was 58 s below the abandoned one.

**Cause.** A server and a change each keep one reservation for updates, that of the highest version. The second update had seen the reservation of the abandoned one, but later replies displaced it.

**Effect.** This is reasoned, and has not been reproduced through S3. Without versioning there is none: the version has already been replaced, so no read that follows the second update returns it.
With versioning, the abandoned tags may have reached the version's entry. The merge of the acknowledged tags then loses to them, and a read by version ID shows the abandoned tags.

**Options.**

| Option | Verdict |
|---|---|
| The change keeps the highest tag timestamp of all reservations that it has seen | It would fix this seed, but not a reservation that a server has displaced before it replies |
| An update that sees a reservation for a newer version reads again, and changes that version | This seems complete. It is not built |
| The update is refused | That is an avoidable 503 on a hot key |

**Test.** `TestKnownIssueTagUpdateOfAReplacedVersionSortsBelowAFailedOne`, an expected failure.
