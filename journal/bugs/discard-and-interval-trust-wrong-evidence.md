# Read errors and wrong clocks made a write drop or misdate a version

A tester (a model) read the code, and then showed each case on real processes.

| Symptom | Cause |
|---|---|
| While five disks failed their reads, a DELETE with the discard header destroyed 7 of 32 versions, whose fragments were all intact | A server omits a fragment that it cannot read, and the proof of a loss needed only a reply from every server |
| During such errors, `ecstore copy --only-lost` replaced 9 of 12 objects by an older backup, and exited with 0 | The proxy took every refusal for a loss, except one by a timeout, overload or a lost connection |
| A day after a corrected jump of all clocks, a history interval dropped a version that had been current for that day | Its postdated ID was in the interval of the write that replaced it |
| After a DELETE with the discard header through a proxy with a slow clock, `restore` reported the key as unchanged | The marker had the date of the proxy, which its ID led by over a minute, so it counted as postdated |

## Options

- **Let a server report whether a fragment has a wrong checksum or a read error.** That needs a new element of the wire format, and a bad sector gives a read error for good.
- **Count every fragment of the copy slot as a whole copy.** A version whose copy was discarded could then never be replaced after a real loss.
- **Keep every version that follows a postdated ID.** That mark is permanent, so the key would lose its interval for good.
- **Compare the date in the headers of the replaced version.** The rules of a history do not parse headers, and each kind of write would have to pass a parser.

## Fix

After a refused read, `VerifyBytes` asks all 14 servers for their fragments without fetching any. A version is not lost if 10 are stored, or if the holder of its whole copy has omitted one that it stores.
A restore of lost bytes needs that proof too, and `object list-unreadable` has the same rule. The query does not ask the former holders of a slot that is moving,
and a restore of an unversioned key whose state cannot be read does not use it.

A postdated ID has its own fraction of a millisecond, and an interval does not drop it. An ordinary ID avoids both fractions, since a hot key would otherwise get the permanent mark by chance after a million writes.
The discarding DELETE takes its date from the servers.

## Cost

A version that only corruption has destroyed must be deleted by its ID, or its servers replaced, before a discarding DELETE, a copy or a replicator can replace it. `--only-lost` fails such an object in every bucket,
and any lost one while one of its servers is down. The discarding DELETE takes one more round trip.
A key keeps every version while its IDs are postdated, also if its interval is longer than the jump.

## Tests

`TestDiscardSparesAVersionWithDamagedFragments`, `TestRestoreReplacesNoObjectWithReadErrors`, `TestIntervalKeepsAPostdatedVersion`, `TestOnlyAClockJumpMarksAnID` and `TestDiscardingDeleteMarkerHasTheDateOfTheServers`.
