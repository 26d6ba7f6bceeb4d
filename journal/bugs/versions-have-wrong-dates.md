# Three clocks dated a version, so tools undid and restored the wrong one

Testers (models) found each of these with mc, rclone and `ecstore restore`.

| Symptom | Cause |
|---|---|
| After concurrent overwrites, `mc undo --last 3` deleted the good version of 12 of 160 tiles | The listing had `Last-Modified`, which a write that saw another's fragments set about 10 s early |
| `rclone --s3-version-at` omitted a tile that was deleted and written within one second | The listing had whole seconds |
| The time that `restore` printed did not undo it | It came from the operator's clock |
| `restore` replaced a write made during the run, and exited with 0 | It compared only with its listing, which can be later than the write |
| After a corrected jump of all clocks, `restore` published a version from before the jump | Each ID exceeds its predecessor's, so the later IDs stayed a day ahead |
| With temporary credentials, `restore` dropped all tags | CopyObject inherits no tags that the caller may not write |

## Options

- **Bound each date by that of its base.** That restores the order, but leaves the rewinds wrong and the seconds tied.
- **List the time of the ID alone.** That would spread the effect of a clock jump to mc and rclone.
- **Space the IDs of a key by milliseconds.** IDs would outrun the clock on a hot key, and stored ties would stay. The listing separates them instead.
- **Store the time of the write beside the ID.** That is a new format element, and the headers already have the time to the second.
- **Refuse every copy that drops tags.** The guide documents that behavior, so only a request with an explicit directive is refused.

## Fix

`history.GetDate` is the one date of a version: the time in its ID, unless that leads the headers by over a minute. Writes with versioning enabled no longer backdate their headers.
A listing lowers a date that is not below that of the newer version, and its marker carries a lowered date to the next page. A listing at a time cannot search postdated IDs,
so such an ID and its successors have a recognizable fraction of a millisecond. `restore` takes its start from the servers, and fails each key with a later version.

A version that was written while all clocks were wrong keeps its wrong date, within the order. A jump of less than a minute misdates the next versions of a key by at most its size.
Earlier releases did not mark their postdated IDs, so a restore to a time among those is right only while the current version is postdated too.

## Cost

`restore` waits 1 s before its first write, and needs upgraded proxies. The listing at a time reads all newer versions of a key that has ever had a postdated ID.

## Tests

`internal/proxy/s3/version_dates_test.go`, and `TestVersionBesideAnUnfinishedWriteIsNotBackdated`.
